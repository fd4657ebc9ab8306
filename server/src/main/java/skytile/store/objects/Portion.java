package skytile.store.objects;

import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Supplier;
import skytile.alert.ObjectRows;
import skytile.filter.Extremes;
import skytile.sky.Ranges;

/** Rows by rising id, of which only some may count. It can be read only while it is being shown. */
public final class Portion {
  private final ObjectRows rows;
  private final Extremes extremes;
  private final long[] ranges;
  private final List<Supplier<long[]>> outdated;

  /** It has no ranges if all its rows lie where they are wanted. */
  Portion(ObjectRows rows, Extremes extremes, long[] ranges, List<Supplier<long[]>> outdated) {
    this.rows = rows;
    this.extremes = extremes;
    this.ranges = ranges;
    this.outdated = outdated;
  }

  public Extremes extremes() {
    return extremes;
  }

  /**
   * The rows that count, less those that a test clears. Unless it leaves some, no id need be read.
   */
  public ObjectRows choose(BiConsumer<ObjectRows, BitSet> test) {
    BitSet chosen = new BitSet(rows.size());
    chosen.set(0, ranges.length == 0 ? rows.size() : 0);
    for (int at = 0; at < ranges.length; at += 2) {
      chosen.set(
          Ranges.boundsUpTo(rows.ids(), ranges[at] - 1),
          Ranges.boundsUpTo(rows.ids(), ranges[at + 1] - 1));
    }
    test.accept(rows, chosen);
    for (int each = 0; each < outdated.size() && !chosen.isEmpty(); each++) {
      for (long id : outdated.get(each).get()) {
        int row = Arrays.binarySearch(rows.ids(), id);
        if (row >= 0) {
          chosen.clear(row);
        }
      }
    }
    return rows.select(chosen);
  }
}
