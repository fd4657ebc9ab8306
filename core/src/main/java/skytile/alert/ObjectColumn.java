package skytile.alert;

/**
 * A column of the table of objects.
 *
 * @param unit in the IVOA's spelling, or empty
 * @param ucd the IVOA's word for its meaning, or empty
 */
public record ObjectColumn(
    String name, Type type, boolean mayBeNull, String unit, String ucd, String description) {
  /** What a column holds. */
  public enum Type {
    BOOLEAN,
    INT,
    LONG,
    FLOAT,
    DOUBLE,
    BAND;

    public boolean isReal() {
      return this == FLOAT || this == DOUBLE;
    }
  }
}
