package skytile.arrow;

import static java.nio.charset.StandardCharsets.US_ASCII;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.github.luben.zstd.Zstd;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Supplier;
import org.apache.avro.Schema;
import org.apache.parquet.bytes.BytesUtils;
import org.apache.parquet.format.ColumnChunk;
import org.apache.parquet.format.ColumnMetaData;
import org.apache.parquet.format.CompressionCodec;
import org.apache.parquet.format.ConvertedType;
import org.apache.parquet.format.DataPageHeader;
import org.apache.parquet.format.Encoding;
import org.apache.parquet.format.FieldRepetitionType;
import org.apache.parquet.format.FileMetaData;
import org.apache.parquet.format.KeyValue;
import org.apache.parquet.format.PageHeader;
import org.apache.parquet.format.PageType;
import org.apache.parquet.format.RowGroup;
import org.apache.parquet.format.SchemaElement;
import org.apache.parquet.format.Type;
import org.apache.parquet.format.Util;

/**
 * One Parquet file, with a row group for each batch, and in it one plain Zstandard page for each
 * column. Parquet's own classes write the headers and the footer. Its row writer is not used,
 * because that is slower and keeps to one thread (journal/many-light-curves.md).
 */
public final class ParquetTableWriter implements TableWriter {
  private static final byte[] MAGIC = "PAR1".getBytes(US_ASCII);
  private static final List<Encoding> ENCODINGS = List.of(Encoding.PLAIN, Encoding.RLE);

  private final ArrowField root;
  private final List<RowGroup> groups = new ArrayList<>();
  private final Set<String> longsWithNulls = new TreeSet<>();
  private long offset = MAGIC.length;

  public ParquetTableWriter(Schema record) {
    root = new ArrowField(record.getName(), record);
  }

  @Override
  public byte[] header() {
    return MAGIC.clone();
  }

  @Override
  public Supplier<byte[]> batch(byte[] records, int length) {
    ArrowColumn table = ArrowColumn.of(root, records, length);
    ByteArrayOutputStream pages = new ByteArrayOutputStream(length / 2);
    RowGroup group = new RowGroup(new ArrayList<>(), 0, table.rows());
    try {
      for (ArrowColumn column : table.children()) {
        ColumnMetaData written = writePage(column, pages);
        group.addToColumns(new ColumnChunk(0).setMeta_data(written));
        group.total_byte_size += written.total_uncompressed_size;
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    byte[] bytes = pages.toByteArray();
    List<String> withGaps =
        table.children().stream()
            .filter(it -> it.nullCount() > 0 && it.field().schema().getType() == Schema.Type.LONG)
            .map(it -> it.field().name())
            .toList();
    return () -> {
      longsWithNulls.addAll(withGaps);
      group.columns.forEach(column -> column.meta_data.data_page_offset += offset);
      groups.add(group);
      offset += bytes.length;
      return bytes;
    };
  }

  @Override
  public byte[] end() {
    List<SchemaElement> schema = new ArrayList<>();
    schema.add(new SchemaElement(root.name()).setNum_children(root.children().size()));
    root.children().forEach(field -> schema.add(describe(field)));
    long rows = groups.stream().mapToLong(RowGroup::getNum_rows).sum();
    ByteArrayOutputStream footer = new ByteArrayOutputStream();
    FileMetaData about = new FileMetaData(1, schema, rows, groups);
    if (!longsWithNulls.isEmpty()) {
      about.addToKey_value_metadata(new KeyValue("pandas").setValue(noteForPandas()));
    }
    try {
      Util.writeFileMetaData(about, footer);
      BytesUtils.writeIntLittleEndian(footer, footer.size());
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    footer.writeBytes(MAGIC);
    return footer.toByteArray();
  }

  /** Without it, pandas reads whole numbers beside a null as floats, and ids lose digits. */
  private String noteForPandas() {
    ObjectNode note = JsonNodeFactory.instance.objectNode();
    note.putArray("index_columns");
    note.putArray("column_indexes");
    ArrayNode columns = note.putArray("columns");
    for (String name : longsWithNulls) {
      columns
          .addObject()
          .put("name", name)
          .put("field_name", name)
          .put("pandas_type", "int64")
          .put("numpy_type", "Int64")
          .putNull("metadata");
    }
    return note.toString();
  }

  private static ColumnMetaData writePage(ArrowColumn column, ByteArrayOutputStream out)
      throws IOException {
    byte[] plain = page(column);
    byte[] packed = Zstd.compress(plain, 1);
    int start = out.size();
    Util.writePageHeader(
        new PageHeader(PageType.DATA_PAGE, plain.length, packed.length)
            .setData_page_header(
                new DataPageHeader(column.rows(), Encoding.PLAIN, Encoding.RLE, Encoding.RLE)),
        out);
    long headerBytes = (long) out.size() - start;
    out.writeBytes(packed);
    return new ColumnMetaData(
        describe(column.field()).type,
        ENCODINGS,
        List.of(column.field().name()),
        CompressionCodec.ZSTD,
        column.rows(),
        headerBytes + plain.length,
        headerBytes + packed.length,
        start);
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
    int width = isText ? Integer.BYTES : values.remaining() / column.rows();
    int bytes =
        width * (column.rows() - column.nullCount()) + (isText ? buffers.get(2).remaining() : 0);
    ByteBuffer page = ByteBuffer.allocate(Integer.BYTES + levels.size() + bytes);
    page.order(ByteOrder.LITTLE_ENDIAN).putInt(levels.size()).put(levels.toByteArray());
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

  private static SchemaElement describe(ArrowField field) {
    SchemaElement element =
        new SchemaElement(field.name()).setRepetition_type(FieldRepetitionType.OPTIONAL);
    return switch (field.schema().getType()) {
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
