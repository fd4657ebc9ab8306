package skytile.store.shard;

import it.unimi.dsi.fastutil.HashCommon;
import java.util.LinkedHashMap;
import java.util.Objects;
import java.util.SequencedMap;
import org.jspecify.annotations.Nullable;
import skytile.buffer.Pages;
import skytile.exposure.DetectionLayout;

/**
 * Chooses which long histories a store keeps ready to send. Any thread may use it.
 *
 * <p>A stare writes the same histories in a cycle, and if they do not all fit, dropping the least
 * recently used for each newcomer would keep none until its next turn. So at its first use a
 * history comes in only if it is expected again, and there is room. Later it pushes out only one
 * that has been idle for much longer than it took to come back. Time is counted in uses, so a
 * simulation repeats. Its memory is borrowed from the alerts that wait to be sent.
 */
final class HotHistories {
  /** Shorter histories mostly come many to a read, which then costs little for each. */
  static final int LEAST_BYTES = 8 << 10;

  private static final int SLOT_BITS = 17;
  private static final int IDLE_FACTOR = 4;

  /** The token stands for one opening of a shard, within which a history never changes. */
  private record Key(long token, long objectId) {
    long hash() {
      return HashCommon.murmurHash3(objectId + HashCommon.murmurHash3(token));
    }
  }

  private static final class Entry {
    final HotHistory history;
    long bytes;
    long lastUse;

    Entry(HotHistory history) {
      this.history = history;
    }
  }

  private final Pages pages = new Pages();

  /** The least recently used first. */
  private final SequencedMap<Key, Entry> entries = new LinkedHashMap<>();

  /** By hash, for histories that are not kept: its low half, and the time of the last use. */
  private long[] seen = {};

  private long keptBytes;
  private long uses;
  private long usesAtSweep;
  private final long maxBytes;
  private long tokens;

  HotHistories(long maxBytes) {
    this.maxBytes = maxBytes;
  }

  synchronized long newToken() {
    return ++tokens;
  }

  /** Null for each object that is not kept. Only their marks may be read. */
  synchronized @Nullable HotHistory[] get(long token, long[] objectIds) {
    @Nullable HotHistory[] found = new HotHistory[objectIds.length];
    for (int object = 0; object < found.length && !entries.isEmpty(); object++) {
      Entry entry = entries.get(new Key(token, objectIds[object]));
      found[object] = entry == null ? null : entry.history;
    }
    return found;
  }

  /** The same, for a caller that uses them, and releases them. */
  synchronized @Nullable HotHistory[] hold(long token, long[] objectIds, DetectionLayout layout) {
    @Nullable HotHistory[] found = get(token, objectIds);
    for (int object = 0; object < found.length; object++) {
      HotHistory kept = found[object];
      found[object] = kept != null && kept.columns() == layout.size() ? kept.hold() : null;
    }
    return found;
  }

  /**
   * Notes a use of a history of about this length, and gives its place if it is to be kept. The
   * caller releases that.
   */
  synchronized @Nullable HotHistory admit(
      long token, long objectId, DetectionLayout layout, long bytes, boolean isExpectedAgain) {
    Key key = new Key(token, objectId);
    Entry kept = entries.get(key);
    if (kept != null && kept.history.columns() != layout.size()) {
      // A declaration outdates what is kept, but a replay from before one does not.
      if (kept.history.columns() > layout.size()) {
        return null;
      }
      drop(key);
    }
    int gap = sinceLastUse(key.hash());
    if ((gap <= 0 && !isExpectedAgain) || bytes > maxBytes / 16) {
      return null;
    }
    // Those that are kept go on growing, and would push a newcomer's worth out again at once.
    while (keptBytes + bytes > maxBytes - maxBytes / 16) {
      long idle = uses - entries.firstEntry().getValue().lastUse;
      if (gap <= 0 || idle <= (long) IDLE_FACTOR * gap) {
        return null;
      }
      dropOldest();
    }
    return entries
        .computeIfAbsent(key, _ -> new Entry(new HotHistory(layout, pages)))
        .history
        .hold();
  }

  /** It is 0 if that is not known. */
  private int sinceLastUse(long hash) {
    if (seen.length == 0) {
      seen = new long[1 << SLOT_BITS];
    }
    int slot = (int) (hash >>> (Long.SIZE - SLOT_BITS));
    long before = seen[slot];
    int now = (int) ++uses;
    boolean isOwn = (int) (before >>> Integer.SIZE) == (int) hash;
    // Two that share a slot and take turns would otherwise wipe each other out for ever.
    if (isOwn || before == 0 || HashCommon.murmurHash3(now) < 0) {
      seen[slot] = hash << Integer.SIZE | Integer.toUnsignedLong(now);
    }
    return isOwn ? now - (int) before : 0;
  }

  /** Notes a use of a history that was kept, and what it has grown to. */
  synchronized void used(long token, long objectId, long memoryBytes) {
    Key key = new Key(token, objectId);
    Entry entry = entries.get(key);
    if (entry != null) {
      entries.putLast(key, entry);
      keptBytes += memoryBytes - entry.bytes;
      entry.bytes = memoryBytes;
      entry.lastUse = ++uses;
    }
    while (keptBytes > maxBytes) {
      dropOldest();
    }
  }

  private void dropOldest() {
    drop(entries.firstEntry().getKey());
  }

  private void drop(Key key) {
    Entry entry = Objects.requireNonNull(entries.remove(key));
    keptBytes -= entry.bytes;
    entry.history.release();
  }

  /** Drops those that were not used since the last call. */
  synchronized void dropIdle() {
    while (!entries.isEmpty() && entries.firstEntry().getValue().lastUse <= usesAtSweep) {
      dropOldest();
    }
    usesAtSweep = uses;
  }

  long borrowedBytes() {
    return pages.slabBytes();
  }

  synchronized long memoryBytes() {
    return keptBytes;
  }
}
