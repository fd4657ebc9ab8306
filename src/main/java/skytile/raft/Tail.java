package skytile.raft;

import java.util.ArrayDeque;
import java.util.Queue;

/** The newest 8 MiB of committed entries. One thread adds to it, and any may ask. */
final class Tail {
  /** With a crowded exposure on top, that is under half a minute at 1 MiB a second. */
  private static final long BYTES = 8 << 20;

  /** About what an entry takes beyond its content, which also bounds their count. */
  private static final int FRAMING_BYTES = 128;

  private record Entry(long index, int bytes) {}

  private final Queue<Entry> entries = new ArrayDeque<>();
  private long bytes;
  private volatile long before = Long.MIN_VALUE;

  void add(long index, int contentBytes) {
    Entry entry = new Entry(index, FRAMING_BYTES + contentBytes);
    entries.add(entry);
    bytes += entry.bytes();
    while (bytes > BYTES) {
      Entry oldest = entries.remove();
      bytes -= oldest.bytes();
      before = oldest.index();
    }
  }

  /** Whether a log that ends at this index lacks no more than the tail. */
  boolean isReachedBy(long index) {
    return index >= before;
  }
}
