package skytile.publish.kafka;

import java.time.Duration;
import java.util.function.LongSupplier;

/**
 * How many bytes may be on their way to the brokers: what they take in about a second. A checkpoint
 * waits for those bytes, and the next leader reads back what no checkpoint covers, over the same
 * link. Only the thread that sends may use this.
 */
final class SendWindow {
  /** Half the producer's buffer, so that backpressure waits here and no send times out there. */
  static final int MAX_BYTES = KafkaSettings.MAX_RECORD_BYTES / 2;

  /** Brokers that are slow to sync take a large batch as soon as a small one. */
  static final int LEAST_BYTES_OF_PARTITION = 128 << 10;

  private static final Duration SPAN = Duration.ofSeconds(1);

  private record Sample(long nanos, long added, long settled) {}

  private final LongSupplier nanoTime;
  private final int leastBytes;
  private int bytes;
  private Sample last;

  SendWindow(int partitions, LongSupplier nanoTime) {
    this.nanoTime = nanoTime;
    leastBytes = Math.clamp((long) partitions * LEAST_BYTES_OF_PARTITION, 1, MAX_BYTES);
    bytes = leastBytes;
    last = new Sample(nanoTime.getAsLong(), 0, 0);
  }

  int bytes() {
    return bytes;
  }

  /**
   * Takes the totals of bytes so far. Acknowledgments come in bursts, so a rate counts only once
   * all has settled that was on its way at the last one.
   */
  void noteFull(long added, long settled) {
    if (settled >= last.added()) {
      Sample now = new Sample(nanoTime.getAsLong(), added, settled);
      double spans = (double) Math.max(1, now.nanos() - last.nanos()) / SPAN.toNanos();
      bytes = Math.clamp((long) ((settled - last.settled()) / spans), leastBytes, MAX_BYTES);
      last = now;
    }
  }
}
