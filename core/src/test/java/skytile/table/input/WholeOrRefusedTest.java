package skytile.table.input;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.OptionalDouble;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.zip.GZIPOutputStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import skytile.table.FitsText;
import skytile.table.Mapping;
import skytile.table.ReadBudget;
import skytile.table.Table;
import skytile.table.fits.FitsFile;
import skytile.world.BadInput;

/** A reader gives every row that was written, or refuses the file. */
class WholeOrRefusedTest {
  @Test
  void joinedFilesUnderOneCommentedHeaderKeepAllTheirRows() {
    assertThat(ras("# ra dec\n1 2\n3 4\n# ra dec\n5 6\n# ra dec\n")).containsExactly(1.0, 3.0, 5.0);
    assertThat(ras("# id,ra,dec\n7,1,2\n# id,ra,dec\n8,3,4\n")).containsExactly(1.0, 3.0);
    assertRefused("# id,ra,dec\n7,1,2\n#8,3,4\n", "a comment or a row");
    assertRefused("# ra dec\n1 2\n# dec ra\n5 6\n", "another way");
    assertRefused("1,2\nra,dec\n3,4\n", "line 1 looks like a row");
    assertRefused("1 2\n# ra dec\n3 4\n", "line 1 looks like a row");
  }

  @Test
  void aLaterHeaderInAnotherFormIsNotPassedOver() {
    for (String later :
        List.of(
            "# dec,ra",
            "# Columns: dec ra",
            "# ra [rad] dec [rad]",
            "# DEC,RA",
            "# ra (rad) dec (rad)",
            "# DEJ2000;RAJ2000",
            "# glon glat",
            "# l b",
            "# 1 dec 2 ra")) {
      assertRefused("# ra dec\n1 2\n" + later + "\n5 6\n", "another way");
    }
    assertThat(ras("# ra dec\n1 2\n# the dec and ra below are new\n5 6\n")).hasSize(2);
    assertThat(ras("ra,dec\n1,2\n# RA (deg), Dec (J2000)\n5,6\n")).hasSize(2);
  }

  @Test
  void aRemarkMayMentionAPosition() {
    for (String remark :
        List.of(
            "ra=10.5 dec=20.1",
            "ra (right ascension), dec (declination)",
            "ra dec (J2000)",
            "observed Dec 5, RA drifted",
            "dec > 0, ra > 180",
            "high dec, low flux",
            "Magellanic Clouds, magnetars")) {
      String file = "name ra dec\n# %1$s\na 1 2\n# %1$s\nb 3 4\n".formatted(remark);
      assertThat(ras(file)).as(remark).containsExactly(1.0, 3.0);
    }
    assertThat(ras("# ra [deg],dec [deg]\n# ra,dec\n1,2\n")).containsExactly(1.0);
    assertRefused("ra dec name\n1 2 a\n# Columns: dec x ra\n3 b 4\n", "another way");
  }

  @Test
  void onlyDistinctCommentsThatNameColumnsHaveALimit() {
    assertThat(ras("ra,dec\n1,2\n" + "# ra,dec\n".repeat(400_000))).hasSize(1);
    StringBuilder plain = new StringBuilder("ra,dec\n1,2\n");
    IntStream.range(0, 3000).forEach(n -> plain.append("# " + n + " seen".repeat(200) + "\n"));
    assertThat(ras(plain.toString())).hasSize(1);
    assertRefused(plain.toString().replace("# ", "# ra and dec of "), "limit of 2 MiB");
  }

  @Test
  void rowsBelowASecondTablesCommentAreNotTakenForItsHeader() {
    String first = "#\n#Table\tone\nra\tdec\n1.5\t2.5\n#Table\ttwo\n";
    assertThat(ras(first + "3.5\t4.5\n5.5\t6.5\n")).containsExactly(1.5, 3.5, 5.5);
    assertThat(ras(first + "3\t4\n5\t6\n")).containsExactly(1.5, 3.0, 5.0);
    assertRefused(first + "3\t4\n---\t---\n5\t6\n", "line 7");
    assertRefused(first + "Ref\n---\n" + "a\n".repeat(70_000) + "\0\0", "zero byte");
  }

  @Test
  void aRowOfTotalsIsNoCone() {
    String rows = "label,ra,dec\na,10.5,-2\nb,20.25,7\n";
    for (String label : List.of("Total", "TOTAL:", "Grand Total", "Sum")) {
      assertRefused(rows + label + ",30.75,5\n", "totals");
      assertRefused(rows.replace("label", "name") + label + ",30.75,5\n", "totals");
    }
    assertThat(ras(rows + "Total,31,5\n")).hasSize(3);
    assertThat(ras(rows + "c,30.75,5\n")).hasSize(3);
  }

  @Test
  void aFurtherTableWithPositionsUnderAnyNamesIsRefused() {
    assertRefused(fits("") + FitsText.table("col1,col2", "", 3, 4), "table 2");
  }

  @Test
  void noRunOfZerosIsPassedOver() {
    Random random = new Random(1);
    StringBuilder table = new StringBuilder("ra,dec,note\n");
    random.doubles(300, 1, 80).forEach(at -> table.append(at + "," + at + ",\"a\"\n# b\n"));
    for (int trial = 0; trial < 300; trial++) {
      byte[] bytes = table.toString().getBytes(ISO_8859_1);
      int from = random.nextInt(20, bytes.length);
      Arrays.fill(bytes, from, Math.min(bytes.length, from + random.nextInt(1, 500)), (byte) 0);
      assertThatThrownBy(() -> ras(bytes)).isInstanceOf(BadInput.class);
    }
  }

