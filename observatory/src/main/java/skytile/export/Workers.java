package skytile.export;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.function.Consumer;
import skytile.world.Futures;

/** Runs an export's jobs side by side. Their number bounds its memory and its open files. */
final class Workers {
  private static final long JOB_BYTES = 96 << 20;

  /** A job also waits for its source and its disk, so even one core gains from a few. */
  private static final int LEAST = 4;

  private static final int MOST = 16;

  private Workers() {}

  /** After a failure it starts no more jobs, and waits for those that run. */
  static <T> void forEach(List<T> items, Consumer<T> job) {
    Runtime machine = Runtime.getRuntime();
    int wanted = Math.clamp(machine.availableProcessors(), LEAST, MOST);
    CompletableFuture<Void> failure = new CompletableFuture<>();
    try (var threads =
        Executors.newFixedThreadPool(Math.clamp(machine.maxMemory() / JOB_BYTES, 1, wanted))) {
      for (T item : items) {
        Runnable unlessFailed =
            () -> {
              if (!failure.isDone()) {
                job.accept(item);
              }
            };
        Futures.listen(
            CompletableFuture.runAsync(unlessFailed, threads),
            _ -> {},
            failure::completeExceptionally);
      }
    }
    failure.complete(null);
    failure.join();
  }
}
