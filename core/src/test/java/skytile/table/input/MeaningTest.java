package skytile.table.input;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.within;
import static skytile.table.FitsText.primary;
import static skytile.table.FitsText.table;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.OptionalDouble;
import java.util.OptionalInt;
import java.util.Random;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import skytile.exposure.Band;
import skytile.exposure.Detection;
import skytile.table.Binding;
import skytile.table.ExposureStamp;
import skytile.table.Field;
import skytile.table.Mapping;
import skytile.world.BadInput;

/** What a file says around its rows, and in its names, is used or refused. */
class MeaningTest {
  private static final double MJD = 61409.25;
  private static final double FROM_UTC = MJD + 37 / 86_400.0;
  private static final String COLUMNS = "ra,dec,flux,fluxErr";
  private static final String STAMP = "MJD-AVG = 61409.25|TIMESYS = 'TAI'|FILTER  = 'r'";
  private static final String CHIP = chip("");

  @TempDir Path dir;

  record Read(ExposureStamp stamp, Detection row) {}

  @Test
  void aFitsFileHasAllTheExtensionsThatItCounts() throws IOException {
    String first = primary(STAMP + "|NEXTEND = 2");
    assertThat(read(first + CHIP + CHIP)).hasSize(2);
    assertThat(read(first + CHIP + CHIP + "\0".repeat(3 * 2880))).hasSize(2);
    assertRefused(() -> read(first + CHIP), "NEXTEND");
    assertRefused(() -> read(first + CHIP + first + CHIP + CHIP), "NEXTEND");
  }

  @Test
  void noPageOfZerosInAFitsTableIsTakenForRows() throws IOException {
    Random random = new Random(1);
    String file = primary(STAMP) + table(COLUMNS, "", random.doubles(4000, 1, 80).toArray());
    assertThat(read(file)).hasSize(1000);
    for (int from = 0; from < file.length() - 4096; from += 4096) {
      String damaged = file.substring(0, from) + "\0".repeat(4096) + file.substring(from + 4096);
      assertThatThrownBy(() -> read(damaged)).isInstanceOf(BadInput.class);
    }
    assertThat(read(primary(STAMP) + table(COLUMNS, "", 0, 0, 0, 0))).hasSize(1);
  }

  @Test
  void noSectorOfZerosIsTakenForRowsWhereverItFalls() {
    double[] cells = new Random(1).doubles(5 * 200, 1, 80).toArray();
    String file = primary(STAMP) + table(COLUMNS + ",x", "", cells);
    int end = 2 * 2880 + cells.length * Double.BYTES;
    for (int from = 2 * 2880; from <= end - 80; from += 8) {
      String damaged = file.substring(0, from) + "\0".repeat(512) + file.substring(from + 512);
      assertRefused(() -> cones(damaged), "zeros");
    }
  }

  @Test
  void aTableOfQualityFiguresIsPassedOver() throws IOException {
    String first = primary(STAMP) + CHIP;
    for (String names : List.of("ra_rms,maglim", "RA_PNT,DEC_PNT", "l,b")) {
      assertThat(read(first + table(names, "", 1, 2))).as(names).hasSize(1);
    }
    String units = "TUNIT1  = 'arcsec'|TUNIT2  = 'arcsec'|TUNIT3  = 'mag'|TUNIT4  = 'mag'";
    assertThat(cones(first + table("ra_rms,decErr,L,B", units, 1, 2, 3, 4))).hasSize(1);
    assertRefused(() -> cones(first + table("ra_rms,decErr,L,B", "", 1, 2, 3, 4)), "table 2");
    for (String names :
        List.of("l,b,flux", "raStack,y,gPSFMag", "alpha,delta,uJy", "lon,lat,flux")) {
      assertRefused(() -> read(first + table(names, "", 1, 2, 3)), "table 2");
    }
  }

