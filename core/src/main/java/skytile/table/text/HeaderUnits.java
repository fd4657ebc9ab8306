package skytile.table.text;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import skytile.table.Declaration.Aspect;
import skytile.table.Declarations;
import skytile.table.Field;
import skytile.table.Mapping;
import skytile.table.Row;
import skytile.table.Table.Column;
import skytile.table.Units;

/** The units in which a text table's rows are read, with which its other lines must agree. */
final class HeaderUnits {
  private static final Pattern USUAL = Pattern.compile("(?i)icrs|fk5|j?2000.*|tai|mjd-origin");

  /**
   * A column that is read.
   *
   * @param named as its title alone declares it
   * @param declared with what a line of units or Astropy's header adds
   * @param given the user's unit, which goes before any line's; or empty
   * @param ofSurvey what counts where nothing else says
   */
  private record Used(
      int at, Field field, Column named, Column declared, String given, @Nullable String ofSurvey) {
    boolean allows(Column other) {
      Set<String> theirs = meaning(other);
      return theirs.equals(meaning(declared))
          || (!given.isEmpty() && theirs.equals(meaning(named.with(Aspect.UNIT, given))));
    }

    /** What is declared that changes the values, in any spelling. */
    Set<String> meaning(Column column) {
      Declarations declared = new Declarations(field, column, List.of(), null);
      declared.fallBackOn(ofSurvey);
      return Stream.concat(
              declared.all(Aspect.UNIT).stream()
                  .map(unit -> Objects.toString(Units.scale(field, unit), unit))
                  .filter(scale -> !scale.equals("1.0")),
              Stream.of(Aspect.FRAME, Aspect.EQUINOX, Aspect.TIME_SCALE, Aspect.TIME_ORIGIN)
                  .flatMap(aspect -> declared.all(aspect).stream())
                  .filter(USUAL.asMatchPredicate().negate()))
          .collect(Collectors.toSet());
    }

    boolean allows(String unit) {
      return allows(named.with(Aspect.UNIT, unit));
    }
  }

  private final List<Used> used = new ArrayList<>();
  private final boolean areAllUsual;

  HeaderUnits(CsvShape header, List<Column> declared, Mapping mapping, Row row) {
    for (int at : row.wantedColumns()) {
      Arrays.stream(Field.values())
          .filter(field -> field.slot == row.slotOf(at) && field.hasUnits())
          .forEach(
              field -> {
                Field paired = field == Field.FLUX_ERR ? Field.FLUX : field.quantity();
                String given =
                    mapping.units().getOrDefault(field, mapping.units().getOrDefault(paired, ""));
                used.add(
                    new Used(
                        at,
                        field,
                        header.columns().get(at),
                        declared.get(at),
                        given,
                        mapping.surveyUnits().of(paired)));
              });
    }
    areAllUsual =
        used.stream()
            .allMatch(
                each ->
                    each.meaning(each.declared).isEmpty()
                        && each.meaning(Column.titled("")).isEmpty());
  }

  /** The columns that are read as a position, a brightness, a radius or a time. */
  int[] columns() {
    return used.stream().mapToInt(Used::at).toArray();
  }

  /** Whether a later header may spell out the default units, and still mean the same. */
  boolean areAllUsual() {
    return areAllUsual;
  }

  /** Whether rows under the header's bare names would be in other units. */
  boolean areApartFromNames() {
    return !used.stream().allMatch(each -> each.allows(each.named) || !each.given.isEmpty());
  }

  /** Of a line with a unit, or none, for each column. */
  boolean differFrom(List<String> units) {
    return used.stream().anyMatch(each -> !each.allows(units.get(each.at)));
  }
}
