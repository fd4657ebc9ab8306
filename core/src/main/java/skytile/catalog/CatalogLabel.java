package skytile.catalog;

import java.util.List;
import java.util.Locale;
import skytile.exposure.Column;

/**
 * A catalogue as a survey declares it. The names of the components are stored.
 *
 * @param hash the SHA-256 of its index, which has those of its other files
 * @param bytes of all its files
 * @param columns {@code ra}, {@code dec}, {@code radius} if it has that, and then its own
 */
public record CatalogLabel(String name, String hash, int rows, long bytes, List<Column> columns) {
  public static final int RA = 0;
  public static final int DEC = 1;
  public static final int RADIUS = 2;
  public static final String RADIUS_NAME = "radius";

  /** What a match has beside the columns, so that no column may be called so. */
  public static final String ROW = "row";

  public static final String SEPARATION = "separationArcsec";

  /** Filters ignore the case of a name, so it is declared under this. */
  public static String keyOf(String name) {
    return name.toLowerCase(Locale.ROOT);
  }

  public boolean hasRadius() {
    return hasRadius(columns);
  }

  static boolean hasRadius(List<Column> columns) {
    return columns.size() > RADIUS && columns.get(RADIUS).name().equals(RADIUS_NAME);
  }
}
