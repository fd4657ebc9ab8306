package skytile.table.input;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.math.BigInteger;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.zip.Deflater;
import java.util.zip.DeflaterOutputStream;
import org.apache.avro.Schema;
import org.apache.avro.file.CodecFactory;
import org.apache.avro.file.DataFileWriter;
import org.apache.avro.generic.GenericData;
import org.apache.avro.generic.GenericDatumWriter;
import org.apache.avro.generic.GenericRecord;
import org.apache.avro.io.Encoder;
import org.apache.avro.io.EncoderFactory;
import org.apache.avro.util.RandomData;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import skytile.exposure.Exposure;
import skytile.table.Fuzz;
import skytile.world.BadInput;

class AvroTest {
  private static final String EVERY_TYPE =
      """
      {"type": "record", "name": "Extra", "fields": [
        {"name": "a", "type": {"type": "array", "items": ["null", "string", "boolean"]}},
        {"name": "m", "type": {"type": "map", "values": {"type": "fixed", "name": "F", "size": 3}}},
        {"name": "e", "type": {"type": "enum", "name": "E", "symbols": ["x", "y"]}},
        {"name": "n", "type": ["int", "long", "float", "double", "bytes"]}]}\
      """;
  private static final int ROW_BYTES = 24;

  @ParameterizedTest
  @ValueSource(strings = {"null", "deflate", "snappy", "zstandard", "bzip2", "xz"})
  void everyCodecIsReadAndOtherColumnsOfAnyTypeAreIgnored(String codec) throws IOException {
    Exposure read = Samples.read(UploadFormat.AVRO, written(codec, 3000)).whole();
    assertThat(read.size()).isEqualTo(3000);
    for (int row = 0; row < read.size(); row++) {
      assertThat(read.ra()[row]).isEqualTo(row / 10.0);
      assertThat((Float) read.flux()[row]).isEqualTo((Float) (row % 2 == 0 ? Float.NaN : row));
      assertThat(read.flags()[row]).isEqualTo(-row);
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"null", "deflate", "snappy", "zstandard", "bzip2", "xz"})
  void aDamagedFileIsReadOrRefusedButNeverCrashes(String codec) throws IOException {
    Fuzz.run(written(codec, 12), 2000, bytes -> Samples.read(UploadFormat.AVRO, bytes).whole());
  }

  @Test
  void decimalsAreRead() throws IOException {
    Schema schema =
        new Schema.Parser()
            .parse(
                """
                {"type": "record", "name": "Row", "fields": [
                  {"name": "ra", "type": {"type": "bytes", "logicalType": "decimal", "precision": 9, "scale": 3}},
                  {"name": "dec", "type": ["null", {"type": "fixed", "name": "D", "size": 2,
                    "logicalType": "decimal", "precision": 4, "scale": 2}]},
                  {"name": "flux", "type": "D"}, {"name": "fluxErr", "type": "int"}]}\
                """);
    GenericRecord row = new GenericData.Record(schema);
    row.put(0, ByteBuffer.wrap(BigInteger.valueOf(150_125).toByteArray()));
    row.put(1, new GenericData.Fixed(schema.getField("flux").schema(), new byte[] {-1, 6}));
    row.put(2, row.get(1));
    row.put(3, 1);
    ByteArrayOutputStream file = new ByteArrayOutputStream();
    try (var writer = new DataFileWriter<GenericRecord>(new GenericDatumWriter<>(schema))) {
      writer.create(schema, file).append(row);
    }
    Exposure read = Samples.read(UploadFormat.AVRO, file.toByteArray()).whole();
    assertThat(read.ra()).containsExactly(150.125);
    assertThat(read.dec()).containsExactly(-2.5);
    assertThat(read.flux()).containsExactly(-2.5f);
  }

  @Test
  void aCutAnywhereButAfterTheHeaderIsRefused() {
    byte[] whole = ExposureWriter.write(UploadFormat.AVRO, Samples.exposure(1, 5));
    int headerBytes = ExposureWriter.write(UploadFormat.AVRO, Samples.exposure(1, 0)).length;
    for (int length = 0; length < whole.length; length++) {
      byte[] cut = Arrays.copyOf(whole, length);
      if (length != headerBytes) {
        assertThatThrownBy(() -> Samples.read(UploadFormat.AVRO, cut))
            .isExactlyInstanceOf(BadInput.class);
      }
    }
  }

  @Test
  void declaredCountsAndSizesAreHeldAgainstTheBytes() throws IOException {
    byte[] row = new byte[ROW_BYTES];
    assertRefused(container("\"null\"", "null", Long.MAX_VALUE, row), "cut short");
    assertRefused(container("\"null\"", "null", 0, row), "more than the records");
    assertRefused(container("\"bytes\"", "null", 1, afterRow(Integer.MAX_VALUE)), "cut short");
    String nulls = "{\"type\": \"array\", \"items\": \"null\"}";
    assertRefused(container(nulls, "null", 1, afterRow(Long.MAX_VALUE)), "values a byte");
    assertRefused(container("\"null\"", "lzo", 1, row), "codec 'lzo'");
  }

