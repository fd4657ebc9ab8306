package skytile.table;

import java.util.List;
import java.util.function.Predicate;
import skytile.table.Table.Column;
import skytile.world.BadInput;

/** Chooses among a file's tables, and leaves out none that seems to hold places on the sky. */
final class TableChoice {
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
        NameHints.position(table.columns())
            .ifPresent(column -> requireNoRow(table, number, column));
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
}
