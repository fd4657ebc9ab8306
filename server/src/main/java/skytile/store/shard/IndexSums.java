package skytile.store.shard;

import skytile.association.KnownObjects;
import skytile.association.SearchArea;
import skytile.store.shard.Leaf.Field;

/** Reads objects' counts and sums from a packed run's index, a leaf at a time. */
final class IndexSums {
  private IndexSums() {}

  /** Gives at least the first {@code limit} objects. Any after those may have partial sums. */
  static KnownObjects of(PackedRun run, SearchArea area, int limit, RunningSums sums) {
    TableCursor<Leaf> index = run.index(SeekHints.ranges(area.ranges()));
    long end = run.region().toObjectId();
    long from = area.firstFrom(run.region().fromKey());
    for (boolean found = from < end && index.seek(from); found && index.key() < end; ) {
      Leaf leaf = index.leaf();
      for (int entry : leaf.entriesIn(area)) {
        sums.add(
            leaf.key(entry),
            leaf.get(Field.DETECTIONS, entry),
            leaf.get(Field.EAST_SUM, entry),
            leaf.get(Field.NORTH_SUM, entry));
      }
      from = area.firstFrom(leaf.nextKey());
      found = from < end && sums.objects() <= limit && index.leaveLeaf(from);
    }
    return sums.finish();
  }
}
