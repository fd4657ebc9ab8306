package skytile.owner;

import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/**
 * A few threads of a pool that run through the tasks of one request. A request has a task for each
 * shard, and most take less time than the waking of a thread does. No task may throw.
 */
final class Crew implements Executor {
  private final Executor pool;
  private final Queue<Runnable> tasks = new ArrayDeque<>();
  private int idle;

  Crew(Executor pool, int threads) {
    this.pool = pool;
    idle = threads;
  }

  @Override
  public void execute(Runnable task) {
    synchronized (this) {
      tasks.add(task);
      if (idle == 0) {
        return;
      }
      idle--;
    }
    pool.execute(this::work);
  }

  private void work() {
    for (Runnable task = next(); task != null; task = next()) {
      task.run();
    }
  }

  private synchronized @Nullable Runnable next() {
    idle += tasks.isEmpty() ? 1 : 0;
    return tasks.poll();
  }
}
