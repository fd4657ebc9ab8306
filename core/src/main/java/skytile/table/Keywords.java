package skytile.table;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;
import skytile.table.Table.Column;
import skytile.table.Table.Parameter;

/** Finds, among a header's keywords and parameters, one that gives a field for all rows. */
final class Keywords {
  private static final Set<String> OTHER_TIMES =
      Set.of("mjdobs", "mjdbeg", "mjdend", "dateobs", "dateavg", "datebeg", "jd", "hjd", "bjd");

  private Keywords() {}

  /**
   * An id such as MC_O_20270105_7 is the observatory's own, and WFC is a whole camera. FITS's own
   * keywords, of up to eight capitals, are what tells files apart, so there a name is refused.
   */
  private static boolean isName(Parameter parameter, Field field) {
    return !parameter.column().title().matches("[A-Z0-9_-]{1,8}")
        && parameter.values().stream()
            .allMatch(
                value ->
                    value.chars().anyMatch(Character::isLetter)
                        && switch (field) {
                          case EXPOSURE_ID -> Double.isNaN(Conversion.number(value));
                          case CHIP -> value.chars().noneMatch(Character::isDigit);
                          default -> false;
                        });
  }

  static boolean isMiddle(Parameter time) {
    return Field.MJD.aliasKeys().contains(ColumnNames.key(time.column().name()));
  }

  static Optional<Parameter> find(List<Parameter> parameters, Field field) {
    Map<String, Parameter> byTitle = new LinkedHashMap<>();
    parameters.stream()
        .filter(each -> !isName(each, field))
        .forEach(each -> byTitle.putIfAbsent(each.column().title(), each));
    List<Parameter> distinct = List.copyOf(byTitle.values());
    List<Parameter> named =
        distinct.stream().filter(each -> field.isCalled(each.column().name())).toList();
    // Two names for one value leave no doubt, unless it is a time, whose name may give its scale.
    if (field != Field.MJD && named.stream().map(Parameter::values).distinct().count() == 1) {
      return Optional.of(named.getFirst());
    }
    int found = ColumnNames.find(distinct.stream().map(Parameter::column).toList(), field);
    return found == Row.ABSENT ? Optional.empty() : Optional.of(distinct.get(found));
  }

  /** A hint for a table that gives only a time that is not read; otherwise empty. */
  static String otherTime(Table table) {
    return Stream.concat(
            table.columns().stream(), table.metadata().parameters().stream().map(Parameter::column))
        .map(Column::name)
        .filter(name -> OTHER_TIMES.contains(ColumnNames.key(name)))
        .findFirst()
        .map(
            name ->
                " (%s is there, but need not be the MJD of the exposure's middle, as MJD-AVG is)"
                    .formatted(name))
        .orElse("");
  }
}
