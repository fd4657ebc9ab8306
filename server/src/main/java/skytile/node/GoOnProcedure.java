package skytile.node;

import static java.util.stream.Collectors.joining;

import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import skytile.cluster.ClusterMap;
import skytile.cluster.GivenUp;
import skytile.cluster.Peers;
import skytile.cluster.Request;
import skytile.cluster.Timeouts;
import skytile.save.access.ClusterLedger;
import skytile.save.access.HistoryCheck;
import skytile.save.access.LedgerClient;
import skytile.save.ledger.LedgerStateMachine;
import skytile.save.ledger.Register;
import skytile.save.raft.RatisLog;
import skytile.world.BadInput;
import skytile.world.Futures;
import skytile.world.World;

/**
 * The operator's {@code go-on}. A node whose tiles are ahead of the log stops as soon as there is a
 * leader, and may take the majority with it. So before the order is given, the holder of the best
 * log replays it into a scratch ledger, and answers each running node as a leader would.
 */
public final class GoOnProcedure {
  /** What a running node would ask a new leader to confirm. */
  public record Survivor(int node, HistoryCheck.Confirm history) {}

  /** Asks which of these nodes hold exposures that the answering node's stored log lacks. */
  public record FindAhead(List<Survivor> survivors) implements Request<List<Survivor>> {
    @Override
    public boolean crossesEpochs() {
      return true;
    }
  }

  private static final Duration REPLAY_LIMIT = Duration.ofMinutes(10);

  /** A leader that is cut off answers its side until it resigns, and their streams outlast that. */
  private static final Duration STREAMS_END =
      LedgerClient.IN_TOUCH.plus(Timeouts.ANSWER).plus(Timeouts.LATE);

  private final World world;
  private final Peers peers;
  private final RatisLog log;
  private final ClusterLedger ledger;
  private final Register.OnDisk registers;
  private final FirstLoads loads;
  private Optional<GivenUp> latestOrder = Optional.empty();
  private CompletableFuture<String> latest = CompletableFuture.completedFuture("");

  GoOnProcedure(
      World world,
      Peers peers,
      RatisLog log,
      ClusterLedger ledger,
      Register.OnDisk registers,
      FirstLoads loads) {
    this.loads = loads;
    this.registers = registers;
    this.ledger = ledger;
    this.world = world;
    this.peers = peers;
    this.log = log;
    peers.handle(FindAhead.class, this::findAhead);
  }

  /** Says what was done. An order that is repeated while it is under way is still one order. */
  synchronized CompletableFuture<String> run(GivenUp order) {
    if (latest.isDone()) {
      latestOrder = Optional.of(order);
      latest = begin(order);
    }
    return latestOrder.equals(Optional.of(order))
        ? latest
        : CompletableFuture.failedFuture(
            new BadInput("another go-on is under way, so this one was not taken"));
  }

  /** If the log has a leader, only lost exposure files can need the order. */
  private CompletableFuture<String> begin(GivenUp order) {
    return log.goOn(
            order,
            best ->
                survivors()
                    .thenCompose(
                        running ->
                            requireNoneAhead(best, running)
                                .thenCompose(_ -> outwaitTheSilent(running))))
        .thenApply(
            went ->
                "the log goes on from %s, and gives up %s"
                    .formatted(went.end(), went.without().inWords()))
        .exceptionallyCompose(
            failure ->
                Futures.cause(failure) instanceof RatisLog.HasLeader
                    ? ledger.giveUpLostFiles(order)
                    : CompletableFuture.failedFuture(failure));
  }

  /**
   * A node that does not answer may be running, and still streaming what is to be given up. So may
   * one that only streams, since it is not held against the log.
   */
  private CompletableFuture<Void> outwaitTheSilent(List<Survivor> running) {
    CompletableFuture<Void> over = new CompletableFuture<>();
    long checked =
        running.stream().filter(it -> it.history().furthest() == 0 || !onlyStreams(it)).count();
    Duration wait = checked < peers.known().size() ? STREAMS_END : Duration.ZERO;
    world.loop().schedule(wait, () -> over.complete(null));
    return over;
  }

