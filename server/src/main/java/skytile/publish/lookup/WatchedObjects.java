package skytile.publish.lookup;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import it.unimi.dsi.fastutil.longs.Long2IntMap;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import skytile.alert.MatchedAlert.Match;
import skytile.filter.Watchlist;
import skytile.sky.Healpix;
import skytile.sky.Ranges;
import skytile.world.BadInput;

/**
 * Finds the objects whose anchors are in a watchlist's cones, each with its nearest cone. It lists
 * the objects in a coarse cover, a shard at a time, and keeps those that are inside.
 */
public final class WatchedObjects {
  /** The next ids of one shard's ranges. */
  public record Listing(int shard, long[] ranges) {}

  private static final int GROUP_RANGES = 16_384;
  private static final int LISTED_IDS = 16_384;

  /** For each object that is allowed: those listed beside the cones, and the cones that hold it. */
  private static final int MAX_TESTS = 64;

  private final CurveBatches batches;
  private final Watchlist watchlist;
  private final int maxObjects;
  private final long[] cover;
  private final Long2IntMap rows = new Long2IntOpenHashMap();
  private final BitSet unmatched = new BitSet();
  private int grouped;
  private long tests;

  public WatchedObjects(CurveBatches batches, Watchlist watchlist, long[] cover, int maxObjects) {
    this.batches = batches;
    this.watchlist = watchlist;
    this.maxObjects = maxObjects;
    this.cover = cover;
    unmatched.set(0, watchlist.size());
  }

  public boolean hasGroups() {
    return grouped < cover.length;
  }

  /** The listings for the next part of the cover, or none at its end. */
  public List<Listing> nextGroup() {
    Map<Integer, LongArrayList> ofShard = new TreeMap<>();
    for (int end = Math.min(cover.length, grouped + 2 * GROUP_RANGES);
        grouped < end;
        grouped += 2) {
      long[] range = {cover[grouped], cover[grouped + 1]};
      for (int shard : ConeScan.shardsOf(batches.charter(), range)) {
        Ranges.append(ofShard.computeIfAbsent(shard, _ -> new LongArrayList()), range[0], range[1]);
      }
    }
    return ofShard.entrySet().stream()
        .map(each -> new Listing(each.getKey(), each.getValue().toLongArray()))
        .toList();
  }

  /** Does a bounded step of a listing, and gives what is left of it. Several may run at once. */
  public CompletableFuture<List<Listing>> step(Listing listing, Executor threads) {
    return batches
        .list(listing.shard(), listing.ranges(), LISTED_IDS)
        .thenApplyAsync(
            ids -> {
              Arrays.stream(ids).forEach(this::test);
              return ids.length < LISTED_IDS
                  ? List.of()
                  : List.of(
                      new Listing(
                          listing.shard(), Ranges.from(listing.ranges(), ids[ids.length - 1] + 1)));
            },
            threads);
  }

  /** The watchlist's row for each object that was found, once all listings are done. */
  public synchronized Long2IntMap rows() {
    return rows;
  }

  /** The watchlist's rows whose cones hold no anchor, once all listings are done. */
  public synchronized BitSet unmatched() {
    return unmatched;
  }

  private void test(long objectId) {
    IntList holding = new IntArrayList();
    Match nearest = null;
    for (Match match : watchlist.namelessMatches(Healpix.shownCentre(objectId))) {
      holding.add(match.row());
      if (nearest == null || match.separationArcsec() < nearest.separationArcsec()) {
        nearest = match;
      }
    }
    synchronized (this) {
      tests += 1 + holding.size();
      holding.intStream().forEach(unmatched::clear);
      if (nearest != null) {
        rows.put(objectId, nearest.row());
      }
      if (rows.size() > maxObjects) {
        throw new BadInput.TooLarge(
            "the cones hold more than the limit of "
                + maxObjects
                + " objects; split the watchlist");
      }
      if (tests > (long) MAX_TESTS * maxObjects) {
        throw new BadInput.TooLarge(
            "the cones overlap too much, or lie beside too many objects; split the watchlist");
      }
    }
  }
}
