package skytile.table.input;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;
import static skytile.table.FitsText.primary;
import static skytile.table.input.TextPlaces.latin;
import static skytile.table.input.TextPlaces.table;

import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.Set;
import java.util.stream.Stream;
import org.apache.commons.lang3.RandomStringUtils;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import skytile.exposure.Column;
import skytile.exposure.Exposure;
import skytile.table.Binding;
import skytile.table.Field;
import skytile.table.Mapping;
import skytile.table.ReadBudget;
import skytile.table.SurveyUnits;
import skytile.table.Table;
import skytile.table.UnitsHistory;
import skytile.world.BadInput;
import skytile.world.KnownBug;

/** The survey's statement, like the default, settles only what an exposure's file leaves open. */
class SurveyUnitsTest {
  private static final Path REMARKS = Path.of("core/src/test/resources/skytile/table");
  private static final String USUAL = "flux=nJy ra=deg,ICRS mjd=TAI";
  private static final String BARE = "ra,dec,flux,fluxErr,mjd\n1.5,0.5,3,4,61409\n";

  /** These describe the column radius or flux, and no other. */
  private static final Set<String> OF_ONE_COLUMN =
      Set.of("FITS: a TCOMM", "FITS: a declaration's comment");

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          flux in uJy         | flux=uJy      | flux=nJy
          fluxes are in nJy   | flux=nJy      | flux=uJy
          flux in 1e-6 Jy     | flux=uJy      | flux=Jy
          flux [nanomaggies]  | flux=zp22.5   | flux=nJy
          MAGZP = 23.9        | flux=uJy      | flux=nJy
          zero point 31.4     | flux=nJy      | flux=zp25
          RA in hours         | ra=h          | ra=deg
          RA in degrees       | ra=deg        | ra=h
          mjd in UTC          | mjd=UTC       | mjd=TAI
          times are in TAI    | mjd=TAI       | mjd=UTC
          """)
  void textInAnyPlaceMustAgreeWithTheSurvey(String text, String agreeing, String other) {
    TextPlaces.ALL.forEach(
        (place, file) -> {
          if (place.equals("a cell of units") && !agreeing.startsWith("flux")) {
            return;
          }
          byte[] bytes = file.apply(text);
          assertThat(read(bytes, survey(agreeing))).as(place).isNotEmpty();
          if (!OF_ONE_COLUMN.contains(place)) {
            assertThatThrownBy(() -> read(bytes, survey(other)), "%s", place)
                .hasMessageContaining("contradicts the survey's units, which state " + other);
          }
          assertThat(read(bytes, survey(other).ignoringRemarks())).as(place).isNotEmpty();
        });
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          flux_unit | nJy   | uJy
          unit      | ''    | ADU
          zp        | 31.4  | 25
          magsys    | ab    | vega
          fluxScale | 1     | 1000
          flux_zp   | 31.4  | 23.9
          equinox   | J2000 | 1950
          epoch     | J2000 | B1950
          frame     | fk5   | galactic
          ra_unit   | deg   | hourangle
          timescale | tai   | utc
          """)
  void soMustEveryCellOfAnotherColumn(String name, String usual, String other) {
    String row = "1.5,0.5,3,4,61409,";
    String file = "ra,dec,flux,fluxErr,mjd," + name + "\n" + row + usual + "\n";
    assertThat(read(file, survey(USUAL))).isEqualTo(read(file, Mapping.NONE)).contains(3.0);
    refused(file + row + other + "\n" + row + usual + "\n", survey(USUAL), "contradicts");
  }

  @Test
  void rowsThatOnlyNowLookShiftedCanStillBeResent() {
    String file = "n snr ra dec flux fluxErr flags\n1 7 1.5 2 3 4 0 \n2 7 2.5 2 3 4 0 \n";
    refused(file, Mapping.NONE, "row.names=FALSE");
    assertThat(resendMappings("")).allMatch(it -> read(file, it).contains(2.5));
  }

  @Test
  void soMustKeywordsAndAColumnsOwnDescription() {
    for (String card :
        List.of(
            "BUNIT   = 'uJy'",
            "MAGZP   = 26.4",
            "FLUXMAG0= 6E10",
            "TCOMM3  = 'peak [ADU]'",
            "TCOMM4  = 'its error, in mJy'")) {
      assertThatThrownBy(() -> read(latin(primary("") + table(card)), survey(USUAL)), "%s", card)
          .hasMessageContaining("contradicts");
    }
    String others =
        "TCOMM6  = 'flux in ADU'|SATURATE= 60000 / [ADU]|MAGZPRMS= 0.03|MJD-OBS = 61409 / UTC";
    assertThat(read(latin(primary("") + table(others)), survey(USUAL))).contains(3.0);
  }

  @Test
  void anImagesKeywordsRaiseNoDoubt() {
    String cards =
        "CTYPE1  = 'RA---TAN' / TAN (gnomonic) projection|CRVAL1  = 150.1 / RA at the tangent point"
            + "|PHOTTYPE= 'PSF     ' / how each flux was obtained|FLUXLIM = 250 / faintest flux";
    assertThat(read(latin(primary(cards) + table("")), Mapping.NONE)).contains(3.0);
  }

  @Test
  void textAboutSomethingElseIsWhatTheSurveysStatementIsFor() {
    for (String remark :
        List.of(
            "depth 5 uJy",
            "sky background in ADU",
            "flux in nJy, sky flux in ADU",
            "flux in nJy and sky in ADU",
            "flux > 5 uJy",
            "flux in nJy (converted from ADU)",
            "written 2027-01-05 03:15 UTC",
            "took 2 hours")) {
      refused("# " + remark + "\n" + BARE, Mapping.NONE, "skytile units");
      assertThat(read("# " + remark + "\n" + BARE, survey(USUAL))).as(remark).contains(3.0);
    }
  }

  @Test
  void noRefusalAdvisesAStatementThatWouldBeContradicted() {
    for (String remark :
        List.of(
            "flux in uJy",
            "errors in uJy",
            "flux * 1000",
            "flux values (x1000)",
            "RA and Dec in arcsec")) {
      for (Mapping mapping : List.of(Mapping.NONE, survey(USUAL))) {
        assertThatThrownBy(() -> read("# " + remark + "\n" + BARE, mapping), "%s", remark)
            .hasMessageContaining("--unit")
            .hasMessageNotContaining("skytile units");
      }
    }
  }

  @Test
  void aRemarkOnAColumnThatHasOnlyItsDefaultMustBePlain() throws IOException {
    assertThat(remarks("evasive")).filteredOn(SurveyUnitsTest::isTaken).isEmpty();
    assertThat(remarks("doubtful")).filteredOn(SurveyUnitsTest::isTaken).isEmpty();
    assertThat(remarks("plain")).filteredOn(it -> !isTaken(it)).isEmpty();
  }

  @Test
  void aPlainRemarkIsTakenInAnyPlaceAndAnEvasiveOneInNone() {
    TextPlaces.ALL.forEach(
        (place, file) -> {
          for (String plain : List.of("PSF flux from the difference image", "sorted by RA")) {
            assertThat(read(file.apply(plain), Mapping.NONE)).as(place).contains(3.0);
          }
          if (!place.equals("FITS: a TCOMM")) {
            assertThatThrownBy(() -> read(file.apply("flux * 1000"), Mapping.NONE), "%s", place)
                .hasMessageContaining("flux=nJy");
          }
        });
  }

  @Test
  void theSurveysStatementLetsInEveryHarmlessRemark() throws IOException {
    for (String remark : remarks("harmless", "ordinary")) {
      assertThat(read("# " + remark + "\n" + BARE, survey(USUAL))).as(remark).contains(3.0);
    }
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          flux=nJy       | ra,dec,flux,fluxErr[uJy]    | false
          flux=uJy       | ra,dec,flux,fluxErr[nJy]    | false
          flux=uJy       | ra,dec,flux,fluxErr[uJy]    | true
          flux=nJy       | ra,dec,flux[uJy],fluxErr    | true
          ra=deg dec=deg | ra[rad],dec,flux,fluxErr    | false
          ra=deg         | ra,dec[rad],flux,fluxErr    | false
          ra=rad dec=rad | ra[deg],dec,flux,fluxErr    | false
          ra=rad dec=rad | ra[h],dec,flux,fluxErr      | false
          ra=deg dec=deg | ra[h],dec,flux,fluxErr      | true
          ra=h           | ra,dec[deg],flux,fluxErr    | true
          ra=h dec=deg   | ra[deg],dec,flux,fluxErr    | true
          """)
  void theSurveySplitsNoPair(String statement, String header, boolean isTaken) {
    String file = header + "\n1.5,0.5,3,4\n";
    if (isTaken) {
      assertThat(read(file, survey(statement))).hasSize(4);
    } else {
      refused(file, survey(statement), "has no unit");
      assertThat(read(file, survey(statement).ignoringRemarks())).hasSize(4);
    }
  }

  @Test
  void ourOwnTablesAreNotConvertedAgainUnlessTheyWereSavedSo() {
    for (String ours : List.of("truthId,truthKind,a,b", "detectionId,mag,magErr,withdrawn")) {
      String file = "exposureId,mjd,band,ra,dec,flux,fluxErr," + ours + "\n1,61409,r,1,2,3,4,,,,\n";
      assertThat(read(file, survey("flux=uJy mjd=UTC")))
          .containsExactly(1.0, 2.0, 3.0, 4.0, 61409.0);
      assertThat(resendMappings("flux=uJy")).anyMatch(it -> read(file, it).contains(3000.0));
    }
  }

  @ParameterizedTest
  @CsvSource({
    "templateFlux, FLOAT, [uJy], 3000.0",
    "templateFlux, DOUBLE, (mJy), 3000000.0",
    "depth, DOUBLE, [10**-6 Jy], 3000.0",
    "templateFlux, FLOAT, [nJy], 3.0",
    "templateFlux, FLOAT, '', 3.0",
    "sky_uJy, FLOAT, [uJy], 3.0",
    "sky_uJy, FLOAT, [mJy], 3000.0",
    "sky, FLOAT, [ADU], 3.0",
    "templateFlux, FLOAT, [ADU], refused",
    "templateFlux, FLOAT, [count], refused",
    "templateFlux, FLOAT, [ph/s], refused",
    "templateFlux, FLOAT, [AB], refused",
    "fluxRadius, FLOAT, [pix], 3.0",
    "templateFlux, LONG, [uJy], refused"
  })
  void anOwnColumnOfFluxesIsConvertedOrRefused(
      String name, Column.Type type, String unit, String expected) {
    List<Column> own = List.of(new Column(name, type, false));
    String file = "ra,dec,flux[uJy],fluxErr," + name + unit + "\n1,2,3,4,3\n";
    if (expected.equals("refused")) {
      assertThatThrownBy(() -> ownValue(file, Mapping.NONE, own)).hasMessageContaining(name);
    } else {
      assertThat(ownValue(file, Mapping.NONE, own)).isEqualTo(Double.parseDouble(expected));
    }
    assertThat(resendMappings("")).anyMatch(it -> ownValue(file, it, own) == 3);
  }

  @ParameterizedTest
  @CsvSource({
    "apFlux[uJy], apFluxErr, 50000 2000",
    "apFlux[uJy], apFlux_error, 50000 2000",
    "apFlux[uJy], apFluxErr[nJy], 50000 2",
    "apFlux[uJy], apFluxErr[-], 50000 2000",
    "apFlux[uJy], seeing, 50000 2",
    "apFlux, apFluxErr[nJy], 50 2",
    "apFlux, apFlux_err[uJy], has no unit",
    "apFlux[uJy], apFluxSigma, has no unit",
    "tFlux_uJy, tFluxErr, has no unit",
    "tFlux_uJy[mJy], tFluxErr, has no unit",
    "tFlux, tFluxErr_uJy, has no unit",
    "tFlux_uJy, tFluxErr_uJy, 50 2",
    "tFlux_uJy, tFluxErr[uJy], 50 2000",
    "tFlux_nJy, tFluxErr, 50 2",
    "tFlux_uJy, seeing, 50 2",
    "apFlux[uJy], e_apFlux, has no unit",
    "flux_ap[uJy], fluxerr_ap, has no unit",
    "apFlux[mag(AB)], seeing, brackets within its unit"
  })
  void anOwnFluxAndItsErrorKeepOneUnit(String flux, String error, String expected) {
    List<Column> own =
        Stream.of(flux, error)
            .map(title -> new Column(title.split("\\[", 2)[0], Column.Type.DOUBLE, false))
            .toList();
    String file =
        "ra,dec,flux,fluxErr,%s,%s\n1,2,3,4,50,2\n"
            .formatted(flux, error)
            .replace("flux,fluxErr", "flux[nJy],fluxErr");
    if (Character.isDigit(expected.charAt(0))) {
      assertThat(ownTexts(file, Mapping.NONE, own).stream().map(Double::valueOf))
          .isEqualTo(Stream.of(expected.split(" ", -1)).map(Double::valueOf).toList());
    } else {
      assertThatThrownBy(() -> ownTexts(file, Mapping.NONE, own)).hasMessageContaining(expected);
    }
    assertThat(resendMappings(""))
        .anyMatch(it -> Double.parseDouble(ownTexts(file, it, own).getLast()) == 2);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          flux,fluxErr,apFlux[uJy],apFluxErr | apFluxErr  | 2000.0
          flux,fluxErr,apFlux[nJy],apFluxErr | apFluxErr  | 2.0
          a,b,psfFlux[uJy],psfFluxErr        | psfFluxErr | 2000.0
          a,fluxErr,flux[uJy],noise          | noise      | 2.0
          a,fluxErr,flux[uJy],seeing         | seeing     | 2.0
          flux,fluxErr,tFlux_uJy,tFluxErr    | tFluxErr   | has no unit
          flux,fluxErr,apFlux[uJy],e_apFlux  | e_apFlux   | has no unit
          flux,fluxErr,apFluxErr[uJy],apFlux | apFlux     | has no unit
          """)
  void soTheyDoIfOnlyOneIsDeclared(String titles, String declared, String expected) {
    List<Column> own = List.of(new Column(declared, Column.Type.DOUBLE, false));
    String file = "ra,dec," + titles.replace("flux,", "flux[nJy],") + "\n1,2,3,4,50,2\n";
    if (Character.isDigit(expected.charAt(0))) {
      assertThat(ownValue(file, Mapping.NONE, own)).isEqualTo(Double.parseDouble(expected));
    } else {
      assertThatThrownBy(() -> ownValue(file, Mapping.NONE, own)).hasMessageContaining(expected);
    }
    assertThat(resendMappings("")).anyMatch(it -> ownValue(file, it, own) == 2);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          ra and dec in degrees          | false
          ra, dec in degrees             | false
          coordinates in decimal degrees | false
          dec in degrees                 | true
          ra in hours, dec in degrees    | true
          ra in hours and dec in degrees | true
          columns: ra, dec_deg           | true
          """)
  void degreesOfBothAnglesContradictHours(String remark, boolean isTaken) {
    if (isTaken) {
      assertThat(read("# " + remark + "\n" + BARE, survey("ra=h"))).contains(22.5);
    } else {
      refused("# " + remark + "\n" + BARE, survey("ra=h"), "contradicts");
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "ADU, TT",
        "ra and dec in pixels",
        "flux is reference - science",
        "coordinates are apparent, of date",
        "flux and error, both in microjansky",
        "science flux in uJy",
        "Columns 3 and 4 are in uJy",
        "All measurements in uJy",
        "Photometric unit: uJy",
        "FUNIT = 'uJy'",
        "flux = 1 corresponds to 1 uJy",
        "All values have been multiplied by 1000"
      })
  void aPlainContradictionIsRefusedWithOrWithoutAStatement(String remark) {
    refused("# " + remark + "\n" + BARE, Mapping.NONE, "state the true unit");
    refused("# " + remark + "\n" + BARE, survey(USUAL), "contradicts");
  }

  @Test
  void unitsAloneContradictAStatementOfOthers() {
    refused("# ADU, TT\n" + BARE, survey("flux=uJy mjd=UTC"), "contradicts");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "ra and dec are swapped",
        "flux sign is reversed",
        "the ra and dec columns have been interchanged",
        "Swapped RA and Dec",
        "the sign of the flux is flipped",
        "flux has the opposite sign",
        "FLUX SQUARED",
        "MAGZP=0",
        "ZP = -25",
        "zero point: 48.6"
      })
  void aRemarkThatTurnsAColumnOrGivesAnOddZeroPointContradictsAStatement(String remark) {
    refused("# " + remark + "\n" + BARE, survey(USUAL), "contradicts");
  }

  @Test
  void aColumnOfZeroPointsThatAreZeroContradictsAStatement() {
    refused("ra,dec,flux,fluxErr,magzp\n1,2,3,4,0\n", survey(USUAL), "contradicts");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "ra and dec are not swapped",
        "sorted by flux in reversed order",
        "MAGZPUNC = 0.02",
        "NZP = 5",
        "rms of the zero point: 0.03",
        "zp = 31.4"
      })
  void remarksThatOnlyResembleThoseAreTakenUnderAStatement(String remark) {
    assertThat(catchThrowable(() -> read("# " + remark + "\n" + BARE, survey(USUAL)))).isNull();
  }

  @Test
  void aRemarkThatRedefinesAColumnIsRefusedWithOrWithoutAStatement() throws IOException {
    for (String remark : remarks("redefining")) {
      refused("# " + remark + "\n" + BARE, Mapping.NONE, "state the true unit");
      refused("# " + remark + "\n" + BARE, survey(USUAL), "contradicts");
      String stated = "ra[deg][ICRS],dec[deg],flux[nJy],fluxErr,mjd[TAI]\n1.5,0.5,3,4,61409\n";
      assertThat(read("# " + remark + "\n" + stated, survey(USUAL))).as(remark).contains(3.0);
    }
  }

  @Test
  void aUnitThatNoListHasContradictsAStatementHoweverItIsPut() {
    Random random = new Random(1);
    for (String column :
        List.of("flux", "The fluxes", "fluxErr", "RA and Dec", "positions", "mjd")) {
      for (String form :
          List.of(
              "%s in %s",
              "%s [%s]",
              "%s is given in %s",
              "%s stored as %s",
              "%s per %s",
              "%s unit: %s",
              "%s are in the %s system",
              "%s values are in %s units",
              "%s holds the %s",
              "%s has been %sed")) {
        String unit = "q" + RandomStringUtils.random(5, 'a', 'z', true, false, null, random);
        refused("# " + form.formatted(column, unit) + "\n" + BARE, survey(USUAL), "contradicts");
      }
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"to ", "is the flux and ", "zp"})
  void anEndlessSentenceIsJudgedLikeAnyOther(String words) {
    String remark = "# flux " + words.repeat(100_000 / words.length()) + "\u00e9\n";
    assertThat(catchThrowable(() -> read(remark + BARE, survey(USUAL))))
        .satisfiesAnyOf(
            it -> assertThat(it).isNull(), it -> assertThat(it).isInstanceOf(BadInput.class));
  }

  @Test
  @KnownBug(value = "plain-contradictions-still-pass", fails = "remarks that are passed over")
  void aRemarkThatRedefinesAColumnInPassingIsRefusedUnderAStatement() {
    for (String remark : List.of("dec measured from the pole", "mjd is light-travel corrected")) {
      assertThat(catchThrowable(() -> read("# " + remark + "\n" + BARE, survey(USUAL))))
          .as("remarks that are passed over")
          .isInstanceOf(BadInput.class);
    }
  }

  private static double ownValue(String file, Mapping mapping, List<Column> own) {
    return Double.parseDouble(ownTexts(file, mapping, own).getFirst());
  }

  private static List<String> ownTexts(String file, Mapping mapping, List<Column> own) {
    var part = UploadReader.Part.whole(UploadFormat.CSV, ByteBuffer.wrap(file.getBytes(UTF_8)));
    Exposure exposure =
        UploadReader.read(Samples.HEADING, List.of(part), Optional.empty(), mapping.with(own), 1000)
            .whole();
    return ExposureWriter.ownTexts(exposure, 0, own);
  }

  private static List<Mapping> resendMappings(String stated) {
    return new UnitsHistory(stated, List.of()).resendMappings(Mapping.NONE);
  }

  private static List<String> remarks(String... kinds) throws IOException {
    List<String> all = new ArrayList<>();
    for (String kind : kinds) {
      all.addAll(Files.readAllLines(REMARKS.resolve(kind + "-remarks.txt")));
    }
    return all;
  }

  private static boolean isTaken(String remark) {
    try {
      return read("# " + remark + "\n" + BARE, Mapping.NONE).contains(3.0);
    } catch (BadInput refusal) {
      assertThat(refusal).hasMessageContaining("state the true unit");
      return false;
    }
  }

  private static Mapping survey(String statement) {
    return Mapping.NONE.with(SurveyUnits.parse(statement));
  }

  private static void refused(String file, Mapping mapping, String cause) {
    assertThatThrownBy(() -> read(file, mapping), "%s", file).hasMessageContaining(cause);
  }

  private static List<Double> read(String file, Mapping mapping) {
    return read(file.getBytes(UTF_8), mapping);
  }

  /** The numbers of the last row. */
  private static List<Double> read(byte[] file, Mapping mapping) {
    Table table =
        FileTables.open(MemorySegment.ofArray(file), mapping, ReadBudget.unlimited()).getFirst();
    Binding binding = Binding.ofFile(table, mapping, Map.of());
    List<Double> values = new ArrayList<>();
    table.scan(
        binding.newRow(),
        row -> {
          values.clear();
          for (Field field : List.of(Field.RA, Field.DEC, Field.FLUX, Field.FLUX_ERR, Field.MJD)) {
            if (binding.has(field)) {
              values.add(binding.real(row, field));
            }
          }
        });
    return values;
  }
}
