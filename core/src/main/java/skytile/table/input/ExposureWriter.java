package skytile.table.input;

import static java.nio.charset.StandardCharsets.US_ASCII;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.OptionalLong;
import java.util.stream.Collectors;
import org.apache.avro.Schema;
import org.apache.avro.SchemaBuilder;
import org.apache.avro.file.DataFileConstants;
import org.apache.avro.file.DataFileWriter;
import org.apache.avro.io.DatumWriter;
import org.apache.avro.io.Encoder;
import org.jspecify.annotations.Nullable;
import skytile.exposure.Column;
import skytile.exposure.Coverage;
import skytile.exposure.Exposure;
import skytile.exposure.ExtraCells;
import skytile.exposure.Ids;
import skytile.sky.Position;
import skytile.table.Field;
import skytile.table.NativeCodecs;
import skytile.table.SurveyUnits;
import skytile.world.Invariants;

/**
 * Writes an exposure's rows, or its coverage, as a table that {@link UploadReader} reads back bit
 * for bit.
 */
public final class ExposureWriter {
  private static final int AVRO_ROW_BYTES = 32;

  /** Only a reader that seeks needs a random marker, and a fixed one makes files repeatable. */
  private static final byte[] SYNC = "skytile exposure".getBytes(US_ASCII);

  private ExposureWriter() {}

  public static byte[] write(UploadFormat format, Exposure exposure) {
    return write(format, exposure, 0, exposure.size());
  }

  /** The rows from the first index to just before the second, such as one chip's. */
  public static byte[] write(UploadFormat format, Exposure exposure, int from, int to) {
    return write(format, exposure, List.of(), from, to);
  }

  /** The same with a survey's own columns, among which are all that the rows have values in. */
  public static byte[] write(
      UploadFormat format, Exposure exposure, List<Column> declared, int from, int to) {
    return switch (format) {
      case CSV -> csv(exposure, declared, from, to);
      case AVRO -> avro(exposure, declared, from, to);
    };
  }

  /** Whether this class wrote a table in Avro, which then ends with its marker in every release. */
  public static boolean isOwnAvro(ByteBuffer table) {
    return table.remaining() >= SYNC.length
        && table.slice(table.limit() - SYNC.length, SYNC.length).equals(ByteBuffer.wrap(SYNC));
  }

  /** A row's values by their columns' numbers. */
  private static OptionalLong[] ownValues(Exposure exposure, int row, List<Column> declared) {
    OptionalLong[] values = new OptionalLong[declared.size()];
    Arrays.fill(values, OptionalLong.empty());
    for (ExtraCells cell = exposure.extras().cells(row); cell.next(); ) {
      Invariants.check(
          cell.number() < values.length && declared.get(cell.number()).type() == cell.type(),
          "a table is written with the columns that its rows have");
      values[cell.number()] = OptionalLong.of(cell.bits());
    }
    return values;
  }

  /** As CSV. */
  public static byte[] write(Coverage coverage) {
    StringBuilder text =
        new StringBuilder(
            Field.OF_COVERAGE.stream()
                .map(ExposureWriter::title)
                .collect(Collectors.joining(",", "", "\n")));
    for (Coverage.Chip chip : coverage.chips()) {
      text.append(chip.chip()).append(',').append(decimal(chip.limitFlux()));
      for (Position corner : chip.corners()) {
        text.append(',').append(corner.raDeg()).append(',').append(corner.decDeg());
      }
      text.append('\n');
    }
    return text.toString().getBytes(US_ASCII);
  }

  /** Such as "ra[deg][ICRS]", so that no survey's units are applied to it. */
  private static String title(Field field) {
    String unit = unitOf(field);
    return field.label() + (unit == null ? "" : "[" + unit.replace(",", "][") + "]");
  }

  private static @Nullable String unitOf(Field field) {
    return SurveyUnits.SAVED.of(field == Field.FLUX_ERR ? Field.FLUX : field);
  }

  private static byte[] csv(Exposure exposure, List<Column> declared, int from, int to) {
    StringBuilder text =
        new StringBuilder(
            Field.OF_DETECTION.stream()
                .map(ExposureWriter::title)
                .collect(Collectors.joining(",")));
    declared.forEach(column -> text.append(',').append(column.name()));
    text.append('\n');
    for (int row = from; row < to; row++) {
      text.append(Ids.chipOf(exposure.keys()[row])).append(',');
      text.append(Ids.sourceOf(exposure.keys()[row])).append(',');
      text.append(exposure.ra()[row]).append(',').append(exposure.dec()[row]).append(',');
      text.append(decimal(exposure.flux()[row])).append(',');
      text.append(decimal(exposure.fluxErr()[row])).append(',');
      text.append(Integer.toUnsignedLong(exposure.flags()[row]));
      ownTexts(exposure, row, declared).forEach(cell -> text.append(',').append(cell));
      text.append('\n');
    }
    return text.toString().getBytes(US_ASCII);
  }

