package skytile.decide;

import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import skytile.cluster.ClusterMap;
import skytile.cluster.FeatureLevel;
import skytile.cluster.Member;
import skytile.cluster.PeerHealth;
import skytile.cluster.Peers;
import skytile.cluster.Timeouts;
import skytile.exposure.ExposureRecord;
import skytile.limit.MemoryShare;
import skytile.match.Additions.ForgetAdditions;
import skytile.match.FieldIndex;
import skytile.match.MatchBatch;
import skytile.match.MatchOutcome;
import skytile.match.MatchedBatch;
import skytile.match.Matcher;
import skytile.save.ledger.Homes;
import skytile.save.ledger.Ledger;
import skytile.sky.Cone;
import skytile.world.Futures;
import skytile.world.Scheduler;
import skytile.world.Unavailable;

/**
 * The leader's view of the nodes that match: which one takes the next batch, and when one is given
 * up. The leader itself is never given up. The control thread owns this.
 */
public final class Matchers {
  private record Rest(long sinceNanos, Duration length) {}

  private record Awaited(CompletableFuture<?> matched, List<Integer> nodes) {}

  /** Each try of a node that is still unwell drains the pipeline, so the rests double. */
  private static final Duration FIRST_REST = Timeouts.SILENT;

  private static final Duration LONGEST_REST = FIRST_REST.multipliedBy(64);

  /** A node applies the rule to one batch while it reads for another. */
  private static final int BATCHES_A_NODE = 2;

  /** So many go to the leader before later exposures gather, if they are not worth sharing out. */
  private static final int SMALL_BATCHES = 3;

  /** It bounds how many earlier batches one may have to ask about. */
  private static final int MOST_BATCHES = 32;

  /**
   * Batches in one place are matched one after another, and each is sent the additions of all that
   * are under way there. So many let the next one's reads overlap that, and more only cost.
   */
  private static final int MOST_IN_ONE_PLACE = 4;

  private final Scheduler loop;
  private final Peers peers;
  private final Matcher own;
  private final FieldIndex index;
  private final Homes homes;
  private final MatcherPings pings;
  private final Map<Integer, Rest> rests = new HashMap<>();
  private int turn;

  /** The batch that all later ones wait for, or else the last. */
  private Optional<Awaited> foremost = Optional.empty();

  public Matchers(Scheduler loop, Peers peers, Matcher own, FieldIndex index, Homes homes) {
    this.homes = homes;
    this.loop = loop;
    this.peers = peers;
    this.own = own;
    this.index = index;
    pings = new MatcherPings(loop, peers);
  }

  /** The leader, unless the next batch must wait for it. */
  OptionalInt leader(ClusterMap map, List<Batch> pipeline, long bulk) {
    return matching(pipeline) < SMALL_BATCHES
        ? ifRoom(peers.self(), map, pipeline, bulk)
        : OptionalInt.empty();
  }

  /** The node that has its last rows, or else the next in turn, unless the batch must wait. */
  OptionalInt inTurn(
      ClusterMap map, List<Batch> pipeline, long bulk, List<ExposureRecord> exposures) {
    List<Cone> sky = Batch.skyOf(exposures);
    List<Integer> fit = fit(map);
    if (matching(pipeline) >= Math.min(MOST_BATCHES, BATCHES_A_NODE * (fit.size() + 1))
        || matching(pipeline.stream().filter(one -> one.isNear(sky)).toList())
            >= MOST_IN_ONE_PLACE) {
      return OptionalInt.empty();
    }
    Optional<Integer> atHome = homes.nodeOf(exposures.getLast().id()).filter(fit::contains);
    if (atHome.isPresent() && ifRoom(atHome.get(), map, pipeline, bulk).isPresent()) {
      return OptionalInt.of(atHome.get());
    }
    for (int passed = 0; passed < fit.size(); passed++) {
      OptionalInt node = ifRoom(fit.get(Math.floorMod(turn++, fit.size())), map, pipeline, bulk);
      if (node.isPresent()) {
        return node;
      }
    }
    return OptionalInt.empty();
  }

  static long matching(List<Batch> pipeline) {
    return pipeline.stream().filter(batch -> !batch.matched.isDone()).count();
  }

  /**
   * A later batch holds its memory while it waits for an earlier one, so all of one node's must fit
   * together. The map knows only the least memory of any.
   */
  private static OptionalInt ifRoom(int node, ClusterMap map, List<Batch> pipeline, long bulk) {
    int mib = map.leastMemoryMib() == 0 ? MemoryShare.PROCESS_MIB : map.leastMemoryMib();
    long held = pipeline.stream().filter(it -> it.node == node).mapToLong(it -> it.bulk).sum();
    return held == 0 || held + bulk <= MemoryShare.maxDetections(mib)
        ? OptionalInt.of(node)
        : OptionalInt.empty();
  }

  /** Never empty. A member of release 4.1 cannot match a batch. */
  private List<Integer> fit(ClusterMap map) {
    List<Integer> fit =
        map.members().stream()
            .filter(Member::holdsTiles)
            .map(Member::id)
            .filter(this::isFit)
            .toList();
    return fit.isEmpty() || !map.has(FeatureLevel.TIMELINES) ? List.of(peers.self()) : fit;
  }