  @Test
  void aKeywordThatIsANameIsNoIdOrChip() throws IOException {
    List<Read> plain = read(primary(STAMP) + CHIP);
    assertThat(read(primary(STAMP) + chip("HIERARCH exposure_id = 'MC_O_20270105_000007'")))
        .isEqualTo(plain);
    assertThat(read(ecsv("band: r, mjd: 61409.25, keywords: {detector: {value: WFC}}")))
        .isEqualTo(plain);
    String both = "HIERARCH exposure_id = 'MC_O_7'|VISIT   = 9";
    assertThat(read(primary(STAMP) + chip(both)).getFirst().stamp.id()).isEqualTo(9);
    assertRefused(() -> read(primary(STAMP) + chip("DETECTOR= 'S17'")), "--column chip=");
    assertRefused(() -> read(primary(STAMP) + chip("DETECTOR= 'A'")), "DETECTOR");
    assertRefused(() -> read(primary(STAMP) + chip("EXPID   = 'MC_O_7'")), "MC_O_7");
  }

  @Test
  void anEquinoxMayBeInYears() {
    String equinox =
        "equinox: !astropy.units.Quantity {unit: !astropy.units.Unit {unit: yr}, value: %s}";
    assertThat(cones(ecsv(equinox.formatted("2000.0")))).hasSize(1);
    assertRefused(() -> cones(ecsv(equinox.formatted("1950.0"))), "equinox '1950.0'");
  }

  @Test
  void joinedFitsFilesKeepTheirOwnKeywords() throws IOException {
    assertThat(read(primary(STAMP) + CHIP + primary(STAMP.replace("'r'", "'g'")) + CHIP))
        .extracting(each -> each.stamp.band())
        .containsExactly(Band.R, Band.G);
  }

  @ParameterizedTest
  @CsvSource(
      quoteCharacter = '`',
      value = {
        "MJD-AVG = 61102.5, '61102.5'",
        "FILTER  = 'g', 'FILTER' is given twice",
        "TIMESYS = 'UTC', both 'TAI' and 'UTC'",
        "EQUINOX = 1950|EQUINOX = 2000, equinox '1950'",
        "EQUINOX = 2000|EQUINOX = 1950, equinox '1950'",
        "CCDNUM  = 1|CCDNUM  = 2, 'CCDNUM' is given twice"
      })
  void keywordsThatDisagreeAreRefused(String more, String cause) {
    assertRefused(() -> read(primary(STAMP + "|" + more) + CHIP), cause);
    assertRefused(() -> read(primary("") + chip(STAMP + "|" + more)), cause);
  }

  @Test
  void keywordsMayBeRepeatedIfTheyAgreeOrAreNotUsed() throws IOException {
    String more = "|MJD-AVG = 6.140925E4|FILTER  = 'r'|GAIN    = 1|GAIN    = 2";
    List<Read> plain = read(primary(STAMP) + CHIP);
    assertThat(read(primary(STAMP + more) + CHIP)).isEqualTo(plain);
    assertThat(read(primary(STAMP + "|HIERARCH filterName = 'r'") + CHIP)).isEqualTo(plain);
    assertThat(read(primary(STAMP.replace("'r'", "'g'")) + chip(STAMP))).isEqualTo(plain);
    assertRefused(() -> read(primary(STAMP) + chip("TUNIT3  = 'Jy'|TUNIT3  = 'mJy'")), "TUNIT3");
  }

  @Test
  void aStandardFitsTimeNeedsItsScale() throws IOException {
    String file = primary("MJD-AVG = 61409.25|FILTER  = 'r'") + CHIP;
    assertRefused(() -> read(file), "TIMESYS");
    assertThat(mjd(read(file, unit(Field.MJD, "TAI")))).isEqualTo(MJD);
    assertThat(mjd(read(file, unit(Field.MJD, "UTC")))).isEqualTo(FROM_UTC);
    assertThat(mjd(read(primary("MJD     = 61409.25|FILTER  = 'r'") + CHIP))).isEqualTo(MJD);
  }

  @Test
  void aRemarkOnTheTimesScaleIsHeeded() throws IOException {
    String file = "# %s\nmjd,band,ra,dec,flux,fluxErr\n61409.25,r,1,2,3,4\n";
    for (String remark : List.of("Time scale: UTC", "time system = TT", "MJD is reported in UTC")) {
      assertRefused(() -> read(file.formatted(remark)), "--unit mjd=");
    }
    for (String remark : List.of("Time scale: TAI", "Created 2027-01-05 12:00")) {
      assertThat(mjd(read(file.formatted(remark)))).as(remark).isEqualTo(MJD);
    }
  }

