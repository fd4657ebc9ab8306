package skytile.table.input;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalInt;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import skytile.exposure.CheckedExposure;
import skytile.exposure.Column;
import skytile.exposure.ContentHash;
import skytile.exposure.Exposure;
import skytile.exposure.RandomColumns;
import skytile.table.Binding;
import skytile.table.Mapping;
import skytile.world.BadInput;

class DeclaredColumnsTest {
  private static final Path FILES = Path.of("core/src/test/resources/skytile/own-columns");
  private static final String CORE = "ra,dec,flux,fluxErr,";
  private static final List<Column> FIVE =
      List.of(
          new Column("isDipole", Column.Type.BOOLEAN, false),
          new Column("nPixels", Column.Type.INT, true),
          new Column("ssObjectId", Column.Type.LONG, false),
          new Column("reliability", Column.Type.FLOAT, true),
          new Column("templateFlux", Column.Type.DOUBLE, false));

  private static CheckedExposure read(
      UploadFormat format, byte[] body, List<Column> declared, int maxRows) {
    var table = UploadReader.Part.whole(format, ByteBuffer.wrap(body));
    return UploadReader.read(Samples.HEADING, List.of(table), Optional.empty(), declared, maxRows);
  }

  private static CheckedExposure csv(String body, List<Column> declared) {
    return read(UploadFormat.CSV, body.getBytes(UTF_8), declared, Exposure.MAX_DETECTIONS);
  }

  private static Map<Integer, Long> firstRow(String body, Column... declared) {
    return RandomColumns.valuesOf(csv(body, List.of(declared)).whole().extras(), 0);
  }

  private static Column named(String name) {
    return new Column(name, Column.Type.LONG, false);
  }

  @Test
  void anUploadKeepsEveryBitInEitherFormatWhileTheDeclarationsGrow() {
    for (int seed = 0; seed < 8; seed++) {
      RandomColumns columns = new RandomColumns(seed).declare(seed);
      for (int size : List.of(3000, 1, 40, 300, 7, 90)) {
        Exposure sent = columns.next(Samples.exposure(seed, size));
        for (UploadFormat format : UploadFormat.values()) {
          byte[] body = ExposureWriter.write(format, sent, columns.declared(), 0, size);
          // Those that the table lacks are null, and so change nothing.
          List<Column> later = columns.declare(1).declared();
          Exposure read = read(format, body, later, Exposure.MAX_DETECTIONS).whole();
          assertThat(read.extras()).as("seed %s, %s", seed, format).isEqualTo(sent.extras());
          assertThat(ContentHash.of(read)).isEqualTo(ContentHash.of(sent));
        }
      }
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "astropy.csv",
        "astropy.ecsv",
        "astropy.tbl",
        "binary2.vot",
        "data-mask.fits.gz",
        "fastavro.avro",
        "pandas.csv",
        "pyarrow.parquet",
        "tabledata.vot",
        "tnull.fits.gz"
      })
  void whatOtherProgramsWriteIsReadAlike(String file) throws IOException {
    Mapping mapping = Mapping.NONE.with(FIVE);
    List<Map<Integer, Long>> rows = new ArrayList<>();
    TableFile.read(
        FILES.resolve(file),
        mapping,
        (_, table) -> {
          Binding binding = Binding.ofFile(table, mapping, Map.of());
          assertThat(binding.leftOut()).isEmpty();
          DetectionReader reader = new DetectionReader(binding, OptionalInt.empty());
          table.scan(
              binding.newRow(),
              row -> rows.add(RandomColumns.valuesOf(reader.read(row).extras(), 0)));
        });
    assertThat(rows)
        .containsExactly(
            Map.of(0, 1L, 1, -2147483647L, 2, Long.MAX_VALUE, 3, bits(0.1f), 4, bits(1e-300 / 3)),
            Map.of(
                0, 0L, 1, 7L, 2, -(1L << 53) - 1, 3, bits(Float.NEGATIVE_INFINITY), 4, bits(-0.0)),
            file.startsWith("tnull")
                ? Map.of(0, 0L, 3, bits(Float.NaN), 4, bits(Double.NaN))
                : Map.of());
  }

  private static long bits(float value) {
    return Float.floatToIntBits(value);
  }

  private static long bits(double value) {
    return Double.doubleToLongBits(value);
  }

  @ParameterizedTest
  @CsvSource({
    "BOOLEAN, T,    1",
    "BOOLEAN, 0.0,  0",
    "BOOLEAN, nan,   ",
    "INT,     7.0,  7",
    "INT,     NaN,   ",
    "INT,     -0,   0",
    "LONG,    1e3,  1000",
    "LONG,    -9223372036854775808, -9223372036854775808",
    "FLOAT,   NA,    ",
    "FLOAT,   null,  ",
    "FLOAT,   nan,  2143289344",
    "FLOAT,   -0,   -2147483648",
    "FLOAT,   Inf,  2139095040",
    "DOUBLE,  '',    "
  })
  void aCellMeansWhatItSays(Column.Type type, String cell, Long bits) {
    assertThat(firstRow(CORE + "x\n1,2,3,4," + cell, new Column("x", type, false)).get(0))
        .isEqualTo(bits);
  }

