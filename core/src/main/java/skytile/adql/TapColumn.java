package skytile.adql;

import java.util.Locale;
import skytile.alert.ObjectColumn;

/**
 * A column as the Virtual Observatory describes it. What it lacks is empty.
 *
 * @param datatype by VOTable's name
 */
public record TapColumn(String name, String datatype, String unit, String ucd, String description) {
  static final String TEXT = "char";

  static TapColumn of(ObjectColumn column) {
    return new TapColumn(
        column.name(),
        column.type() == ObjectColumn.Type.BAND
            ? TEXT
            : column.type().name().toLowerCase(Locale.ROOT),
        column.unit(),
        column.ucd(),
        column.description());
  }

  TapColumn named(String other) {
    return new TapColumn(other, datatype, unit, ucd, description);
  }

  public boolean isText() {
    return datatype.equals(TEXT);
  }

  boolean isReal() {
    return datatype.equals("float") || datatype.equals("double");
  }

  /** Clients paste the names of the metadata into their queries. */
  public String nameInQueries() {
    return ReservedWords.has(name) ? '"' + name + '"' : name;
  }

  /** Objects are stored by id, which is also their position. */
  public boolean isIndexed() {
    return ucd.endsWith("meta.main");
  }
}