  /** A row's cells in these columns, as CSV has them. */
  public static List<String> ownTexts(Exposure exposure, int row, List<Column> declared) {
    OptionalLong[] own = ownValues(exposure, row, declared);
    String[] cells = new String[own.length];
    Arrays.setAll(
        cells, at -> own[at].isEmpty() ? "" : text(declared.get(at).type(), own[at].getAsLong()));
    return List.of(cells);
  }

  private static String text(Column.Type type, long bits) {
    return switch (type) {
      case BOOLEAN -> Boolean.toString(bits != 0);
      case INT, LONG -> Long.toString(bits);
      case FLOAT -> decimal(Float.intBitsToFloat((int) bits));
      case DOUBLE -> Double.toString(Double.longBitsToDouble(bits));
    };
  }

  /** Text is read as a double and then rounded, which changes the shortest form of one float. */
  private static String decimal(float value) {
    return Math.abs(value) == 7.038531E-26f ? Double.toString(value) : Float.toString(value);
  }

  private static Schema schema(List<Column> declared) {
    SchemaBuilder.FieldAssembler<Schema> fields =
        SchemaBuilder.record("Row")
            .namespace("skytile")
            .fields()
            .requiredInt("chip")
            .requiredInt("source")
            .name("ra")
            .prop("unit", unitOf(Field.RA))
            .type()
            .doubleType()
            .noDefault()
            .name("dec")
            .prop("unit", unitOf(Field.DEC))
            .type()
            .doubleType()
            .noDefault()
            .name("flux")
            .prop("unit", unitOf(Field.FLUX))
            .type()
            .floatType()
            .noDefault()
            .name("fluxErr")
            .prop("unit", unitOf(Field.FLUX_ERR))
            .type()
            .floatType()
            .noDefault()
            .requiredInt("flags");
    for (Column column : declared) {
      Schema type = Schema.create(Schema.Type.valueOf(column.type().name()));
      fields = fields.name(column.name()).type().optional().type(type);
    }
    return fields.endRecord();
  }

  private static byte[] avro(Exposure exposure, List<Column> declared, int from, int to) {
    ByteArrayOutputStream out = new ByteArrayOutputStream(512 + AVRO_ROW_BYTES * (to - from));
    NativeCodecs.loadAheadOfAvro();
    try (DataFileWriter<Integer> file = new DataFileWriter<>(new RowWriter(exposure, declared))) {
      int blockBytes =
          Math.clamp(
              (long) AVRO_ROW_BYTES * (to - from), 64, DataFileConstants.DEFAULT_SYNC_INTERVAL);
      file.setSyncInterval(blockBytes).create(schema(declared), out, SYNC);
      for (int row = from; row < to; row++) {
        file.append(row);
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return out.toByteArray();
  }

  private record RowWriter(Exposure exposure, List<Column> declared)
      implements DatumWriter<Integer> {
    @Override
    public void setSchema(Schema schema) {
      // There is only one schema.
    }

    @Override
    public void write(Integer row, Encoder out) throws IOException {
      out.writeInt(Ids.chipOf(exposure.keys()[row]));
      out.writeInt(Ids.sourceOf(exposure.keys()[row]));
      out.writeDouble(exposure.ra()[row]);
      out.writeDouble(exposure.dec()[row]);
      out.writeFloat(exposure.flux()[row]);
      out.writeFloat(exposure.fluxErr()[row]);
      out.writeInt(exposure.flags()[row]);
      OptionalLong[] own = ownValues(exposure, row, declared);
      for (int number = 0; number < own.length; number++) {
        out.writeIndex(own[number].isEmpty() ? 0 : 1);
        if (own[number].isPresent()) {
          write(declared.get(number).type(), own[number].getAsLong(), out);
        }
      }
    }

    private static void write(Column.Type type, long bits, Encoder out) throws IOException {
      switch (type) {
        case BOOLEAN -> out.writeBoolean(bits != 0);
        case INT, LONG -> out.writeLong(bits);
        case FLOAT -> out.writeFloat(Float.intBitsToFloat((int) bits));
        case DOUBLE -> out.writeDouble(Double.longBitsToDouble(bits));
      }
    }
  }
}
