package skytile.table.input;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.within;

import com.sun.management.ThreadMXBean;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.lang.management.ManagementFactory;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import java.util.Locale;
import java.util.OptionalDouble;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.zip.GZIPOutputStream;
import org.apache.parquet.column.Encoding;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.FieldSource;
import org.junit.jupiter.params.provider.ValueSource;
import skytile.table.Fuzz;
import skytile.table.ReadBudget;
import skytile.table.parquet.ParquetPageCheck;
import skytile.world.BadInput;

class WatchlistReaderTest {
  static final List<String> FILES =
      List.of(
          "cones-dictionary.parquet",
          "cones-lz4.parquet",
          "cones-delta.parquet",
          "cones.fits",
          "cones.vot",
          "cones.tbl");

  private static final double DEFAULT_RADIUS = 2.5;

  private record Cone(double ra, double dec, double radius) {}

  @ParameterizedTest
  @FieldSource("FILES")
  void everyFormatGivesTheSameConesGzippedOrNot(String file) throws IOException {
    List<Cone> expected =
        IntStream.range(0, 200)
            .mapToObj(n -> new Cone(n / 4.0, -n / 8.0, n % 7 == 0 ? DEFAULT_RADIUS : n))
            .toList();
    assertThat(read(bytes(file))).isEqualTo(expected);
    assertThat(read(gzip(bytes(file)))).isEqualTo(expected);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          ra,dec,radius [arcmin]   | 150,2,1                     | 150 | 2    | 60
          ra [h],dec,radius_deg    | 10,2,0.5                    | 150 | 2    | 1800
          ra,dec,radius_degrees    | 150,2,0.5                   | 150 | 2    | 1800
          ra,dec,Radius Arcminutes | 150,2,3                     | 150 | 2    | 180
          ra,dec,radius_arc_minutes | 150,2,3                    | 150 | 2    | 180
          ra,dec,radiusArcMin      | 150,2,3                     | 150 | 2    | 180
          ra,dec,radiusarcmins     | 150,2,3                     | 150 | 2    | 180
          ra,dec,radiusArcseconds  | 150,2,7                     | 150 | 2    | 7
          RA (J2000),Dec (J2000)   | 10:00:00.0,-00:30:00        | 150 | -0.5 | 2.5
          ra [h:m:s],dec [d:m:s]   | 10 00 00,+02 15 00          | 150 | 2.25 | 2.5
          ra [deg],dec [deg]       | 10h00m00s,−2°15′00″         | 150 | -2.25 | 2.5
          ra,dec                   | 150d30m,02:07.5             | 150.5 | 2.125 | 2.5
          """)
  void anglesAreReadAsPeopleWriteThem(
      String header, String row, double ra, double dec, double radius) {
    Cone cone = read(header + "\n" + row).getFirst();
    assertThat(new double[] {cone.ra, cone.dec, cone.radius})
        .containsExactly(new double[] {ra, dec, radius}, within(1e-12));
  }

  @Test
  void noRowVanishesBecauseItsNameBeginsAsACommentDoes() {
    for (String separator : List.of(",", ";", "\t", "|", " ", "   ")) {
      for (String row : List.of("#1,10,2,x", "#1,10,2,x,", "#M31,\"10\",-2,\"a,b\"", "#,.5,+2,x")) {
        String text = ("name,ra,dec,note\n" + row + "\nB,11,3,y").replace(",", separator);
        assertThatThrownBy(() -> read(text)).as(text).hasMessageContaining("a comment or a row");
      }
    }
    assertThat(read("name ra dec\n# from Simbad\n# A 10 2\n\"#1\" 11 3")).hasSize(1);
  }

  @Test
  void aNameInAnotherEncodingIsRefusedIfItIsUsed() {
    byte[] file = "name,ra,dec\n\u00b5 Cep,10,2\n".getBytes(ISO_8859_1);
    assertThat(read(file)).hasSize(1);
    assertThatThrownBy(
            () -> WatchlistReader.read(file, OptionalDouble.of(1), true, 9, (_, _, _, _) -> {}))
        .hasMessageContainingAll("row 1 (line 2), column name", "UTF-8");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "#RESOURCE=x\n\n_RAJ2000|_DEJ2000|Name\ndeg|deg| \n-----|-----|---\n150.0|-02.5|A\n",
        "RAJ2000\tDEJ2000\n\"h:m:s\"\t\"d:m:s\"\n-----\t-----\n10 00 00\t-02 30 00\n",
        "ra;dec\nh;deg\n---;---\n10;-2.5\n",
        " ra   dec\n----- -----\n150.0  -2.5\n",
        "_RAJ2000,_DEJ2000,RAJ2000,DEJ2000\n150,-2.5,10 00 00.1,-02 30 01\n",
        "RA,Dec,_RAJ2000,_DEJ2000,RAJ2000,DEJ2000\n150,-2.5,1,1,2,2\n",
        "\"ra\",\"declination\"\n\"150\",\"-2.5\"\n"
      })
  void aCatalogsExportIsRead(String text) {
    assertThat(read(text)).containsExactly(new Cone(150, -2.5, DEFAULT_RADIUS));
  }

  @Test
  void aRowAboveDashesIsNotTakenForUnits() {
    assertThatThrownBy(() -> read("ra,dec\n10,2\n---,---\n11,3")).hasMessageContaining("row 2");
  }

  @Test
  void sexagesimalTextGivesBackItsAngle() {
    SplittableRandom random = new SplittableRandom(1);
    for (int trial = 0; trial < 500; trial++) {
      int ra = random.nextInt(24 * 360_000);
      int dec = random.nextInt(-90 * 360_000, 90 * 360_000) >> random.nextInt(12);
      Cone cone =
          read("ra,dec\n" + sixtieths(ra) + "," + (dec < 0 ? "-" : "+") + sixtieths(Math.abs(dec)))
              .getFirst();
      assertThat(cone.ra).isCloseTo(ra / 24_000.0, within(1e-12));
      assertThat(cone.dec).isCloseTo(dec / 360_000.0, within(1e-12));
    }
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          ra,dec                | 150:00:00,2 | column ra: '150:00:00' is out of range
          ra,dec                | 1,02:61:00  | column dec: '02:61:00' is out of range
          ra,dec                | 1,2h00m     | out of range
          ra [deg],dec          | 10:00:00,2  | ambiguous
          ra,dec                | M31,2       | is not an angle
          ra,dec,radius [pix]   | 1,2,3       | is in 'pix'
          RA (B1950),dec        | 1,2         | equinox 'B1950'
          """)
  void whatIsUnclearIsRefused(String header, String row, String cause) {
    assertThatThrownBy(() -> read(header + "\n" + row))
        .isInstanceOf(BadInput.class)
        .hasMessageContaining(cause);
  }

