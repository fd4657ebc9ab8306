package skytile.world;

import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;

/** Runs tasks in order, one at a time, each as a task of a pool. Any thread may use it. */
public final class SerialExecutor implements Executor {
  private final Executor pool;
  private final Consumer<Throwable> onFailure;
  private final Queue<Runnable> tasks = new ConcurrentLinkedQueue<>();
  private final AtomicInteger unfinished = new AtomicInteger();

  public SerialExecutor(Executor pool, Consumer<Throwable> onFailure) {
    this.onFailure = onFailure;
    this.pool = pool;
  }

  @Override
  public void execute(Runnable task) {
    tasks.add(task);
    if (unfinished.getAndIncrement() == 0) {
      pool.execute(this::runNext);
    }
  }

  private void runNext() {
    try {
      tasks.remove().run();
    } catch (RuntimeException | OutOfMemoryError failure) {
      onFailure.accept(failure);
    } finally {
      if (unfinished.decrementAndGet() > 0) {
        pool.execute(this::runNext);
      }
    }
  }
}
