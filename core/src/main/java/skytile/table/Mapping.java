package skytile.table;

import java.util.EnumMap;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.regex.Pattern;
import skytile.exposure.Column;
import skytile.world.BadInput;

/**
 * What the user says of the files, over what they say themselves.
 *
 * @param columns a field's column; an empty name says that there is none
 * @param units a field's unit
 * @param values a field's value in every row
 * @param skipsOtherTables whether a table without the columns of a position is surely not wanted
 * @param declared the survey's own columns, by their numbers
 * @param heedsRemarks whether text that puts a default in doubt refuses a table
 * @param surveyUnits what counts where neither this nor a file says
 */
public record Mapping(
    Map<Field, String> columns,
    Map<Field, String> units,
    Map<Field, String> values,
    boolean skipsOtherTables,
    List<Column> declared,
    boolean heedsRemarks,
    SurveyUnits surveyUnits) {
  private static final Pattern BETWEEN_PAIRS = Pattern.compile("[, ](?!(?i)zp=)(?=[a-zA-Z]+=)");

  public static final Mapping NONE = new Mapping(Map.of(), Map.of(), Map.of());

  public Mapping(Map<Field, String> columns, Map<Field, String> units, Map<Field, String> values) {
    this(columns, units, values, false);
  }

  public Mapping(
      Map<Field, String> columns,
      Map<Field, String> units,
      Map<Field, String> values,
      boolean skipsOtherTables) {
    this(columns, units, values, skipsOtherTables, List.of(), true, SurveyUnits.NONE);
  }

  public Mapping with(List<Column> ownColumns) {
    return new Mapping(
        columns, units, values, skipsOtherTables, ownColumns, heedsRemarks, surveyUnits);
  }

  public Mapping with(SurveyUnits ofSurvey) {
    return new Mapping(columns, units, values, skipsOtherTables, declared, heedsRemarks, ofSurvey);
  }

  /** Reads pairs such as "ra=deg,ICRS dec=deg", with spaces or commas between them. */
  public static Map<Field, String> parse(String pairs, List<Field> fields) {
    Map<Field, String> byField = new EnumMap<>(Field.class);
    for (String pair : pairs.isBlank() ? new String[0] : BETWEEN_PAIRS.split(pairs.strip(), -1)) {
      String[] sides = pair.split("=", 2);
      Optional<Field> field =
          fields.stream().filter(it -> it.label().equalsIgnoreCase(sides[0])).findAny();
      if (field.isEmpty() || sides.length < 2 || sides[1].isBlank()) {
        throw new BadInput(
            "%s is not FIELD=VALUE, with a field of %s"
                .formatted(Row.quote(pair), fields.stream().map(Field::label).toList()));
      }
      BadInput.require(
          byField.put(field.get(), sides[1].strip()) == null,
          field.get().label() + " is given twice");
    }
    return byField;
  }

  /** For a table that may have been saved already, when its text raised no doubt. */
  public Mapping ignoringRemarks() {
    return new Mapping(columns, units, values, skipsOtherTables, declared, false, surveyUnits);
  }

  /**
   * For a table that skytile wrote, whose values are converted, whatever its columns are called.
   */
  public Mapping ofSavedValues() {
    return ignoringRemarks()
        .with(new SurveyUnits(SurveyUnits.SAVED.statements(), surveyUnits.isOfRelease50()));
  }

  /** That of an MJD which is stated beside tables, as in a manifest. It is a bare column's. */
  public TimeScale timeScale() {
    if (surveyUnits.isOfRelease50()) {
      return TimeScale.TAI;
    }
    Declarations declared =
        new Declarations(Field.MJD, Table.Column.titled("mjd"), List.of(), units.get(Field.MJD));
    declared.fallBackOn(surveyUnits.of(Field.MJD));
    return Conversion.timeScaleOf(declared);
  }

  /** Version 2 read a coverage's depth in the unit that was given for the flux. */
  public Mapping asInVersion2() {
    Map<Field, String> all = new HashMap<>(units);
    Optional.ofNullable(units.get(Field.FLUX))
        .ifPresent(unit -> all.putIfAbsent(Field.LIMIT_FLUX, unit));
    return new Mapping(columns, all, values, skipsOtherTables, declared, heedsRemarks, surveyUnits);
  }
}
