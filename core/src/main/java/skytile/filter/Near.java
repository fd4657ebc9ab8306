package skytile.filter;

import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.apache.commons.lang3.ArrayFill;
import skytile.alert.AlertColumns;
import skytile.catalog.CatalogLabel;
import skytile.catalog.CatalogSearch;
import skytile.catalog.CatalogShelf;
import skytile.exposure.Column;
import skytile.filter.Term.Condition;
import skytile.filter.Term.Real;
import skytile.filter.Term.Whole;
import skytile.sky.Cone;

/**
 * One call of {@code near}, and the terms that read its row.
 *
 * <p>The nearest row within a distance is also the nearest within any larger one. So all calls
 * whose distances round up to the same <em>reach</em> share one search of each alert, which the
 * alerts keep, and each call is only a threshold on the separation that it found.
 *
 * @param arcsec or {@link CatalogSearch#OWN_RADII}
 * @param searchName is the same for the calls that share a search
 */
record Near(CatalogLabel catalog, CatalogShelf shelf, double arcsec, String searchName) {
  /** The search is shared, so a call adds little to an index. */
  static final int STEPS = 6;

  /** Stars are matched within the first reach, and galaxies within the second. */
  private static final double LEAST_REACH_ARCSEC = 8;

  private static final int REACH_STEP = 8;

  /** Beyond it, an alert that is far from all rows may need hundreds of tiles. */
  private static final double COSTLY_ARCSEC = 4096;

  Near(CatalogLabel catalog, CatalogShelf shelf, double arcsec) {
    this(catalog, shelf, arcsec, catalog.hash() + reachOf(arcsec));
  }

  boolean isCostly() {
    return arcsec > COSTLY_ARCSEC && arcsec != CatalogSearch.OWN_RADII;
  }

  /** It has a margin, so that only the comparison of the separation decides about the rim. */
  CatalogSearch newSearch() {
    return new CatalogSearch(shelf, catalog.hash(), reachOf(arcsec) * (1 + 1e-9));
  }

  private static double reachOf(double arcsec) {
    double reach = LEAST_REACH_ARCSEC;

    while (reach < arcsec) {
      reach *= REACH_STEP;
    }
    return reach;
  }

  /** Whether a row that the search found counts for this call. */
  boolean holds(double separationArcsec) {
    return separationArcsec <= rimArcsec();
  }

  private double rimArcsec() {
    return Math.min(arcsec, 2 * Cone.WHOLE_SKY_ARCSEC);
  }

  /**
   * The call at its whole reach. Where this one holds, that has the same row, and its columns are
   * the same terms for all distances, so an index works them out once.
   */
  Near widest() {
    return new Near(catalog, shelf, reachOf(arcsec), searchName);
  }

  /** It is never unknown. */
  Condition condition() {
    Real separation =
        new Real(
            Form.ofCatalog(STEPS, searchName),
            batch -> {
              double[] found = found(batch);
              double[] values = new double[batch.size()];
              Arrays.setAll(values, row -> found[2 * batch.alertRow(row)]);
              return values;
            });
    return Comparison.AT_MOST.of(separation, Real.of(rimArcsec()));
  }

  /** The separation or a column, in any letter case. It is null unless the condition holds. */
  Optional<Term> value(String name) {
    if (name.equalsIgnoreCase(CatalogLabel.SEPARATION)) {
      return Optional.of(
          real(CatalogLabel.SEPARATION, (_, _, apart) -> Double.doubleToLongBits(apart)));
    }
    List<Column> columns = catalog.columns();
    return IntStream.range(0, columns.size())
        .filter(at -> columns.get(at).name().equalsIgnoreCase(name))
        .mapToObj(at -> column(columns.get(at), (search, place, _) -> search.bits(place, at)))
        .findAny();
  }

  private interface Cell {
    long bits(CatalogSearch search, long place, double separationArcsec);
  }

  private Term column(Column column, Cell cell) {
    return column.type() == Column.Type.LONG
        ? Whole.of(formOf(column.name()), Long.SIZE - 1, it -> cells(it, cell, Long.MIN_VALUE))
        : real(column.name(), cell);
  }

  private Real real(String name, Cell cell) {
    long none = Double.doubleToLongBits(Double.NaN);
    return new Real(
        formOf(name),
        batch -> {
          long[] bits = cells(batch, cell, none);
          double[] values = new double[bits.length];
          Arrays.setAll(values, row -> Double.longBitsToDouble(bits[row]));
          return values;
        });
  }

  /** It costs a little more than the call, which is therefore tested first. */
  private Form formOf(String column) {
    return Form.ofCatalog(STEPS + 1, List.of(catalog.hash(), arcsec, column));
  }

  private long[] cells(TestedRows batch, Cell cell, long none) {
    double[] found = found(batch);
    long[] bits = new long[batch.size()];
    CatalogSearch search = null;
    for (int row = 0; row < bits.length; row++) {
      int at = 2 * batch.alertRow(row);
      bits[row] = none;
      if (holds(found[at])) {
        search = search == null ? newSearch() : search;
        bits[row] = cell.bits(search, (long) found[at + 1], found[at]);
      }
    }
    return bits;
  }

  /**
   * Each alert's separation and its row's place, side by side, and NaN until some filter needs
   * them. Threads that race here write the same numbers, and each checks both before it uses one.
   */
  private double[] found(TestedRows batch) {
    AlertColumns alerts = batch.alerts();
    Supplier<double[]> blank = () -> ArrayFill.fill(new double[2 * alerts.size()], Double.NaN);
    double[] found =
        alerts.derived(
            searchName,
            () ->
                alerts
                    .identity()
                    .map(same -> shelf.results(List.of(same, searchName), blank))
                    .orElseGet(blank));
    // Filters that come to a sheet together would otherwise all search the same rows in step.
    int first = ThreadLocalRandom.current().nextInt(Math.max(1, batch.size()));
    search(batch, first, batch.size(), found);
    search(batch, 0, first, found);
    return found;
  }

  private void search(TestedRows batch, int from, int to, double[] found) {
    double[] xyz = null;
    CatalogSearch search = null;
    for (int row = from; row < to; row++) {
      int alert = batch.alertRow(row);
      if (Double.isNaN(found[2 * alert]) || Double.isNaN(found[2 * alert + 1])) {
        search = search == null ? newSearch() : search;
        xyz = xyz == null ? Derived.directions(batch.alerts()) : xyz;
        found[2 * alert + 1] = (double) search.nearest(Derived.direction(xyz, alert));
        found[2 * alert] = search.separationArcsec();
      }
    }
  }
}
