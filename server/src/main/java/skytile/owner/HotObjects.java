package skytile.owner;

import it.unimi.dsi.fastutil.HashCommon;
import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.time.Duration;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import java.util.stream.Stream;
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

  /** The budget is divided into stripes of about this size, each with a lock of its own. */
  private static final long STRIPE_BYTES = 3 << 20;

  private record Kept(StoreTag tag, ObjectState state, long bytes, long sinceNanos) {}

  private final Disposable<Stripe[]> contents;
  private final LongSupplier nanoTime;

  HotObjects(long maxBytes, LongSupplier nanoTime) {
    this.nanoTime = nanoTime;
    long count = Long.highestOneBit(maxBytes / STRIPE_BYTES | 1);
    Supplier<Stripe> empty = () -> new Stripe(maxBytes / count);
    contents = new Disposable<>(() -> Stream.generate(empty).limit(count).toArray(Stripe[]::new));
  }

  private synchronized Stripe[] stripes() {
    return contents.get();
  }

  private static Stripe stripeOf(long objectId, Stripe[] all) {
    return all[(int) HashCommon.murmurHash3(objectId) & (all.length - 1)];
  }

  /** Each object's state, or null. */
  @Nullable ObjectState[] take(StoreTag tag, long[] objectIds) {
    Stripe[] all = stripes();
    @Nullable ObjectState[] states = new ObjectState[objectIds.length];
    for (int i = 0; i < states.length; i++) {
      Stripe stripe = stripeOf(objectIds[i], all);
      Kept kept = stripe.bytes == 0 ? null : stripe.remove(objectIds[i]);
      states[i] = kept != null && kept.tag.equals(tag) ? kept.state : null;
    }
    return states;
  }

  /** The alerts that a state has gone past, which is still in use. */
  AlertKeys passed(StoreTag tag, AlertKeys rows) {
    Stripe[] all = stripes();
    long nowNanos = nanoTime.getAsLong();
    return rows.where(
        row -> stripeOf(rows.objectIds()[row], all).hasPassed(tag, rows, row, nowNanos));
  }

  /** Keeps those for which there is room. */
  void offer(StoreTag tag, @Nullable ObjectState[] states) {
    Stripe[] all = stripes();
    long nowNanos = nanoTime.getAsLong();
    for (ObjectState state : states) {
      if (state != null) {
        Kept kept = new Kept(tag, state, ENTRY_BYTES + state.heapBytes(), nowNanos);
        stripeOf(state.objectId(), all).add(kept);
      }
    }
  }

  /** For one walk. It notes each object, and hands on the states that are worth making. */
  ObjectState.Keeper keeper(Consumer<ObjectState> taker) {
    Stripe[] all = stripes();
    long nowNanos = nanoTime.getAsLong();
    return new ObjectState.Keeper() {
      @Override
      public boolean wants(long objectId, int detections) {
        return stripeOf(objectId, all).wants(objectId, detections, nowNanos);
      }

      @Override
      public void take(ObjectState state) {
        taker.accept(state);
      }
    };
  }

  long bytes() {
    return Stream.of(stripes()).mapToLong(it -> it.bytes).sum();
  }

  private static final class Stripe {
    private final long maxBytes;

    /** The longest idle first. */
    private final Long2ObjectLinkedOpenHashMap<Kept> byObject =
        new Long2ObjectLinkedOpenHashMap<>();

    volatile long bytes;

    // Objects that were lately walked, in two generations.
    private LongSet walked = new LongOpenHashSet();
    private LongSet walkedBefore = LongSet.of();

    Stripe(long maxBytes) {
      this.maxBytes = maxBytes;
    }

    synchronized @Nullable Kept remove(long objectId) {
      Kept kept = byObject.remove(objectId);
      if (kept != null) {
        bytes = bytes - kept.bytes;
      }
      return kept;
    }

    synchronized boolean hasPassed(StoreTag tag, AlertKeys rows, int row, long nowNanos) {
      Kept kept = byObject.get(rows.objectIds()[row]);
      return kept != null
          && kept.tag.equals(tag)
          && kept.state.through() >= rows.exposureId(row)
          && nowNanos - kept.sinceNanos < IDLE.toNanos();
    }

    synchronized boolean wants(long objectId, int detections, long nowNanos) {
      if (walked.size() >= maxBytes / BYTES_FOR_A_WALK) {
        walkedBefore = walked;
        walked = new LongOpenHashSet();
      }
      boolean isBack = !walked.add(objectId) || walkedBefore.contains(objectId);
      boolean hasRoom = bytes < maxBytes - maxBytes / 64;
      return bytes < maxBytes / 4
          || (isBack && (hasRoom || detections >= leastToReplaceOldest(nowNanos)));
    }

    synchronized void add(Kept kept) {
      while (bytes + kept.bytes > maxBytes) {
        if (kept.state.detections() < leastToReplaceOldest(kept.sinceNanos)) {
          return;
        }
        remove(byObject.firstLongKey());
      }
      Kept replaced = byObject.putAndMoveToLast(kept.state.objectId(), kept);
      bytes = bytes + kept.bytes - (replaced == null ? 0 : replaced.bytes);
    }

    private int leastToReplaceOldest(long nowNanos) {
      if (byObject.isEmpty()) {
        return Integer.MAX_VALUE;
      }
      Kept oldest = byObject.get(byObject.firstLongKey());
      return nowNanos - oldest.sinceNanos >= IDLE.toNanos()
          ? ObjectState.LEAST_HISTORY
          : Math.clamp(2L * oldest.state.detections(), 0, Integer.MAX_VALUE);
    }
  }
}
