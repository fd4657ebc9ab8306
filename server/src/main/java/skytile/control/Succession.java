package skytile.control;

import static java.util.Comparator.comparing;
import static java.util.Comparator.naturalOrder;
import static java.util.concurrent.CompletableFuture.completedFuture;

import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntPredicate;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import skytile.cluster.ClusterMap;
import skytile.cluster.Duty;
import skytile.cluster.Peers;
import skytile.cluster.Timeouts;
import skytile.save.files.FileName;
import skytile.save.files.LocalFiles;
import skytile.save.ledger.Ledger;
import skytile.save.ledger.Payload;
import skytile.save.log.ReplicatedLog;
import skytile.world.Futures;
import skytile.world.Scheduler;

/**
 * When a leader gives way, and to whom. It hands over only to a voter that has or can do what it
 * cannot, or that is in the {@link LeadZone} and can do everything, so the lead does not go round
 * in a circle. Only one that can ask nobody hands over unasked. The control thread owns it.
 */
final class Succession {
  private static final Logger LOG = LoggerFactory.getLogger(Succession.class);

  private final Scheduler loop;
  private final Peers peers;
  private final LocalFiles files;
  private final ReplicatedLog log;
  private final NodeReports reports;
  private final Due longDue;
  private final LeadZone leadZone;
  private int blindOffers;

  Succession(
      Scheduler loop,
      Peers peers,
      LocalFiles files,
      ReplicatedLog log,
      NodeReports reports,
      Due longDue,
      LeadZone leadZone) {
    this.leadZone = leadZone;
    this.longDue = longDue;
    this.loop = loop;
    this.peers = peers;
    this.files = files;
    this.log = log;
    this.reports = reports;
  }

  /** The voters that hold less than the best of those that could follow this leader. */
  List<Integer> yielding(ClusterMap map) {
    Fitness best =
        others(map)
            .filter(reports::isReady)
            .map(node -> reports.fitness(map, node))
            .min(naturalOrder())
            .orElse(Fitness.BEHIND);
    return map.voters().stream()
        .filter(node -> reports.fitness(map, node).compareTo(best) > 0)
        .toList();
  }

  /**
   * Whether this leader is far behind, while a voter that could take over has caught up. It has
   * more grace than they do, since in a backlog it is the busiest node, whichever node it is.
   */
  boolean isOutdone(ClusterMap map) {
    return reports.fitness(map, peers.self(), longDue) == Fitness.BEHIND
        && others(map).anyMatch(node -> reports.isWell(node) && isCaughtUp(map, node));
  }

  private boolean isCaughtUp(ClusterMap map, int node) {
    return reports.fitness(map, node) == Fitness.CAUGHT_UP;
  }

  private Stream<Integer> others(ClusterMap map) {
    return map.voters().stream().filter(node -> node != peers.self());
  }

  /** Hands over if there is a reason and an heir. */
  CompletableFuture<Void> consider(ClusterMap map, Ledger ledger, double oldestWaitSeconds) {
    Optional<Controller.HasAll> lacks = lacks(map, ledger, oldestWaitSeconds);
    return peers.duties().failing().stream()
        .findFirst()
        .map(failure -> giveWay(map, failure))
        .orElse(completedFuture(false))
        .thenComposeAsync(
            done -> done || lacks.isEmpty() ? completedFuture(done) : offer(map, lacks.get()), loop)
        .thenComposeAsync(done -> done ? completedFuture(null) : returnToLeadZone(map), loop);
  }

  /** The heir must pass every test that would make it give the lead away again. */
  private CompletableFuture<Void> returnToLeadZone(ClusterMap map) {
    List<Integer> due =
        leadZone.due(
            others(map)
                .filter(it -> reports.isInLeadZone(it) && reports.isWell(it) && isCaughtUp(map, it))
                .filter(it -> log.voters().contains(it))
                .toList());
    if (due.isEmpty()) {
      return completedFuture(null);
    }
    var needs = new Controller.HasAll(List.of(), List.of(), Optional.of(Duty.Kind.OUTPUT), false);
    leadZone.asked();
    return firstWilling(map, needs, due::contains)
        .thenComposeAsync(
            heir -> {
              if (heir.isEmpty()) {
                return completedFuture(null);
              }
              LOG.info("handing over to node {}, which is in lead-zone", heir.get());
              leadZone.offered();
              return log.handOver(heir.get());
            },
            loop);
  }

  private CompletableFuture<Boolean> giveWay(ClusterMap map, Duty.Failure failure) {
    return heirFor(map, failure, false)
        .thenComposeAsync(
            heir ->
                heir.isEmpty() && peers.duties().mayEndRests()
                    ? heirFor(map, failure, true)
                    : completedFuture(heir),
            loop)
        .thenComposeAsync(
            heir -> {
              if (heir.isEmpty()) {
                return giveWayBlindly(map);
              }
              if (peers.duties().failing().isEmpty()) {
                return completedFuture(false);
              }
              LOG.warn("handing over to node {}, since this one {}", heir.get(), failure.words());
              peers.duties().giveUp();
              return log.handOver(heir.get()).thenApply(_ -> true);
            },
            loop);
  }