  @Test
  void aScaleThatWouldNotBeAppliedIsRefused() throws IOException {
    Map<Field, String> stamp = Map.of(Field.MJD, "61409.25", Field.BAND, "r");
    String file = COLUMNS + "\n1,2,3,4\n";
    assertRefused(
        () -> read(file, new Mapping(Map.of(), Map.of(Field.MJD, "UTC"), stamp)), "--unit mjd=");
    assertThat(mjd(read(file, new Mapping(Map.of(), Map.of(Field.MJD, "TAI"), stamp))))
        .isEqualTo(MJD);
  }

  @Test
  void aTimeIsInTheScaleOfItsOwnHeader() throws IOException {
    assertThat(mjd(read(primary(STAMP) + chip("TIMESYS = 'UTC'")))).isEqualTo(MJD);
  }

  @Test
  void astropysMetaInFitsIsRead() throws IOException {
    String meta =
        "HIERARCH exposureId = 501|MJD     = 61409.25|BAND    = 'r'|HIERARCH time_scale = 'utc'";
    assertThat(read(primary("") + chip(meta)).getFirst().stamp)
        .isEqualTo(new ExposureStamp(501, FROM_UTC, Band.R));
    String lost = "HIERARCH representation_type = 'spherical'|FRAME   = 'fk5'";
    assertRefused(() -> cones(primary("") + chip(lost)), "left out by Astropy");
    assertThat(cones(primary("EQUINOX = 2000") + chip(lost))).hasSize(1);
  }

  @ParameterizedTest
  @ValueSource(strings = {"RAB1950", "target_ra", "objRA", "ALPHAWIN_J2000", "GLON", "RA1"})
  void noTableWithOtherPositionsIsLeftOut(String name) {
    String first = primary(STAMP) + CHIP;
    assertRefused(() -> cones(first + table(name + ",y", "", 1, 2)), "table 2");
    assertThat(cones(first + table(name + ",y", ""))).hasSize(1);
  }

  @Test
  void aFurtherTableIsLeftOutOnlyIfItCannotHoldAPlace() throws IOException {
    String first = primary(STAMP) + CHIP;
    String unclear = first + table("a,b,c", "", 1e6, 1e6, 0, 210.5, -30.25, 1e6);
    assertRefused(() -> cones(unclear), "table 2");
    assertRefused(() -> read(unclear), "--skip-other-tables");
    assertThat(read(unclear, new Mapping(Map.of(), Map.of(), Map.of(), true))).hasSize(1);
    for (String other :
        List.of(
            table("a,b,c", "", 1.5, 400.5, 1e6),
            table("a,b,c", "", 100.5, 200.5, 300.5),
            table("a,b,c", "TUNIT1  = 'mag'|TUNIT2  = 'arcsec'", 1, 2, 3),
            table("a,b,c", "TUCD1   = 'stat.rank'|TUCD2   = 'pos.angDistance'", 1, 2, 3))) {
      assertThat(cones(first + other)).hasSize(1);
      assertThat(read(first + other)).hasSize(1);
    }
  }

  @Test
  void integersMayBeAPlaceUnlessTheyAreNamedAsCountsOrNumberTheRows() {
    String table =
        "<TABLE><FIELD name='%s' datatype='int'/><FIELD name='%s' datatype='int' %s/>"
            + "<DATA><TABLEDATA><TR><TD>%s</TD><TD>30</TD></TR></TABLEDATA></DATA></TABLE>";
    String file =
        "<VOTABLE><RESOURCE>" + table.formatted("ra", "dec", "", 9) + "%s</RESOURCE></VOTABLE>";
    for (String unclear :
        List.of(
            table.formatted("col1", "col2", "", 210),
            table.formatted("x", "north", "unit='deg'", 210))) {
      assertRefused(() -> cones(file.formatted(unclear)), "table 2");
    }
    for (String other :
        List.of(
            table.formatted("ccd", "nSources", "", 21),
            table.formatted("recno", "Ref", "", 21),
            table.formatted("a", "b", "", 1),
            table.formatted("a", "b", "", 400))) {
      assertThat(cones(file.formatted(other))).hasSize(1);
    }
  }