  private boolean onlyStreams(Survivor node) {
    return peers.known().stream().anyMatch(it -> it.id() == node.node() && !it.holdsTiles());
  }

  private CompletableFuture<List<Survivor>> survivors() {
    List<CompletableFuture<Optional<Survivor>>> asked =
        peers.known().stream()
            .map(
                member ->
                    peers
                        .call(member.id(), new HistoryCheck.Recall(), Timeouts.SILENT)
                        .thenApply(history -> Optional.of(new Survivor(member.id(), history)))
                        .exceptionally(_ -> Optional.empty()))
            .toList();
    return Futures.all(asked).thenApply(all -> all.stream().flatMap(Optional::stream).toList());
  }

  private CompletableFuture<Void> requireNoneAhead(int best, List<Survivor> survivors) {
    return peers
        .call(best, new FindAhead(survivors), REPLAY_LIMIT)
        .thenAccept(
            ahead -> {
              if (!ahead.isEmpty()) {
                throw new BadInput(refusal(ahead));
              }
            });
  }

  private static String refusal(List<Survivor> ahead) {
    return ahead.stream()
            .map(
                it ->
                    "node %s holds exposures up to %s"
                        .formatted(it.node(), it.history().furthest()))
            .collect(joining(", and "))
        + ", which the best log lacks. Such a node would stop, so nothing was done. Bring back a"
        + " newer 'log' folder if there is one. Otherwise stop each such node, move its 'shards'"
        + " folder away and keep it, start the node, and run go-on again. If no other node has its"
        + " tiles, restore a backup instead.";
  }

  private CompletableFuture<List<Survivor>> findAhead(FindAhead request) {
    InMemoryLog scratch = new InMemoryLog();
    LedgerStateMachine replayed =
        new LedgerStateMachine(
            world, scratch, _ -> Futures.unavailable("a replay reads no file"), registers);
    replayed.start();
    return CompletableFuture.runAsync(
            () -> log.replayStored(scratch.listener()),
            Thread.ofPlatform().name("log-replay")::start)
        .thenComposeAsync(
            _ ->
                replayed.ledger().map().isEmpty()
                    ? aheadOfFounding(request.survivors())
                    : aheadOf(replayed, request.survivors()),
            world.loop());
  }

  /** An empty log gets what its first leader was loaded with. */
  private CompletableFuture<List<Survivor>> aheadOfFounding(List<Survivor> survivors) {
    List<Survivor> holders = survivors.stream().filter(it -> it.history().furthest() > 0).toList();
    return (holders.isEmpty() ? CompletableFuture.completedFuture(true) : loads.areAlike(survivors))
        .thenApply(
            areAlike -> {
              BadInput.require(
                  areAlike,
                  "the logs are empty. If this cluster has never run, restore or load the same"
                      + " input on each of its machines, and run go-on again. If it has run, "
                      + refusal(holders));
              return List.of();
            });
  }

  private CompletableFuture<List<Survivor>> aheadOf(
      LedgerStateMachine log, List<Survivor> survivors) {
    ClusterMap map = log.ledger().map().orElseThrow();
    return Futures.all(
            survivors.stream()
                .filter(it -> !onlyRestarts(it, map))
                .map(
                    it ->
                        it.history()
                            .fits(log.register())
                            .thenApply(fits -> Optional.of(it).filter(_ -> !fits)))
                .toList())
        .thenApply(ahead -> ahead.stream().flatMap(Optional::stream).toList());
  }

  /** It has its exposures only in memory, and takes no tile or vote with it. */
  private boolean onlyRestarts(Survivor node, ClusterMap map) {
    return onlyStreams(node)
        && node.history().stored().furthest() == 0
        && !map.voters().contains(node.node())
        && map.shardsOf(node.node()).isEmpty();
  }
}
