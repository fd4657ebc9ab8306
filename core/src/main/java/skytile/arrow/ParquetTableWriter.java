package skytile.arrow;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.channels.FileChannel;
import java.util.BitSet;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Supplier;
import org.apache.avro.Schema;
import org.apache.commons.io.function.IOSupplier;
import org.apache.commons.io.function.Uncheck;
import org.apache.parquet.bytes.BytesUtils;
import org.apache.parquet.format.ConvertedType;
import org.apache.parquet.format.FieldRepetitionType;
import org.apache.parquet.format.RowGroup;
import org.apache.parquet.format.SchemaElement;
import org.apache.parquet.format.Type;

/** One Parquet file, with a row group of plain pages for each batch. */
public final class ParquetTableWriter implements TableWriter {
  private final ArrowField root;
  private final ParquetFooter footer;
  private final Set<String> longsWithNulls = new TreeSet<>();

  private final RowGroupLog groups;

  /** A long table asks for an empty file, which it closes. */
  public ParquetTableWriter(Schema record, IOSupplier<FileChannel> spillFile) {
    groups = new RowGroupLog(spillFile);
    root = new ArrowField(record.getName(), record);
    footer =
        new ParquetFooter(
            root.name(), root.children().stream().map(ParquetTableWriter::describe).toList());
  }

  @Override
  public byte[] header() {
    return ParquetFooter.header();
  }

  @Override
  public Supplier<byte[]> batch(byte[] records, int length) {
    ArrowColumn table = ArrowColumn.of(root, records, length);
    ByteArrayOutputStream pages = new ByteArrayOutputStream(length / 2);
    ParquetGroup group = new ParquetGroup(1, pages);
    group.start(table.rows());
    for (ArrowColumn column : table.children()) {
      byte[] page = Uncheck.get(() -> page(column));
      group.addPlain(describe(column.field()), ByteBuffer.wrap(page).position(page.length));
    }
    byte[] bytes = pages.toByteArray();
    RowGroup about = group.about();
    List<String> withGaps =
        table.children().stream()
            .filter(it -> it.nullCount() > 0 && it.field().schema().getType() == Schema.Type.LONG)
            .map(it -> it.field().name())
            .toList();
    return () -> {
      longsWithNulls.addAll(withGaps);
      footer.place(about);
      Uncheck.accept(groups::add, about);
      return bytes;
    };
  }

  @Override
  public void end(OutputStream out) throws IOException {
    footer.write(groups.rows(), groups.read(), longsWithNulls, out);
  }

  @Override
  public void close() {
    Uncheck.run(groups::close);
  }

  /** Definition levels, which as one bit-packed run are Arrow's bitmap, and the values not null. */
  private static byte[] page(ArrowColumn column) throws IOException {
    ByteArrayOutputStream levels = new ByteArrayOutputStream();
    byte[] valid = column.validity().array();
    BytesUtils.writeUnsignedVarInt(valid.length << 1 | 1, levels);
    levels.writeBytes(valid);
    List<ByteBuffer> buffers = column.buffers();
    ByteBuffer values = buffers.get(1).order(ByteOrder.LITTLE_ENDIAN);
    boolean isText = column.field().isText();
    boolean isBoolean = column.field().schema().getType() == Schema.Type.BOOLEAN;
    int width = isText ? Integer.BYTES : values.remaining() / column.rows();
    int count = column.rows() - column.nullCount();
    int bytes =
        isBoolean
            ? Math.ceilDiv(count, Byte.SIZE)
            : width * count + (isText ? buffers.get(2).remaining() : 0);
    ByteBuffer page = ByteBuffer.allocate(Integer.BYTES + levels.size() + bytes);
    page.order(ByteOrder.LITTLE_ENDIAN).putInt(levels.size()).put(levels.toByteArray());
    if (isBoolean) {
      return page.put(withoutNulls(BitSet.valueOf(values), column).toByteArray()).array();
    }
    if (!isText && column.nullCount() == 0) {
      return page.put(values).array();
    }
    byte[] source = new byte[buffers.getLast().remaining()];
    buffers.getLast().get(0, source);
    for (int row = 0; row < column.rows(); row++) {
      if (column.isNull(row)) {
        continue;
      }
      if (isText) {
        int start = values.getInt(row * width);
        int length = values.getInt((row + 1) * width) - start;
        page.putInt(length).put(source, start, length);
      } else {
        page.put(source, row * width, width);
      }
    }
    return page.array();
  }

  private static BitSet withoutNulls(BitSet byRow, ArrowColumn column) {
    BitSet packed = new BitSet();
    for (int row = 0, at = 0; row < column.rows(); row++) {
      if (!column.isNull(row)) {
        packed.set(at++, byRow.get(row));
      }
    }
    return packed;
  }

  private static SchemaElement describe(ArrowField field) {
    SchemaElement element =
        new SchemaElement(field.name()).setRepetition_type(FieldRepetitionType.OPTIONAL);
    return switch (field.schema().getType()) {
      case BOOLEAN -> element.setType(Type.BOOLEAN);
      case LONG -> element.setType(Type.INT64);
      case INT ->
          element
              .setType(Type.INT32)
              .setConverted_type(field.isUnsigned() ? ConvertedType.UINT_32 : ConvertedType.INT_32);
      case FLOAT -> element.setType(Type.FLOAT);
      case DOUBLE -> element.setType(Type.DOUBLE);
      case ENUM, STRING -> element.setType(Type.BYTE_ARRAY).setConverted_type(ConvertedType.UTF8);
      default -> throw new IllegalArgumentException(field.name() + " is not flat");
    };
  }
}
