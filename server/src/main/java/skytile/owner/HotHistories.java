package skytile.owner;

import it.unimi.dsi.fastutil.HashCommon;
import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import org.jspecify.annotations.Nullable;
import skytile.buffer.Pages;
import skytile.exposure.DetectionLayout;

/**
 * Chooses which long histories a stream server keeps ready to send. Any thread may use it.
 *
 * <p>A stare writes the same histories in a cycle, and if they do not all fit, dropping the least
 * recently used for each newcomer would keep none until its next turn. So at its first use a
 * history comes in only if it is expected again, and there is room. Later it pushes out only one
 * that has been idle for much longer than it took to come back. Time is counted in uses, so a
 * simulation repeats. Its memory is borrowed from the alerts that wait to be sent.
 */
public final class HotHistories {
  private static final int SLOT_BITS = 17;
  private static final int IDLE_FACTOR = 4;

  private final Pages pages = new Pages();

  /** The least recently used first. */
  private final Long2ObjectLinkedOpenHashMap<HotHistory> byObject =
      new Long2ObjectLinkedOpenHashMap<>();

  /** By hash, for histories that are not kept: its low half, and the time of the last use. */
  private long[] seen = {};

  private long keptBytes;
  private long uses;
  private long usesAtSweep;
  private final long maxBytes;

  public HotHistories(long maxBytes) {
    this.maxBytes = maxBytes;
  }

  /** Null for each object that is not kept. The caller {@linkplain #release releases} them. */
  synchronized @Nullable HotHistory[] hold(long[] objectIds, DetectionLayout layout) {
    @Nullable HotHistory[] found = new HotHistory[objectIds.length];
    for (int at = 0; at < found.length && !byObject.isEmpty(); at++) {
      HotHistory kept = byObject.get(objectIds[at]);
      if (kept != null && kept.columns() == layout.size()) {
        kept.holders++;
        found[at] = kept;
      }
    }
    return found;
  }

  /**
   * Notes a use of a history of about this length, and holds its place if it is to be kept.
   *
   * @return null if it is not
   */
  synchronized @Nullable HotHistory admit(
      long objectId, DetectionLayout layout, long bytes, boolean isExpectedAgain) {
    HotHistory kept = byObject.get(objectId);
    // A declaration outdates what is kept, but a replay from before one does not.
    if (kept != null && kept.columns() > layout.size()) {
      return null;
    }
    if (kept == null || kept.columns() < layout.size()) {
      if (kept != null) {
        drop(byObject.remove(objectId));
      }
      if (!makeRoom(bytes, sinceLastUse(objectId), isExpectedAgain)) {
        return null;
      }
      kept = new HotHistory(layout, pages);
      kept.isKept = true;
      kept.lastUse = uses;
      count(kept, Math.toIntExact(bytes));
      byObject.put(objectId, kept);
    }
    kept.holders++;
    return kept;
  }

  private boolean makeRoom(long bytes, int gap, boolean isExpectedAgain) {
    if ((gap <= 0 && !isExpectedAgain) || bytes > maxBytes / 16) {
      return false;
    }
    // Those that are kept go on growing, and would push a newcomer's worth out again at once.
    while (keptBytes + bytes > maxBytes - maxBytes / 16) {
      if (gap <= 0 || uses - oldest().lastUse <= (long) IDLE_FACTOR * gap) {
        return false;
      }
      drop(byObject.removeFirst());
    }
    return true;
  }

  /** It is 0 if that is not known. */
  private int sinceLastUse(long objectId) {
    if (seen.length == 0) {
      seen = new long[1 << SLOT_BITS];
    }
    long hash = HashCommon.murmurHash3(objectId);
    int slot = (int) (hash >>> (Long.SIZE - SLOT_BITS));
    long before = seen[slot];
    int now = (int) ++uses;
    boolean isOwn = before != 0 && (int) (before >>> Integer.SIZE) == (int) hash;
    // Two that share a slot and take turns would otherwise wipe each other out for ever.
    if (isOwn || before == 0 || HashCommon.murmurHash3(now) < 0) {
      seen[slot] = hash << Integer.SIZE | Integer.toUnsignedLong(now);
    }
    return isOwn ? now - (int) before : 0;
  }

  /**
   * Lets go of some objects' histories, and notes what they have grown to.
   *
   * @param wereUsed whether they were wanted for alerts
   */
  synchronized void release(long[] objectIds, @Nullable HotHistory[] held, boolean wereUsed) {
    for (int at = 0; at < held.length; at++) {
      HotHistory history = held[at];
      if (history == null) {
        continue;
      }
      history.holders--;
      if (!history.isKept) {
        freeIfUnheld(history);
        continue;
      }
      if (history.isSpoilt()) {
        drop(byObject.remove(objectIds[at]));
        continue;
      }
      count(history, history.memoryBytes());
      if (wereUsed) {
        byObject.getAndMoveToLast(objectIds[at]).lastUse = ++uses;
      }
    }
    while (keptBytes > maxBytes) {
      drop(byObject.removeFirst());
    }
  }

  /** Drops those that were not used since the last call. */
  public synchronized void dropIdle() {
    while (!byObject.isEmpty() && oldest().lastUse <= usesAtSweep) {
      drop(byObject.removeFirst());
    }
    usesAtSweep = uses;
  }

  public synchronized void clear() {
    usesAtSweep = uses;
    dropIdle();
  }

  /** What they take of the memory for alerts. */
  public long borrowedBytes() {
    return pages.slabBytes();
  }

  synchronized long memoryBytes() {
    return keptBytes;
  }

  private HotHistory oldest() {
    return byObject.get(byObject.firstLongKey());
  }

  private void count(HotHistory history, int bytes) {
    keptBytes += bytes - history.countedBytes;
    history.countedBytes = bytes;
  }

  private void drop(HotHistory removed) {
    removed.isKept = false;
    count(removed, 0);
    freeIfUnheld(removed);
  }

  private static void freeIfUnheld(HotHistory dropped) {
    if (dropped.holders == 0) {
      dropped.free();
    }
  }
}