  @Test
  void aUnitIsFoundHoweverItIsJoinedToAName() throws IOException {
    for (String name : List.of("flux_micro_jansky", "fluxInMicroJy", "apfluxuJy")) {
      assertThat(named(Field.FLUX, name).flux()).as(name).isEqualTo(5000);
    }
    Map<String, Float> units =
        Map.of("nJy", 5f, "uJy", 5e3f, "microJy", 5e3f, "mJy", 5e6f, "Jy", 5e9f);
    for (String word :
        List.of(
            "peak",
            "mean",
            "kron",
            "sum",
            "forcedFluxMean",
            "ap3",
            "myAperture",
            "flxerror",
            "fluxIn")) {
      for (Map.Entry<String, Float> unit : units.entrySet()) {
        String name = word + unit.getKey();
        assertThat(named(Field.FLUX, name).flux()).as(name).isEqualTo(unit.getValue());
      }
    }
    for (String name : List.of("brightnessuJy", "whatevermicrojansky", "fluxmuJy")) {
      assertThat(named(Field.FLUX, name).flux()).as(name).isEqualTo(5000);
    }
    for (String name : List.of("gaussianJy", "beamJy", "fnuJy", "fluxkJy")) {
      assertRefused(() -> named(Field.FLUX, name), "not a known unit");
    }
    assertThat(named(Field.RA, "meanrahours").ra()).isEqualTo(15);
    assertRefused(() -> named(Field.FLUX, "apercounts"), "'counts'");
  }

  @Test
  void coverageDoesNotHideATableThatIsNotRead() {
    String file = primary(STAMP) + table("limitFlux", "") + table("raStack,decStack", "", 1, 2);
    assertRefused(() -> read(file), "table 2");
  }

  @Test
  void theObjectsInAstropysMetaAreRead() throws IOException {
    String equinox = "equinox: !astropy.time.Time {jd1: %s, jd2: %s, scale: tt}, frame: fk5";
    assertRefused(() -> cones(ecsv(equinox.formatted(2442414.0, -0.25))), "equinox 'J1975.0'");
    assertThat(cones(ecsv(equinox.formatted(2451545.0, 0.0)))).hasSize(1);
    assertRefused(() -> cones(ecsv("keywords: {EQUINOX: {value: 1950}}")), "equinox '1950'");
    String time = "band: r, mjd: !astropy.time.Time {jd1: 2461410.0, jd2: -0.25, scale: utc}";
    assertThat(mjd(read(ecsv(time)))).isEqualTo(FROM_UTC);
  }

  @ParameterizedTest
  @ValueSource(strings = {"cirs", "tete", "gcrs", "hcrs", "precessedgeocentric", "supergalactic"})
  void astropysOtherFramesAreRefused(String frame) {
    assertRefused(() -> cones(ecsv("frame: " + frame)), "in the frame '" + frame);
    assertRefused(() -> cones(primary("") + chip("FRAME   = '" + frame + "'")), frame);
    assertThat(cones(ecsv("frame: science"))).hasSize(1);
  }

  @Test
  void aVoTablesOuterParametersAreRead() throws IOException {
    String file =
        """
        <VOTABLE><PARAM name='exposureId' value='501'/><PARAM name='band' value='g'/>
        <RESOURCE><PARAM name='mjd' value='61409.25'/><PARAM name='band' value='r'/>
        <RESOURCE><PARAM name='visit' value='9'/></RESOURCE>
        <RESOURCE><GROUP><PARAM name='timesys' value='UTC'/></GROUP><TABLE>@
        <FIELD name='ra'/><FIELD name='dec'/><FIELD name='flux'/><FIELD name='fluxErr'/>
        <DATA><TABLEDATA><TR><TD>1</TD><TD>2</TD><TD>5</TD><TD>1</TD></TR></TABLEDATA></DATA>
        </TABLE></RESOURCE></RESOURCE></VOTABLE>
        """;
    assertThat(read(file).getFirst().stamp).isEqualTo(new ExposureStamp(501, FROM_UTC, Band.R));
    String twice = "<PARAM name='band' value='i'/><PARAM name='band' value='z'/>";
    assertRefused(() -> read(file.replace("@", twice)), "given twice");
  }

  @Test
  void aNameInAVoTableIsNoNumber() {
    assertThat(
            cones(
                """
                <VOTABLE><RESOURCE><TABLE><FIELD name='name' datatype='char' arraysize='*'/>
                <FIELD name='ra' datatype='int'/><FIELD name='dec' datatype='int'/><DATA><TABLEDATA>
                <TR><TD>0x1F</TD><TD>0x1F</TD><TD>2</TD></TR></TABLEDATA></DATA></TABLE></RESOURCE></VOTABLE>
                """))
        .containsExactly("31.0 2.0 0x1F");
  }

