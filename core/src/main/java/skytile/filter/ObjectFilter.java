package skytile.filter;

import java.util.Arrays;
import java.util.BitSet;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import skytile.alert.ObjectRows;
import skytile.filter.Gate.Check;
import skytile.filter.Ladder.Rung;
import skytile.filter.Term.Condition;
import skytile.sky.Cone;
import skytile.sky.Healpix;
import skytile.sky.Ranges;
import skytile.sky.Vector;

/** Chooses objects by a condition in the language of {@code where}. Safe on any thread. */
public final class ObjectFilter {
  /** A cover is refined until it has more cells than this. */
  private static final int COVER_CELLS = 256;

  /** Cells of 0.2 arcsec. */
  private static final int FINEST_ORDER = 20;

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
      double radiusArcsec = Healpix.reach(finer) / Vector.radians(1);
      cells =
          Arrays.stream(cells)
              .flatMap(cell -> LongStream.range(4 * cell, 4 * cell + 4))
              .filter(
                  cell ->
                      reach
                          .fields()
                          .test(new Cone(Healpix.centreVector(finer, cell), radiusArcsec)))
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

  private static void test(Check check, ObjectRows objects, BitSet rows) {
    Form form = check.condition().form();
    if (!ObjectNames.readsPlace(form) && 8 * rows.cardinality() > objects.size()) {
      check.test(ObjectNames.tested(objects, form), rows);
      return;
    }
    int[] left = rows.stream().toArray();
    BitSet yes =
        check.condition().truth().apply(ObjectNames.tested(objects.select(left), form)).yes();
    for (int each = 0; each < left.length; each++) {
      rows.set(left[each], yes.get(each));
    }
  }
}
