package skytile.table.input;

import java.util.List;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import skytile.table.Declaration.Aspect;
import skytile.table.Field;
import skytile.table.NameDeclarations;
import skytile.table.NameHints;
import skytile.table.Row;
import skytile.table.Table;
import skytile.table.Table.Column;
import skytile.table.Units;
import skytile.world.BadInput;

/**
 * Chooses among a file's tables. Names cannot show that a table holds no places on the sky, so one
 * is left out only if its units, UCDs or values show it.
 */
final class TableChoice {
  private static final Pattern SEXAGESIMAL =
      Pattern.compile("[-+]?[0-9]{1,3}[: hd°][0-9]{1,2}[: m'′].*");
  private static final Pattern OF_A_PLACE = Pattern.compile("(?i)pos($|[._;](?!ang|pm|par)).*");

  /** A word in the name of a column of integers that number or count things. */
  private static final Pattern COUNTING =
      Pattern.compile(
          "(id|.*(num|number|count|flags?)|(rec|seq|ccd|chip|amp|det|exp|ext|obj|row|line|note|ref)(no|id)?"
              + "|n(?!orth)[a-z]*|index|idx|code|key|version|detector|visit|exposure|status|type)[0-9]*");

  private TableChoice() {}

  /**
   * The tables of the wanted kind, or else the first, for the caller to find wanting.
   *
   * @param isOtherKind whether a table is known, and of no use to the caller
   * @param remedy what else the user can do about a table that is in doubt
   */
  static List<Table> of(
      List<Table> all, Predicate<Table> isWanted, Predicate<Table> isOtherKind, String remedy) {
    List<Table> wanted = all.stream().filter(isWanted).toList();
    if (wanted.isEmpty()) {
      return List.of(all.getFirst());
    }
    for (int at = 0; at < all.size() && wanted.size() < all.size(); at++) {
      Table table = all.get(at);
      if (!isWanted.test(table) && !isOtherKind.test(table)) {
        requireNoPlace(table, at + 1, remedy);
      }
      if (!isWanted.test(table)) {
        // It may hold the others' zero points. All tables of a file share its text.
        table.columns().forEach(column -> table.metadata().text().addTitle(column.title()));
      }
    }
    return wanted;
  }

  private static void requireNoPlace(Table table, int number, String remedy) {
    List<Column> columns = table.columns();
    Column named = NameHints.position(columns).orElse(null);
    int[] angles =
        IntStream.range(0, columns.size()).filter(at -> mayBeAnAngle(columns.get(at))).toArray();
    if (named == null && angles.length < 2) {
      return;
    }
    List<Boolean> counts =
        IntStream.of(angles).mapToObj(at -> isNamedAsACount(columns.get(at))).toList();
    long[] rows = {0};
    table.scan(
        new Row(table, angles),
        row -> {
          int slot = named == null ? slotOfAPlace(row, ++rows[0], counts) : Row.ABSENT;
          if (named != null || slot != Row.ABSENT) {
            String title = (named == null ? columns.get(angles[slot]) : named).title();
            throw new BadInput(
                "table %s is not read, but may have positions, as in %s; name its columns ra and dec, or %s"
                    .formatted(number, Row.quote(title), remedy));
          }
        });
  }

  private static boolean mayBeAnAngle(Column column) {
    return column.declarations().stream()
        .noneMatch(
            each ->
                switch (each.aspect()) {
                  case UNIT -> isSmallOrNoAngle(each.value());
                  case UCD -> !OF_A_PLACE.matcher(each.value()).matches();
                  case UNSUPPORTED -> each.value().equals("arrays");
                  default -> false;
                });
  }

  /** Widths and errors come in arcsec. A title's brackets may also hold a frame. */
  private static boolean isSmallOrNoAngle(String unit) {
    Double degrees = Units.scale(Field.RA, unit);
    return degrees == null ? !unit.matches("(?i).*(deg|icrs|fk[45]|2000|1950).*") : degrees < 1;
  }

  /** A unit or UCD that is left at this point is that of a place. */
  private static boolean isNamedAsACount(Column column) {
    return column.declarations().stream()
            .noneMatch(each -> each.aspect() == Aspect.UNIT || each.aspect() == Aspect.UCD)
        && NameDeclarations.words(column.name()).stream().anyMatch(COUNTING.asMatchPredicate());
  }

  /**
   * The first of two cells that could be a longitude and a latitude. An integer is cleared by its
   * column's name, or by being the number of its row.
   */
  private static int slotOfAPlace(Row row, long number, List<Boolean> counts) {
    int first = Row.ABSENT;
    int longitudes = 0;
    boolean hasLatitude = false;
    for (int slot = 0; slot < counts.size(); slot++) {
      boolean isSexagesimal = row.isText(slot) && SEXAGESIMAL.matcher(row.text(slot)).matches();
      boolean isMeasure =
          row.isReal(slot)
              || (row.isInteger(slot) && !counts.get(slot) && row.real(slot) != number);
      double size = isSexagesimal ? 0 : isMeasure ? Math.abs(row.real(slot)) : Double.NaN;
      if (size <= 360) {
        first = longitudes++ == 0 ? slot : first;
        hasLatitude |= size <= 90;
      }
    }
    return longitudes > 1 && hasLatitude ? first : Row.ABSENT;
  }
}
