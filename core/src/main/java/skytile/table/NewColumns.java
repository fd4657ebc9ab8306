package skytile.table;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import skytile.exposure.Column;
import skytile.world.BadInput;

/**
 * Which columns a survey may declare beside those that it has. The ledger applies this, so a change
 * to it needs a new feature level.
 */
public final class NewColumns {
  private NewColumns() {}

  /** Throws unless a survey may have just these. */
  public static void require(List<Column> columns) {
    Optional<String> why = objection(List.of(), columns);
    BadInput.require(why.isEmpty(), why.orElse(""));
  }

  /** Why these, of which none is declared or given twice, may not all be added. */
  public static Optional<String> objection(List<Column> declared, List<Column> added) {
    Map<String, Column> byKey = new HashMap<>();
    declared.forEach(it -> byKey.put(ColumnNames.key(it.name()), it));
    for (Column column : added) {
      Column rival = byKey.putIfAbsent(ColumnNames.key(column.name()), column);
      if (rival != null) {
        return Optional.of(
            "%s clashes with %s%s%s"
                .formatted(
                    column,
                    rival,
                    declared.contains(rival)
                        ? ", which is declared already, and cannot be changed"
                        : "",
                    rival.name().equals(column.name())
                        ? ""
                        : "; names must differ by more than letter case and _"));
      }
    }
    return Optional.of(
            "a survey may declare %s columns in all, and these would make %s"
                .formatted(Column.MAX_COUNT, byKey.size()))
        .filter(_ -> byKey.size() > Column.MAX_COUNT);
  }
}
