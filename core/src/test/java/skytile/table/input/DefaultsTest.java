package skytile.table.input;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.within;
import static skytile.table.FitsText.primary;
import static skytile.table.input.TextPlaces.NAMES;
import static skytile.table.input.TextPlaces.ROW;
import static skytile.table.input.TextPlaces.latin;
import static skytile.table.input.TextPlaces.table;

import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import skytile.table.Binding;
import skytile.table.Doubt;
import skytile.table.Field;
import skytile.table.FileText;
import skytile.table.FitsText;
import skytile.table.KnownColumns;
import skytile.table.Mapping;
import skytile.table.ReadBudget;
import skytile.table.SurveyUnits;
import skytile.table.Table;
import skytile.world.BadInput;

/** Text never gives a unit. It refuses a default that it may change, and nothing else. */
class DefaultsTest {
  private static final List<Field> FIELDS =
      List.of(Field.RA, Field.DEC, Field.FLUX, Field.FLUX_ERR, Field.MJD, Field.RADIUS);
  private static final List<Double> AS_WRITTEN = List.of(1.5, 0.5, 3.0, 4.0, 61409.0, 5.0);
  private static final Path REMARKS = Path.of("core/src/test/resources/skytile/table");
  private static final Mapping STATED = units("ra=deg,ICRS flux=nJy mjd=TAI radius=arcsec");

  /** By the statement that settles them. */
  private static final Map<String, String> DOUBTFUL =
      Map.of(
          "ra=deg",
          "hours;[h];HRS;(rad);Radians;en heures;in Stunden;RA*15;multiply by 15;ra_h;raHours",
          "ra=ICRS",
          "B1950;FK4;equinox 2027.5;EQUINOX=1950;epoch 1950.0;equinox of date;Galactic;ecliptic",
          "flux=nJy",
          "flux x 1e3;uJy;{mu}Jy;[mJy];MJY;micro-Janskys;10^-6"
              + " Jy;nanomaggies;ADU;ADUs;e-/s;e-;counts;erg/s/cm2/Hz;AB magnitudes;ZP=25;MAGZP ="
              + " 26.4;PHOTZP 30;zero point;ZEROPT: 27;FLUXMAG0 = 6E10;ZP 31.4 or 25;FLXSCALE"
              + " 0.5;in units of 1000;Vega;log flux;raw flux (gain 1.6 e-/ADU);to be converted by"
              + " gain 1.6 e-/ADU",
          "mjd=TAI",
          "CLT;UTC;(TT);UT1;TDB;HJD;barycentric;MJD-50000;start of exposure",
          "radius=arcsec",
          "arcmin;arc-minutes;degrees;[deg];pixels;kpc");

  private static final List<String> HARMLESS =
      List.of(
          ("Night 1950;Detections of field 7;2027-01-05 03:15:00;copied from SIMBAD;H band;by E."
                  + " Smith;in nJy;nano-Jansky;ZP = 31.4;zero point 31.40;equinox"
                  + " J2000.0;ICRS;FK5;TAI;gain 1.6 e-/ADU;1.6 electrons per ADU;motion"
                  + " [mas/yr];Galactic plane;zphot;radio image;degraded;1e-6;butter;end of"
                  + " file;{x};arcsec;account;Magellan")
              .split(";", -1));

  @Test
  void aDoubtfulWordInAnyTextOfAnyFormatIsRefusedUntilItsQuantityIsStated() {
    Random random = new Random(1);
    TextPlaces.ALL.forEach(
        (place, file) ->
            DOUBTFUL.forEach(
                (statement, words) -> {
                  for (String word : words.split(";", -1)) {
                    String text = among(word, new Random(random.nextLong()));
                    assertThatThrownBy(
                            () -> read(file.apply(text), Mapping.NONE), "%s: %s", place, text)
                        .isInstanceOf(BadInput.class)
                        .hasMessageContaining(statement);
                    assertThat(read(file.apply(text), STATED)).as(place).isEqualTo(AS_WRITTEN);
                  }
                }));
  }

