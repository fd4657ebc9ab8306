package skytile.store.index;

import it.unimi.dsi.fastutil.bytes.ByteArrays;
import it.unimi.dsi.fastutil.longs.LongArrays;

/**
 * The memory that one cursor at a time reads its leaves into. So a {@link Leaf} lasts only until
 * the next one is made in the same room.
 */
public final class LeafRoom {
  private byte[] bytes = {};
  private long[] keys = {};
  private long[] members = {};
  private long[] pairs = {};

  byte[] bytes(int least) {
    bytes = ByteArrays.grow(bytes, least, 0);
    return bytes;
  }

  long[] keys(int least) {
    keys = LongArrays.grow(keys, least, 0);
    return keys;
  }

  long[] members(int least) {
    members = LongArrays.grow(members, least, 0);
    return members;
  }

  public long[] pairs(int least) {
    pairs = LongArrays.grow(pairs, least, 0);
    return pairs;
  }
}
