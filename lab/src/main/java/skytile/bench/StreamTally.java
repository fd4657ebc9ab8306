package skytile.bench;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.zip.CRC32C;

/**
 * All that is kept of a timed stream: when how many alerts had come, and a checksum of their bytes,
 * which does not depend on how they were cut into blocks.
 */
final class StreamTally {
  private static final long RESOLUTION_NANOS = 500_000;

  /** What two streams must agree on. */
  record Sum(long alerts, long bytes, long crc32c) {}

  private final CRC32C checksum = new CRC32C();
  private final LongArrayList counts = new LongArrayList();
  private final LongArrayList nanos = new LongArrayList();
  private long openedNanos;
  private long alerts;
  private long bytes;

  void add(ByteBuffer alertBytes) {
    bytes += alertBytes.remaining();
    checksum.update(alertBytes);
  }

  /** Adds one whole alert as a stream with checkpoints has it, at no particular time. */
  void addAlert(ByteBuffer alertBytes) {
    add(ByteBuffer.wrap(RawSubscriber.ALERT_BRANCH));
    add(alertBytes);
    alerts++;
  }

  /** Adds a JSON line, of which each byte counts as an alert. */
  void addLine(byte[] line) {
    add(ByteBuffer.wrap(line));
    alerts = bytes;
  }

  /** Notes that so many alerts have come whole. Close times are merged into the later one. */
  void reached(long total, long nowNanos) {
    if (total <= alerts) {
      return;
    }
    alerts = total;
    if (counts.isEmpty() || nowNanos - openedNanos > RESOLUTION_NANOS) {
      openedNanos = nowNanos;
      counts.add(total);
      nanos.add(nowNanos);
    } else {
      counts.set(counts.size() - 1, total);
      nanos.set(nanos.size() - 1, nowNanos);
    }
  }

  /** When the stream first held this many alerts, which it must have reached. */
  long nanosAt(long total) {
    int at = Arrays.binarySearch(counts.elements(), 0, counts.size(), total);
    return nanos.getLong(at >= 0 ? at : -at - 1);
  }

  /** The counts whose times are known, rising. */
  long[] counts() {
    return counts.toLongArray();
  }

  long bytes() {
    return bytes;
  }

  Sum sum() {
    return new Sum(alerts, bytes, checksum.getValue());
  }
}