  @Test
  void aJoinedTableGivesOneCataloguesPositionOrIsRefused() {
    List<String> pairs =
        new ArrayList<>(
            List.of(
                ("ra,dec ra,decl RA,DEC RA,Dec RA,DE RAJ2000,DEJ2000 _RAJ2000,_DEJ2000 _RA,_DE"
                        + " RA_ICRS,DE_ICRS RAdeg,DEdeg ra_deg,dec_deg coord_ra,coord_dec"
                        + " ALPHA_J2000,DELTA_J2000 raMean,decMean _RA.icrs,_DE.icrs RAJ2000,Dec")
                    .split(" ", -1)));
    Random random = new Random(1);
    int read = 0;
    for (int trial = 0; trial < 1000; trial++) {
      Collections.shuffle(pairs, random);
      List<String> names = new ArrayList<>();
      for (String name : String.join(",x,", pairs.subList(0, 2)).split(",", -1)) {
        names.add(names.contains(name) ? name + "_right" : name);
      }
      try {
        assertThat(cones(String.join(",", names) + "\n1,1,0,2,2\n").getFirst())
            .as("%s", names)
            .isIn("1.0 1.0 ", "2.0 2.0 ");
        read++;
      } catch (BadInput refused) {
        assertThat(refused).as("%s", names).hasMessageContaining("column");
      }
    }
    assertThat(read).isGreaterThan(500);
  }

