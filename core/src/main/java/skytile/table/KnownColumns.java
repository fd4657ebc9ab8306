package skytile.table;

import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import skytile.table.Table.Column;

/** What the names of a table's columns show it to hold, before anything is bound. */
public final class KnownColumns {
  private static final Set<String> KNOWN_NAMES =
      Stream.of(Field.OF_FILE, Field.OF_CONE, Field.OF_COVERAGE)
          .flatMap(List::stream)
          .flatMap(field -> Stream.concat(Stream.of(field.label()), field.aliasKeys().stream()))
          .map(ColumnNames::key)
          .collect(Collectors.toUnmodifiableSet());

  private KnownColumns() {}

  static int findRa(Table table, Mapping mapping) {
    String mapped = mapping.columns().get(Field.RA);
    int column =
        mapped == null
            ? ColumnNames.find(table.columns(), Field.RA)
            : ColumnNames.find(table.columns(), mapped);
    return column == Row.ABSENT && mapped == null
        ? ColumnNames.findAtAnyDepth(table.columns(), Field.RA)
        : column;
  }

  public static boolean hasPositions(Table table, Mapping mapping) {
    return findRa(table, mapping) != Row.ABSENT;
  }

  public static boolean hasFlux(Table table, Mapping mapping) {
    String mapped = mapping.columns().get(Field.FLUX);
    return mapped == null
        ? ColumnNames.findAtAnyDepth(table.columns(), Field.FLUX) != Row.ABSENT
        : !mapped.isEmpty() && ColumnNames.find(table.columns(), mapped) != Row.ABSENT;
  }

  /** How many of these columns are known by name, or named in the mapping. */
  public static int knownNames(List<Column> columns, Mapping mapping) {
    int known = 0;
    for (Column column : columns) {
      String name = column.name();
      if (KNOWN_NAMES.contains(ColumnNames.key(ColumnNames.lastPart(name)))
          || ColumnNames.isACatalogues(name)
          || (!name.isEmpty()
              && mapping.columns().values().stream().anyMatch(name::equalsIgnoreCase))) {
        known++;
      }
    }
    return known;
  }
}
