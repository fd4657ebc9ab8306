package skytile.store.objects;

import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Function;
import java.util.function.Supplier;
import skytile.alert.ObjectRows;
import skytile.filter.Extremes;

/** Rows by rising id, of which only some may count. It can be read only while it is being shown. */
public final class Portion {
  private final ObjectRows rows;
  private final Function<BitSet, ObjectRows> selection;
  private final Extremes extremes;
  private final Function<ObjectRows, BitSet> wanted;
  private final List<Supplier<long[]>> outdated;

  /** Rows that all count. */
  Portion(ObjectRows rows) {
    this.rows = rows;
    selection = rows::select;
    extremes = Extremes.UNKNOWN;
    wanted = Portion::all;
    outdated = List.of();
  }

  Portion(
      PackedRows.Reader block,
      Function<ObjectRows, BitSet> wanted,
      List<Supplier<long[]>> outdated) {
    rows = block.rows();
    selection = block::select;
    extremes = block;
    this.wanted = wanted;
    this.outdated = outdated;
  }

  static BitSet all(ObjectRows rows) {
    BitSet all = new BitSet(rows.size());
    all.set(0, rows.size());
    return all;
  }

  public Extremes extremes() {
    return extremes;
  }

  /**
   * The rows that count, less those that a test clears. Unless it leaves some, no id need be read.
   */
  public ObjectRows choose(BiConsumer<ObjectRows, BitSet> test) {
    BitSet chosen = wanted.apply(rows);
    test.accept(rows, chosen);
    for (int each = 0; each < outdated.size() && !chosen.isEmpty(); each++) {
      clear(outdated.get(each).get(), chosen);
    }
    return selection.apply(chosen);
  }

  /** It goes through whichever are fewer. */
  private void clear(long[] ids, BitSet chosen) {
    if (ids.length < chosen.cardinality()) {
      for (long id : ids) {
        int row = Arrays.binarySearch(rows.ids(), id);
        if (row >= 0) {
          chosen.clear(row);
        }
      }
    } else {
      for (int row = chosen.nextSetBit(0); row >= 0; row = chosen.nextSetBit(row + 1)) {
        chosen.set(row, Arrays.binarySearch(ids, rows.ids()[row]) < 0);
      }
    }
  }
}
