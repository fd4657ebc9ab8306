package skytile.table;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import skytile.table.Declaration.Aspect;
import skytile.table.Table.Column;

/** The units in which a text table's rows are read, with which its other lines must agree. */
final class HeaderUnits {
  private static final Pattern USUAL = Pattern.compile("(?i)icrs|fk5|j?2000.*|tai|mjd-origin");

  /**
   * A column that is read.
   *
   * @param named as its title alone declares it
   * @param declared with what a line of units or Astropy's header adds
   * @param given the user's unit, which goes before any line's; or empty
   */
  private record Used(int at, Field field, Column named, Column declared, String given) {
    boolean allows(Column other) {
      Set<String> theirs = meaning(field, other);
      return theirs.equals(meaning(field, declared))
          || (!given.isEmpty() && theirs.equals(meaning(field, named.with(Aspect.UNIT, given))));
    }

    boolean allows(String unit) {
      return allows(named.with(Aspect.UNIT, unit));
    }
  }

  private final List<Used> used = new ArrayList<>();
  private final Row row;

  HeaderUnits(CsvShape header, List<Column> declared, Mapping mapping, Row row) {
    this.row = row;
    for (int at : row.wantedColumns()) {
      Arrays.stream(Field.values())
          .filter(field -> field.slot == row.slotOf(at) && field.hasUnits())
          .forEach(
              field -> {
                Field paired = field == Field.FLUX_ERR ? Field.FLUX : field.quantity();
                String given =
                    mapping.units().getOrDefault(field, mapping.units().getOrDefault(paired, ""));
                used.add(new Used(at, field, header.columns().get(at), declared.get(at), given));
              });
    }
  }

  /** The columns that are read as a position, a brightness, a radius or a time. */
  int[] columns() {
    return used.stream().mapToInt(Used::at).toArray();
  }

  /** Whether a column of this name would be read as one of the survey's own. */
  boolean isDeclared(Column column) {
    return row.isDeclared(column);
  }

  /** Whether rows under the header's bare names would be in other units. */
  boolean areApartFromNames() {
    return !used.stream().allMatch(each -> each.allows(each.named) || !each.given.isEmpty());
  }

  /** Of a line with a unit, or none, for each column. */
  boolean differFrom(List<String> units) {
    return used.stream().anyMatch(each -> !each.allows(units.get(each.at)));
  }

  /** What is declared that changes the values, in any spelling. */
  private static Set<String> meaning(Field field, Column column) {
    Declarations declared = new Declarations(field, column, List.of(), null);
    return Stream.concat(
            declared.all(Aspect.UNIT).stream()
                .map(unit -> Objects.toString(Units.scale(field, unit), unit))
                .filter(scale -> !scale.equals("1.0")),
            Stream.of(Aspect.FRAME, Aspect.EQUINOX, Aspect.TIME_SCALE, Aspect.TIME_ORIGIN)
                .flatMap(aspect -> declared.all(aspect).stream())
                .filter(USUAL.asMatchPredicate().negate()))
        .collect(Collectors.toSet());
  }
}
