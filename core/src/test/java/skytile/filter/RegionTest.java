package skytile.filter;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.io.InputStream;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.IntPredicate;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.FieldSource;
import skytile.alert.AlertColumns;
import skytile.alert.AlertField;
import skytile.sky.Healpix;
import skytile.sky.Position;
import skytile.table.FitsText;
import skytile.world.BadInput;

class RegionTest {
  static final List<String> FILES =
      List.of("region-ranges.fits", "region-nuniq.fits", "region.txt", "region.json");

  private static final AlertColumns ALERTS = Batches.of(500, new SplittableRandom(1));

  @ParameterizedTest
  @FieldSource("FILES")
  void agreesWithMocpy(String file) throws IOException {
    List<String[]> points =
        new String(resource("region-points.csv"), UTF_8).lines().map(l -> l.split(",", 3)).toList();
    AlertColumns alerts =
        Batches.at(
            points.stream()
                .map(p -> new Position(Double.parseDouble(p[0]), Double.parseDouble(p[1])))
                .toList(),
            new SplittableRandom(1));
    assertThat(SkyRegion.read(resource(file)).passing(alerts).stream().toArray())
        .isNotEmpty()
        .isEqualTo(WhereTest.rows(alerts, row -> points.get(row)[2].equals("1")));
  }

  @Test
  void jsonMaySayThatItIsOfSpace() {
    byte[] json = "{\"s\": {\"0\": [4], \"1\": [1, 2], \"8\": []}}".getBytes(UTF_8);
    assertThat(SkyRegion.read(json).passing(ALERTS).isEmpty()).isFalse();
    assertThat(SkyRegion.read(json).passing(ALERTS))
        .isEqualTo(SkyRegion.read("0/4 1/1-2".getBytes(UTF_8)).passing(ALERTS));
  }