  @Test
  void strayQuotesSwallowNoRowButANoteMayHaveTwoLines() {
    assertRefused("ra\tdec\tnote\n1\t2\t\"\n3\t4\t\"\n", "further rows");
    assertThat(ras("ra,dec,note\n1,2,\"seen\ntwice, in May\"\n3,4,\n")).containsExactly(1.0, 3.0);
  }

  @Test
  void aTableWhosePositionsHaveOtherNamesIsNotLeftOut() {
    String table =
        "<TABLE><FIELD name='%s' datatype='double'/><FIELD name='%s' datatype='double'/>"
            + "<DATA><TABLEDATA><TR><TD>1</TD><TD>2</TD></TR></TABLEDATA></DATA></TABLE>";
    String first = "<VOTABLE><RESOURCE>" + table.formatted("ra", "dec");
    String end = "</RESOURCE></VOTABLE>";
    assertRefused(first + table.formatted("RAB1950", "DEB1950") + end, "table 2");
    assertThat(ras(first + table.formatted("rate", "depth' unit='mag") + end)).containsExactly(1.0);
  }

  @Test
  void aGzipFileThatIsCutInALaterMembersHeaderIsRefused(@TempDir Path dir) throws IOException {
    ByteArrayOutputStream packed = new ByteArrayOutputStream();
    try (GZIPOutputStream member = new GZIPOutputStream(packed)) {
      member.write("ra,dec\n1,2\n".getBytes(ISO_8859_1));
    }
    packed.write(packed.toByteArray(), 0, 5);
    Path file = Files.write(dir.resolve("cut.csv.gz"), packed.toByteArray());
    assertThatThrownBy(() -> TableFile.read(file, Mapping.NONE, (_, _) -> {}))
        .isInstanceOf(BadInput.class)
        .hasMessageContaining("gzip");
  }

  @Test
  void aFileThatShowsItsOwnEndIsRefusedWhereverItIsCut(@TempDir Path dir) throws IOException {
    for (String name : List.of("tabledata.vot", "binary2.vot", "millijansky.parquet")) {
      Path sound = Path.of("core/src/test/resources/skytile/table", name);
      TableFile.read(sound, Mapping.NONE, (_, _) -> {});
      byte[] whole = Files.readAllBytes(sound);
      for (int length = whole.length - 2; length > 8; length -= 61) {
        Path cut = Files.write(dir.resolve(name), Arrays.copyOf(whole, length));
        assertThatThrownBy(
                () -> TableFile.read(cut, Mapping.NONE, (_, _) -> {}),
                "%s bytes of %s",
                length,
                name)
            .isInstanceOf(BadInput.class);
      }
    }
  }

  @Test
  void parquetFilesThatWereJoinedAreRefused() throws IOException {
    List<String> files = new ArrayList<>();
    for (String name : List.of("dictionary", "lz4", "delta")) {
      Path file = ConversionTest.DECLARED.resolve("cones-" + name + ".parquet");
      files.add(Files.readString(file, ISO_8859_1));
    }
    for (String first : files) {
      for (String second : files) {
        assertRefused(first + second, "several Parquet files");
        assertRefused(first + second + first, "several Parquet files");
      }
    }
  }

  @Test
  void aFitsFileIsHeldAgainstItsSums() {
    ByteBuffer row = ByteBuffer.allocate(16).putDouble(1).putDouble(2);
    long sum = (long) row.getInt(0) + row.getInt(8);
    assertThat(ras(fits("DATASUM = '" + sum + "'"))).containsExactly(1.0);
    assertRefused(fits("DATASUM = '" + (sum + 1) + "'"), "DATASUM");
    assertRefused(fits("CHECKSUM= 'hcHjjc9ghcEghc9g'"), "CHECKSUM");
    assertRefused(fits("") + "\0".repeat(2 * 2880), "zeros");
  }

  @Test
  void aLongFitsKeyMayHaveSmallLetters() {
    byte[] file = fits("HIERARCH exposureId = 501").getBytes(ISO_8859_1);
    Table table = FitsFile.tables(MemorySegment.ofArray(file), ReadBudget.unlimited()).getFirst();
    assertThat(table.metadata().toString()).contains("EXPOSUREID", "501");
  }

  /** Of one row, with one more card. */
  private static String fits(String card) {
    byte[] data = ByteBuffer.allocate(2880).putDouble(1).putDouble(2).array();
    return header("SIMPLE  = T", "BITPIX  = 8", "NAXIS   = 0")
        + header(
            "XTENSION= 'BINTABLE'",
            "BITPIX  = 8",
            "NAXIS   = 2",
            "NAXIS1  = 16",
            "NAXIS2  = 1",
            "PCOUNT  = 0",
            "GCOUNT  = 1",
            "TFIELDS = 2",
            "TTYPE1  = 'ra'",
            "TFORM1  = 'D'",
            "TTYPE2  = 'dec'",
            "TFORM2  = 'D'",
            card)
        + new String(data, ISO_8859_1);
  }

  private static String header(String... cards) {
    StringBuilder all = new StringBuilder();
    Arrays.stream(cards).forEach(card -> all.append("%-80s".formatted(card)));
    return "%-2880s".formatted(all + "END");
  }

  private static void assertRefused(String file, String why) {
    assertThatThrownBy(() -> ras(file)).isInstanceOf(BadInput.class).hasMessageContaining(why);
  }

  private static List<Double> ras(String file) {
    return ras(file.getBytes(ISO_8859_1));
  }

  private static List<Double> ras(byte[] file) {
    List<Double> ras = new ArrayList<>();
    WatchlistReader.read(file, OptionalDouble.of(1), false, 1000, (ra, _, _, _) -> ras.add(ra));
    return ras;
  }
}
