package skytile.cluster;

import it.unimi.dsi.fastutil.HashCommon;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;
import skytile.sky.Healpix;

/** What is fixed when a cluster is founded, but that its replicas may rise. */
public record Charter(int tileOrder, double matchRadiusArcsec, int shards, int replicas) {
  public static final int MAX_TILE_ORDER = 13;

  public Charter withReplicas(int next) {
    return new Charter(tileOrder, matchRadiusArcsec, shards, next);
  }

  /** The tile that holds a HEALPix cell of order 29, such as an object's id. */
  public long tileOf(long objectId) {
    return Healpix.parent(objectId, tileOrder);
  }

  /** Tiles are scattered, so that every exposure and every dense patch spreads over all nodes. */
  public int shardOf(long objectId) {
    return (int) (hashOf(tileOf(objectId)) % shards);
  }

  /** The shards in the order of a stream's parts, which is by their lowest bits first. */
  public List<Integer> shardsByPart() {
    return IntStream.range(0, shards)
        .boxed()
        .sorted(Comparator.comparingLong(shard -> Integer.toUnsignedLong(Integer.reverse(shard))))
        .toList();
  }

  /** Its remainder is the tile's shard. */
  public static long hashOf(long tile) {
    return HashCommon.murmurHash3(tile) >>> 1;
  }
}
