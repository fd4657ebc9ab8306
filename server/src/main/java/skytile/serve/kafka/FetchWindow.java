package skytile.serve.kafka;

import java.time.Duration;
import java.util.function.LongSupplier;

/**
 * How large one connection's next answer may be. A client hangs up on an answer that outlasts its
 * timeout, and asks the same again. So a connection starts small, and an answer holds only what the
 * link has shown that it carries in about two seconds. The socket tells that time. The time until
 * the next fetch does not, since it includes the program's own work.
 */
final class FetchWindow {
  /** Well within any client's timeout, and several round trips of the farthest. */
  private static final Duration AIM = Duration.ofSeconds(2);

  /** A link that is shaped lets a small answer pass much quicker than a large one. */
  private static final int MOST_GROWTH = 4;

  /** When the client is late though the socket was quick, a proxy may hide the link. */
  private static final int WARY_GROWTH = 2;

  private final LongSupplier nanos;
  private final LongSupplier linkNanos;
  private final int leastBytes;
  private long bytes;
  private long sentBytes;
  private long sentNanos;
  private long sentLinkNanos;

  /** The second clock runs only while the link carries bytes. */
  FetchWindow(int leastBytes, LongSupplier nanos, LongSupplier linkNanos) {
    this.leastBytes = leastBytes;
    bytes = leastBytes;
    this.nanos = nanos;
    this.linkNanos = linkNanos;
  }

  /** Hears that a fetch has come, and gives the most that its answer may hold. */
  long open() {
    if (sentBytes > 0) {
      long carriedNanos = Math.max(1, linkNanos.getAsLong() - sentLinkNanos);
      double aimsShare = (double) AIM.toNanos() / carriedNanos;
      int growth = nanos.getAsLong() - sentNanos > AIM.toNanos() ? WARY_GROWTH : MOST_GROWTH;
      long shown = (long) (sentBytes * Math.min(aimsShare, growth));
      long next = aimsShare < 1 ? shown : Math.max(bytes, shown);
      bytes = Math.clamp(next, leastBytes, KafkaLimits.MAX_FETCH_BYTES);
      sentBytes = 0;
    }
    return bytes;
  }

  void sent(long answerBytes) {
    sentBytes = answerBytes;
    sentNanos = nanos.getAsLong();
    sentLinkNanos = answerBytes > 0 ? linkNanos.getAsLong() : 0;
  }
}
