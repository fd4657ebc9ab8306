package skytile.serve.kafka;

import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import skytile.limit.Holder;
import skytile.limit.Limiter;
import skytile.world.Unavailable;

/** One answer, with the memory that it holds until it is closed. One thread uses it. */
final class KafkaAnswer implements AutoCloseable {
  private static final Duration PATIENCE = Duration.ofSeconds(1);

  /** Each connection may have this much outside the limit, so that heartbeats never wait. */
  private static final int FREE_BYTES = 4 << 10;

  private final Limiter unsent;
  private final Holder client;
  private final List<Limiter.Permit> permits = new ArrayList<>();
  private long reserved;
  private ByteBuffer bytes = ByteBuffer.allocate(0);

  KafkaAnswer(Limiter unsent, Holder client) {
    this.unsent = unsent;
    this.client = client;
  }

  /** Makes room for records. Only an answer that has none yet waits for it, and briefly. */
  boolean reserve(long more) {
    try {
      permits.add(unsent.await(client, more, 0, reserved == 0 ? PATIENCE : Duration.ZERO));
      reserved += more;
      return true;
    } catch (Unavailable full) {
      return false;
    }
  }

  long reserved() {
    return reserved;
  }

  /** What is already made does not wait: it evicts others, or is refused. */
  void set(ByteBuffer whole) {
    long uncounted = whole.remaining() - reserved;
    if (uncounted > FREE_BYTES) {
      permits.add(unsent.take(client, uncounted));
    }
    bytes = whole;
  }

  ByteBuffer bytes() {
    return bytes;
  }

  @Override
  public void close() {
    permits.forEach(Limiter.Permit::close);
  }
}
