package skytile.owner;

import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.time.Duration;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;
import skytile.alert.ObjectState;
import skytile.world.Disposable;

/**
 * The states that a node keeps, within a budget. Whoever works on one takes it out, and so has it
 * alone. Any thread may use it.
 *
 * <p>Fields come round in turn, so if each new state pushed out the oldest, none would ever be used
 * once they are too many. A state therefore gives way only when it has been idle for a while, or to
 * that of a much longer history. And most fields do not return for days, so beyond a quarter of the
 * budget an object must come back before it gets one.
 */
final class HotObjects {
  static final Duration IDLE = Duration.ofSeconds(15);

  private static final int ENTRY_BYTES = 80;

  /** A generation has a walk for so much of the budget, which is more than states fit. */
  private static final int BYTES_FOR_A_WALK = 1100;

  private record Kept(StoreTag tag, ObjectState state, long bytes, long sinceNanos) {}

  private static final class Contents {
    /** The longest idle first. */
    final Long2ObjectLinkedOpenHashMap<Kept> byObject = new Long2ObjectLinkedOpenHashMap<>();

    long bytes;

    // Objects that were lately walked, in two generations.
    LongSet walked = new LongOpenHashSet();
    LongSet walkedBefore = LongSet.of();

    /** Says whether it was there already. */
    boolean noteWalk(long objectId, long generation) {
      if (walked.size() >= generation) {
        walkedBefore = walked;
        walked = new LongOpenHashSet();
      }
      return !walked.add(objectId) || walkedBefore.contains(objectId);
    }

    @Nullable Kept remove(long objectId) {
      Kept kept = byObject.remove(objectId);
      bytes -= kept == null ? 0 : kept.bytes;
      return kept;
    }
  }

  private final Disposable<Contents> contents = new Disposable<>(Contents::new);
  private final long maxBytes;
  private final LongSupplier nanoTime;

  HotObjects(long maxBytes, LongSupplier nanoTime) {
    this.maxBytes = maxBytes;
    this.nanoTime = nanoTime;
  }

  /** Each object's state, or null. */
  synchronized @Nullable ObjectState[] take(StoreTag tag, long[] objectIds) {
    Contents held = contents.get();
    @Nullable ObjectState[] states = new ObjectState[objectIds.length];
    for (int i = 0; i < states.length; i++) {
      Kept kept = held.remove(objectIds[i]);
      states[i] = kept != null && kept.tag.equals(tag) ? kept.state : null;
    }
    return states;
  }

  /** The alerts that a state has gone past, which is still in use. */
  synchronized AlertKeys passed(StoreTag tag, AlertKeys rows) {
    Contents held = contents.get();
    long nowNanos = nanoTime.getAsLong();
    return rows.where(
        row -> {
          Kept kept = held.byObject.get(rows.objectIds()[row]);
          return kept != null
              && kept.tag.equals(tag)
              && kept.state.through() >= rows.exposureId(row)
              && nowNanos - kept.sinceNanos < IDLE.toNanos();
        });
  }

  /** Keeps those for which there is room. */
  synchronized void offer(StoreTag tag, @Nullable ObjectState[] states) {
    Contents held = contents.get();
    long nowNanos = nanoTime.getAsLong();
    for (ObjectState state : states) {
      if (state != null) {
        add(new Kept(tag, state, ENTRY_BYTES + state.heapBytes(), nowNanos), held);
      }
    }
  }

  /** Notes that an object was walked, and says whether its state is worth making. */
  synchronized boolean wants(long objectId, int detections) {
    Contents held = contents.get();
    boolean isBack = held.noteWalk(objectId, maxBytes / BYTES_FOR_A_WALK);
    if (hasRoomToSpare()) {
      return true;
    }
    boolean hasRoom = held.bytes < maxBytes - maxBytes / 64;
    return isBack && (hasRoom || detections >= leastToReplaceOldest(held, nanoTime.getAsLong()));
  }

  /** Whether it takes the states of objects that have not come back. */
  private boolean hasRoomToSpare() {
    return bytes() < maxBytes / 4;
  }

  synchronized long bytes() {
    return contents.get().bytes;
  }

  private void add(Kept kept, Contents held) {
    while (held.bytes + kept.bytes > maxBytes) {
      if (kept.state.detections() < leastToReplaceOldest(held, kept.sinceNanos)) {
        return;
      }
      held.remove(held.byObject.firstLongKey());
    }
    Kept replaced = held.byObject.putAndMoveToLast(kept.state.objectId(), kept);
    held.bytes += kept.bytes - (replaced == null ? 0 : replaced.bytes);
  }

  private static int leastToReplaceOldest(Contents held, long nowNanos) {
    if (held.byObject.isEmpty()) {
      return Integer.MAX_VALUE;
    }
    Kept oldest = held.byObject.get(held.byObject.firstLongKey());
    return nowNanos - oldest.sinceNanos >= IDLE.toNanos()
        ? ObjectState.LEAST_HISTORY
        : Math.clamp(2L * oldest.state.detections(), 0, Integer.MAX_VALUE);
  }
}
