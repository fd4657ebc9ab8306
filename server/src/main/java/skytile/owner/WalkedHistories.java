package skytile.owner;

import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.Map;
import java.util.OptionalLong;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;
import skytile.alert.AlertsApart;
import skytile.world.Disposable;

/**
 * Keeps short histories for some seconds from the walk that made their heads. Such a history costs
 * mostly for being found in the store, so its alert then needs one search and not two. Nothing is
 * kept while nobody takes histories, and what no reader has reached does not give way to newer
 * ones. Any thread may use it.
 */
final class WalkedHistories {
  /** Past this mean length, a history costs more to bring from its owner than to find again. */
  static final int MOST_MEAN_BYTES = 2048;

  /** Longer than the gaps between a night's exposures. */
  private static final Duration DEMAND = Duration.ofMinutes(1);

  /** Live readers have come by then. */
  private static final Duration FRESH = Duration.ofSeconds(5);

  private static final int WALK_BYTES = 256;
  private static final int ROW_BYTES = 32;

  /** The histories of one walk in one shard. */
  private static final class Walk {
    final StoreTag tag;
    final AlertKeys keys;
    final byte[] records;
    final int[] starts;
    final int[] ends;
    final long sinceNanos;
    boolean wasRead;

    Walk(StoreTag tag, AlertKeys keys, AlertsApart walked, long sinceNanos) {
      this.tag = tag;
      this.keys = keys;
      this.sinceNanos = sinceNanos;
      records = walked.records();
      starts = walked.starts();
      ends = walked.ends();
    }

    long heapBytes() {
      return WALK_BYTES + records.length + (long) ROW_BYTES * keys.size();
    }
  }

  /** Both have the earliest walks first. */
  private static final class Contents {
    final Deque<Walk> all = new ArrayDeque<>();
    final Map<StoreTag, Deque<Walk>> byStore = new HashMap<>();
    long bytes;
  }

  private final Disposable<Contents> contents = new Disposable<>(Contents::new);
  private final long maxBytes;
  private final LongSupplier nanoTime;
  private volatile OptionalLong askedNanos = OptionalLong.empty();
  private long newestAsked;

  WalkedHistories(long maxBytes, LongSupplier nanoTime) {
    this.maxBytes = maxBytes;
    this.nanoTime = nanoTime;
  }

  /** Whether anybody has lately taken histories. */
  boolean areAsked() {
    return askedNanos.stream().anyMatch(it -> nanoTime.getAsLong() - it < DEMAND.toNanos());
  }

  /** Whether it would keep those of so many alerts, whose curves are this long. */
  boolean takes(int alerts, long curveBytes) {
    return curveBytes <= (long) MOST_MEAN_BYTES * alerts
        && makeRoom(curveBytes, nanoTime.getAsLong());
  }

  synchronized void add(StoreTag tag, AlertKeys keys, AlertsApart walked) {
    Walk walk = new Walk(tag, keys, walked, nanoTime.getAsLong());
    if (makeRoom(walk.heapBytes(), walk.sinceNanos)) {
      Contents held = contents.get();
      held.all.add(walk);
      held.byStore.computeIfAbsent(tag, _ -> new ArrayDeque<>()).add(walk);
      held.bytes += walk.heapBytes();
    }
  }

  /** It also drops what is stale, which the collector would otherwise copy again and again. */
  private synchronized boolean makeRoom(long bytes, long nowNanos) {
    Contents held = contents.get();
    for (Walk oldest = held.all.peek(); oldest != null; oldest = held.all.peek()) {
      boolean isPassed = oldest.wasRead || oldest.keys.lastExposure() < newestAsked;
      boolean givesWay = isPassed && held.bytes + bytes > maxBytes;
      if (!givesWay && nowNanos - oldest.sinceNanos < FRESH.toNanos()) {
        break;
      }
      held.bytes -= held.all.remove().heapBytes();
      held.byStore.computeIfPresent(
          oldest.tag, (_, its) -> its.poll() != null && its.isEmpty() ? null : its);
    }
    return held.bytes + bytes <= maxBytes;
  }

  /** For each alert of one shard, the records of its history, or null. */
  synchronized @Nullable ByteBuffer[] find(StoreTag tag, AlertKeys keys) {
    askedNanos = OptionalLong.of(nanoTime.getAsLong());
    newestAsked = Math.max(newestAsked, keys.exposureId(0));
    @Nullable ByteBuffer[] found = new ByteBuffer[keys.size()];
    for (Walk walk : contents.get().byStore.getOrDefault(tag, new ArrayDeque<>(0))) {
      if (walk.keys.exposureId(0) <= keys.lastExposure()
          && keys.exposureId(0) <= walk.keys.lastExposure()) {
        take(walk, keys, found);
      }
    }
    return found;
  }

  private static void take(Walk walk, AlertKeys keys, @Nullable ByteBuffer[] found) {
    int row = keys.firstFrom(walk.keys.objectIds()[0], walk.keys.alertIds()[0]);
    for (int its = 0; row < keys.size() && its < walk.keys.size(); ) {
      int order = walk.keys.compare(its, keys.objectIds()[row], keys.alertIds()[row]);
      if (order == 0) {
        found[row] =
            ByteBuffer.wrap(walk.records, walk.starts[its], walk.ends[its] - walk.starts[its]);
        walk.wasRead = true;
      }
      its += order <= 0 ? 1 : 0;
      row += order >= 0 ? 1 : 0;
    }
  }
}
