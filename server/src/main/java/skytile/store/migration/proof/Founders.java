package skytile.store.migration.proof;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.nio.ByteBuffer;
import java.util.stream.Stream;
import skytile.association.SearchArea;
import skytile.cluster.Charter;
import skytile.world.Bisection;
import skytile.world.Disk;

/**
 * Every object of a survey and the exposure that founded it, on disk. Memory holds the first id of
 * each block. For one thread.
 */
final class Founders implements AutoCloseable {
  static final int ENTRY_BYTES = 2 * Long.BYTES;
  private static final int BLOCK_BYTES = 2048;

  private final Charter charter;
  private final ScratchLists byShard;
  private final LongArrayList[] firstIds;

  // The block that was last read. An area's ranges rise, so the next one often wants it too.
  private int heldShard = -1;
  private int heldIndex;
  private ByteBuffer held = ByteBuffer.allocate(0);

  Founders(Charter charter, Disk scratch) {
    this.charter = charter;
    byShard = new ScratchLists(scratch, "migration-objects", charter.shards(), BLOCK_BYTES);
    firstIds =
        Stream.generate(LongArrayList::new).limit(charter.shards()).toArray(LongArrayList[]::new);
  }

  /** A shard's objects must come by rising id. */
  void add(int shard, long objectId, long exposureId) {
    byShard.room(shard, ENTRY_BYTES).putLong(objectId).putLong(exposureId);
    if (firstIds[shard].size() == byShard.blocks(shard)) {
      firstIds[shard].add(objectId);
    }
  }

  void finish() {
    byShard.finish();
  }

  /** Those that were founded before an exposure, rising. Each range must lie within one tile. */
  long[] in(SearchArea area, long exposureId) {
    LongArrayList found = new LongArrayList();
    for (int range = 0; range < area.size(); range++) {
      long start = area.start(range);
      long end = area.ranges()[2 * range + 1];
      int shard = charter.shardOf(start);
      LongArrayList firsts = firstIds[shard];
      int index = Math.max(0, Bisection.first(firsts.size(), it -> firsts.getLong(it) > start) - 1);
      for (; index < firsts.size() && firsts.getLong(index) < end; index++) {
        ByteBuffer block = block(shard, index);
        int entries = block.limit() / ENTRY_BYTES;
        for (int at = Bisection.first(entries, it -> block.getLong(it * ENTRY_BYTES) >= start);
            at < entries && block.getLong(at * ENTRY_BYTES) < end;
            at++) {
          if (block.getLong(at * ENTRY_BYTES + Long.BYTES) < exposureId) {
            found.add(block.getLong(at * ENTRY_BYTES));
          }
        }
      }
    }
    return found.toLongArray();
  }

  private ByteBuffer block(int shard, int index) {
    if (shard != heldShard || index != heldIndex) {
      held = ByteBuffer.wrap(byShard.read(shard, index));
      heldShard = shard;
      heldIndex = index;
    }
    return held;
  }

  @Override
  public void close() {
    byShard.close();
  }
}
