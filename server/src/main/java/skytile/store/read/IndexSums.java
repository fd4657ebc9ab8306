package skytile.store.read;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import skytile.association.SearchArea;
import skytile.exposure.Ids;
import skytile.store.index.Leaf;
import skytile.store.index.LeafValues;
import skytile.store.index.LeafValues.Field;
import skytile.store.index.SeekHints;
import skytile.store.index.TableCursor;
import skytile.store.layer.PackedRun;
import skytile.store.layer.RunningSums;

/** Reads objects' counts, sums and last exposures from a packed run's index, a leaf at a time. */
final class IndexSums {
  private IndexSums() {}

  /**
   * Objects whose sums hold too much, since they have a piece that ends after the exposure.
   *
   * @param afterIds for each, the end of the piece before that one, or {@link CurveReader#WHOLE}
   */
  record Unfinished(LongArrayList objectIds, LongArrayList afterIds) {}

  /**
   * Adds the totals of at least the first {@code limit} objects that have a piece that ends by an
   * exposure, and the last exposure of those pieces. Objects after them may have partial sums.
   */
  static Unfinished add(PackedRun run, SearchArea area, long through, int limit, RunningSums sums) {
    Unfinished rest = new Unfinished(new LongArrayList(), new LongArrayList());
    try (Scratch scratch = Scratch.take()) {
      TableCursor<Leaf> index = run.index(SeekHints.ranges(area.ranges()), scratch.leaves);
      long end = run.region().toObjectId();
      long from = area.firstFrom(run.region().fromKey());
      long added = -1;
      long addedThrough = CurveReader.WHOLE;
      long unfinished = -1;
      int objects = 0;
      for (boolean found = from < end && index.seek(from); found && index.key() < end; ) {
        Leaf leaf = index.leaf();
        for (int entry : leaf.entriesIn(area)) {
          long id = leaf.key(entry);
          LeafValues values = leaf.valuesOf(entry);
          int slot = leaf.slot(values, entry);
          long lastId = values.get(Field.LAST_ID, slot);
          boolean isPast = Ids.exposureOf(lastId) <= through;
          sums.add(
              id,
              values.get(Field.DETECTIONS, slot),
              values.get(Field.EAST_SUM, slot),
              values.get(Field.NORTH_SUM, slot),
              isPast ? Ids.exposureOf(lastId) : 0);
          if (isPast) {
            objects += Long.signum(id - added);
            added = id;
            addedThrough = lastId;
          } else if (id != unfinished) {
            unfinished = id;
            rest.objectIds().add(id);
            rest.afterIds().add(id == added ? addedThrough : CurveReader.WHOLE);
          }
        }
        from = area.firstFrom(leaf.nextKey());
        found = from < end && objects <= limit && index.leaveLeaf(from);
      }
    }
    return rest;
  }
}