  @Test
  void positionsThatAreSplitOverColumnsAreRefusedUnderAnyNames() {
    SplittableRandom random = new SplittableRandom(1);
    for (String header :
        List.of(
            "RA (h),m,s,Dec (deg),m,s",
            "RA,,,Dec,,x",
            "ra,ra_m,ra_s,dec,dec_m,dec_s",
            "ra,a,b,dec,c,d",
            "ra,dec,RAm,DEm,RAs,DEs",
            "ra,x,y,dec,arcmin,arcsec")) {
      StringBuilder whole = new StringBuilder(header);
      StringBuilder decimal = new StringBuilder(header);
      for (int row = random.nextInt(5); row >= 0; row--) {
        List<String> cells = random.ints(6, 1, 24).mapToObj(Integer::toString).toList();
        whole.append('\n').append(String.join(",", cells));
        decimal.append('\n').append(String.join(".25,", cells));
      }
      assertThatThrownBy(() -> read(whole.toString())).as(header).hasMessageContaining("go on in");
      assertThat(read(decimal.toString())).as(header).isNotEmpty();
    }
    assertThatThrownBy(() -> read("ra,sign,dec\n150.5,-,2.5\n")).hasMessageContaining("'sign'");
    assertThat(read("ra,sign,dec\n150.5,-,-2.5\n")).hasSize(1);
  }

