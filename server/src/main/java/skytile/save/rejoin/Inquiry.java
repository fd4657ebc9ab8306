package skytile.save.rejoin;

import java.security.SecureRandom;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.IntFunction;
import java.util.random.RandomGenerator;
import skytile.cluster.Member;
import skytile.cluster.Peers;
import skytile.cluster.Request;
import skytile.cluster.Timeouts;
import skytile.world.Futures;
import skytile.world.Unavailable;

/** The calls between voters that the {@link Guard} rests on, both made and answered. */
public final class Inquiry {
  /** Asks for a report. A node answers even while it waits itself. */
  public record Ask(String cluster, Voter from, LogStanding standing)
      implements Request<VoterReport> {}

  /** Asks the leader to commit a new entry, and to say where. */
  public record Admit() implements Request<LogPosition> {}

  /** Passes on an operator's command to go on. */
  public record GoOn(Verdict.Enter order) implements Request<Boolean> {}

  /** This node, as its peers ask about it. None of it blocks. */
  public interface Subject {
    /** The node's report to this asker, who has been seen to make so many starts. */
    CompletableFuture<VoterReport> report(int asker, long askerStarts);

    CompletableFuture<LogPosition> commitEntry();

    /** A peer counts this node as a voter, so an idle node should ask to be let in. */
    void wanted();

    /** Completes once the node follows the order, with true, or has declined it. */
    CompletableFuture<Boolean> overruled(Verdict.Enter order);
  }

  private final Peers peers;
  private final String cluster;
  private final Voter self;
  private final RandomGenerator random = new SecureRandom();
  private final Map<Integer, Long> startsSeen = new ConcurrentHashMap<>();
  private final Sightings sightings = new Sightings();

  public Inquiry(Peers peers, String cluster, Voter self) {
    this.peers = peers;
    this.cluster = cluster;
    this.self = self;
  }

  /** It has every standing that a call or an answer brings. */
  public Sightings sightings() {
    return sightings;
  }

  public void answerFor(Subject subject) {
    peers.handle(Ask.class, ask -> answer(ask, subject));
    peers.handle(Admit.class, _ -> subject.commitEntry());
    peers.handle(GoOn.class, goOn -> subject.overruled(goOn.order()));
  }

  private CompletableFuture<VoterReport> answer(Ask ask, Subject subject) {
    if (!ask.cluster().equals(cluster)) {
      return Futures.unavailable("node " + self.id() + " belongs to another cluster");
    }
    peers.learn(List.of(ask.from().asPeer()));
    sightings.note(ask.standing());
    if (ask.standing().hasLog() && ask.standing().counts(self.id())) {
      subject.wanted();
    }
    int asker = ask.from().id();
    return subject.report(asker, startsSeen.merge(asker, ask.standing().starts(), Math::max));
  }

  /**
   * Asks every node that was ever known as a voter or a witness. Those that fail or are late are
   * left out.
   */
  public CompletableFuture<Guard> askAll(
      LogStanding own, HighWaterMark highWater, List<Voter> witnesses) {
    learnNew(own.voters());
    learnNew(witnesses);
    return fromAll(node -> ask(node, own))
        .thenApply(
            reports -> {
              Guard guard = new Guard(own, highWater, reports, witnesses, random);
              learnNew(guard.voters());
              return guard;
            });
  }

  private CompletableFuture<VoterReport> ask(int node, LogStanding own) {
    return peers
        .call(node, new Ask(cluster, self, own), Timeouts.SILENT)
        .thenApply(
            report -> {
              sightings.note(report.standing());
              return report;
            });
  }

  /** Lets a node that has no say in this one's entry sight its standing. */
  public CompletableFuture<?> show(LogStanding own, Voter to) {
    return peers.call(to.asPeer(), new Ask(cluster, self, own), Timeouts.SILENT);
  }

  /** Asks all, for a node whose standing already has all that it knows. */
  public CompletableFuture<Guard> askAll(LogStanding own) {
    return askAll(own, HighWaterMark.NONE, List.of());
  }

  /** Empty if there is no leader, or it could not commit in time. */
  public CompletableFuture<Optional<LogPosition>> askForEntry(Guard guard) {
    return guard
        .leader()
        .map(leader -> orEmpty(peers.call(leader, new Admit(), Timeouts.SILENT)))
        .orElse(CompletableFuture.completedFuture(Optional.empty()));
  }

  /**
   * The reports that an operator's order may rest on. A node that runs and gives none, say as it
   * reads its folder, is not the silent one whose loss the operator has accepted. So it fails.
   */
  public CompletableFuture<Guard> askAllThatRun(LogStanding own, List<Voter> witnesses) {
    return askAll(own, HighWaterMark.NONE, witnesses)
        .thenCombine(
            fromAll(
                node -> peers.call(node, new Peers.Ping(), Timeouts.SILENT).thenApply(_ -> node)),
            (guard, running) -> {
              for (int node : running) {
                if (guard.leader().isEmpty() && !guard.hasHeard(node)) {
                  throw new Unavailable(
                      ("node %s runs, but has not said what its log holds, so nothing was done. Try"
                              + " again, or stop that node if its log is to be given up")
                          .formatted(node));
                }
              }
              return guard;
            });
  }

  /**
   * Gives the order to every node, and waits for the voters that answered to take it. An order that
   * was made before then would leave out this one's break, and could make rivals of them.
   */
  public CompletableFuture<?> overruleAll(Verdict.Enter order, Guard guard) {
    IntFunction<CompletableFuture<Boolean>> give =
        node ->
            peers.call(
                node,
                new GoOn(order),
                guard.hasHeard(node) && order.voters().stream().anyMatch(it -> it.id() == node)
                    ? Timeouts.SLOW
                    : Timeouts.SILENT);
    return CompletableFuture.allOf(orEmpty(give.apply(self.id())), fromAll(give));
  }

  /** Adds unknown voters only: an old log may hold an outdated address for a known one. */
  private void learnNew(List<Voter> voters) {
    List<Integer> known = peers.known().stream().map(Member::id).toList();
    peers.learn(voters.stream().filter(it -> !known.contains(it.id())).map(Voter::asPeer).toList());
  }

  private <R> CompletableFuture<List<R>> fromAll(IntFunction<CompletableFuture<R>> call) {
    return Futures.all(
            peers.known().stream()
                .filter(member -> member.id() != self.id())
                .map(member -> orEmpty(call.apply(member.id())))
                .toList())
        .thenApply(replies -> replies.stream().flatMap(Optional::stream).toList());
  }

  private static <R> CompletableFuture<Optional<R>> orEmpty(CompletableFuture<R> call) {
    return call.thenApply(Optional::of).exceptionally(_ -> Optional.empty());
  }
}
