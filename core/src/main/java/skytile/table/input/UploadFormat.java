package skytile.table.input;

import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import skytile.table.FileFormat;
import skytile.table.FileText;
import skytile.table.Mapping;
import skytile.table.ReadBudget;
import skytile.table.Table;
import skytile.table.avro.AvroTable;
import skytile.table.text.CsvTable;

/** The formats in which a table can be sent to a node. */
public enum UploadFormat {
  CSV("text/csv"),
  AVRO("application/avro");

  private final String mediaType;

  UploadFormat(String mediaType) {
    this.mediaType = mediaType;
  }

  /** The format that a Content-Type names, whatever its letter case and parameters. */
  public static Optional<UploadFormat> ofMediaType(String contentType) {
    String type = contentType.split(";", 2)[0].strip().toLowerCase(Locale.ROOT);
    return List.of(values()).stream().filter(format -> format.mediaType.equals(type)).findAny();
  }

  /** The format of bytes that come with no usable type, as a part that curl sends does. */
  public static UploadFormat ofContent(ByteBuffer bytes) {
    return FileFormat.of(MemorySegment.ofBuffer(bytes)) == FileFormat.AVRO ? AVRO : CSV;
  }

  Table open(MemorySegment bytes, ReadBudget budget) {
    return switch (this) {
      case CSV -> CsvTable.open(bytes, Mapping.NONE, new FileText(), budget);
      case AVRO -> new AvroTable(bytes, budget);
    };
  }
}
