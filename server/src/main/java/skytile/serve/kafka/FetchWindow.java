package skytile.serve.kafka;

import java.time.Duration;
import java.util.function.LongSupplier;

/**
 * How large one connection's next answer may be. A client hangs up on an answer that outlasts its
 * timeout, and asks the same again. So a connection starts small, and an answer holds only what the
 * client has shown that it takes in about two seconds. A client fetches again only once it has all
 * of the last answer, so the time until then bounds what the link needed.
 */
final class FetchWindow {
  /** Well within any client's timeout, and several round trips of the farthest. */
  private static final Duration AIM = Duration.ofSeconds(2);

  /** A link that is shaped lets a small answer pass much quicker than a large one. */
  private static final int MOST_GROWTH = 4;

  private final LongSupplier nanos;
  private final int leastBytes;
  private long bytes;
  private long sentBytes;
  private long sentNanos;
  private long lastTakenNanos;

  FetchWindow(int leastBytes, LongSupplier nanos) {
    this.leastBytes = leastBytes;
    bytes = leastBytes;
    this.nanos = nanos;
  }

  /** Hears that a fetch has come, and gives the most that its answer may hold. */
  long open() {
    if (sentBytes > 0) {
      long taken = nanos.getAsLong() - sentNanos;
      double aimsShare = (double) AIM.toNanos() / taken;
      if (aimsShare < 1 && lastTakenNanos > 0 && taken - lastTakenNanos < AIM.toNanos()) {
        // The time may be the program's own work between polls, which a larger answer will show.
        aimsShare = 2;
      }
      lastTakenNanos = taken;
      long shown = (long) (sentBytes * Math.min(aimsShare, MOST_GROWTH));
      long next = aimsShare < 1 ? shown : Math.max(bytes, shown);
      bytes = Math.clamp(next, leastBytes, KafkaLimits.MAX_FETCH_BYTES);
      sentBytes = 0;
    }
    return bytes;
  }

  void sent(long answerBytes) {
    sentBytes = answerBytes;
    sentNanos = nanos.getAsLong();
  }
}