  @Test
  void deepAndSelfMultiplyingSchemasAreRefused() throws IOException {
    byte[] row = new byte[100 * ROW_BYTES];
    assertRefused(container("\"Row\"", "null", 1, row), "nested deeper");
    String deep =
        "{\"type\": \"array\", \"items\": ".repeat(20_000) + "\"int\"" + "}".repeat(20_000);
    assertRefused(container(deep, "null", 1, row), "schema of the Avro file cannot be read");
    String doubling = "{\"type\": \"record\", \"name\": \"L0\", \"fields\": []}";
    for (int level = 1; level < 60; level++) {
      doubling =
          """
          {"type": "record", "name": "L%s", "fields": [
            {"name": "a", "type": %s}, {"name": "b", "type": "L%s"}]}\
          """
              .formatted(level, doubling, level - 1);
    }
    assertRefused(container(doubling, "null", 1, row), "values a byte");
  }

  @Test
  void aCompressionBombIsTooLarge() throws IOException {
    ByteArrayOutputStream bomb = new ByteArrayOutputStream();
    try (Deflater raw = new Deflater(1, true);
        DeflaterOutputStream out = new DeflaterOutputStream(bomb, raw)) {
      for (int mebibytes = 0; mebibytes < 300; mebibytes++) {
        out.write(new byte[1 << 20]);
      }
    }
    byte[] file = container("\"null\"", "deflate", 1, bomb.toByteArray());
    assertThatThrownBy(() -> Samples.read(UploadFormat.AVRO, file))
        .isInstanceOf(BadInput.TooLarge.class)
        .hasMessageContaining("268435456");
  }

  private static void assertRefused(byte[] file, String cause) {
    assertThatThrownBy(() -> Samples.read(UploadFormat.AVRO, file))
        .isInstanceOf(BadInput.class)
        .hasMessageContaining(cause);
  }

  private static byte[] written(String codec, int rows) throws IOException {
    Schema schema =
        new Schema.Parser()
            .parse(
                """
                {"type": "record", "name": "Row", "fields": [{"name": "extra", "type": %s},
                  {"name": "flags", "type": "int"}, {"name": "dec", "type": "float"},
                  {"name": "ra", "type": "double"}, {"name": "flux", "type": ["null", "double"]},
                  {"name": "fluxErr", "type": "string"}]}\
                """
                    .formatted(EVERY_TYPE));
    ByteArrayOutputStream out = new ByteArrayOutputStream();
    try (DataFileWriter<GenericRecord> file = new DataFileWriter<>(new GenericDatumWriter<>())) {
      file.setCodec(CodecFactory.fromString(codec)).create(schema, out, new byte[16]);
      int row = 0;
      for (Object extra : new RandomData(schema.getField("extra").schema(), rows, 1L)) {
        GenericRecord record = new GenericData.Record(schema);
        List<Object> values =
            Arrays.asList(extra, -row, 1f, row / 10.0, row % 2 == 0 ? null : (double) row, "2.5");
        for (int field = 0; field < values.size(); field++) {
          record.put(field, values.get(field));
        }
        file.append(record);
        row++;
      }
    }
    return out.toByteArray();
  }

  private static byte[] afterRow(long number) throws IOException {
    ByteArrayOutputStream out = new ByteArrayOutputStream();
    out.write(new byte[ROW_BYTES]);
    EncoderFactory.get().directBinaryEncoder(out, null).writeLong(number);
    return out.toByteArray();
  }

  /** A file of one block, whose rows have the four columns and one more of the given type. */
  static byte[] container(String type, String codec, long records, byte[] block)
      throws IOException {
    String schema =
        """
        {"type": "record", "name": "Row", "fields": [{"name": "ra", "type": "double"},
          {"name": "dec", "type": "double"}, {"name": "flux", "type": "float"},
          {"name": "fluxErr", "type": "float"}, {"name": "extra", "type": %s}]}\
        """
            .formatted(type);
    ByteArrayOutputStream bytes = new ByteArrayOutputStream();
    Encoder out = EncoderFactory.get().directBinaryEncoder(bytes, null);
    out.writeFixed("Obj\1".getBytes(UTF_8));
    out.writeLong(2);
    for (String text : List.of("avro.schema", schema, "avro.codec", codec)) {
      out.writeString(text);
    }
    out.writeLong(0);
    out.writeFixed(new byte[16]);
    out.writeLong(records);
    out.writeBytes(block);
    out.writeFixed(new byte[16]);
    return bytes.toByteArray();
  }
}