  @Test
  void aDecimalRaThatMayBeInHoursBesideSexagesimalAnglesNeedsItsUnit() {
    for (String rows :
        List.of("10.5,+02:30:00", "150,2\n10.5,+02:30:00", "05:00:00,+02:30:00\n10.5,2.5")) {
      assertThatThrownBy(() -> read("ra,dec\n" + rows)).hasMessageContaining("ra[deg]");
      assertThat(read("ra[h],dec\n" + rows).getLast()).isEqualTo(new Cone(157.5, 2.5, 2.5));
    }
    assertThat(read("ra,dec\n150.5,+02:30:00\n10:00:00,2\n10.5,2")).hasSize(3);
  }

  @Test
  void positionsAreFoundByABrokersNamesOrTheirUcds() {
    String field = "<FIELD name='%s' datatype='double' ucd='%s'/>";
    for (String file :
        List.of(
            "meanra,meandec\n150,2",
            "decmean,ramean\n2,150",
            "i:ra,i:dec\n150,2",
            "raMean,decMean,RAJ2000,DEJ2000\n1,1,150,2",
            "<VOTABLE><RESOURCE><TABLE>"
                + field.formatted("x", "pos.eq.ra")
                + field.formatted("y", "pos.eq.dec;meta.main")
                + field.formatted("z", "POS_EQ_RA_MAIN")
                + "<DATA><TABLEDATA><TR><TD>1</TD><TD>2</TD><TD>150</TD></TR></TABLEDATA></DATA>"
                + "</TABLE></RESOURCE></VOTABLE>",
            """
            # %ECSV 1.0
            # ---
            # datatype:
            # - {name: b, meta: {ucd: pos.eq.dec}}
            # - {name: e, meta: {ucd: stat.error;pos.eq.ra}}
            # - {name: a, meta: {ucd: pos.eq.ra}}
            b e a
            2 1 150
            """)) {
      assertThat(read(file)).as(file).containsExactly(new Cone(150, 2, DEFAULT_RADIUS));
    }
  }

  @Test
  void theUserMayNameColumnsAndStateUnits() {
    byte[] file = "Targets\nid;x;host dec;r;ra\nA;10.5;2.5;3;0\n".getBytes(UTF_8);
    List<String> cones = new ArrayList<>();
    WatchlistReader.read(
        file,
        WatchlistReader.mapping("ra=x,dec=host dec,radius=r,name=id", "ra=h,ICRS,radius=arcmin"),
        OptionalDouble.empty(),
        true,
        9,
        (ra, dec, radius, name) -> cones.add(ra + " " + dec + " " + radius + " " + name));
    assertThat(cones).containsExactly("157.5 2.5 180.0 A");
  }

  @Test
  void aVoTableMayHoldItsRowsAsFits() throws IOException {
    String table =
        """
        <VOTABLE><RESOURCE><TABLE><FIELD name="ra" datatype="double"/><FIELD name="dec" datatype="double"/>
        <FIELD name="radius" datatype="short"/>
        <DATA><FITS><STREAM encoding="base64">%s</STREAM></FITS></DATA></TABLE></RESOURCE></VOTABLE>
        """;
    byte[] fits = bytes("cones.fits");
    assertThat(read(table.replace("%s", Base64.getMimeEncoder().encodeToString(fits))))
        .isEqualTo(read(fits));
    byte[] variable = new String(fits, ISO_8859_1).replace("'D  ", "'PA ").getBytes(ISO_8859_1);
    assertThatThrownBy(
            () -> read(table.replace("%s", Base64.getEncoder().encodeToString(variable))))
        .hasMessageContaining("holds 'arrays'");
  }

