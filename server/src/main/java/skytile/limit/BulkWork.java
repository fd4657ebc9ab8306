package skytile.limit;

import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import skytile.exposure.Exposure;
import skytile.world.BadInput;

/**
 * Jobs that take much of the heap for a second or so. They take turns within one share, the earlier
 * kinds first. One of each kind fits at once if the exposure is no more than crowded.
 */
public final class BulkWork {
  private static final int DECIDING = 0;
  private static final int PARSING = 1;
  private static final int READING_A_FILTER = 2;

  /** Measured with five known objects for each detection, of which those nearby are read. */
  private static final long DECIDING_BYTES_A_ROW = 288;

  private static final long PARSING_BYTES_A_ROW = 120;

  /** They are in batches that grow, and then in the exposure. */
  private static final long PARSING_EXTRA_BYTES_A_ROW = 3L * Exposure.EXTRA_BYTES_A_ROW;

  /** Real positions and fluxes do not deflate to less. */
  private static final int LEAST_BODY_BYTES_A_ROW = 18;

  /** Their memory leaves room for the tables' headers. */
  private static final int LEAST_ROWS = 65_536;

  private static final long SHARE_BYTES = MemoryShare.BULK_WORK.bytes();
  private static final Duration PATIENCE = Duration.ofSeconds(20);
  private static final Limiter TURNS = new Limiter("bytes for parsing and deciding", SHARE_BYTES);

  private static final Limiter FILTER_TURN = new Limiter("reading of a large table", 1);

  private BulkWork() {}

  /** Starts on the executor, in its turn. A node has few batches, so a small one need not wait. */
  public static <T> CompletableFuture<T> decide(
      long detections, Executor executor, Supplier<CompletableFuture<T>> job) {
    long bytes = detections * DECIDING_BYTES_A_ROW;
    return bytes < SHARE_BYTES / 16
        ? CompletableFuture.completedFuture(job).thenComposeAsync(Supplier::get, executor)
        : TURNS.run(bytes, DECIDING, executor, job);
  }

  /**
   * Blocks. The job is given a limit on rows that suits the body's size, and memory for so many.
   * But a small compressed body may hold as many rows as any, so past that limit it runs again.
   */
  public static <T> T parse(
      long bodyBytes, int maxDetections, boolean withExtras, IntFunction<T> job) {
    long bytesARow = PARSING_BYTES_A_ROW + (withExtras ? PARSING_EXTRA_BYTES_A_ROW : 0);
    long likely = LEAST_ROWS + bodyBytes / LEAST_BODY_BYTES_A_ROW;
    if (likely < maxDetections) {
      try {
        return inTurn(PARSING, likely * bytesARow, () -> job.apply((int) likely));
      } catch (BadInput.TooLarge _) {
        // Only the real limit may refuse it.
      }
    }
    return inTurn(PARSING, maxDetections * bytesARow, () -> job.apply(maxDetections));
  }

  /** Blocks. Anyone may send a filter, so only one at a time gets near the share. */
  public static <T> T readFilter(Supplier<T> job) {
    try (var _ = FILTER_TURN.await(Holder.NODE, 1, 0, PATIENCE)) {
      return inTurn(READING_A_FILTER, SHARE_BYTES * 3 / 8, job);
    }
  }

  private static <T> T inTurn(int rank, long bytes, Supplier<T> job) {
    try (var _ = TURNS.await(Holder.NODE, bytes, rank, PATIENCE)) {
      return job.get();
    }
  }
}
