package skytile.table.input;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static skytile.table.input.Samples.HEADING;
import static skytile.table.input.Samples.csv;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import skytile.exposure.BadRow;
import skytile.exposure.CheckedExposure;
import skytile.exposure.ContentHash;
import skytile.exposure.Exposure;
import skytile.exposure.Ids;
import skytile.world.BadInput;

class UploadReaderTest {
  private static final String SHORT = "ra,dec,flux,fluxErr\n";
  private static final String FULL = "chip,source,ra,dec,flux,fluxErr,flags\n";

  @ParameterizedTest
  @EnumSource
  void anExposureComesBackBitForBitWholeOrByChip(UploadFormat format) {
    for (int size : new int[] {0, 1, 2, 999, 30_000}) {
      Exposure sent = Samples.exposure(size, size);
      byte[] body = ExposureWriter.write(format, sent);
      assertSame(Samples.read(format, body).whole(), sent);
      assertSame(UploadReader.read(HEADING, Samples.byChip(format, sent).reversed()).whole(), sent);
    }
  }

  @Test
  void theOrderOfRowsIsNoPartOfTheContent() {
    Exposure sent = Samples.exposure(1, 20_000);
    List<String> lines = new ArrayList<>(text(sent).lines().skip(1).toList());
    Collections.shuffle(lines, new Random(1));
    assertSame(csv(FULL + String.join("\n", lines)).whole(), sent);
  }

  @Test
  void everyValueOfEveryStripeIsPartOfTheContent() {
    for (int row : new int[] {0, 255, 256, 8191, 8192, 19_999}) {
      List<ContentHash> hashes = new ArrayList<>();
      for (int change = 0; change <= 6; change++) {
        Exposure exposure = Samples.exposure(1, 20_000);
        switch (change) {
          case 0 -> exposure.keys()[row] ^= 1 << 19;
          case 1 -> exposure.ra()[row] = Math.nextUp(exposure.ra()[row]);
          case 2 -> exposure.dec()[row] = Math.nextUp(exposure.dec()[row]);
          case 3 -> exposure.flux()[row] = 1;
          case 4 -> exposure.fluxErr()[row] = 1;
          case 5 -> exposure.flags()[row] ^= 1;
          default -> {}
        }
        hashes.add(ContentHash.of(exposure));
      }
      assertThat(hashes).doesNotHaveDuplicates();
    }
  }

  @Test
  void absentColumnsTakeTheirDefaults() {
    Exposure read =
        csv("note,chip,ra,dec,flux,fluxErr\na,3,1,2,,NaN\nb,0,1,2,3,4\nc,3,1,2,3,4").whole();
    assertThat(read.keys()).containsExactly(0, Ids.key(3, 0), Ids.key(3, 1));
    assertThat(read.flags()).containsOnly(0);
    assertThat(read.flux()[1]).isNaN();
    assertThat(read.fluxErr()[1]).isNaN();
  }

  @ParameterizedTest
  @CsvSource({
    "360,0",
    "-10,350",
    "365.5,5.5",
    "720,0",
    "-1e-20,0",
    "-360,0",
    "-0.0,-0.0",
    "+.5e1,5"
  })
  void rightAscensionIsWrapped(String written, double kept) {
    assertThat(csv(SHORT + written + ",0,1,1").whole().ra()).containsExactly(kept);
  }

  @ParameterizedTest
  @CsvSource({"-999", "-360.001", "720.001", "1e30"})
  void rightAscensionMoreThanATurnOutsideIsABadValue(String written) {
    assertThatThrownBy(() -> csv(SHORT + written + ",0,1,1").whole())
        .hasMessageContainingAll("column ra", "is not within -360 to 720 degrees");
  }