  @ParameterizedTest
  @CsvSource({
    "BOOLEAN, 2,                    is not true",
    "BOOLEAN, maybe,                is not true",
    "INT,     2147483648,           is not within",
    "INT,     1.5,                  not a whole number",
    "INT,     true,                 not a whole number",
    "INT,     inf,                  not a whole number",
    "LONG,    9223372036854775808,  too large for a long",
    "LONG,    9007199254740993.0,   lost digits",
    "FLOAT,   1e39,                 too large for a float",
    "FLOAT,   star,                 not a number",
    "DOUBLE,  1e999,                1e999"
  })
  void aValueThatItsTypeCannotHoldIsABadRow(Column.Type type, String cell, String cause) {
    String body = CORE + "X\n1,2,3,4,1\n1,2,3,4," + cell + "\n1,99,3,4,1\n1,2,3,4,0\n";
    CheckedExposure checked = csv(body, List.of(new Column("x", type, true)));
    assertThat(checked.badRows().getFirst().message())
        .startsWith("row 2 (line 3), column X: ")
        .contains(cause);
    assertThat(checked.badRows().getLast().column()).isEqualTo("dec");
    assertThat(checked.exposure().keys()).containsExactly(0, 3);
    assertThat(RandomColumns.valuesOf(checked.exposure().extras(), 1)).isEqualTo(Map.of(0, 0L));
  }

  @Test
  void aColumnIsFoundByItsSpellingAndNeverGuessed() {
    String row = "\n1,2,3,4,5,6";
    assertThat(firstRow(CORE + "SS_OBJECT_ID [s],b" + row, named("ssObjectId")))
        .isEqualTo(Map.of(0, 5L));
    assertThat(firstRow(CORE + "sn,s_n" + row, named("s_n"), named("sn")))
        .isEqualTo(Map.of(0, 6L, 1, 5L));
    assertThat(firstRow(CORE + "sn,b" + row, named("s_n"), named("sn"))).isEqualTo(Map.of(1, 5L));
    assertThatThrownBy(() -> firstRow(CORE + "SN,b" + row, named("s_n"), named("sn")))
        .hasMessageContaining("'SN' could be s_n or sn");
    assertThatThrownBy(() -> firstRow(CORE + "sn,sn" + row, named("sn")))
        .hasMessageContaining("could each be sn");
    assertThat(firstRow("s.ra,s.dec,s.flux,s.fluxErr,s.sn,other.sn" + row, named("sn")))
        .isEqualTo(Map.of(0, 5L));
  }

  @Test
  void aColumnThatAFieldIsReadFromGivesBothInOneUnit() {
    Column psfFlux = new Column("psfFlux", Column.Type.DOUBLE, false);
    Exposure read = csv("ra,dec,psfFlux [uJy],fluxErr\n1,2,0.1,4", List.of(psfFlux)).whole();
    assertThat(read.flux()).containsExactly(100);
    assertThat(RandomColumns.valuesOf(read.extras(), 0)).isEqualTo(Map.of(0, bits(100.0)));
  }

  @ParameterizedTest
  @ValueSource(strings = {"x,a", "y,x", "a,b"})
  void aLaterHeaderThatMovesLosesOrAddsOneIsRefused(String later) {
    String body = CORE + "a,x\n1,2,3,4,5,6\n" + CORE + later + "\n1,2,3,4,6,5\n";
    assertThatThrownBy(() -> csv(body, List.of(named("a"), named("b"))))
        .hasMessageContaining("line 3");
  }

  @Test
  void tooManyValuesAreRefusedAsTooLarge() {
    List<Column> six = "abcdef".chars().mapToObj(it -> named(Character.toString(it))).toList();
    int maxRows = 10_000;
    int fitting = maxRows * Exposure.EXTRA_BYTES_A_ROW / (2 + 6 * Long.BYTES);
    StringBuilder body = new StringBuilder(CORE + "a,b,c,d,e,f\n");
    for (int row = 0; row < fitting; row++) {
      body.append(row * 0.01).append(",2,3,4,1,2,3,4,5,6\n");
    }
    byte[] fits = body.toString().getBytes(UTF_8);
    assertThat(read(UploadFormat.CSV, fits, six, maxRows).whole().size()).isEqualTo(fitting);
    byte[] more = body.append("1,1,3,4,1,,,,,\n").toString().getBytes(UTF_8);
    assertThatThrownBy(() -> read(UploadFormat.CSV, more, six, maxRows))
        .isInstanceOf(BadInput.TooLarge.class)
        .hasMessageContaining("at most 480000 bytes");
  }
}
