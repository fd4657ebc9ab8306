package skytile.stream;

import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Supplier;
import skytile.world.Futures;

/** Runs a bounded number of jobs at once, in the order in which they came. Any thread may use it. */
final class Gate {
  private final Executor executor;
  private final Queue<Runnable> waiting = new ArrayDeque<>();
  private int free;

  Gate(int places, Executor executor) {
    this.free = places;
    this.executor = executor;
  }

  /** Starts the job on the executor. It keeps its place until its future ends. */
  <T> CompletableFuture<T> run(Supplier<CompletableFuture<T>> job) {
    CompletableFuture<Void> turn = new CompletableFuture<>();
    CompletableFuture<T> result = turn.thenComposeAsync(_ -> job.get(), executor);
    Futures.whenDone(result, this::leave);
    synchronized (this) {
      if (free == 0) {
        waiting.add(() -> turn.complete(null));
        return result;
      }
      free--;
    }
    turn.complete(null);
    return result;
  }

  private void leave() {
    Runnable next;
    synchronized (this) {
      next = waiting.poll();
      if (next == null) {
        free++;
        return;
      }
    }
    next.run();
  }
}
