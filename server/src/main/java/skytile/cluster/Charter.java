package skytile.cluster;

import it.unimi.dsi.fastutil.HashCommon;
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

  /** Its remainder is the tile's shard. */
  public static long hashOf(long tile) {
    return HashCommon.murmurHash3(tile) >>> 1;
  }
}
