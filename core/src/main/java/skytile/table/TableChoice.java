package skytile.table;

import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import skytile.table.Declaration.Aspect;
import skytile.table.Table.Column;
import skytile.world.BadInput;

/** Chooses among a file's tables, and leaves out none that seems to hold places on the sky. */
final class TableChoice {
  /** A word of a column's name. */
  private static final Pattern LONGITUDE =
      Pattern.compile(
          "ra([bj]?[0-9]+|h|hms|deg|rad|mean|stack|icrs)?|ascension|alpha(win|peak|psf|model)|[ge]lon");

  private static final Pattern POSITION_UCD =
      Pattern.compile("(?i)pos[._](eq|gal(actic)?|ec(liptic)?)[._](ra|dec|lon|lat)");

  private TableChoice() {}

  /**
   * The tables of the wanted kind, or else the first, for the caller to find wanting.
   *
   * @param isOtherKind whether a table is known, and of no use to the caller
   */
  static List<Table> of(List<Table> all, Predicate<Table> isWanted, Predicate<Table> isOtherKind) {
    List<Table> wanted = all.stream().filter(isWanted).toList();
    if (wanted.isEmpty()) {
      return List.of(all.getFirst());
    }
    for (int at = 0; at < all.size() && wanted.size() < all.size(); at++) {
      Table table = all.get(at);
      if (!isWanted.test(table) && !isOtherKind.test(table)) {
        int number = at + 1;
        position(table).ifPresent(column -> requireNoRow(table, number, column));
      }
    }
    return wanted;
  }

  private static void requireNoRow(Table table, int number, Column position) {
    table.scan(
        new Row(table),
        _ -> {
          throw new BadInput(
              "table %s seems to have positions in %s, which is not read; name its columns ra and dec, or remove it"
                  .formatted(number, Row.quote(position.title())));
        });
  }

  private static Optional<Column> position(Table table) {
    List<Column> columns = table.columns();
    boolean hasLatitude = columns.stream().anyMatch(column -> column.name().equals("b"));
    return columns.stream()
        .filter(column -> isPosition(column) || (hasLatitude && column.name().equals("l")))
        .findFirst();
  }

  private static boolean isPosition(Column column) {
    return NameDeclarations.words(column.name()).stream().anyMatch(LONGITUDE.asMatchPredicate())
        || Field.DEC.isCalled(column.name())
        || column.declarations().stream()
            .anyMatch(
                each ->
                    each.aspect() == Aspect.FRAME
                        || (each.aspect() == Aspect.UCD
                            && POSITION_UCD.matcher(each.value()).lookingAt()));
  }
}
