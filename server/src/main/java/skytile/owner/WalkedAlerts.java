package skytile.owner;

import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.function.LongSupplier;
import skytile.alert.Alerts;
import skytile.alert.Recipe;
import skytile.buffer.AlertBytes;
import skytile.exposure.Withdrawals;
import skytile.world.Disposable;

/**
 * Keeps alerts with short histories for some seconds from the walk that made their heads. Such a
 * history costs mostly for being found in the store, so its alert then needs one search and not
 * two. Nothing is kept while nobody takes histories, and what no reader has reached does not give
 * way to newer ones. Any thread may use it.
 */
final class WalkedAlerts {
  /** Past this mean length, a history costs more to bring from its owner than to find again. */
  static final int MOST_MEAN_BYTES = 2048;

  /** Longer than the gaps between a night's exposures. */
  private static final Duration DEMAND = Duration.ofMinutes(1);

  /** Live readers have come by then. */
  private static final Duration FRESH = Duration.ofSeconds(5);

  private static final int WALK_BYTES = 256;
  private static final int ROW_BYTES = 32;

  /** The alerts of one walk in one shard. */
  private static final class Walk implements Heads.Histories {
    final StoreTag tag;
    final Heads heads;
    final AlertKeys keys;
    final byte[] records;
    final int[] starts;
    final int[] ends;
    final long sinceNanos;
    volatile boolean wasRead;

    Walk(StoreTag tag, Heads heads, Alerts walked, long sinceNanos) {
      this.tag = tag;
      this.heads = heads;
      this.sinceNanos = sinceNanos;
      keys = heads.keys();
      records = walked.histories();
      starts = walked.historyStarts();
      ends = walked.historyEnds();
    }

    long heapBytes() {
      return WALK_BYTES + heads.bytes().length + records.length + (long) ROW_BYTES * keys.size();
    }

    /** It has no records of a very long history. */
    boolean isWhole(int row) {
      return starts[row] < ends[row] || heads.alert(row).isJoinable();
    }

    @Override
    public void write(int row, ByteBuffer to) {
      to.put(records, starts[row], ends[row] - starts[row]);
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

  WalkedAlerts(long maxBytes, LongSupplier nanoTime) {
    this.maxBytes = maxBytes;
    this.nanoTime = nanoTime;
  }

  /** Whether anybody has lately taken histories. */
  boolean areAsked() {
    return askedNanos.stream().anyMatch(it -> nanoTime.getAsLong() - it < DEMAND.toNanos());
  }

  /** Whether it would keep so many alerts, whose curves are this long. */
  boolean takes(int alerts, long curveBytes) {
    return curveBytes <= (long) MOST_MEAN_BYTES * alerts
        && makeRoom(curveBytes, nanoTime.getAsLong());
  }

  /** Takes light alerts that have their histories beside them. */
  synchronized void add(StoreTag tag, AlertKeys keys, Recipe recipe, Alerts walked) {
    Heads heads = new Heads(keys, recipe, walked.heads(), walked.headEnds());
    Walk walk = new Walk(tag, heads, walked, nanoTime.getAsLong());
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

  /** Adds some whole alerts of one shard if it has them all, and says so. */
  boolean write(
      StoreTag tag,
      AlertKeys keys,
      Recipe recipe,
      Withdrawals withdrawals,
      AlertBytes.Builder out) {
    Walk[] walks = new Walk[keys.size()];
    int[] places = new int[keys.size()];
    int found = 0;
    for (Walk walk : walksOf(tag, keys)) {
      found += walk.heads.recipe().equals(recipe) ? find(walk, keys, walks, places) : 0;
    }
    for (int row = 0; found == keys.size() && row < found; row++) {
      walks[row].heads.join(places[row], walks[row], withdrawals, out);
    }
    return found == keys.size();
  }

  private synchronized List<Walk> walksOf(StoreTag tag, AlertKeys keys) {
    askedNanos = OptionalLong.of(nanoTime.getAsLong());
    newestAsked = Math.max(newestAsked, keys.exposureId(0));
    return contents.get().byStore.getOrDefault(tag, new ArrayDeque<>(0)).stream()
        .filter(it -> it.keys.exposureId(0) <= keys.lastExposure())
        .filter(it -> keys.exposureId(0) <= it.keys.lastExposure())
        .toList();
  }

  /** Notes the walk and the place of the keys that it is the first to have, and counts them. */
  private static int find(Walk walk, AlertKeys keys, Walk[] walks, int[] places) {
    int found = 0;
    int row = keys.firstFrom(walk.keys.objectIds()[0], walk.keys.alertIds()[0]);
    int its = walk.keys.firstFrom(keys.objectIds()[0], keys.alertIds()[0]);
    while (row < keys.size() && its < walk.keys.size()) {
      int order = walk.keys.compare(its, keys.objectIds()[row], keys.alertIds()[row]);
      if (order == 0 && walks[row] == null && walk.isWhole(its)) {
        walks[row] = walk;
        places[row] = its;
        found++;
      }
      its += order <= 0 ? 1 : 0;
      row += order >= 0 ? 1 : 0;
    }
    if (found > 0) {
      walk.wasRead = true;
    }
    return found;
  }
}