  @Test
  void cellsMayOverlapAndComeInAnyOrder() {
    SplittableRandom random = new SplittableRandom(1);
    for (int trial = 0; trial < 200; trial++) {
      StringBuilder text = new StringBuilder(trial % 2 == 0 ? "\uFEFF\r\ns" : "");
      List<IntPredicate> parts = new ArrayList<>();
      for (int n = random.nextInt(12); n > 0; n--) {
        int order = random.nextInt(4);
        long first = random.nextLong(Healpix.cellCount(order) - 2);
        long last = first + random.nextInt(3);
        text.append("%s/%s-%s,%s\r\n".formatted(order, first, last, first));
        parts.add(row -> cell(order, row) >= first && cell(order, row) <= last);
      }
      assertThat(SkyRegion.read((text + "12/").getBytes(UTF_8)).passing(ALERTS).stream().toArray())
          .as("%s", text)
          .isEqualTo(WhereTest.rows(ALERTS, row -> parts.stream().anyMatch(p -> p.test(row))));
    }
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "' ' | empty",
        "30/1 | order 30",
        "0/12 | 0/12 is not among",
        "3/9-7 | 3/9-7 is not among",
        "29/9999999999999999999 | 64 bits",
        "5 6 | not a MOC",
        "'#MOC galactic\n3/1' | not a MOC",
        "t61/1 s3/1 | not a MOC of the sky",
        "3/1 2x | after character 3",
        "{\"t\": {\"20\": [1]}} | not a MOC of the sky",
        "{\"s\": {\"3\": [1]}, \"t\": {\"20\": [1]}} | not a MOC of the sky",
        "{\"s\": {\"s\": {\"3\": [1]}}} | 64 bits",
        "{\"s\": [1]} | one object",
        "{\"3\": [1.5]} | whole numbers",
        "{\"3\": [[[1]]]} | whole numbers",
        "{\"3\": [1] | not valid JSON"
      })
  void badTextIsExplained(String text, String message) {
    assertThatThrownBy(() -> SkyRegion.read(text.getBytes(UTF_8)))
        .isInstanceOf(BadInput.class)
        .hasMessageContaining(message);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      value = {
        "'SPACE' | 'TIME ' | MOCDIM is TIME",
        "MOCDIM  = 'SPACE' | TIMESYS = 'JD   ' | MOCDIM is TIME",
        "MOCTOOL = 'CDS MOC Rust lib' | TZERO1  =         2147483648 | signed",
        "MOCTOOL = 'CDS MOC Rust lib' | TSCAL1  =                2.0 | signed",
        "COORDSYS= 'C' | COORDSYS= 'G' | ICRS",
        "TFORM1  = '1K | TFORM1  = '1D | probability map",
        "`          168` | 9000000000000 | cut short",
        "168 | 167 | no end"
      })
  void fitsThatIsNoMocOfTheSkyIsExplained(String card, String changed, String message)
      throws IOException {
    String file = new String(resource("region-ranges.fits"), ISO_8859_1).replace(card, changed);
    assertThatThrownBy(() -> SkyRegion.read(file.getBytes(ISO_8859_1)))
        .isInstanceOf(BadInput.class)
        .hasMessageContaining(message);
  }

  @Test
  void zerosThatPadTheCellsAreSkipped() throws IOException {
    byte[] whole = resource("region-nuniq.fits");
    String file = new String(whole, ISO_8859_1);
    int at = file.indexOf("NAXIS2  =") + 10;
    long rows = Long.parseLong(file.substring(at, at + 20).strip());
    String padded = file.substring(0, at) + "%20s".formatted(rows + 3) + file.substring(at + 20);
    assertThat(SkyRegion.read(padded.getBytes(ISO_8859_1)).passing(ALERTS))
        .isEqualTo(SkyRegion.read(whole).passing(ALERTS));
  }

  @Test
  void everyTableOfAFileCounts() {
    String file = FitsText.primary("") + nuniq("", 4, 5) + nuniq("COORDSYS= 'ICRS'", 9);
    assertThat(SkyRegion.read(file.getBytes(ISO_8859_1)).passing(ALERTS))
        .isEqualTo(SkyRegion.read("0/0 1 5".getBytes(UTF_8)).passing(ALERTS));
    assertRefused(file + FitsText.table("a,b", "", 1, 2), "not a MOC");
  }

  @Test
  void fitsThatIsDamagedOrInAnotherFrameIsRefused() {
    assertThat(
            SkyRegion.read((FitsText.primary("") + nuniq("DATASUM = '9'", 4, 5)).getBytes(UTF_8)))
        .isNotNull();
    assertRefused(FitsText.primary("") + nuniq("DATASUM = '9'", 4, 6), "DATASUM");
    long[] zeroed = new long[100];
    zeroed[0] = zeroed[99] = 4;
    assertRefused(FitsText.primary("") + nuniq("", zeroed), "only zeros");
    assertRefused(FitsText.primary("RADESYS = 'FK4'") + nuniq("", 4), "FK4");
  }

  private static String nuniq(String cards, long... cells) {
    double[] bits = Arrays.stream(cells).mapToDouble(Double::longBitsToDouble).toArray();
    return FitsText.table("UNIQ", "ORDERING= 'NUNIQ'|" + cards, bits).replace("'D'", "'K'");
  }

  private static void assertRefused(String file, String cause) {
    assertThatThrownBy(() -> SkyRegion.read(file.getBytes(ISO_8859_1)))
        .isInstanceOf(BadInput.class)
        .hasMessageContaining(cause);
  }

  @Test
  void tooManyCellsAreRefused() {
    byte[] text = ("3/" + "1 ".repeat(SkyRegion.MAX_CELLS + 1)).getBytes(UTF_8);
    assertThatThrownBy(() -> SkyRegion.read(text)).isInstanceOf(BadInput.TooLarge.class);
  }

  @ParameterizedTest
  @FieldSource("FILES")
  void anyDamageGivesARegionOrAMessage(String file) throws IOException {
    byte[] whole = resource(file);
    byte[] telling = "0199-/ ,'=E.[{\"\0".getBytes(UTF_8);
    SplittableRandom random = new SplittableRandom(1);
    int refused = 0;
    for (int trial = 0; trial < 3000; trial++) {
      byte[] damaged =
          Arrays.copyOf(whole, trial % 5 == 0 ? random.nextInt(1, whole.length) : whole.length);
      for (int n = random.nextInt(1, 8); n > 0; n--) {
        damaged[random.nextInt(damaged.length)] =
            trial % 2 == 0 ? (byte) random.nextInt() : telling[random.nextInt(telling.length)];
      }
      try {
        assertThat(SkyRegion.read(damaged).passing(ALERTS).stream().toArray()).isSorted();
      } catch (BadInput e) {
        refused++;
      }
    }
    assertThat(refused).isBetween(100, 2990);
  }

  private static long cell(int order, int row) {
    return Healpix.index(
        order, ALERTS.doubles(AlertField.RA)[row], ALERTS.doubles(AlertField.DEC)[row]);
  }

  private static byte[] resource(String name) throws IOException {
    try (InputStream in = RegionTest.class.getResourceAsStream(name)) {
      return in.readAllBytes();
    }
  }
}
