package skytile.alert;

import java.util.Arrays;
import java.util.List;
import org.apache.avro.Schema;
import org.apache.avro.io.BinaryData;
import skytile.exposure.Band;

/** Objects' rows as flat Avro records, which every writer of tables takes. */
public final class ObjectRecords {
  /** No value takes more, with its branch. */
  public static final int MAX_VALUE_BYTES = 11;

  // The branches of a union, as varints.
  private static final byte NULL_BRANCH = 0;
  private static final byte VALUE_BRANCH = 2;

  private static final Schema BAND =
      Schema.createEnum(
          "Band", null, "skytile", Arrays.stream(Band.values()).map(Band::letter).toList());

  private ObjectRecords() {}

  public static Schema schema(List<Schema.Field> fields) {
    return Schema.createRecord("SkyObject", null, "skytile", false, fields);
  }

  public static Schema.Field field(ObjectColumn column) {
    Schema type =
        column.type() == ObjectColumn.Type.BAND
            ? BAND
            : Schema.create(Schema.Type.valueOf(column.type().name()));
    return column.mayBeNull()
        ? new Schema.Field(
            column.name(),
            Schema.createUnion(Schema.create(Schema.Type.NULL), type),
            column.description(),
            Schema.Field.NULL_DEFAULT_VALUE)
        : new Schema.Field(column.name(), type, column.description());
  }

  /** Writes one value as its {@link #field}, and gives the offset after it. */
  public static int write(ObjectRows rows, int column, int row, byte[] out, int offset) {
    ObjectColumn about = rows.schema().columns().get(column);
    long cell = rows.cells(column)[row];
    int at = offset;
    if (about.mayBeNull()) {
      boolean isNull = cell == ObjectRows.NULL && rows.isNull(column, row);
      out[at++] = isNull ? NULL_BRANCH : VALUE_BRANCH;
      if (isNull) {
        return at;
      }
    }
    return at
        + switch (about.type()) {
          case BOOLEAN -> BinaryData.encodeBoolean(cell != 0, out, at);
          case INT, LONG, BAND -> BinaryData.encodeLong(cell, out, at);
          case FLOAT ->
              BinaryData.encodeFloat(
                  (float) ObjectRows.realOf(ObjectColumn.Type.FLOAT, cell), out, at);
          case DOUBLE ->
              BinaryData.encodeDouble(ObjectRows.realOf(ObjectColumn.Type.DOUBLE, cell), out, at);
        };
  }
}
