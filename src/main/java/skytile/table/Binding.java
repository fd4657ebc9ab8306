package skytile.table;

import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import skytile.table.Table.Column;

/** Which column of a table holds each {@link Field}, and the factor that gives its unit. */
public final class Binding {
  private static final Set<String> KNOWN_NAMES =
      Arrays.stream(Field.values())
          .flatMap(field -> Stream.concat(Stream.of(field.label()), field.aliases().stream()))
          .map(name -> name.toLowerCase(Locale.ROOT))
          .collect(Collectors.toUnmodifiableSet());

  private final Table table;
  private final int[] columns = new int[Field.values().length];
  private final double[] scales = new double[columns.length];

  Binding(Table table) {
    this.table = table;
    Arrays.fill(columns, Row.ABSENT);
    Arrays.fill(scales, 1);
  }

  /**
   * Binds a request's table. An alias stands in only for a column that must be there, so that an
   * extra column never changes what a valid request means.
   */
  static Binding ofRequest(Table table) {
    Binding binding = new Binding(table);
    List<Column> columns = table.columns();
    for (Field field : Field.OF_DETECTION) {
      int column = ColumnNames.find(columns, field.label(), List.of());
      if (column == Row.ABSENT && field.isRequired()) {
        column = ColumnNames.find(columns, field.label(), field.aliases());
        if (column == Row.ABSENT) {
          throw ColumnNames.missing(columns, field.label(), "");
        }
      }
      binding.bind(field, column, 1);
    }
    return binding;
  }

  /** How many of a line's values are names of fields. */
  static int knownNames(List<String> names) {
    int known = 0;
    for (String name : names) {
      known += KNOWN_NAMES.contains(name.toLowerCase(Locale.ROOT)) ? 1 : 0;
    }
    return known;
  }

  void bind(Field field, int column, double scale) {
    columns[field.slot] = column;
    scales[field.slot] = scale;
  }

  public boolean has(Field field) {
    return columns[field.slot] != Row.ABSENT;
  }

  /** The field's name in this table. */
  public String nameOf(Field field) {
    return has(field) ? table.columns().get(columns[field.slot]).name() : field.label();
  }

  public Row newRow() {
    return new Row(table, columns);
  }

  double real(Row row, Field field) {
    return row.real(field.slot) * scales[field.slot];
  }
}
