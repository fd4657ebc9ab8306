package skytile.filter;

import it.unimi.dsi.fastutil.doubles.DoubleArrayList;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.BitSet;
import java.util.function.ObjIntConsumer;
import org.jspecify.annotations.Nullable;
import skytile.filter.Term.Real;

/**
 * All thresholds on one side of one expression, in rising order, so that one search tells which of
 * them a row passes. Immutable.
 *
 * @param slots the check of each threshold
 */
record Ladder(Real value, int sign, double[] thresholds, int[] slots) {
  /** What the thresholds of a ladder have in common. */
  record Side(Form value, int sign) {}

  /** Says that a condition is true just where {@code sign * value >= least}. */
  record Rung(Real value, Side side, double least) {
    /** Below this, a whole number compares with a constant as the nearest double does. */
    private static final double EXACT = 0x1p53;

    /** Null unless it compares an expression with a constant, by order. */
    static @Nullable Rung of(Shape.Compared compared, boolean isNegated) {
      if (compared.comparison() == Comparison.EQUAL || !compared.right().form().isConstant()) {
        return null;
      }
      double bound = compared.right().toReal().constant();
      int sign = (compared.comparison() == Comparison.AT_LEAST) == isNegated ? -1 : 1;
      double least = isNegated ? Math.nextUp(sign * bound) : sign * bound;
      Real value = compared.left().toReal();
      return Math.abs(bound) < EXACT ? new Rung(value, new Side(value.form(), sign), least) : null;
    }
  }

  static Ladder emptyFor(Rung rung) {
    return new Ladder(rung.value(), rung.side().sign(), new double[0], new int[0]);
  }

  Ladder with(double least, int slot) {
    DoubleArrayList moreThresholds = new DoubleArrayList(thresholds);
    IntArrayList moreSlots = new IntArrayList(slots);
    moreThresholds.add(passedBy(least), least);
    moreSlots.add(passedBy(least), slot);
    return new Ladder(value, sign, moreThresholds.toDoubleArray(), moreSlots.toIntArray());
  }

  /** Null if that was the last. */
  @Nullable Ladder without(int slot) {
    DoubleArrayList fewerThresholds = new DoubleArrayList(thresholds);
    IntArrayList fewerSlots = new IntArrayList(slots);
    int at = fewerSlots.indexOf(slot);
    fewerThresholds.removeDouble(at);
    fewerSlots.removeInt(at);
    return fewerSlots.isEmpty()
        ? null
        : new Ladder(value, sign, fewerThresholds.toDoubleArray(), fewerSlots.toIntArray());
  }

  /**
   * Tells the rows that pass each slot's threshold. Slots with the same rows share one set.
   *
   * @param none stands for no rows
   */
  void climb(TestedRows batch, BitSet none, ObjIntConsumer<BitSet> passing) {
    double[] values = value.values().apply(batch);
    int rowMask = Comparison.rowMask(values.length);
    // For each threshold, a chain of the rows that pass none above it. Rows count from 1 here.
    int[] last = new int[thresholds.length];
    int[] previous = new int[batch.size() + 1];
    for (int row = 0; row < batch.size(); row++) {
      double height = sign * values[row & rowMask];
      if (height >= thresholds[0]) {
        int top = passedBy(height) - 1;
        previous[row + 1] = last[top];
        last[top] = row + 1;
      }
    }
    BitSet rows = none;
    for (int rung = thresholds.length - 1; rung >= 0; rung--) {
      if (last[rung] > 0) {
        BitSet above = rows;
        rows = new BitSet(batch.size());
        rows.or(above);
        for (int row = last[rung]; row > 0; row = previous[row]) {
          rows.set(row - 1);
        }
      }
      passing.accept(rows, slots[rung]);
    }
  }

  /** Every row comes here, and a node's compiler would allocate a predicate for each. */
  private int passedBy(double height) {
    int low = 0;
    for (int high = thresholds.length; low < high; ) {
      int middle = (low + high) >>> 1;
      if (thresholds[middle] > height) {
        high = middle;
      } else {
        low = middle + 1;
      }
    }
    return low;
  }
}
