package skytile.save.register;

import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.Supplier;
import skytile.cluster.Member;
import skytile.cluster.Peers;
import skytile.cluster.Request;
import skytile.cluster.Timeouts;
import skytile.exposure.DecidedExposure;
import skytile.exposure.RegisterRow;
import skytile.save.ledger.Lineage;
import skytile.save.ledger.Register;
import skytile.save.ledger.RowQuery;
import skytile.world.Futures;
import skytile.world.Unavailable;
import skytile.world.World;

/**
 * Reads the rows that the ledger has let go, from this node's disk or else from any other's. A
 * request names a history by its digest, and only a copy that has that digest answers. So it needs
 * no leader and no epoch, and a leader with an empty disk can still confirm the others' histories.
 * Any thread may call.
 */
public final class StoredRegisters implements Register.OnDisk, RegisterSource {
  /** Asks for heads up to a published exposure. */
  public record ReadHeads(RowQuery query, Lineage within)
      implements Request<List<DecidedExposure>> {
    @Override
    public boolean crossesEpochs() {
      return true;
    }
  }

  /** Asks for whole rows. */
  public record ReadRegisterRows(long after, Lineage within)
      implements Request<List<RegisterRow>> {}

  private static final Duration HEAD_START = Timeouts.LATE;

  private final World world;
  private final Peers peers;
  private final RegisterStore store;
  private volatile int firstToAsk;
  private volatile long slowNanos;

  public StoredRegisters(World world, Peers peers, RegisterStore store) {
    this.world = world;
    this.peers = peers;
    this.store = store;
    this.slowNanos = world.loop().nanoTime() - Timeouts.SLOW.toNanos();
    peers.handle(ReadHeads.class, this::heads);
    peers.handle(
        ReadRegisterRows.class,
        ask ->
            answer(
                ask.within(),
                store.end().exposureId(),
                () -> store.rows(ask.after(), ask.within().exposureId()),
                world.queries()));
  }

  /**
   * Streams start with heads, in a small call that cannot wait as long as a query may. So a read
   * that is late among the queries is also made on the threads for delivery.
   */
  private CompletableFuture<List<DecidedExposure>> heads(ReadHeads ask) {
    CompletableFuture<List<DecidedExposure>> heads = new CompletableFuture<>();
    Consumer<Executor> readIn =
        pool ->
            Futures.listen(
                answer(
                    ask.within(),
                    store.publishedThrough(),
                    () -> store.exposures(ask.query()),
                    pool),
                heads::complete,
                heads::completeExceptionally);
    readIn.accept(world.queries());
    Futures.unlessDone(
        world.loop(),
        Timeouts.HEARTBEAT,
        heads,
        () -> readIn.accept(world.delivery().shareOf(this)));
    return heads;
  }

  private <T> CompletableFuture<T> answer(
      Lineage within, long reached, Supplier<T> reader, Executor pool) {
    if (reached < within.exposureId()) {
      return Futures.unavailable("no node's register has reached exposure " + within.exposureId());
    }
    return CompletableFuture.supplyAsync(
        () -> {
          if (!store.continues(within)) {
            throw new Unavailable("the register on node " + peers.self() + " is another history's");
          }
          return reader.get();
        },
        pool);
  }

  @Override
  public CompletableFuture<List<DecidedExposure>> read(RowQuery query, Lineage within) {
    return ask(new ReadHeads(query, within));
  }

  @Override
  public CompletableFuture<List<RegisterRow>> rows(long after, Lineage within) {
    return ask(new ReadRegisterRows(after, within));
  }

  /** This node's disk has a head start, unless it has lately kept a read waiting. */
  private <R> CompletableFuture<R> ask(Request<R> request) {
    CompletableFuture<R> answer = new CompletableFuture<>();
    Supplier<CompletableFuture<R>> own = () -> peers.call(peers.self(), request);
    Supplier<CompletableFuture<R>> others = () -> askOthers(request);
    boolean isOwnFirst = world.loop().hasPassed(Timeouts.SLOW, slowNanos);
    CompletableFuture<R> first = (isOwnFirst ? own : others).get();
    CompletableFuture<Void> turn = new CompletableFuture<>();
    CompletableFuture<R> second = turn.thenCompose(_ -> (isOwnFirst ? others : own).get());
    Futures.unlessDone(
        world.loop(),
        HEAD_START,
        first,
        () -> {
          if (isOwnFirst) {
            slowNanos = world.loop().nanoTime();
          }
          turn.complete(null);
        });
    Futures.listen(first, answer::complete, _ -> turn.complete(null));
    Futures.listen(
        second,
        answer::complete,
        _ ->
            Futures.listen(
                first.exceptionallyCompose(_ -> isOwnFirst ? first : second),
                answer::complete,
                answer::completeExceptionally));
    return answer;
  }

  private <R> CompletableFuture<R> askOthers(Request<R> request) {
    int first = firstToAsk;
    CompletableFuture<R> answer = Futures.unavailable("there is no other node");
    for (int node :
        peers.known().stream()
            .map(Member::id)
            .filter(node -> node != peers.self())
            .sorted(Comparator.comparing(node -> node < first))
            .toList()) {
      answer =
          answer.exceptionallyCompose(
              _ -> {
                // A caller may give up before a silent node fails, so the next starts past it.
                firstToAsk = node + 1;
                return peers
                    .call(node, request, Timeouts.SLOW)
                    .whenComplete((_, why) -> firstToAsk = why == null ? node : firstToAsk);
              });
    }
    return answer;
  }
}
