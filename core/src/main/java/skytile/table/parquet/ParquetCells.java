package skytile.table.parquet;

import java.math.BigDecimal;
import java.math.BigInteger;
import java.nio.ByteOrder;
import org.apache.parquet.column.ColumnDescriptor;
import org.apache.parquet.column.ColumnReader;
import org.apache.parquet.io.api.Binary;
import org.apache.parquet.schema.LogicalTypeAnnotation;
import org.apache.parquet.schema.LogicalTypeAnnotation.DecimalLogicalTypeAnnotation;
import org.apache.parquet.schema.LogicalTypeAnnotation.EnumLogicalTypeAnnotation;
import org.apache.parquet.schema.LogicalTypeAnnotation.Float16LogicalTypeAnnotation;
import org.apache.parquet.schema.LogicalTypeAnnotation.IntLogicalTypeAnnotation;
import org.apache.parquet.schema.LogicalTypeAnnotation.StringLogicalTypeAnnotation;
import org.apache.parquet.schema.LogicalTypeAnnotation.UnknownLogicalTypeAnnotation;
import org.apache.parquet.schema.PrimitiveType;
import skytile.table.Declaration.Aspect;
import skytile.table.Row;
import skytile.table.Table.Column;

/** What Parquet's types mean. */
final class ParquetCells {
  /**
   * A dictionary can repeat one long value in every row at no cost to the file. Names may be
   * longer, since their sum is bounded.
   */
  private static final int MAX_NUMBER_BYTES = 64;

  private ParquetCells() {}

  static Column column(ColumnDescriptor leaf) {
    Column column = Column.titled(String.join(".", leaf.getPath()));
    PrimitiveType type = leaf.getPrimitiveType();
    return switch (type.getLogicalTypeAnnotation()) {
      case null ->
          switch (type.getPrimitiveTypeName()) {
            case INT32 -> column.with(Aspect.TYPE, "int32");
            case FLOAT -> column.with(Aspect.TYPE, "float32");
            case INT96 -> column.with(Aspect.UNSUPPORTED, "TIMESTAMP");
            case BINARY, BOOLEAN, DOUBLE, FIXED_LEN_BYTE_ARRAY, INT64 -> column;
          };
      case IntLogicalTypeAnnotation whole ->
          column.with(Aspect.TYPE, (whole.isSigned() ? "int" : "uint") + whole.getBitWidth());
      case Float16LogicalTypeAnnotation _ -> column.with(Aspect.TYPE, "float16");
      // The unknown type is that of a column with only nulls.
      case DecimalLogicalTypeAnnotation _,
          StringLogicalTypeAnnotation _,
          EnumLogicalTypeAnnotation _,
          UnknownLogicalTypeAnnotation _ ->
          column;
      case LogicalTypeAnnotation other -> column.with(Aspect.UNSUPPORTED, other);
    };
  }

  static void set(Row row, int slot, ColumnReader cell) {
    ColumnDescriptor leaf = cell.getDescriptor();
    if (cell.getCurrentDefinitionLevel() < leaf.getMaxDefinitionLevel()) {
      row.setEmpty(slot);
      return;
    }
    LogicalTypeAnnotation meaning = leaf.getPrimitiveType().getLogicalTypeAnnotation();
    boolean isUnsigned = meaning instanceof IntLogicalTypeAnnotation whole && !whole.isSigned();
    switch (leaf.getPrimitiveType().getPrimitiveTypeName()) {
      case DOUBLE -> row.setReal(slot, cell.getDouble());
      case FLOAT -> row.setReal(slot, cell.getFloat());
      case INT32 ->
          setWhole(
              row,
              slot,
              isUnsigned ? Integer.toUnsignedLong(cell.getInteger()) : cell.getInteger(),
              meaning);
      case INT64 -> {
        if (isUnsigned && cell.getLong() < 0) {
          row.parse(slot, Long.toUnsignedString(cell.getLong()));
        } else {
          setWhole(row, slot, cell.getLong(), meaning);
        }
      }
      case BOOLEAN -> row.setBoolean(slot, cell.getBoolean());
      case BINARY, INT96, FIXED_LEN_BYTE_ARRAY -> setBytes(row, slot, cell.getBinary(), meaning);
    }
  }

  private static void setWhole(Row row, int slot, long value, LogicalTypeAnnotation meaning) {
    if (meaning instanceof DecimalLogicalTypeAnnotation decimal) {
      row.parse(slot, BigDecimal.valueOf(value, decimal.getScale()).toString());
    } else {
      row.setInteger(slot, value);
    }
  }

  private static void setBytes(Row row, int slot, Binary bytes, LogicalTypeAnnotation meaning) {
    boolean isName = row.keepsAsText(slot) && !(meaning instanceof DecimalLogicalTypeAnnotation);
    if (bytes.length() > (isName ? Row.MAX_TEXT_BYTES : MAX_NUMBER_BYTES)) {
      row.setOverlong(slot, bytes.length());
    } else if (meaning instanceof DecimalLogicalTypeAnnotation decimal) {
      row.parse(
          slot, new BigDecimal(new BigInteger(bytes.getBytes()), decimal.getScale()).toString());
    } else if (meaning instanceof Float16LogicalTypeAnnotation) {
      row.setReal(
          slot,
          Float.float16ToFloat(bytes.toByteBuffer().order(ByteOrder.LITTLE_ENDIAN).getShort()));
    } else {
      row.parse(slot, bytes.toStringUsingUTF8());
    }
  }
}
