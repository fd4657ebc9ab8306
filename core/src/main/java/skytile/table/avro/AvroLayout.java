package skytile.table.avro;

import java.util.ArrayList;
import java.util.List;
import org.apache.avro.Schema;
import org.apache.commons.lang3.StringUtils;
import skytile.table.Declaration.Aspect;
import skytile.table.FileText;
import skytile.table.ReadBudget;
import skytile.table.Table.Column;
import skytile.world.BadInput;

/**
 * The record schema of an Avro table. A field of a nested record is a column with a dotted name.
 */
public final class AvroLayout {
  // A named type can hold itself, or double at every level. Records past these bounds stay whole.
  private static final int MAX_NESTING = 3;
  private static final int MAX_NESTED_COLUMNS = 10_000;
  private static final int MAX_NAME_CHARS = 128;
  private static final int MAX_BRANCHES = 16;

  /**
   * A field, which is the columns from {@code first} to before {@code end}.
   *
   * @param fields those of the record that it holds; none if it is a single column
   */
  record Part(AvroSchema schema, int first, int end, Part[] fields) {}

  private final List<Column> columns = new ArrayList<>();
  private final FileText text = new FileText();
  private final Part[] fields;
  private int nestedColumns;

  private AvroLayout(AvroSchema record) {
    fields = add(record, "", 0);
  }

  static AvroLayout of(String json, ReadBudget budget) {
    AvroSchema schema = AvroSchema.parse(json, budget);
    if (schema.type() != Schema.Type.RECORD) {
      throw new BadInput("the Avro file holds values of type " + schema.type() + ", not records");
    }
    AvroLayout layout = new AvroLayout(schema);
    layout.text.addNote("", json);
    return layout;
  }

  FileText text() {
    return text;
  }

  Part[] fields() {
    return fields;
  }

  List<Column> columns() {
    return columns;
  }

  private Part[] add(AvroSchema record, String prefix, int depth) {
    List<Part> parts = new ArrayList<>();
    for (AvroSchema.Member field : record.members()) {
      List<AvroSchema> types =
          (field.schema().type() == Schema.Type.UNION
                  ? field.schema().branches()
                  : List.of(field.schema()))
              .stream()
                  .limit(MAX_BRANCHES)
                  .filter(type -> type.type() != Schema.Type.NULL)
                  .toList();
      String name = prefix + StringUtils.left(field.name(), MAX_NAME_CHARS);
      int first = columns.size();
      Part[] inner = {};
      if (types.size() == 1
          && depth < MAX_NESTING
          && name.length() < MAX_NAME_CHARS
          && admit(types.getFirst())) {
        inner = add(types.getFirst(), name + ".", depth + 1);
      } else {
        columns.add(column(name, field, types));
      }
      parts.add(new Part(field.schema(), first, columns.size(), inner));
    }
    return parts.toArray(Part[]::new);
  }

  /** Whether the type is a record whose fields become columns. If so, they are counted. */
  private boolean admit(AvroSchema type) {
    int count = type.members().size();
    boolean fits = count > 0 && nestedColumns + count <= MAX_NESTED_COLUMNS;
    nestedColumns += fits ? count : 0;
    return fits;
  }

  private static Column column(String name, AvroSchema.Member field, List<AvroSchema> types) {
    Column column = withUnit(Column.titled(name), field.properties());
    for (AvroSchema type : types) {
      column =
          withUnit(column, type.properties())
              .with(Aspect.UNSUPPORTED, type.isDecimal() ? null : type.properties().logicalType())
              .with(Aspect.TYPE, type.type() == Schema.Type.INT ? "int32" : null)
              .with(
                  Aspect.TYPE,
                  type.type() == Schema.Type.FLOAT && types.size() == 1 ? "float32" : null);
    }
    return column;
  }

  private static Column withUnit(Column column, AvroSchema.Properties properties) {
    return column.with(Aspect.UNIT, properties.unit()).with(Aspect.UNIT, properties.units());
  }
}