  @Test
  void harmlessTextInAnyPlaceChangesNothing() {
    Random random = new Random(2);
    TextPlaces.ALL.forEach(
        (place, file) -> {
          for (String word : HARMLESS) {
            assertThat(read(file.apply(among(word, random)), Mapping.NONE))
                .as("%s: %s", place, word)
                .isEqualTo(AS_WRITTEN);
          }
        });
  }

  @Test
  void everyRemarkThatRelease4DoubtedIsRefusedUntilTheUnitsAreStated() throws IOException {
    for (String remark : Files.readAllLines(REMARKS.resolve("doubtful-remarks.txt"))) {
      byte[] file = ("# " + remark + "\n" + NAMES + "\n" + ROW + "\n").getBytes(UTF_8);
      assertThatThrownBy(() -> read(file, Mapping.NONE), "%s", remark)
          .hasMessageContaining("state the true unit");
      assertThat(read(file, STATED)).as(remark).isEqualTo(AS_WRITTEN);
    }
  }

  @Test
  void anOrdinaryRemarkChangesNothing() throws IOException {
    for (String remark : Files.readAllLines(REMARKS.resolve("harmless-remarks.txt"))) {
      assertThat(read("# " + remark + "\nra,dec,flux,fluxErr,mjd\n1.5,0.5,3,4,61409\n"))
          .as(remark)
          .isEqualTo(AS_WRITTEN.subList(0, 5));
    }
  }

  @Test
  void everyWordOfTheListIsFoundInAnyLetterCase() {
    for (Doubt doubt : Doubt.values()) {
      for (String word : doubt.words) {
        String text = "(7: " + word.replace("*", "") + ")";
        for (String spelt : word.length() > 1 ? List.of(text, upper(text)) : List.of(text)) {
          FileText scanned = new FileText();
          scanned.add(spelt);
          assertThat(scanned.findings()).as(spelt).containsKey(doubt);
        }
      }
    }
  }

  @Test
  void aWordThatFitsCutsInTwoIsFound() {
    for (int cut = 1; cut < "counts".length(); cut++) {
      String start = "counts".substring(0, cut);
      String end = "counts".substring(cut);
      for (String cards :
          List.of(
              "COMMENT %72s|COMMENT %s".formatted(start, end),
              "ABOUT   = 'in %s&'|CONTINUE  '%s'".formatted(start, end))) {
        refused(latin(primary("") + table(cards)), "'counts'");
      }
    }
  }

  @Test
  void whatEveryFitsWriterAddsRaisesNoDoubt() {
    String cards =
        "DATE    = '2027-01-05T03:15:00' / file creation date (YYYY-MM-DDThh:mm:ss UT)"
            + "|DATE-HDU= '2027-01-05T03:15:00' / Date of HDU creation (UTC)"
            + "|TUNIT1  = 'deg' / physical unit of field|TSCAL3  = 1 / data are not scaled";
    assertThat(read(latin(primary("") + table(cards)), Mapping.NONE)).isEqualTo(AS_WRITTEN);
  }

  @Test
  void aParquetFootersNotesAreText() throws IOException {
    for (String note :
        List.of("in uJy", "{\"zp\": 25}", "{\"fields\": [{\"doc\": \"ADU\"}]}", "{mu}Jy")) {
      refused(TextPlaces.parquet("about", note), "flux=nJy");
    }
    for (String note : List.of("{\"zp\": 31.4}", "{\"columns\": [{\"name\": \"zp\"}]}")) {
      assertThat(read(TextPlaces.parquet("about", note), Mapping.NONE)).contains(5.0);
    }
  }

