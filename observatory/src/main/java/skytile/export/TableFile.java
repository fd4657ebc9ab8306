package skytile.export;

import java.io.ByteArrayOutputStream;
import org.apache.parquet.format.ConvertedType;
import org.apache.parquet.format.FieldRepetitionType;
import org.apache.parquet.format.SchemaElement;
import org.apache.parquet.format.Type;
import skytile.alert.ObjectColumn;
import skytile.arrow.ParquetFooter;
import skytile.arrow.ParquetGroup;
import skytile.export.Layout.Field;
import skytile.world.Disk;

/** One Parquet file, which takes its rows in order. For one thread at a time. */
final class TableFile implements AutoCloseable {
  private final Layout layout;
  private final Disk.Output out;
  private final ParquetFooter footer;
  private final RowSink sink;

  TableFile(Layout layout, Disk folder, String name) {
    this.layout = layout;
    footer = emptyFooter(layout);
    sink = new RowSink(layout, this::writeGroup);
    out = folder.create(name);
    append(ParquetFooter.header());
  }

  static ParquetFooter emptyFooter(Layout layout) {
    return new ParquetFooter(
        layout.name(), layout.fields().stream().map(TableFile::describe).toList());
  }

  /** All files of a table name the same longs, since pandas heeds only the first. */
  static byte[] end(Layout layout, ParquetFooter footer) {
    return footer.bytes(
        layout.fields().stream()
            .filter(it -> it.isOptional() && it.type() == ObjectColumn.Type.LONG)
            .map(Field::name)
            .toList());
  }

  RowSink rows() {
    return sink;
  }

  /** Ends and syncs the file. It has at least one row group, so that a summary can name it. */
  ParquetFooter finish() {
    sink.flush();
    if (footer.rows() == 0) {
      writeGroup(sink.open());
    }
    append(end(layout, footer));
    out.sync();
    return footer;
  }

  private void writeGroup(Rows rows) {
    var pages = new ByteArrayOutputStream(rows.size() * layout.rowBytes() / 2);
    ParquetGroup group = new ParquetGroup(rows.size(), pages);
    ColumnEncoder encoder = new ColumnEncoder(rows);
    layout.fields().forEach(field -> encoder.write(field, describe(field), group));
    footer.add(group.about());
    append(pages.toByteArray());
  }

  private void append(byte[] bytes) {
    out.append(bytes, 0, bytes.length);
  }

  private static SchemaElement describe(Field field) {
    SchemaElement element =
        new SchemaElement(field.name())
            .setRepetition_type(
                field.isOptional() ? FieldRepetitionType.OPTIONAL : FieldRepetitionType.REQUIRED);
    return switch (field.type()) {
      case BOOLEAN -> element.setType(Type.BOOLEAN);
      case INT -> element.setType(Type.INT32);
      case LONG -> element.setType(Type.INT64);
      case FLOAT -> element.setType(Type.FLOAT);
      case DOUBLE -> element.setType(Type.DOUBLE);
      case BAND -> element.setType(Type.BYTE_ARRAY).setConverted_type(ConvertedType.UTF8);
    };
  }

  @Override
  public void close() {
    out.close();
  }
}
