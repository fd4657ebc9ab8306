package skytile.table.input;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalDouble;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import skytile.exposure.Exposure;
import skytile.table.FitsText;

/** Values and headers that common programs write are read as they were meant. */
class OrdinaryCellsTest {
  @Test
  void anIdKeepsItsDigitsWhateverPadsOrSignsIt() {
    Random random = new Random(1);
    for (int trial = 0; trial < 200; trial++) {
      long id = random.nextLong(3L << 60) >> random.nextInt(60);
      for (String form : List.of(" %d", "\t%d", "%+d", "  %+d ", "%d ")) {
        byte[] file = ("mag,objectId\n1," + form.formatted(id)).getBytes(UTF_8);
        assertThat(ObjectIdReader.read(file, 9)).as(form).containsExactly(id);
      }
    }
  }

  @Test
  void aSignedWholeNumberIsTheSameRealAsWithAPoint() {
    for (String cell : List.of("-0", " -0 ", "-7", " +7", "-00", "-1234567890123456789")) {
      Exposure read = Samples.csv("ra,dec,flux,fluxErr\n1,1," + cell + ",1").whole();
      assertThat(Float.floatToIntBits(read.flux()[0]))
          .as(cell)
          .isEqualTo(Float.floatToIntBits((float) Double.parseDouble(cell)));
    }
    assertThat(Samples.csv("ra,dec,flux,fluxErr\n1,1,-,1\n1,1, +,1").badRowCount()).isEqualTo(2);
  }

  @Test
  void anEcsvColumnOfJsonGivesItsValues() {
    String file =
        """
        # %ECSV 1.0
        # ---
        # datatype:
        # - {name: name, datatype: string, subtype: json}
        # - {name: ra, datatype: string, subtype: json}
        # - {name: dec, datatype: float64}
        name ra dec
        '''HD 1''' '''10:00:00''' 2
        '''\\u00b5 Cep \\''A\\''''' 1.5 2
        null 1.5 2
        7 151.5 2
        """
            .replace('\'', '"');
    assertThat(names(file.getBytes(UTF_8))).containsExactly("HD 1", "\u00b5 Cep \"A\"", "", "7");
  }

  @Test
  void everyChipMayHaveALongEcsvHeader() {
    String described =
        IntStream.range(0, 100)
            .mapToObj(n -> "# - {name: c%s, description: %s}\n".formatted(n, "x".repeat(60)))
            .collect(Collectors.joining());
    byte[] table =
        ("# %ECSV 1.0\n# ---\n# datatype:\n"
                + described
                + "# - {name: ra}\n# - {name: dec}\n# - {name: flux}\n# - {name: fluxErr}\n"
                + "ra dec flux fluxErr\n1 2 3 4\n")
            .getBytes(UTF_8);
    List<UploadReader.Part> parts =
        IntStream.range(0, 200)
            .mapToObj(
                n -> UploadReader.Part.named("" + n, UploadFormat.CSV, ByteBuffer.wrap(table)))
            .toList();
    assertThat(UploadReader.read(Samples.HEADING, parts).whole().size()).isEqualTo(200);
  }

  @Test
  void aNameInParquetMayBeAsLongAsTheLimit() throws IOException {
    byte[] file = Files.readAllBytes(ConversionTest.DECLARED.resolve("long-names.parquet"));
    assertThat(names(file)).containsExactly("a".repeat(65), "b".repeat(1024));
  }

  @Test
  void sextractorsEpochOfZeroIsNoEquinox() {
    String table = FitsText.table("ALPHA_J2000,DELTA_J2000", "", 1, 2);
    assertThat(names((FitsText.primary("EPOCH   = 0.00000000") + table).getBytes(ISO_8859_1)))
        .hasSize(1);
    assertThatThrownBy(
            () -> names((FitsText.primary("EPOCH   = 1950.0") + table).getBytes(ISO_8859_1)))
        .hasMessageContaining("equinox");
  }

  private static List<String> names(byte[] file) {
    List<String> names = new ArrayList<>();
    WatchlistReader.read(file, OptionalDouble.of(1), true, 9, (_, _, _, name) -> names.add(name));
    return names;
  }
}
