package skytile.filter;

import java.util.Arrays;
import java.util.BitSet;
import java.util.Optional;
import java.util.stream.LongStream;
import org.apache.commons.lang3.ArrayUtils;
import org.jspecify.annotations.Nullable;
import skytile.alert.ObjectRows;
import skytile.filter.Gate.Check;
import skytile.filter.Ladder.Rung;
import skytile.filter.Term.Condition;
import skytile.sky.Cone;
import skytile.sky.Healpix;
import skytile.sky.Ranges;
import skytile.sky.Vector;
import skytile.world.Bisection;

/** Chooses objects by a condition in the language of {@code where}. Safe on any thread. */
public final class ObjectFilter {
  /** A cover is refined until it has more cells than this. */
  private static final int COVER_CELLS = 256;

  /** Cells of 0.2 arcsec. */
  private static final int FINEST_ORDER = 20;

  /** It costs less to test so many objects than their cell. */
  private static final int FEW_IN_A_CELL = 16;

  private final ObjectNames names;
  private final Condition condition;
  private final Gate gate;

  /** A mistake in the text is thrown as {@link skytile.world.BadInput}. */
  public ObjectFilter(ObjectNames names, String where) {
    this.names = names;
    condition = names.compiler("where", where).compile();
    gate = Gate.of(condition);
  }

  /**
   * Clears those of the chosen rows that do not pass. It reads a column only while some are left.
   */
  public void narrow(ObjectRows objects, BitSet chosen) {
    gate.narrow(chosen, (check, rows) -> test(check, objects, rows));
  }

  /** False only if no row with values in those bounds can pass. */
  public boolean mayPass(Extremes extremes) {
    return gate.mayPass(
        new Gate.Judge() {
          @Override
          public void narrow(Check check, BitSet rows) {}

          @Override
          public @Nullable BitSet atMost(Check check) {
            Rung rung = check.rung();
            return rung != null && isOutOfReach(rung, extremes) ? new BitSet(0) : null;
          }
        });
  }

  /** {@link Ranges} that hold the id of every object that can pass. */
  public long[] cover() {
    Scope.Reach reach = condition.scope().mayHold();
    if (reach.objects().isPresent()) {
      return Ranges.ofCells(
          Healpix.MAX_ORDER, reach.objects().get().stream().mapToLong(id -> id).sorted().toArray());
    }
    if (!ObjectNames.readsPlace(condition.form())) {
      return Ranges.wholeSky();
    }
    long[] cells = LongStream.range(0, Healpix.cellCount(0)).toArray();
    int order = 0;
    while (cells.length <= COVER_CELLS && order < FINEST_ORDER) {
      int finer = ++order;

      cells =
          Arrays.stream(cells)
              .flatMap(cell -> LongStream.range(4 * cell, 4 * cell + 4))
              .filter(cell -> reach.fields().test(around(finer, cell)))
              .toArray();
    }
    return Ranges.ofCells(order, cells);
  }

  private boolean isOutOfReach(Rung rung, Extremes extremes) {
    return names
        .columnOf(rung.value())
        .map(column -> rung.side().sign() > 0 ? extremes.highest(column) : -extremes.lowest(column))
        .filter(height -> !(height >= rung.least()))
        .isPresent();
  }

  private void test(Check check, ObjectRows objects, BitSet rows) {
    boolean readsPlace = ObjectNames.readsPlace(check.condition().form());
    ObjectRows some =
        readsPlace || 3 * rows.cardinality() < objects.size() ? objects.select(rows) : objects;
    BitSet passing = readsPlace ? passingByPlace(check, some) : passing(check, some);
    keep(rows, passing, some.size() == objects.size());
  }

  private BitSet passing(Check check, ObjectRows objects) {
    Rung rung = check.rung();
    Optional<Integer> column = rung == null ? Optional.empty() : names.columnOf(rung.value());
    if (rung != null && column.isPresent()) {
      return objects.reaching(column.get(), rung.side().sign(), rung.least());
    }
    return check
        .condition()
        .truth()
        .apply(ObjectNames.tested(objects, check.condition().form()))
        .yes();
  }

  /** A position costs a hundred comparisons, so only the objects near an edge get one. */
  private BitSet passingByPlace(Check check, ObjectRows objects) {
    Scope scope = check.condition().scope();
    if (scope.equals(Scope.ANYWHERE) || !ArrayUtils.isSorted(objects.ids())) {
      return passing(check, objects);
    }
    BitSet sure = new BitSet(objects.size());
    BitSet unsure = new BitSet(objects.size());
    sortOut(scope, objects.ids(), 0, objects.size(), sure, unsure);
    if (!unsure.isEmpty()) {
      keep(unsure, passing(check, objects.select(unsure)), false);
    }
    sure.or(unsure);
    return sure;
  }

  /** Judges rising ids by the smallest cell that holds them all, or else each half of that. */
  private static void sortOut(
      Scope scope, long[] ids, int from, int to, BitSet sure, BitSet unsure) {
    if (to - from <= FEW_IN_A_CELL || ids[from] == ids[to - 1]) {
      unsure.set(from, to);
      return;
    }
    long parting = Long.highestOneBit(ids[from] ^ ids[to - 1]);
    int order = Healpix.MAX_ORDER - 1 - Long.numberOfTrailingZeros(parting) / 2;
    if (order >= 0) {
      Cone field = around(order, Healpix.parent(ids[from], order));
      boolean mayHold = scope.mayHold().fields().test(field);
      if (!mayHold || !scope.mayFail().fields().test(field)) {
        sure.set(from, to, mayHold);
        return;
      }
    }
    int middle = from + Bisection.first(to - from, row -> (ids[from + row] & parting) != 0);
    sortOut(scope, ids, from, middle, sure, unsure);
    sortOut(scope, ids, middle, to, sure, unsure);
  }

  /** Keeps the rows that pass, which are numbered among all rows, or else among these alone. */
  private static void keep(BitSet rows, BitSet passing, boolean amongAll) {
    if (amongAll) {
      rows.and(passing);
      return;
    }
    long[] words = rows.toLongArray();
    long[] passed = Arrays.copyOf(passing.toLongArray(), words.length + 1);
    for (int word = 0, next = 0; word < words.length; word++) {
      long bits = passed[next / Long.SIZE] >>> next | passed[next / Long.SIZE + 1] << 1 << ~next;
      next += Long.bitCount(words[word]);
      words[word] = Long.expand(bits, words[word]);
    }
    rows.and(BitSet.valueOf(words));
  }

  private static Cone around(int order, long cell) {
    return new Cone(Healpix.centreVector(order, cell), Healpix.reach(order) / Vector.radians(1));
  }
}
