package skytile.arrow;

import static java.nio.charset.StandardCharsets.UTF_8;

import de.siegmar.fastcsv.writer.CsvWriter;
import de.siegmar.fastcsv.writer.LineDelimiter;
import de.siegmar.fastcsv.writer.QuoteStrategies;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.function.Supplier;
import org.apache.avro.Schema;
import org.apache.avro.io.BinaryDecoder;
import org.apache.avro.io.DecoderFactory;

/** CSV with the values that Arrow has: a null is an empty cell. */
public final class CsvTableWriter implements TableWriter {
  private final List<ArrowField> fields;

  public CsvTableWriter(Schema record) {
    fields = new ArrowField(record.getName(), record).children();
  }

  /** Readers pass over an empty line, so a lone null is quoted. */
  public static CsvWriter.CsvWriterBuilder builder(int columns) {
    return CsvWriter.builder()
        .quoteStrategy(columns == 1 ? QuoteStrategies.EMPTY : QuoteStrategies.REQUIRED);
  }

  @Override
  public byte[] header() {
    return (String.join(",", fields.stream().map(ArrowField::name).toList()) + "\n")
        .getBytes(UTF_8);
  }

  @Override
  public Supplier<byte[]> batch(byte[] records, int length) {
    ByteArrayOutputStream text = new ByteArrayOutputStream(3 * length);
    try (CsvWriter csv = builder(fields.size()).lineDelimiter(LineDelimiter.LF).build(text)) {
      BinaryDecoder in = DecoderFactory.get().binaryDecoder(records, 0, length, null);
      String[] cells = new String[fields.size()];
      while (!in.isEnd()) {
        for (int column = 0; column < cells.length; column++) {
          cells[column] = cell(fields.get(column), in);
        }
        csv.writeRecord(cells);
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    byte[] bytes = text.toByteArray();
    return () -> bytes;
  }

  private static String cell(ArrowField field, BinaryDecoder in) throws IOException {
    if (field.nullBranch() >= 0 && in.readIndex() == field.nullBranch()) {
      return "";
    }
    return switch (field.schema().getType()) {
      case BOOLEAN -> Boolean.toString(in.readBoolean());
      case LONG -> Long.toString(in.readLong());
      case INT -> field.isUnsigned() ? Integer.toUnsignedString(in.readInt()) : "" + in.readInt();
      case FLOAT -> measured(Float.toString(in.readFloat()));
      case DOUBLE -> measured(Double.toString(in.readDouble()));
      case ENUM -> field.schema().getEnumSymbols().get(in.readEnum());
      case STRING -> in.readString();
      default -> throw new IllegalArgumentException(field.name() + " is not flat");
    };
  }

  private static String measured(String number) {
    return number.equals("NaN") ? "" : number;
  }
}
