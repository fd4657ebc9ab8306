package skytile.node;

import java.security.SecureRandom;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ScheduledThreadPoolExecutor;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.ThreadPoolExecutor.DiscardPolicy;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import skytile.limit.FairPool;
import skytile.world.Niceness;
import skytile.world.Scheduler;
import skytile.world.World;

/** The machine's real clock, threads and random numbers. */
public final class RealWorld implements AutoCloseable {
  private final Consumer<Throwable> onBug;
  private final ScheduledThreadPoolExecutor control;
  private final ExecutorService workers;
  private final ExecutorService readers;
  private final ExecutorService files;
  private final ExecutorService background;
  private final ExecutorService delivery;
  private final ExecutorService queries;
  private final ExecutorService senders;
  private final ExecutorService slowSenders;

  /**
   * Makes the threads.
   *
   * @param prefix for their names
   * @param onBug is given whatever a task throws, and is expected to stop the node
   */
  public RealWorld(String prefix, Consumer<Throwable> onBug) {
    this.onBug = onBug;
    int cores = Runtime.getRuntime().availableProcessors();
    control = new ScheduledThreadPoolExecutor(1, threads(prefix + "control"), new DiscardPolicy());
    control.prestartCoreThread();
    control.setExecuteExistingDelayedTasksAfterShutdownPolicy(false);
    // Readers wait for the disk, and so do workers in a backlog, so even one core needs a few.
    workers = pool(prefix + "worker", Math.max(4, cores));
    readers = pool(prefix + "reader", Math.max(4, cores));
    files = pool(prefix + "files", 8); // syncs that wait together share the disk's flushes
    background = pool(prefix + "background", Math.clamp(cores / 4, 5, 8));
    // On a cold field about half of these wait for the disk.
    delivery = pool(prefix + "delivery", Math.max(8, cores), Niceness.DELIVERY::applyToThisThread);
    queries =
        pool(prefix + "query", Math.clamp(cores / 2, 5, 16), Niceness.QUERIES::applyToThisThread);
    senders = pool(prefix + "sender", Math.max(4, cores), Niceness.DELIVERY::applyToThisThread);
    slowSenders = pool(prefix + "slow-sender", cores, Niceness.QUERIES::applyToThisThread);
  }

  public World world() {
    return new World(
        new ControlThread(),
        workers,
        readers,
        files,
        background,
        new FairPool(delivery, System::nanoTime),
        new FairPool(queries, System::nanoTime),
        new FairPool(senders, System::nanoTime),
        new FairPool(slowSenders, System::nanoTime),
        new SecureRandom());
  }

  /** Waits for the tasks that are due, and drops all later ones. */
  @Override
  public void close() {
    List.of(control, workers, readers, files, background, delivery, queries, senders, slowSenders)
        .forEach(ExecutorService::close);
  }

  private ExecutorService pool(String name, int size) {
    return pool(name, size, () -> {});
  }

  /** All threads start now, so that none inherits a caller's {@link Niceness}. */
  private ExecutorService pool(String name, int size, Runnable firstStep) {
    ThreadFactory plain = threads(name);
    ThreadPoolExecutor pool =
        new ThreadPoolExecutor(
            size,
            size,
            0,
            TimeUnit.SECONDS,
            new LinkedBlockingQueue<>(),
            tasks ->
                plain.newThread(
                    () -> {
                      firstStep.run();
                      tasks.run();
                    }),
            new DiscardPolicy());
    pool.prestartAllCoreThreads();
    return pool;
  }

  private ThreadFactory threads(String name) {
    return Thread.ofPlatform()
        .name(name + "-", 0)
        .daemon()
        .uncaughtExceptionHandler((_, bug) -> onBug.accept(bug))
        .factory();
  }

  private final class ControlThread implements Scheduler {
    @Override
    public long currentTimeMillis() {
      return System.currentTimeMillis();
    }

    @Override
    public long nanoTime() {
      return System.nanoTime();
    }

    @Override
    public void execute(Runnable task) {
      schedule(Duration.ZERO, task);
    }

    @Override
    public void schedule(Duration delay, Runnable task) {
      var _ = control.schedule(() -> run(task), delay.toNanos(), TimeUnit.NANOSECONDS);
    }

    /** A scheduled executor would keep the failure in a future that nobody reads. */
    private void run(Runnable task) {
      try {
        task.run();
      } catch (Throwable bug) {
        onBug.accept(bug);
      }
    }
  }
}
