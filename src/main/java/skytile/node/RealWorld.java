package skytile.node;

import io.micrometer.core.instrument.Metrics;
import io.micrometer.core.instrument.Timer;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import skytile.world.Scheduler;
import skytile.world.World;

/** The machine's own clock, threads and chance. */
public final class RealWorld {
  private RealWorld() {}

  /**
   * Starts the threads.
   *
   * @param onBug is given whatever a task throws, and is expected to stop the node
   */
  public static World create(Consumer<Throwable> onBug) {
    int cores = Runtime.getRuntime().availableProcessors();
    return new World(
        new ControlThread(onBug),
        // Workers also wait for the disk, so even one core needs a few.
        pool("worker-", Math.max(4, cores), onBug),
        pool("background-", Math.clamp(cores / 4, 3, 6), onBug),
        new SecureRandom());
  }

  private static Executor pool(String name, int size, Consumer<Throwable> onBug) {
    ThreadFactory threads =
        Thread.ofPlatform()
            .name(name, 0)
            .daemon()
            .uncaughtExceptionHandler((_, bug) -> onBug.accept(bug))
            .factory();
    return Executors.newFixedThreadPool(size, threads);
  }

  private static final class ControlThread implements Scheduler {
    private final ScheduledExecutorService thread =
        Executors.newSingleThreadScheduledExecutor(
            Thread.ofPlatform().name("control").daemon().factory());
    private final Timer busy = Metrics.timer("skytile.control.task");
    private final Consumer<Throwable> onBug;

    ControlThread(Consumer<Throwable> onBug) {
      this.onBug = onBug;
    }

    @Override
    public long nanoTime() {
      return System.nanoTime();
    }

    @Override
    public void execute(Runnable task) {
      thread.execute(() -> run(task));
    }

    @Override
    public void schedule(Duration delay, Runnable task) {
      var _ = thread.schedule(() -> run(task), delay.toNanos(), TimeUnit.NANOSECONDS);
    }

    private void run(Runnable task) {
      try {
        busy.record(task);
      } catch (Throwable bug) {
        onBug.accept(bug);
      }
    }
  }
}
