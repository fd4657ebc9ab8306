package skytile.match;

import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import skytile.cluster.Timeouts;
import skytile.world.Futures;
import skytile.world.Scheduler;
import skytile.world.Unavailable;

/**
 * One call to each of some owners, all of whose answers are needed. It fails as soon as one of them
 * refuses or lags. An owner is judged against the others, since a cold field or a predecessor holds
 * up all of them alike.
 */
public final class Barrier {
  /** The owner that a barrier failed by. */
  static final class Lapsed extends Unavailable {
    final int node;

    Lapsed(int node, String why) {
      super(why);
      this.node = node;
    }
  }

  /** It outlasts a pause to collect garbage. */
  private static final Duration GRACE = Timeouts.HEARTBEAT.multipliedBy(2);

  /** Several times what a row takes, for an owner that has most of them. */
  private static final Duration GRACE_A_ROW = Duration.ofNanos(4000);

  private final Scheduler loop;
  private final Duration grace;

  Barrier(Scheduler loop, long mostRows) {
    this.loop = loop;
    grace = graceFor(mostRows);
  }

  /** How long a node may take over so many rows before another is turned to. */
  public static Duration graceFor(long rows) {
    return GRACE.plus(GRACE_A_ROW.multipliedBy(rows));
  }

  /** The answers, in the order of the nodes. Cancelling it cancels the calls. */
  <R> CompletableFuture<List<R>> ask(List<Integer> nodes, IntFunction<CompletableFuture<R>> call) {
    long startNanos = loop.nanoTime();
    List<CompletableFuture<R>> calls = nodes.stream().map(call::apply).toList();
    CompletableFuture<List<R>> result = new CompletableFuture<>();
    AtomicInteger answered = new AtomicInteger();
    Runnable blameTheLast =
        () ->
            IntStream.range(0, calls.size())
                .filter(at -> !calls.get(at).isDone())
                .findFirst()
                .ifPresent(at -> fail(result, nodes.get(at), "it lags the other owners"));
    for (int at = 0; at < calls.size(); at++) {
      int node = nodes.get(at);
      Futures.listen(
          calls.get(at),
          _ -> {
            if (answered.incrementAndGet() == Math.max(1, calls.size() / 2)) {
              Duration wait = grace.plusNanos((loop.nanoTime() - startNanos) / 2);
              Futures.unlessDone(loop, wait, result, blameTheLast);
            }
          },
          failure -> fail(result, node, String.valueOf(failure.getMessage())));
    }
    Futures.listen(Futures.all(calls), result::complete, _ -> {});
    Futures.listen(result, _ -> {}, _ -> calls.forEach(one -> one.cancel(false)));
    return result;
  }

  private static void fail(CompletableFuture<?> result, int node, String why) {
    result.completeExceptionally(new Lapsed(node, why));
  }
}
