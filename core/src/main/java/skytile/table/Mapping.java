package skytile.table;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import skytile.exposure.Column;

/**
 * What the user says of the files, over what they say themselves.
 *
 * @param columns a field's column; an empty name says that there is none
 * @param units a field's unit
 * @param values a field's value in every row
 * @param skipsOtherTables whether a table without the columns of a position is surely not wanted
 * @param declared the survey's own columns, by their numbers
 * @param heedsRemarks whether prose that puts a unit in doubt refuses a table
 */
public record Mapping(
    Map<Field, String> columns,
    Map<Field, String> units,
    Map<Field, String> values,
    boolean skipsOtherTables,
    List<Column> declared,
    boolean heedsRemarks) {
  public static final Mapping NONE = new Mapping(Map.of(), Map.of(), Map.of());

  public Mapping(Map<Field, String> columns, Map<Field, String> units, Map<Field, String> values) {
    this(columns, units, values, false);
  }

  public Mapping(
      Map<Field, String> columns,
      Map<Field, String> units,
      Map<Field, String> values,
      boolean skipsOtherTables) {
    this(columns, units, values, skipsOtherTables, List.of(), true);
  }

  public Mapping with(List<Column> ownColumns) {
    return new Mapping(columns, units, values, skipsOtherTables, ownColumns, heedsRemarks);
  }

  public Mapping ignoringRemarks() {
    return new Mapping(columns, units, values, skipsOtherTables, declared, false);
  }

  /** Version 2 read a coverage's depth in the unit that was given for the flux. */
  public Mapping asInVersion2() {
    Map<Field, String> all = new HashMap<>(units);
    Optional.ofNullable(units.get(Field.FLUX))
        .ifPresent(unit -> all.putIfAbsent(Field.LIMIT_FLUX, unit));
    return new Mapping(columns, all, values, skipsOtherTables, declared, heedsRemarks);
  }
}