  @ParameterizedTest
  @CsvSource({
    "zp, 31.4, 23.9, flux=nJy",
    "MAGZERO, 31.400, 25, flux=nJy",
    "zeroPoint, '', 27.5, flux=nJy",
    "magsys, ab, vega, flux=nJy",
    "unit, nJy, mJy, flux=nJy",
    "flux_scale, 1, 1000, flux=nJy",
    "equinox, J2000, 1950, ra=ICRS",
    "Epoch, 2016.0, 1950.0, ra=ICRS",
    "coord_sys, icrs, galactic, ra=ICRS",
    "frame, fk5, fk4, ra=ICRS",
    "ra_unit, '', hourangle, ra=deg",
    "timescale, tai, utc, mjd=TAI"
  })
  void anotherColumnIsAsGoodAsItsCells(String name, String usual, String other, String statement) {
    String file = NAMES + "," + name + "\n" + (ROW + "," + usual + "\n").repeat(3);
    assertThat(read(file)).isEqualTo(AS_WRITTEN);
    refused(file + ROW + "," + other + "\n" + ROW + "," + usual + "\n", statement);
  }

  @Test
  void otherColumnsAndTablesNamesAreText() {
    refused(NAMES + ",sky_uJy\n" + ROW + ",1\n", "flux=nJy");
    refused(latin(primary("") + table("") + FitsText.table("ZP", "", 25)), "flux=nJy");
    assertThat(read(NAMES + ",mag,l [deg],H,sign\n" + ROW + ",1,2,3,1\n")).isEqualTo(AS_WRITTEN);
  }

  @ParameterizedTest
  @CsvSource({
    "hours, '150.5,0.5,3', '23.5,80,3'",
    "hours, '10:00:00,0.5,3', '999,0.5,3'",
    "radians, '6.5,0.5,3', '6.2,-1.5,3'",
    "radians, '1.5,-2,3', '1.5,-99,3'",
    "magnitudes, '1.5,0.5,-500', '1.5,0.5,99.99'"
  })
  void valuesSettleWhatTheyCan(String word, String settling, String other) {
    String file = "# " + word + "\nra,dec,flux,fluxErr\n%s,4\n";
    assertThat(read(file.formatted(settling))).isNotEmpty();
    refused(file.formatted(other), word);
  }

  @Test
  void theValuesOfOneFileSettleNothingForAnotherThatIsJoinedToIt() {
    String first = "ra,dec,flux,fluxErr\n150.5,2.5,3,4\n# RA in hours\n";
    assertThat(read(first)).isNotEmpty();
    refused(first + "10.5,2.5,3,4\n", "ra=deg");
  }

  @Test
  void anUploadThatIsReadInPiecesIsJudgedAsAWhole() {
    String rows =
        IntStream.range(0, 40_000)
            .mapToObj(n -> (1 + n / 2000.0) + ",2.5,3,4\n")
            .collect(Collectors.joining());
    String file = "# took 2 hours\nra,dec,flux,fluxErr\n" + rows;
    assertThat(Samples.csv(file + "150.5,2.5,3,4\n").whole().size()).isEqualTo(40_001);
    assertThatThrownBy(() -> Samples.csv(file)).hasMessageContaining("ra=deg");
    for (String last : List.of("# in uJy\n", "in uJy\n")) {
      assertThatThrownBy(() -> Samples.csv("ra,dec,flux,fluxErr\n" + rows + last))
          .hasMessageContaining("flux=nJy");
    }
  }

  @Test
  void aStatementOfOneQuantityLeavesTheOthersInDoubt() {
    refused("# uJy, B1950\nra[deg],dec,flux[uJy],fluxErr\n1.5,0.5,3,4\n", "ra[ICRS]");
    assertThat(read("# uJy, B1950\nra[deg][ICRS],dec,flux[uJy],fluxErr\n1.5,0.5,3,4\n"))
        .contains(3000.0);
  }

  @Test
  void aZeroPointMayBeStated() {
    assertThat(read("ra,dec,flux[zp23.9],fluxErr,zp\n1.5,0.5,20,1,23.9\n").get(2))
        .isCloseTo(20_000, within(1e-6));
  }