  @Test
  void namingOneColumnOfAPairDoesNotMixTwoPairs() throws IOException {
    String file = "mjd,band,ra,dec,ra_2,dec_2,flux,fluxErr\n61409,r,1,2,3,4,5,6\n";
    assertRefused(() -> read(file, columns(Map.of(Field.RA, "ra_2"))), "'dec_2'");
    assertThat(read(file, columns(Map.of(Field.RA, "ra_2", Field.DEC, "dec"))).getFirst().row.dec())
        .isEqualTo(2);
    assertRefused(
        () -> read("mjd,band,ra,dec,flux,psfFlux,psfFluxErr\n61409,r,1,2,3,4,5\n"), "'psfFlux'");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "_RAJ2000,_DEJ2000,RA_ICRS,DE_ICRS",
        "_RAJ2000,_DEJ2000,_RA,_DE",
        "RA_ICRS,DE_ICRS,RAJ2000,DEJ2000",
        "RAJ2000,DEJ2000,_RA.icrs,_DE.icrs",
        "_RA.icrs,_DE.icrs,x,y",
        "RAdeg,DEdeg,x,y"
      })
  void viziersPositionsHaveAnOrder(String header) {
    assertThat(cones(header + "\n1,2,3,4\n")).containsExactly("1.0 2.0 ");
  }

  @ParameterizedTest
  @CsvSource({
    "FLUX, psfMag, 'mag'",
    "FLUX, magpsf, 'mag'",
    "FLUX, Gmag, 'mag'",
    "FLUX_ERR, MAGERR_AUTO, 'mag'",
    "FLUX, fluxAdu, 'adu'",
    "FLUX, flux_MJy, 'MJy'",
    "RA, RA1950, equinox",
    "RA, ra_fk4, frame",
    "RA, raApparent, frame"
  })
  void aWordInANameIsRefusedHoweverItIsJoined(Field field, String name, String cause) {
    assertRefused(() -> named(field, name), cause);
  }

  @ParameterizedTest
  @CsvSource({
    "RA, ra_h, 15, 5, 1",
    "RA, raHr, 15, 5, 1",
    "RA, RA_HOUR, 15, 5, 1",
    "FLUX, psfFluxuJy, 1, 5e3, 1e3",
    "FLUX, mJyPsf, 1, 5e6, 1e6",
    "FLUX, fluxNmgy, 1, 18155, 3631",
    "FLUX, imageFlux, 1, 5, 1",
    "FLUX_ERR, sigmaGauss, 1, 5, 1",
    "FLUX_ERR, dnJy, 1, 5, 1"
  })
  void aWordInANameIsUsedHoweverItIsJoined(
      Field field, String name, double ra, float flux, float fluxErr) throws IOException {
    Detection row = named(field, name);
    assertThat(row.ra()).isCloseTo(ra, within(1e-12));
    assertThat(List.of(row.flux(), row.fluxErr())).containsExactly(flux, fluxErr);
  }

  @Test
  void aRangeThatPandasKeepsAsItsIndexIsAColumn() throws IOException {
    assertThat(read(ConversionTest.DECLARED.resolve("range-index.parquet"), Mapping.NONE))
        .extracting(each -> each.row.source())
        .containsExactly(101, 103, 105);
    assertRefused(
        () -> read(ConversionTest.DECLARED.resolve("stale-index.parquet"), Mapping.NONE), "index");
  }

  @Test
  void viziersTextHoldsSeveralTables() {
    String file =
        """
        #
        #Table\tfirst:
        #Column\t_RAJ2000\t(F8.4)\tRight ascension
        _RAJ2000\t_DEJ2000\tName
        deg\tdeg\t\s
        ---\t---\t---
        1\t2\tA

        #Table\tnone:
        #Name: none

        #Table\trefs:
        Ref\tNote
        \t
        ---\t---
        1\ta remark

        #Table\tsecond:
        Name\tRA_ICRS\tDE_ICRS
        \tdeg\tdeg
        ---\t---\t---
        B\t3\t4
        """;
    assertThat(cones(file)).containsExactly("1.0 2.0 A", "3.0 4.0 B");
    assertRefused(() -> cones(file + "C\tx\t4\n"), "line 23");
    assertRefused(() -> cones(file.replace("_ICRS", "B1950")), "table 3");
  }

  @Test
  void aUnitThatLooksLikeANumberIsNoRow() {
    assertThat(cones("ra\tdec\tP\tdP\ndeg\tdeg\t0.01s\t10-15\n---\t---\t---\t---\n1\t2\t3\t4\n"))
        .containsExactly("1.0 2.0 ");
  }

  private static String chip(String cards) {
    return table(COLUMNS, cards, 1, 2, 5, 1);
  }

  private static String ecsv(String meta) {
    return """
    # %%ECSV 1.0
    # ---
    # datatype: [{name: ra}, {name: dec}, {name: flux}, {name: fluxErr}]
    # meta: {%s}
    ra dec flux fluxErr
    1 2 5 1
    """
        .formatted(meta);
  }

  private Detection named(Field field, String name) throws IOException {
    String header = (COLUMNS + ",mjd,band").replaceFirst(field.label(), name);
    return read(header + "\n1,2,5,1,61409,r\n", columns(Map.of(field, name))).getFirst().row;
  }

  private static Mapping columns(Map<Field, String> names) {
    return new Mapping(names, Map.of(), Map.of());
  }

  private static Mapping unit(Field field, String unit) {
    return new Mapping(Map.of(), Map.of(field, unit), Map.of());
  }

  private static double mjd(List<Read> rows) {
    return rows.getFirst().stamp.mjd();
  }

  private static void assertRefused(ThrowingCallable reading, String cause) {
    assertThatThrownBy(reading).isInstanceOf(BadInput.class).hasMessageContaining(cause);
  }

  private static List<String> cones(String file) {
    List<String> cones = new ArrayList<>();
    WatchlistReader.read(
        file.getBytes(ISO_8859_1),
        OptionalDouble.of(1),
        true,
        1000,
        (ra, dec, _, name) -> cones.add(ra + " " + dec + " " + name));
    return cones;
  }

  private List<Read> read(String file) throws IOException {
    return read(file, Mapping.NONE);
  }

  private List<Read> read(String file, Mapping mapping) throws IOException {
    return read(Files.writeString(dir.resolve("table"), file, ISO_8859_1), mapping);
  }

  static List<Read> read(Path file, Mapping mapping) throws IOException {
    List<Read> rows = new ArrayList<>();
    TableFile.read(
        file,
        mapping,
        (_, table) -> {
          Binding binding = Binding.ofFile(table, mapping, Map.of());
          binding.checkStamped();
          DetectionReader reader = new DetectionReader(binding, OptionalInt.empty());
          table.scan(
              binding.newRow(), row -> rows.add(new Read(reader.stamp(row), reader.read(row))));
        });
    return rows;
  }
}
