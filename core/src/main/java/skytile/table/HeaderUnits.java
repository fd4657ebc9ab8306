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

    Remarks.Subject subject() {
      Declarations all =
          new Declarations(field, declared, List.of(), given.isEmpty() ? null : given);
      return Remarks.Subject.of(field, declared.name(), all);
    }

    boolean isAngle() {
      return field.quantity() != Field.FLUX && field != Field.FLUX_ERR;
    }
  }

  private final List<Used> used = new ArrayList<>();
  private final Row row;
  private final Remarks aboveRows;
  private final Remarks belowARow;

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
    List<Used> heeded = mapping.heedsRemarks() ? used : List.of();
    aboveRows =
        new Remarks(
            declared, heeded.stream().filter(it -> it.given.isEmpty()).map(Used::subject).toList());
    belowARow = new Remarks(declared, heeded.stream().map(Used::subject).toList());
  }

  /** The user's unit goes before any remark, unless that may begin rows of another file. */
  Remarks remarks(boolean isBelowARow) {
    return isBelowARow ? belowARow : aboveRows;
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

  boolean differFrom(int column, String unit) {
    return used.stream().anyMatch(each -> each.at == column && !each.allows(unit));
  }

  /** Of a line with a unit, or none, for each column. */
  boolean differFrom(List<String> units) {
    return used.stream().anyMatch(each -> !each.allows(units.get(each.at)));
  }

  /** Of a line that does not show whose units it lists. An angle or a mag may be another's. */
  boolean mayDifferFrom(List<String> units) {
    List<String> left = new ArrayList<>(units.stream().filter(it -> !it.isEmpty()).toList());
    List<Used> unmatched = new ArrayList<>();
    for (Used each : used) {
      if (each.field != Field.MJD) {
        left.stream()
            .distinct()
            .filter(each::allows)
            .findFirst()
            .ifPresentOrElse(left::remove, () -> unmatched.add(each));
      }
    }
    return left.stream()
        .distinct()
        .anyMatch(
            unit ->
                (Units.scale(Field.FLUX, unit) == null ? unmatched : used)
                    .stream()
                        .filter(each -> each.field != Field.MJD)
                        .anyMatch(
                            each ->
                                each.isAngle() == UnitLine.isAngle(unit) && !each.allows(unit)));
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
