package skytile.adql;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import skytile.alert.ObjectRows;
import skytile.alert.ObjectSchema;
import skytile.exposure.Column;

/** The service's tables: that of objects, and the five with which TAP 1.1 describes them all. */
public final class TapSchema {
  public static final String NAME = "TAP_SCHEMA";

  /** A column that refers to one of another table. */
  public record ForeignKey(String fromTable, String targetTable, String column, String target) {
    String id() {
      return fromTable + "." + column;
    }
  }

  /** The standard demands them. */
  public static final List<ForeignKey> KEYS =
      List.of(
          new ForeignKey(NAME + ".tables", NAME + ".schemas", "schema_name", "schema_name"),
          new ForeignKey(NAME + ".columns", NAME + ".tables", "table_name", "table_name"),
          new ForeignKey(NAME + ".keys", NAME + ".tables", "from_table", "table_name"),
          new ForeignKey(NAME + ".keys", NAME + ".tables", "target_table", "table_name"),
          new ForeignKey(NAME + ".key_columns", NAME + ".keys", "key_id", "key_id"));

  /** Without their rows. */
  private static final List<TapTable> STANDARD =
      List.of(
          standard(
              "schemas",
              "The schemas of this service",
              text("schema_name", "The schema's name"),
              text("utype", "Its type in a data model"),
              text("description", "What it holds"),
              whole("schema_index", "Its place in a listing")),
          standard(
              "tables",
              "The tables of this service",
              text("schema_name", "The table's schema"),
              text("table_name", "Its name in queries"),
              text("table_type", "Whether it is a table or a view"),
              text("utype", "Its type in a data model"),
              text("description", "What it holds"),
              whole("table_index", "Its place in a listing")),
          standard(
              "columns",
              "The columns of this service's tables",
              text("table_name", "The column's table"),
              text("column_name", "Its name in queries"),
              text("datatype", "Its type in a VOTable"),
              text("arraysize", "Its length in a VOTable"),
              text("xtype", "Its extended type"),
              whole("size", "Its fixed length"),
              text("description", "What it holds"),
              text("utype", "Its type in a data model"),
              text("unit", "Its unit"),
              text("ucd", "The IVOA's word for its meaning"),
              whole("indexed", "1 if it has an index"),
              whole("principal", "1 if it is worth showing"),
              whole("std", "1 if a standard defines it"),
              whole("column_index", "Its place in its table")),
          standard(
              "keys",
              "The foreign keys between this service's tables",
              text("key_id", "The key's name"),
              text("from_table", "The table that refers"),
              text("target_table", "The table that is referred to"),
              text("description", "What it means"),
              text("utype", "Its type in a data model")),
          standard(
              "key_columns",
              "The columns of foreign keys",
              text("key_id", "The key's name"),
              text("from_column", "The column that refers"),
              text("target_column", "The column that is referred to")));

  private final List<TapTable> tables;

  public TapSchema(ObjectSchema objects) {
    tables = Stream.concat(Stream.of(new TapTable.OfObjects(objects)), STANDARD.stream()).toList();
  }

  /** For their names and columns. */
  public List<TapTable> tables() {
    return tables;
  }

  public List<String> schemaNames() {
    return tables.stream().map(TapTable::schemaName).distinct().toList();
  }

  /** One of {@link #tables}, ready to be queried. */
  TapTable filled(TapTable table) {
    return switch (table.name()) {
      case NAME + ".schemas" -> withRows(table, schemaRows());
      case NAME + ".tables" -> withRows(table, tableRows());
      case NAME + ".columns" -> withRows(table, columnRows());
      case NAME + ".keys" ->
          withRows(
              table, keyRows(it -> List.of(it.id(), it.fromTable(), it.targetTable(), "", "")));
      case NAME + ".key_columns" ->
          withRows(table, keyRows(it -> List.of(it.id(), it.column(), it.target())));
      default -> table;
    };
  }

  private static List<List<Object>> keyRows(Function<ForeignKey, List<Object>> row) {
    return KEYS.stream().map(row).toList();
  }

  private List<List<Object>> schemaRows() {
    List<String> names = schemaNames();
    return names.stream().map(name -> List.<Object>of(name, "", "", names.indexOf(name))).toList();
  }

  private List<List<Object>> tableRows() {
    List<List<Object>> rows = new ArrayList<>();
    for (TapTable table : tables) {
      rows.add(
          List.of(table.schemaName(), table.name(), "table", "", table.description(), rows.size()));
    }
    return rows;
  }

  private List<List<Object>> columnRows() {
    return tables.stream()
        .flatMap(
            table ->
                IntStream.range(0, table.columns().size()).mapToObj(at -> columnRow(table, at)))
        .toList();
  }

  private static List<Object> columnRow(TapTable table, int index) {
    TapColumn column = table.columns().get(index);
    return List.of(
        table.name(),
        column.nameInQueries(),
        column.datatype(),
        column.isText() ? "*" : "",
        "",
        "",
        column.description(),
        "",
        column.unit(),
        column.ucd(),
        column.isIndexed() ? 1 : 0,
        1,
        table.schemaName().equals(NAME) ? 1 : 0,
        index);
  }

  private static TapTable standard(String name, String description, TapColumn... columns) {
    return table(NAME + "." + name, description, List.of(columns), List.of());
  }

  private static TapTable withRows(TapTable table, List<List<Object>> rows) {
    return table(table.name(), table.description(), table.columns(), rows);
  }

  /** A value is an Integer or a String, which is empty for a null. */
  private static TapTable table(
      String name, String description, List<TapColumn> columns, List<List<Object>> rows) {
    List<String> texts =
        rows.stream()
            .flatMap(List::stream)
            .filter(String.class::isInstance)
            .map(String.class::cast)
            .distinct()
            .sorted()
            .toList();
    ObjectSchema schema = ObjectSchema.of(columns.stream().map(TapSchema::declared).toList());
    int first = ObjectSchema.PLAIN.columns().size();
    ObjectRows cells =
        new ObjectRows(
            schema,
            rows.size(),
            column ->
                rows.stream()
                    .mapToLong(row -> column < first ? 0 : cell(row.get(column - first), texts))
                    .toArray());
    return new TapTable.OfMetadata(name, description, columns, texts, cells);
  }

  private static Column declared(TapColumn column) {
    return new Column(column.name(), column.isText() ? Column.Type.LONG : Column.Type.INT, false);
  }

  private static long cell(Object value, List<String> texts) {
    if (value instanceof String text) {
      return text.isEmpty() ? ObjectRows.NULL : Collections.binarySearch(texts, text);
    }
    return (Integer) value;
  }

  private static TapColumn text(String name, String description) {
    return new TapColumn(name, TapColumn.TEXT, "", "", description);
  }

  private static TapColumn whole(String name, String description) {
    return new TapColumn(name, "int", "", "", description);
  }
}
