package skytile.serve.api;

import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.joining;
import static java.util.stream.Collectors.mapping;

import java.time.Duration;
import java.util.Arrays;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.Supplier;
import skytile.world.Unavailable;

/**
 * Leaves in the log why uploads are not saved: the reason of one that fails for the moment, and
 * what every thread is doing while one takes long. It needs none of the node's own threads, which
 * may be what hangs. Any thread may use it.
 */
final class UploadTrace {
  private static final int FRAMES = 10;

  /** Threads are listed once in so many limits, and a failure is noted once in each. */
  private static final int LIMITS_A_LISTING = 20;

  private final Duration limit;
  private final Consumer<String> log;
  private final AtomicLong failureDueNanos = new AtomicLong(System.nanoTime());
  private final AtomicLong listingDueNanos = new AtomicLong(System.nanoTime());

  UploadTrace(Duration limit, Consumer<String> log) {
    this.limit = limit;
    this.log = log;
  }

  /** Runs an upload's handler. */
  <T> T watch(Supplier<T> upload) {
    CompletableFuture<Boolean> isLate = new CompletableFuture<>();
    var _ =
        isLate
            .completeOnTimeout(true, limit.toMillis(), TimeUnit.MILLISECONDS)
            .thenAccept(
                late -> {
                  if (late && isDue(listingDueNanos, limit.multipliedBy(LIMITS_A_LISTING))) {
                    log.accept(
                        "an upload has taken %s s. The threads are:%s"
                            .formatted(limit.toSeconds(), threads()));
                  }
                });
    try {
      return upload.get();
    } catch (Unavailable failure) {
      if (isDue(failureDueNanos, limit)) {
        log.accept("an upload was put off: " + failure.getMessage());
      }
      throw failure;
    } finally {
      isLate.complete(false);
    }
  }

  private static boolean isDue(AtomicLong dueNanos, Duration period) {
    long due = dueNanos.get();
    long now = System.nanoTime();
    return now - due >= 0 && dueNanos.compareAndSet(due, now + period.toNanos());
  }

  /** Those that do the same are listed together. */
  private static String threads() {
    return Thread.getAllStackTraces().entrySet().stream()
        .collect(
            groupingBy(
                it ->
                    Arrays.stream(it.getValue())
                        .limit(FRAMES)
                        .map(frame -> "\n\tat " + frame)
                        .collect(joining()),
                mapping(it -> it.getKey().getName(), joining(", "))))
        .entrySet()
        .stream()
        .map(same -> "\n" + same.getValue() + same.getKey())
        .sorted()
        .collect(joining());
  }
}
