package skytile.table;

import java.util.List;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import skytile.table.Table.Column;
import skytile.world.BadInput;

/**
 * Chooses among a file's tables. Names cannot show that a table holds no places on the sky, so one
 * is left out only if its units, UCDs or values show it.
 */
final class TableChoice {
  private static final Pattern SEXAGESIMAL =
      Pattern.compile("[-+]?[0-9]{1,3}[: hd°][0-9]{1,2}[: m'′].*");
  private static final Pattern OF_A_PLACE = Pattern.compile("(?i)pos($|[._;](?!ang|pm|par)).*");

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
    table.scan(
        new Row(table, angles),
        row -> {
          int slot = named == null ? slotOfAPlace(row, angles.length) : Row.ABSENT;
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

  /** The first of two cells that could be a longitude and a latitude. Integers count things. */
  private static int slotOfAPlace(Row row, int slots) {
    int first = Row.ABSENT;
    int longitudes = 0;
    boolean hasLatitude = false;
    for (int slot = 0; slot < slots; slot++) {
      boolean isSexagesimal = row.isText(slot) && SEXAGESIMAL.matcher(row.text(slot)).matches();
      double size = isSexagesimal ? 0 : row.isReal(slot) ? Math.abs(row.real(slot)) : Double.NaN;
      if (size <= 360) {
        first = longitudes++ == 0 ? slot : first;
        hasLatitude |= size <= 90;
      }
    }
    return longitudes > 1 && hasLatitude ? first : Row.ABSENT;
  }
}
