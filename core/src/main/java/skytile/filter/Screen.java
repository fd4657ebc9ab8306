package skytile.filter;

import java.util.List;
import java.util.Optional;
import skytile.catalog.CatalogLabel;
import skytile.catalog.CatalogShelf;
import skytile.catalog.Catalogs;
import skytile.exposure.Column;

/**
 * A filter as it is sent to those who hold past alerts, so that they list only what can pass. It
 * leaves out lists and regions that are too large to send, and so may pass more than its filter.
 *
 * @param clauses an alert must pass them all
 */
public record Screen(List<Clause> clauses) {
  /** The most that a list or a region adds to a request: about 50,000 cones. */
  static final int MOST_BYTES = 4 << 20;

  /** What one kind of filter is made from. */
  public sealed interface Clause {
    Filter compile(CatalogShelf shelf);
  }

  /** A condition, with the declared columns and the catalogues that it names. */
  public record WhereClause(String text, List<Column> columns, List<CatalogLabel> catalogs)
      implements Clause {
    @Override
    public Filter compile(CatalogShelf shelf) {
      return Where.parse(text, columns, new Catalogs(catalogs, shelf));
    }
  }

  /** A watchlist or an exclusion, as the nodes of its {@link BallTree}. */
  public record ConesClause(double[] nodes, boolean excludes, boolean isCostly) implements Clause {
    @Override
    public Filter compile(CatalogShelf shelf) {
      Term.Condition inside = Watchlist.insideRowByRow(new BallTree(nodes));
      return new Filter(
          excludes ? inside.not() : inside, isCostly, (long) Double.BYTES * nodes.length);
    }
  }

  /** A region, as ranges of ids. */
  public record RegionClause(long[] ranges) implements Clause {
    @Override
    public Filter compile(CatalogShelf shelf) {
      return new SkyRegion(ranges);
    }
  }

  /** Empty if nothing of the filter can be sent. */
  public static Optional<Screen> of(Filter filter) {
    return Optional.of(filter.clauses()).filter(some -> !some.isEmpty()).map(Screen::new);
  }

  public Filter compile(CatalogShelf shelf) {
    return clauses.stream().map(it -> it.compile(shelf)).reduce(Filter::and).orElseThrow();
  }
}
