package skytile.store.shard;

import it.unimi.dsi.fastutil.HashCommon;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.SequencedMap;
import org.jspecify.annotations.Nullable;
import skytile.exposure.DetectionLayout;
import skytile.world.Disposable;

/**
 * Chooses which long histories a store keeps ready to send. Any thread may use it.
 *
 * <p>A stare writes the same histories in a cycle, and if they do not all fit, dropping the least
 * recently used for each newcomer would keep none until its next turn. So at its first use a
 * history comes in only if it is expected again, and there is room. Later it pushes out only one
 * that has been idle for much longer than it took to come back. Time is counted in uses, so a
 * simulation repeats. All are dropped if the heap is about to run out.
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

    Entry(DetectionLayout layout, long expectedBytes) {
      history = new HotHistory(layout, expectedBytes);
    }
  }

  private static final class Contents {
    /** The least recently used first. */
    final SequencedMap<Key, Entry> entries = new LinkedHashMap<>();

    /** By hash, for histories that are not kept: its low half, and the time of the last use. */
    long[] seen = {};

    long bytes;
    long now;
  }

  private final Disposable<Contents> contents = new Disposable<>(Contents::new);
  private final long maxBytes;
  private long tokens;

  HotHistories(long maxBytes) {
    this.maxBytes = maxBytes;
  }

  synchronized long newToken() {
    return ++tokens;
  }

  /** Null for each object that is not kept. */
  synchronized @Nullable HotHistory[] get(long token, long[] objectIds) {
    Map<Key, Entry> entries = contents.get().entries;
    @Nullable HotHistory[] found = new HotHistory[objectIds.length];
    for (int object = 0; object < found.length && !entries.isEmpty(); object++) {
      Entry entry = entries.get(new Key(token, objectIds[object]));
      found[object] = entry == null ? null : entry.history;
    }
    return found;
  }

  /** Notes a use of a history of about this length, and gives its place if it is to be kept. */
  synchronized @Nullable HotHistory admit(
      long token, long objectId, DetectionLayout layout, long bytes, boolean isExpectedAgain) {
    Contents held = contents.get();
    Key key = new Key(token, objectId);
    Entry kept = held.entries.get(key);
    if (kept != null && kept.history.columns() != layout.size()) {
      // A declaration outdates what is kept, but a replay from before one does not.
      if (kept.history.columns() < layout.size()) {
        held.entries.remove(key);
        held.bytes -= kept.bytes;
      }
      return null;
    }
    int gap = sinceLastUse(held, key.hash());
    if ((gap <= 0 && !isExpectedAgain) || bytes > maxBytes / 16) {
      return null;
    }
    // Those that are kept go on growing, and would push a newcomer's worth out again at once.
    while (held.bytes + bytes > maxBytes - maxBytes / 16) {
      long idle = held.now - held.entries.firstEntry().getValue().lastUse;
      if (gap <= 0 || idle <= (long) IDLE_FACTOR * gap) {
        return null;
      }
      dropOldest(held);
    }
    return held.entries.computeIfAbsent(key, _ -> new Entry(layout, bytes)).history;
  }

  /** It is 0 if that is not known. */
  private static int sinceLastUse(Contents held, long hash) {
    if (held.seen.length == 0) {
      held.seen = new long[1 << SLOT_BITS];
    }
    int slot = (int) (hash >>> (Long.SIZE - SLOT_BITS));
    long before = held.seen[slot];
    int now = (int) ++held.now;
    boolean isOwn = (int) (before >>> Integer.SIZE) == (int) hash;
    // Two that share a slot and take turns would otherwise wipe each other out for ever.
    if (isOwn || before == 0 || HashCommon.murmurHash3(now) < 0) {
      held.seen[slot] = hash << Integer.SIZE | Integer.toUnsignedLong(now);
    }
    return isOwn ? now - (int) before : 0;
  }

  /** Notes a use of a history that was kept, and what it has grown to. */
  synchronized void used(long token, long objectId, long memoryBytes) {
    Contents held = contents.get();
    Key key = new Key(token, objectId);
    Entry entry = held.entries.get(key);
    if (entry != null) {
      held.entries.putLast(key, entry);
      held.bytes += memoryBytes - entry.bytes;
      entry.bytes = memoryBytes;
      entry.lastUse = ++held.now;
    }
    while (held.bytes > maxBytes) {
      dropOldest(held);
    }
  }

  private static void dropOldest(Contents held) {
    held.bytes -= held.entries.pollFirstEntry().getValue().bytes;
  }

  synchronized long memoryBytes() {
    return contents.get().bytes;
  }
}