  /**
   * A leader that only the log connects learns of no heir, so it tries the voters after itself in
   * turn. It takes no rest for that, since nothing would tell it that the others have mended.
   */
  private CompletableFuture<Boolean> giveWayBlindly(ClusterMap map) {
    List<Integer> unheard =
        others(map)
            .filter(it -> reports.silentFor(it, Timeouts.LOST))
            .sorted(comparing((Integer it) -> it < peers.self()).thenComparing(naturalOrder()))
            .toList();
    if (unheard.isEmpty()
        || peers.duties().failing().stream()
            .noneMatch(it -> OwnDuties.isForTouch(it) && it.millis() >= Timeouts.LOST.toMillis())) {
      return completedFuture(false);
    }
    int heir = unheard.get(blindOffers++ % unheard.size());
    LOG.warn(
        "handing over to node {}, since only the log connects this one with most voters", heir);
    return log.handOver(heir).thenApply(_ -> true);
  }

  private CompletableFuture<Optional<Integer>> heirFor(
      ClusterMap map, Duty.Failure failure, boolean despiteRests) {
    // A voter learns that a field is too dense for it only by leading, so its yes is not enough.
    IntPredicate hasTheMemory =
        node ->
            !OwnDuties.isForMemory(failure)
                || reports.memoryMib(node) > reports.memoryMib(peers.self());
    IntPredicate keepsUp = node -> !OwnDuties.isForLag(failure) || isCaughtUp(map, node);
    IntPredicate isWorthATry =
        node -> !OwnDuties.isForStall(failure) || reports.fitness(map, node) != Fitness.BEHIND;
    return heir(
            map,
            new Controller.HasAll(List.of(), List.of(), Optional.of(failure.kind()), despiteRests),
            hasTheMemory.and(keepsUp).and(isWorthATry))
        .thenApplyAsync(asked -> asked.or(() -> heirThatCannotBeAsked(map, despiteRests)), loop);
  }

  /** If it is the leader's own calls that fail, the voters' heartbeats must speak for them. */
  private Optional<Integer> heirThatCannotBeAsked(ClusterMap map, boolean despiteRests) {
    return map.voters().stream()
        .filter(
            node ->
                !reports.isInTouchWithMajority(map)
                    && reports.offersToLeadUnasked(node, despiteRests))
        .findFirst();
  }

  /**
   * What has kept this leader from deciding for a while, if anything: no replica of some shard
   * reports to it, or the next rows have yet to reach it, as behind a narrow link. Later rows do
   * not count, since in a backlog any voter may lack the newest.
   */
  private Optional<Controller.HasAll> lacks(
      ClusterMap map, Ledger ledger, double oldestWaitSeconds) {
    List<Integer> unheard =
        map.replicas().stream()
            .filter(
                nodes -> nodes.stream().allMatch(node -> reports.silentFor(node, Timeouts.ANSWER)))
            .findFirst()
            .orElse(List.of());
    List<FileName> rows =
        oldestWaitSeconds < Timeouts.ANSWER.toSeconds()
            ? List.of()
            : ledger
                .held(ledger.lastDecided(), Long.MAX_VALUE, Integer.MAX_VALUE, Integer.MAX_VALUE)
                .stream()
                .flatMap(held -> held.files().stream())
                .filter(file -> file.home().isEmpty())
                .map(Payload.InFile::name)
                .toList();
    return Optional.of(new Controller.HasAll(unheard, rows, Optional.empty(), false))
        .filter(_ -> !unheard.isEmpty() || !rows.stream().limit(1).allMatch(files::canRead));
  }

  /**
   * The leader first puts the question to itself, since a node that answers its ping may be merely
   * late with a heartbeat. {@link Headway} bounds how late.
   */
  private CompletableFuture<Boolean> offer(ClusterMap map, Controller.HasAll needs) {
    return peers
        .call(peers.self(), needs, Timeouts.ANSWER)
        .thenComposeAsync(
            own -> own ? completedFuture(Optional.<Integer>empty()) : heir(map, needs, _ -> true),
            loop)
        .thenCompose(
            heir -> {
              if (heir.isEmpty()) {
                return completedFuture(false);
              }
              LOG.warn(
                  "handing over to node {}, which reaches one of the nodes {} and has the {} files"
                      + " that wait",
                  heir.get(),
                  needs.nodes(),
                  needs.files().size());
              return log.handOver(heir.get()).thenApply(_ -> true);
            });
  }

  /** A voter that says yes. Those that hold less are asked only if no fitter one does. */
  private CompletableFuture<Optional<Integer>> heir(
      ClusterMap map, Controller.HasAll needs, IntPredicate fits) {
    CompletableFuture<Optional<Integer>> found = completedFuture(Optional.empty());
    for (Fitness fitness : Fitness.values()) {
      List<Integer> alike = others(map).filter(it -> reports.fitness(map, it) == fitness).toList();
      found =
          found.thenComposeAsync(
              heir ->
                  heir.isPresent()
                      ? completedFuture(heir)
                      : firstWilling(map, needs, fits.and(alike::contains)),
              loop);
    }
    return found;
  }

  /** One that is not heard from may still hear the leader. */
  private CompletableFuture<Optional<Integer>> firstWilling(
      ClusterMap map, Controller.HasAll needs, IntPredicate fits) {
    CompletableFuture<Optional<Integer>> first = new CompletableFuture<>();
    List<CompletableFuture<Boolean>> answers =
        others(map)
            .filter(fits::test)
            .filter(
                node ->
                    reports.isReady(node)
                        || (needs.fitFor().isPresent() && !reports.isInTouchWithMajority(map)))
            .map(
                node ->
                    peers
                        .call(node, needs, Timeouts.ANSWER)
                        .thenApply(yes -> yes && first.complete(Optional.of(node)))
                        .exceptionally(_ -> false))
            .toList();
    Futures.whenDone(Futures.all(answers), () -> first.complete(Optional.empty()));
    return first;
  }
}