  private boolean isFit(int node) {
    PeerHealth health = peers.health();
    Rest rest = rests.get(node);
    return peers.distances().isNear(node)
        && (!health.isSilent(node) || health.heardWithin(node, Timeouts.LATE))
        && !health.isAbsentFor(node, Timeouts.LATE)
        && (rest == null || loop.hasPassed(rest.length(), rest.sinceNanos()));
  }

  /**
   * Has a batch matched by its node.
   *
   * @param before all batches between the last committed one and this
   */
  void start(Batch batch, List<MatchBatch.Rows> rows, List<Batch> before, Ledger ledger) {
    List<Batch> near = before.stream().filter(one -> one.isNear(batch.sky)).toList();
    near.forEach(one -> one.readers.add(batch.matched));
    batch.lastAsked = near.stream().mapToLong(one -> one.key).reduce((_, later) -> later);
    ClusterMap map = ledger.map().orElseThrow();
    MatchBatch request =
        new MatchBatch(
            batch.key,
            map.charter(),
            ledger.lastDecided(),
            near.stream().map(one -> asEarlier(one, near)).toList(),
            rows,
            homes.ofDecisions(batch.through));
    CompletableFuture<MatchOutcome> call =
        batch.node == peers.self()
            ? own.match(request, index.after(ledger.lastDecided()))
            : peers.call(batch.node, request);
    Futures.whenDone(batch.matched, () -> call.cancel(false));
    List<Integer> needed =
        Stream.concat(Stream.of(batch), near.stream()).map(it -> it.node).distinct().toList();
    // Batches end in order, so a delay or a failure after this is the batch's own.
    Futures.listen(
        loop,
        before.isEmpty() ? CompletableFuture.completedFuture(null) : before.getLast().matched,
        _ -> {
          if (batch.matched.isDone()) {
            return;
          }
          foremost = Optional.of(new Awaited(batch.matched, needed));
          await(batch, call, request.detections());
          pingWhileOpen(batch, needed, map, MatcherPings.LAG);
        },
        batch.matched::completeExceptionally);
  }

  /** Its guess lacks the additions of the last batch that it asks, so that must lie far off. */
  private static MatchBatch.Earlier asEarlier(Batch one, List<Batch> near) {
    boolean canGuess =
        one.lastAsked.stream().anyMatch(key -> near.stream().noneMatch(it -> it.key == key));
    return new MatchBatch.Earlier(one.key, one.node, canGuess && !one.matched.isDone());
  }

  private void await(Batch batch, CompletableFuture<MatchOutcome> call, long rows) {
    boolean isOwn = batch.node == peers.self();
    Duration patience = Timeouts.SLOW.plus(Matcher.stepLimit(rows));
    Futures.listen(
        loop,
        isOwn ? call : Futures.within(loop, patience, call, () -> "its decisions have not come"),
        outcome -> {
          switch (outcome) {
            case MatchedBatch made -> batch.matched.complete(made);
            case MatchOutcome.HeldUp(int node, String why) ->
                fail(batch, node == peers.self() ? batch.node : node, new Unavailable(why));
          }
        },
        failure -> fail(batch, batch.node, failure));
  }

  private void fail(Batch batch, int culprit, Throwable failure) {
    if (culprit == peers.self()) {
      batch.matched.completeExceptionally(failure);
    } else if (!batch.matched.isDone()) {
      giveUp(culprit, String.valueOf(failure.getMessage()));
    }
  }

  /**
   * The first pings must come as soon as a lag could count. A node that stops after each batch is
   * then found early in its pause, however short that is.
   */
  private void pingWhileOpen(Batch batch, List<Integer> needed, ClusterMap map, Duration after) {
    Futures.unlessDone(
        loop,
        after,
        batch.matched,
        () -> {
          needed.stream()
              .filter(node -> node != peers.self())
              .forEach(node -> pings.test(node, witness(node, map), why -> giveUp(node, why)));
          pingWhileOpen(batch, needed, map, Timeouts.HEARTBEAT);
        });
  }

  private int witness(int node, ClusterMap map) {
    return fit(map).stream()
        .filter(other -> other != node && other != peers.self())
        .findFirst()
        .orElse(peers.self());
  }

  /** Leaves a node out for a while, and fails the batch that waits for it. */
  private void giveUp(int node, String why) {
    Rest last = rests.get(node);
    Duration length =
        last == null || loop.hasPassed(last.length().plus(LONGEST_REST), last.sinceNanos())
            ? FIRST_REST
            : last.length().multipliedBy(last.length().equals(LONGEST_REST) ? 1 : 2);
    peers.health().wasSlow(node); // or the next try would first ask it for objects
    rests.put(node, new Rest(loop.nanoTime(), length));
    var lapse = new Unavailable("matching goes on without node " + node + " for a while: " + why);
    foremost
        .filter(awaited -> awaited.nodes().contains(node))
        .ifPresent(awaited -> awaited.matched().completeExceptionally(lapse));
  }

  /** For a batch that is committed or dropped. Its node keeps it while later ones may still ask. */
  void end(Batch batch) {
    batch.matched.cancel(false);
    ForgetAdditions forget = new ForgetAdditions(batch.key);
    int node = batch.node;
    Futures.whenDone(
        Futures.all(batch.readers),
        () -> {
          var _ = peers.call(node, forget, Timeouts.ANSWER);
        });
  }
}
