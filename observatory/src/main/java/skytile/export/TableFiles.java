package skytile.export;

import java.io.ByteArrayOutputStream;
import java.util.List;
import java.util.function.Consumer;
import org.apache.parquet.format.ConvertedType;
import org.apache.parquet.format.FieldRepetitionType;
import org.apache.parquet.format.SchemaElement;
import org.apache.parquet.format.Type;
import skytile.alert.ObjectColumn;
import skytile.arrow.ParquetFooter;
import skytile.arrow.ParquetGroup;
import skytile.export.Layout.Field;
import skytile.world.Disk;

/** Writes Parquet files of one table, one after another, through the same buffers. */
final class TableFiles {
  /** Level 1 saves under a tenth of the bytes, for much more time: journal/fast-exports.md. */
  private static final int ZSTD_LEVEL = -1;

  /** Lends its bytes, which a copy would double. */
  private static final class Pages extends ByteArrayOutputStream {
    void moveTo(Disk.Output out) {
      out.append(buf, 0, count);
      reset();
    }
  }

  private final Layout layout;
  private final Rows rows;
  private final ColumnEncoder encoder;
  private final Pages pages = new Pages();
  private final ParquetGroup group = new ParquetGroup(ZSTD_LEVEL, pages);

  TableFiles(Layout layout) {
    this.layout = layout;
    rows = RowSink.buffer(layout);
    encoder = new ColumnEncoder(rows);
  }

  static ParquetFooter emptyFooter(Layout layout) {
    return new ParquetFooter(
            layout.name(), layout.fields().stream().map(TableFiles::describe).toList())
        .with(VoDescription.of(layout));
  }

  /** All files of a table name the same longs, since pandas heeds only the first. */
  static List<String> longsWithNulls(Layout layout) {
    return layout.fields().stream()
        .filter(it -> it.isOptional() && it.type() == ObjectColumn.Type.LONG)
        .map(Field::name)
        .toList();
  }

  /**
   * Writes and syncs a file of the rows that a source gives. It has at least one row group, so that
   * a summary can name it.
   */
  ParquetFooter.Extent write(Disk folder, String name, Consumer<RowSink> source) {
    ParquetFooter footer = emptyFooter(layout);
    try (Disk.Output out = folder.create(name)) {
      pages.writeBytes(ParquetFooter.header());
      pages.moveTo(out);
      RowSink.fill(rows, source, () -> writeGroup(footer, out));
      if (footer.extent().rows() == 0) {
        writeGroup(footer, out);
      }
      pages.writeBytes(footer.bytes(longsWithNulls(layout)));
      pages.moveTo(out);
      out.sync();
    }
    return footer.extent();
  }

  private void writeGroup(ParquetFooter footer, Disk.Output out) {
    group.start(rows.size());
    layout.fields().forEach(field -> encoder.write(field, describe(field), group));
    footer.add(group.about());
    pages.moveTo(out);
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
}
