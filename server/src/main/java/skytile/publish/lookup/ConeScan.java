package skytile.publish.lookup;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import skytile.cluster.Charter;
import skytile.sky.Cone;
import skytile.sky.Healpix;
import skytile.sky.Ranges;

/**
 * Fills one page of a cone search. It walks the cone's cover by rising id, in steps that grow, and
 * keeps what is inside. The cover's rim can hold any number of objects that are not, so the steps
 * are counted, and a page that runs out of them is short. Each shard would list a whole step's ids,
 * so a step also covers only as many tiles as seem to hold them.
 */
public final class ConeScan {
  /** Gives the lowest ids in the ranges, rising, from the shards named. */
  interface Catalog {
    CompletableFuture<long[]> list(List<Integer> shards, long[] ranges, int limit);
  }

  private static final int MIN_STEP_IDS = 256;
  private static final int MAX_STEP_IDS = 16_384;
  private static final int MAX_STEPS = 16;
  private static final int FIRST_TILES = 16;
  private static final int MAX_GROWTH = 32;

  private final Charter charter;
  private final Catalog catalog;
  private final Cone cone;
  private final long[] cover;
  private final int limit;
  private final LongArrayList found = new LongArrayList();

  private ConeScan(Charter charter, Catalog catalog, Cone cone, int limit) {
    this.charter = charter;
    this.catalog = catalog;
    this.cone = cone;
    this.cover = cone.cover();
    this.limit = limit;
  }

  static CompletableFuture<ConePage> page(
      Charter charter, Catalog catalog, Cone cone, long fromId, int limit) {
    return new ConeScan(charter, catalog, cone, limit).step(fromId, 0, FIRST_TILES);
  }

  private CompletableFuture<ConePage> step(long fromId, int stepsTaken, long tiles) {
    long[] ranges = coverFrom(fromId, tiles);
    if (ranges.length == 0 || stepsTaken == MAX_STEPS) {
      return finish(ranges.length == 0 ? Optional.empty() : Optional.of(fromId));
    }
    int wanted = Math.min(MAX_STEP_IDS, Math.max(MIN_STEP_IDS, limit + 1) << stepsTaken);
    return catalog
        .list(shardsOf(charter, ranges), ranges, wanted)
        .thenCompose(
            ids -> {
              for (long id : ids) {
                if (cone.contains(Healpix.shownCentre(id))) {
                  if (found.size() == limit) {
                    return finish(Optional.of(id));
                  }
                  found.add(id);
                }
              }
              if (ids.length == wanted) {
                return step(ids[wanted - 1] + 1, stepsTaken + 1, tiles);
              }
              double growth = 1.5 * (limit + 1 - found.size()) / Math.max(ids.length, 1e-9);
              return step(
                  ranges[ranges.length - 1],
                  stepsTaken + 1,
                  (long) (tiles * Math.clamp(growth, 1, MAX_GROWTH)));
            });
  }

  private CompletableFuture<ConePage> finish(Optional<Long> next) {
    return CompletableFuture.completedFuture(new ConePage(found.toLongArray(), next));
  }

  /** As much of the cover, from an id on, as has the area of some tiles. */
  private long[] coverFrom(long fromId, long tiles) {
    LongArrayList ranges = new LongArrayList();
    long left =
        Healpix.firstId(
            charter.tileOrder(), Math.min(tiles, Healpix.cellCount(charter.tileOrder())));
    for (int i = 0; i < cover.length && left > 0; i += 2) {
      if (cover[i + 1] > fromId) {
        long start = Math.max(cover[i], fromId);
        long length = Math.min(cover[i + 1] - start, left);
        Ranges.append(ranges, start, start + length);
        left -= length;
      }
    }
    return ranges.toLongArray();
  }

  /**
   * Tiles are hashed to shards, so a large cone reaches every shard in its first few hundred tiles.
   */
  public static List<Integer> shardsOf(Charter charter, long[] ranges) {
    BitSet shards = new BitSet();
    for (int i = 0; i < ranges.length; i += 2) {
      long last = charter.tileOf(ranges[i + 1] - 1);
      for (long tile = charter.tileOf(ranges[i]);
          tile <= last && shards.cardinality() < charter.shards();
          tile++) {
        shards.set(charter.shardOf(Healpix.firstId(charter.tileOrder(), tile)));
      }
    }
    return shards.stream().boxed().toList();
  }
}
