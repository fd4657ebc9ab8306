package skytile.export;

import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executors;
import java.util.function.Consumer;
import java.util.function.Supplier;
import skytile.world.Futures;

/** Runs an export's jobs side by side. Their number bounds its memory and its open files. */
final class Workers {
  private static final long JOB_BYTES = 96 << 20;

  /** A job also waits for its source and its disk. */
  private static final int BEYOND_THE_CORES = 2;

  private static final int MOST = 16;

  private Workers() {}

  static <T> void forEach(List<T> items, Supplier<Consumer<T>> worker) {
    forEach(() -> {}, MOST, items, worker);
  }

  /**
   * After a failure it starts no more jobs, and waits for those that run.
   *
   * @param beside one more job, with a thread of its own
   * @param worker gives each thread its own job, which may keep buffers from item to item
   */
  static <T> void forEach(Runnable beside, int most, List<T> items, Supplier<Consumer<T>> worker) {
    Runtime machine = Runtime.getRuntime();
    int wanted = Math.min(machine.availableProcessors() + BEYOND_THE_CORES, most);
    Queue<T> left = new ConcurrentLinkedQueue<>(items);
    Runnable work =
        () -> {
          try {
            Consumer<T> job = worker.get();
            for (T item = left.poll(); item != null; item = left.poll()) {
              job.accept(item);
            }
          } finally {
            left.clear();
          }
        };
    try (var threads = Executors.newCachedThreadPool()) {
      List<CompletableFuture<Void>> running = new ArrayList<>();
      running.add(CompletableFuture.runAsync(beside, threads));
      Futures.listen(running.getFirst(), _ -> {}, _ -> left.clear());
      for (int count = Math.clamp(machine.maxMemory() / JOB_BYTES, 1, wanted); count > 0; count--) {
        running.add(CompletableFuture.runAsync(work, threads));
      }
      Futures.all(running).join();
    }
  }
}