  @Test
  void flagsAreUnsignedInText() {
    assertThat(csv(FULL + "0,0,1,1,1,1,4294967295\n0,1.0,1,1,1,1,2147483648").whole().flags())
        .containsExactly(-1, Integer.MIN_VALUE);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          256,1,1,1,1,1,0        | chip
          1.5,1,1,1,1,1,0        | chip
          0,1048576,1,1,1,1,0    | source
          0,-1,1,1,1,1,0         | source
          0,0,1,1,1,1,0          | source
          0,1,,1,1,1,0           | ra
          0,1,NaN,1,1,1,0        | ra
          0,1,1e999,1,1,1,0      | ra
          0,1,1f,1,1,1,0         | ra
          0,1,1,90.0001,1,1,0    | dec
          0,1,1,1,bright,1,0     | flux
          0,1,1,1,1,1e39,0       | fluxErr
          0,1,1,1,1,1,-1         | flags
          0,1,1,1,1,1,4294967296 | flags
          0,1,1,1,1,1,18446744073709551617 | flags
          """)
  void aBadValueIsNamedByRowAndColumn(String row, String column) {
    CheckedExposure checked = csv(FULL + "0,0,1,1,1,1,0\n\n" + row + "\n");
    assertThat(checked.exposure().size()).isEqualTo(1);
    assertThatThrownBy(checked::whole)
        .isExactlyInstanceOf(BadInput.class)
        .hasMessageStartingWith("row 2 (line 4), column " + column + ": ");
  }

  @Test
  void rowsAndLinesAreCountedAcrossPieces() {
    String good = "1.000000001,2.000000001,3,4\n\n";
    CheckedExposure checked = csv(SHORT + ("x,1,1,1\n" + good.repeat(999)).repeat(3) + "1,2\n");
    assertThat(checked.badRows()).extracting(BadRow::row).containsExactly(1L, 1001L, 2001L, 3001L);
    CheckedExposure far =
        csv(text(Samples.exposure(1, 30_000)).replace("\n", "\r\n\r\n") + "0,0,1,1,1,1,0");
    assertThat(far.badRows().getFirst().message()).startsWith("row 30001 (line 60003)");
  }

  @Test
  void aSkippedRowKeepsItsNumberAndTheListIsBounded() {
    CheckedExposure checked = csv(SHORT + "1,99,1,1\n".repeat(5000) + "1,1,1,1\n");
    assertThat(checked.exposure().keys()).containsExactly(5000);
    assertThat(checked.badRowCount()).isEqualTo(5000);
    assertThat(checked.badRows()).hasSize(CheckedExposure.MAX_LISTED);
  }

  @Test
  void pileUpIsLimitedToFiveMillionPairsAndOutranksABadValue() {
    // 3162 x 3161 / 2 + 70 x 69 / 2 + 9 x 8 / 2 + 4 x 3 / 2 + 1 + 1 = 5,000,000.
    String atLimit = SHORT;
    int[] piles = {3162, 70, 9, 4, 2, 2};
    for (int pile = 0; pile < piles.length; pile++) {
      atLimit += (pile + ",1,1,1\n").repeat(piles[pile]);
    }
    assertThat(csv(atLimit).whole().size()).isEqualTo(3249);
    String past = atLimit + "x,1,1,1\n" + "9,9,1,1\n".repeat(2);
    assertThatThrownBy(() -> csv(past))
        .isInstanceOf(BadInput.TooLarge.class)
        .hasMessageContaining("5000001");
  }

  @Test
  void tooManyDetectionsOutrankEveryOtherFault() {
    List<UploadReader.Part> parts =
        List.of(part("0", "nothing"), part("1", SHORT + "1,1,,\n".repeat(2_000_001)));
    assertThatThrownBy(() -> UploadReader.read(HEADING, parts))
        .isInstanceOf(BadInput.TooLarge.class)
        .hasMessageContaining("2000000");
  }

  @Test
  void partsAreNamedByDistinctChipsThatTheirRowsAgreeWith() {
    assertThat(UploadReader.read(HEADING, List.of(part("9", SHORT + "1,1,1,1"))).whole().keys())
        .containsExactly(Ids.key(9, 0));
    assertThatThrownBy(() -> part("256", SHORT)).hasMessageContaining("'256'");
    assertThatThrownBy(
            () -> UploadReader.read(HEADING, List.of(part("9", SHORT), part("09", SHORT))))
        .hasMessage("there are two parts for chip 9");
    assertThatThrownBy(
            () -> UploadReader.read(HEADING, List.of(part("9", FULL + "8,0,1,1,1,1,0"))).whole())
        .hasMessageStartingWith("chip 9, row 1 (line 2), column chip: 8 is not");
  }

  private static UploadReader.Part part(String name, String table) {
    return UploadReader.Part.named(name, UploadFormat.CSV, ByteBuffer.wrap(table.getBytes(UTF_8)));
  }

  private static String text(Exposure exposure) {
    return new String(ExposureWriter.write(UploadFormat.CSV, exposure), UTF_8);
  }

  private static void assertSame(Exposure actual, Exposure expected) {
    assertThat(actual.keys()).isEqualTo(expected.keys());
    assertThat(actual.ra()).isEqualTo(expected.ra());
    assertThat(actual.dec()).isEqualTo(expected.dec());
    assertThat(actual.flux()).isEqualTo(expected.flux());
    assertThat(actual.fluxErr()).isEqualTo(expected.fluxErr());
    assertThat(actual.flags()).isEqualTo(expected.flags());
    assertThat(ContentHash.of(actual)).isEqualTo(ContentHash.of(expected));
  }
}