  @Test
  void theSurveysUnitsCountOnlyWhereNothingElseSays() {
    Mapping survey = Mapping.NONE.with(SurveyUnits.parse("flux=uJy mjd=UTC"));
    String file = "# sky in ADU, written 03:15 TT\nra,dec,%s,fluxErr,%s\n1.5,0.5,3,4,61409\n";
    assertThat(read(file.formatted("flux", "mjd").getBytes(UTF_8), survey))
        .containsExactly(1.5, 0.5, 3000.0, 4000.0, 61409 + 37 / 86_400.0);
    assertThat(read(file.formatted("flux[nJy]", "mjd_tai").getBytes(UTF_8), survey))
        .containsExactly(1.5, 0.5, 3.0, 4.0, 61409.0);
    assertThat(read(latin(primary("TIMESYS = 'TAI'") + table("")), survey)).contains(61409.0);
    assertThat(read(latin(primary("") + table("")), STATED.with(survey.surveyUnits())))
        .isEqualTo(AS_WRITTEN);
    for (String later : List.of("# deg deg nJy nJy", "# ra dec flux[nJy] fluxErr")) {
      byte[] joined = latin("# ra dec flux fluxErr\n1 2 3 4\n" + later + "\n1 2 3 4\n");
      assertThatThrownBy(() -> read(joined, survey)).hasMessageContaining("line 3");
    }
    assertThatThrownBy(() -> read(latin(primary("") + table("TUCD3   = 'phot.mag'")), survey))
        .hasMessageContaining("UCD");
  }

  @ParameterizedTest
  @CsvSource({
    "flux=mag, not a known unit",
    "ra=rad, has no unit",
    "ra=FK4, frame",
    "mjd=TDB, time scale",
    "band=r, FIELD=VALUE",
    "flux, FIELD=VALUE",
    "flux=TAI, does not apply",
    "flux=nJy flux=uJy, twice"
  })
  void aSurveyCannotStateWhatNoTableCouldBeReadIn(String statement, String cause) {
    assertThatThrownBy(() -> SurveyUnits.parse(statement)).hasMessageContaining(cause);
  }

  /** With words around it that mean nothing, and hold no number. */
  private static String among(String word, Random random) {
    List<String> others = List.of("", "see", "values:", "Quelle", "(PSF)", "the catalogue -");
    return Stream.of(others.get(random.nextInt(6)), word, others.get(random.nextInt(5)))
        .collect(Collectors.joining(" "))
        .strip();
  }

  private static String upper(String text) {
    return text.toUpperCase(Locale.ROOT);
  }

  private static Mapping units(String pairs) {
    return new Mapping(Map.of(), Mapping.parse(pairs, FIELDS), Map.of());
  }

  private static void refused(String file, String cause) {
    refused(file.getBytes(UTF_8), cause);
  }

  private static void refused(byte[] file, String cause) {
    assertThatThrownBy(() -> read(file, Mapping.NONE))
        .isInstanceOf(BadInput.class)
        .hasMessageContaining(cause);
  }

  private static List<Double> read(String file) {
    return read(file.getBytes(UTF_8), Mapping.NONE);
  }

  /** The numbers of the last row. */
  private static List<Double> read(byte[] file, Mapping mapping) {
    List<Table> all = FileTables.open(MemorySegment.ofArray(file), mapping, ReadBudget.unlimited());
    Table table =
        TableChoice.of(all, it -> KnownColumns.hasPositions(it, mapping), _ -> true, "").getFirst();
    Binding binding = Binding.ofColumns(table, FIELDS, mapping);
    List<Double> values = new ArrayList<>();
    table.scan(
        binding.newRow(),
        row -> {
          values.clear();
          FIELDS.stream()
              .filter(field -> binding.has(field) && !row.isText(field.slot))
              .forEach(field -> values.add(binding.real(row, field)));
        });
    return values;
  }
}