  @Test
  void aRadiusIsNeverMadeUp() {
    assertThatThrownBy(
            () ->
                WatchlistReader.read(
                    "ra,dec\n1,2".getBytes(UTF_8),
                    OptionalDouble.empty(),
                    false,
                    1_000_000,
                    (_, _, _, _) -> {}))
        .hasMessageContaining("give a default radius");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "cones-dictionary.parquet",
        "cones-lz4.parquet",
        "cones-delta.parquet",
        "cones.fits",
        "cones.vot",
        "cones.tbl",
        "vo.parquet",
        "arrow-units.parquet",
        "ascii.fits",
        "skycoord-fk5.ecsv"
      })
  void aDamagedFileNeverCrashesOrTakesMuchMemory(String file) throws IOException {
    ThreadMXBean threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
    read(bytes(file));
    Fuzz.run(
        bytes(file),
        400,
        damaged -> {
          long before = threads.getCurrentThreadAllocatedBytes();
          try {
            read(damaged);
          } finally {
            assertThat(threads.getCurrentThreadAllocatedBytes() - before)
                .isLessThan(ReadBudget.WATCHLIST_BYTES);
          }
        });
  }

  @Test
  void whatUnpacksOrParsesToTooMuchIsRefused() throws IOException {
    for (String file :
        List.of(
            new String(gzip(new byte[65 << 20]), ISO_8859_1),
            "<VOTABLE>" + "<a/>".repeat(1 << 20) + "</VOTABLE>",
            "<VOTABLE>" + "<TABLE/>".repeat(1000) + "</VOTABLE>",
            "<VOTABLE><!--" + "x".repeat(2 << 20) + "--></VOTABLE>",
            "%-80s".formatted("SIMPLE  =                    T").repeat(36 * 2000),
            "PAR1" + "\0".repeat(5 << 20) + "\0\0@\0PAR1")) {
      assertThatThrownBy(() -> read(file.getBytes(ISO_8859_1)))
          .isInstanceOf(BadInput.TooLarge.class);
    }
    assertThatThrownBy(() -> read(gzip(gzip(bytes("cones.fits"))))).hasMessageContaining("twice");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      value = {
        "TFIELDS =                    3 | TFIELDS =           2000000000",
        "NAXIS1  =                   18 | NAXIS1  =                    0",
        "NAXIS2  =                  200 | NAXIS2  =           2000000000",
        "`TFORM1  = 'D       '  `       | TFORM1  = '999999999A'",
        "TNULL3  =                16959 | TZERO3  = '1e999999999'"
      })
  void sizesInAFitsHeaderAreHeldAgainstTheBytes(String card, String changed) throws IOException {
    String file = new String(bytes("cones.fits"), ISO_8859_1);
    assertThat(file).contains(card);
    String padded = String.format("%-" + card.length() + "s", changed);
    assertThatThrownBy(() -> read(file.replace(card, padded).getBytes(ISO_8859_1)))
        .isInstanceOf(BadInput.class)
        .hasMessageContaining("the FITS");
  }

  @Test
  void countsInAParquetPageAreHeldAgainstItsValues() {
    ParquetPageCheck check = new ParquetPageCheck(100, 1, ReadBudget.unlimited());
    byte[] hugeRun = {1, -1, -1, -1, 127};
    byte[] hugeCount = {-128, 1, 4, -1, -1, -1, 127};
    assertThatThrownBy(() -> check.values(Encoding.RLE_DICTIONARY, ByteBuffer.wrap(hugeRun)))
        .hasMessageContaining("declares more");
    assertThatThrownBy(() -> check.values(Encoding.DELTA_BINARY_PACKED, ByteBuffer.wrap(hugeCount)))
        .hasMessageContaining("declares more");
  }

  private static String sixtieths(int hundredths) {
    return String.format(
        Locale.ROOT,
        "%02d:%02d:%05.2f",
        hundredths / 360_000,
        hundredths / 6000 % 60,
        hundredths % 6000 / 100.0);
  }

  private static byte[] bytes(String file) throws IOException {
    return Files.readAllBytes(ConversionTest.DECLARED.resolve(file));
  }

  private static byte[] gzip(byte[] bytes) throws IOException {
    ByteArrayOutputStream packed = new ByteArrayOutputStream();
    try (OutputStream out = new GZIPOutputStream(packed)) {
      out.write(bytes);
    }
    return packed.toByteArray();
  }

  private static List<Cone> read(String text) {
    return read(text.getBytes(UTF_8));
  }

  private static List<Cone> read(byte[] file) {
    List<Cone> cones = new ArrayList<>();
    WatchlistReader.read(
        file,
        OptionalDouble.of(DEFAULT_RADIUS),
        false,
        1_000_000,
        (ra, dec, radius, _) -> cones.add(new Cone(ra, dec, radius)));
    return cones;
  }
}
