package skytile.owner;

import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.Executor;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * A few threads of a pool that run through the tasks of one request. A request has a task for each
 * shard, and most take less time than the waking of a thread does. No task may throw.
 */
final class Crew implements Executor {
  /** After this long a thread goes back in line, so that the pool can be fair to others. */
  private static final long TURN_NANOS = 2_000_000;

  private final LongSupplier nanoTime;
  private final Executor pool;
  private final Queue<Runnable> tasks = new ArrayDeque<>();
  private int idle;

  Crew(Executor pool, int threads, LongSupplier nanoTime) {
    this.nanoTime = nanoTime;
    this.pool = pool;
    idle = threads;
  }

  @Override
  public void execute(Runnable task) {
    synchronized (this) {
      tasks.add(task);
      if (idle <= 0) {
        return;
      }
      idle--;
    }
    pool.execute(this::work);
  }

  /**
   * Has the calling thread, which is of the pool, take a turn too. Few tasks then wait for none.
   */
  void help() {
    synchronized (this) {
      idle--;
    }
    work();
  }

  private void work() {
    long startNanos = nanoTime.getAsLong();
    for (Runnable task = next(); task != null; task = next()) {
      task.run();
      if (nanoTime.getAsLong() - startNanos > TURN_NANOS) {
        pool.execute(this::work);
        return;
      }
    }
  }

  private synchronized @Nullable Runnable next() {
    idle += tasks.isEmpty() ? 1 : 0;
    return tasks.poll();
  }
}
