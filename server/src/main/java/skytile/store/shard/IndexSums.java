package skytile.store.shard;

import skytile.association.SearchArea;
import skytile.store.shard.Leaf.Field;

/** Reads objects' counts and sums from a packed run's index, a leaf at a time. */
final class IndexSums {
  private IndexSums() {}

  /** Adds at least the first {@code limit} objects. Any after those may have partial sums. */
  static void add(PackedRun run, SearchArea area, int limit, RunningSums sums) {
    try (Scratch scratch = Scratch.take()) {
      TableCursor<Leaf> index = run.index(SeekHints.ranges(area.ranges()), scratch.leaves);
      long end = run.region().toObjectId();
      long from = area.firstFrom(run.region().fromKey());
      long lastId = -1;
      int objects = 0;
      for (boolean found = from < end && index.seek(from); found && index.key() < end; ) {
        Leaf leaf = index.leaf();
        for (int entry : leaf.entriesIn(area)) {
          objects += Long.signum(leaf.key(entry) - lastId);
          lastId = leaf.key(entry);
          sums.add(
              lastId,
              leaf.get(Field.DETECTIONS, entry),
              leaf.get(Field.EAST_SUM, entry),
              leaf.get(Field.NORTH_SUM, entry));
        }
        from = area.firstFrom(leaf.nextKey());
        found = from < end && objects <= limit && index.leaveLeaf(from);
      }
    }
  }
}
