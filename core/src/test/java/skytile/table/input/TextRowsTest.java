package skytile.table.input;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Random;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.zip.GZIPOutputStream;
import org.apache.commons.compress.compressors.gzip.ExtraField;
import org.apache.commons.compress.compressors.gzip.GzipCompressorOutputStream;
import org.apache.commons.compress.compressors.gzip.GzipParameters;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import skytile.exposure.CheckedExposure;
import skytile.exposure.Exposure;
import skytile.table.Binding;
import skytile.table.Field;
import skytile.table.Mapping;
import skytile.table.Row;
import skytile.world.BadInput;

/**
 * Whatever is done to a text table, its rows are read as they were written, or it is refused for
 * what was done. Bad rows are skipped here, so that none of the damage may pass for one.
 */
class TextRowsTest {
  private static final int SEEDS = 1500;
  private static final List<String> REMARKS =
      List.of(
          "# chip 2",
          "#",
          "",
          "# a 5\" box",
          "# ra and dec are in degrees, as is usual here",
          "# flux and fluxErr are in nJy, ra and dec in degrees",
          "# ra dec in decimal degrees",
          "# note: ra dec recomputed today",
          "# visit 7 chip 3 done",
          "# chip 3 flux recalibrated today",
          "# visit 7 band r mjd 61409.25",
          "# visit 7 band r mjd 61409.25 chip 3",
          "# sorted by dec, ra");

  /** Rows whose ra is their number, in a random layout. */
  private static final class Sheet {
    final Random random;
    final String separator;
    final String lineEnd;
    final boolean isCommented;
    final List<String> names = new ArrayList<>(List.of("ra", "dec", "flux", "fluxErr", "note"));
    final List<String> lines = new ArrayList<>();
    List<String> fluxes = List.of("5.5", "NaN", "-3");
    int rows;

    Sheet(int seed) {
      random = new Random(seed * 7919L);
      separator = oneOf(List.of(",", ";", "\t", "|", " ", "  "));
      lineEnd = oneOf(List.of("\n", "\r\n", "\r"));
      isCommented = random.nextBoolean();
      IntStream.range(0, random.nextInt(7)).forEach(n -> names.add("text" + n));
      Collections.shuffle(names, random);
    }

    <T> T oneOf(List<T> choices) {
      return choices.get(random.nextInt(choices.size()));
    }

    Sheet header() {
      lines.add((isCommented ? "# " : "") + String.join(separator, names));
      return this;
    }

    Sheet remarks() {
      IntStream.range(0, random.nextInt(3)).forEach(_ -> lines.add(oneOf(REMARKS)));
      return this;
    }

    Sheet row(String note) {
      String flux = oneOf(fluxes);
      Map<String, String> cells =
          Map.of("ra", ++rows + ".0", "dec", "-2.5", "flux", flux, "fluxErr", flux, "note", note);
      lines.add(
          names.stream()
              .map(name -> cells.getOrDefault(name, "x"))
              .collect(Collectors.joining(separator)));
      return this;
    }

    /** Puts this into any cell of text in that line, or after its last. */
    void mark(int line, String text) {
      List<String> cells = new ArrayList<>(List.of(lines.get(line).split("\\Q" + separator)));
      cells.add("");
      cells.set(
          oneOf(
              IntStream.range(0, cells.size())
                  .filter(at -> cells.get(at).matches("[xy]?"))
                  .boxed()
                  .toList()),
          text);
      lines.set(line, String.join(separator, cells));
    }

    Sheet rows(int atLeast) {
      IntStream.range(0, atLeast + random.nextInt(4)).forEach(_ -> row("y"));
      return this;
    }

    String text() {
      return String.join(lineEnd, lines) + lineEnd;
    }

    byte[] bytes() {
      return text().getBytes(UTF_8);
    }

    List<Double> written() {
      return IntStream.rangeClosed(1, rows).mapToObj(n -> (double) n).toList();
    }

    void assertWhole() {
      assertThat(uploaded(bytes())).as(text()).isEqualTo(written());
    }

    void assertRefused(String cause) {
      refused(text(), () -> uploaded(bytes()), cause);
    }
  }

  @Test
  void titlesRemarksAndRepeatsOfACommentedHeaderChangeNothing() {
    for (int seed = 0; seed < SEEDS; seed++) {
      Sheet sheet = new Sheet(seed);
      sheet.lines.add(sheet.oneOf(List.of("", "Night 12", "Field 150.1 2.2", "2027-01-07")));
      sheet.remarks().header();
      for (int file = sheet.random.nextInt(4); file >= 0; file--) {
        sheet.remarks().rows(0).remarks();
        if (sheet.isCommented) {
          sheet.header();
        }
      }
      sheet.rows(1).assertWhole();
    }
  }

  @Test
  void aRowAboveTheHeaderIsRefused() {
    for (int seed = 0; seed < SEEDS; seed++) {
      new Sheet(seed).rows(1).header().rows(0).assertRefused("looks like a row");
    }
    refused("1.5 2.5\nchip,ra,dec,flux,fluxErr\n", "line 1 looks like a row");
  }

  @Test
  void aLaterHeaderWithAnotherMeaningIsRefused() {
    for (int seed = 0; seed < SEEDS; seed++) {
      Sheet sheet = new Sheet(seed).header().rows(1);
      int flux = sheet.names.indexOf("flux");
      switch (sheet.random.nextInt(3)) {
        case 0 -> Collections.swap(sheet.names, flux, (flux + 1) % sheet.names.size());
        case 1 -> sheet.names.set(flux, "flux[mJy]");
        default -> sheet.names.set(flux, "mag");
      }
      int line = sheet.lines.size() + 1;
      sheet.header().rows(1).assertRefused("line " + line + ": it names the columns in another");
    }
  }

  @Test
  void aLaterHeaderIsRefusedInAnyFormIfItsMeaningDiffers() {
    for (int seed = 0; seed < SEEDS; seed++) {
      Sheet sheet = new Sheet(seed).header().rows(1);
      int flux = sheet.names.indexOf("flux");
      List<String> names = new ArrayList<>(sheet.names);
      boolean differs = sheet.random.nextInt(3) > 0;
      if (differs && sheet.random.nextBoolean()) {
        Collections.swap(names, flux, (flux + 1) % names.size());
      } else if (differs) {
        names.set(
            flux, sheet.oneOf(List.of("flux (Jy)", "flux [Jy]", "flux(Jy)", "flux_Jy", "psfMag")));
      }
      String header = String.join(sheet.oneOf(List.of(",", ", ", ";", "\t", " | ", " ")), names);
      sheet.lines.add(
          sheet.oneOf(List.of("#", "# ", "## ", "# Columns: ", "# night 2: ", "# columns are "))
              + sheet.oneOf(List.of(header, header.toUpperCase(Locale.ROOT))));
      int line = sheet.lines.size();
      sheet.remarks().rows(1);
      if (differs) {
        sheet.assertRefused("line " + line + ": it names the columns in another");
      } else {
        sheet.assertWhole();
      }
    }
  }

  @Test
  void aLaterHeaderWithWordedQuotedOrNumberedNamesIsRefusedIfItsMeaningDiffers() {
    for (int seed = 0; seed < SEEDS; seed++) {
      Sheet sheet = new Sheet(seed);
      boolean hasFlags = sheet.random.nextBoolean();
      sheet.names.add(hasFlags ? "flags" : "other");
      sheet.header().rows(1).lines.replaceAll(line -> line.replaceFirst("\\bx$", "0"));
      List<String> names = new ArrayList<>(sheet.names);
      int ra = names.indexOf("ra");
      int flux = names.indexOf("flux");
      int fluxErr = names.indexOf("fluxErr");
      String worded =
          sheet.oneOf(List.of("signal to noise", "number of visits", "fwhm (in pixels)"));
      boolean isWorded = sheet.random.nextBoolean();
      if (isWorded) {
        names.set(names.indexOf("note"), worded);
        names.set(ra, sheet.oneOf(List.of("ra", "ra (decimal degrees)", "ra in deg")));
        names.set(fluxErr, sheet.oneOf(List.of("fluxErr (1 sigma)", "fluxErr in nJy")));
      }
      int change = sheet.random.nextInt(isWorded ? 6 : 2);
      switch (change) {
        case 1 -> Collections.swap(names, ra, names.indexOf("dec"));
        case 2 -> names.set(ra, sheet.oneOf(List.of("ra (decimal hours)", "ra in rad")));
        case 3 -> names.set(flux, sheet.oneOf(List.of("flux [uJy]", "flux in uJy", "flux of sky")));
        case 4 -> names.set(fluxErr, sheet.oneOf(List.of("err (1 sigma)", "error of flux")));
        case 5 -> names.set(names.size() - 1, hasFlags ? worded : "flags");
        default -> {}
      }
      String separator = sheet.oneOf(List.of(",", ", ", ";", "\t", " | ", " "));
      String form =
          isWorded && separator.equals(" ")
              ? sheet.oneOf(List.of("'%2$s'", "\"%2$s\""))
              : sheet.oneOf(List.of("%2$s", "'%2$s'", "%s:%s", "(%s)%s", "[%s]%s"));
      sheet.lines.add(
          IntStream.range(0, names.size())
              .mapToObj(at -> form.formatted(at + 1, names.get(at)))
              .collect(Collectors.joining(separator, "# ", "")));
      int line = sheet.lines.size();
      sheet.rows(1).lines.replaceAll(text -> text.replaceFirst("\\bx$", "0"));
      if (change == 0 && !isWorded) {
        assertThatCode(() -> uploaded(sheet.bytes())).as(sheet.text()).doesNotThrowAnyException();
        sheet.assertWhole();
      } else {
        sheet.assertRefused("line " + line + ": it names the columns in another");
      }
    }
  }

  @Test
  void aLaterHeaderIsRefusedWhereverItsKnownNamesHaveMoved() {
    for (int seed = 0; seed < SEEDS; seed++) {
      Sheet sheet = new Sheet(seed).header().rows(1);
      List<String> names = new ArrayList<>(sheet.names);
      int change = sheet.random.nextInt(4);
      if (change == 0) {
        Collections.shuffle(names, sheet.random);
        Collections.swap(names, sheet.names.indexOf("ra"), names.indexOf("note"));
        names.set(names.indexOf("note"), sheet.separator.isBlank() ? "0" : "");
      } else if (change == 1) {
        Map<String, String> others = Map.of("ra", "l", "dec", "b", "flux", "f", "fluxErr", "e");
        names.replaceAll(name -> others.getOrDefault(name, name));
      } else if (change == 2) {
        names.set(names.indexOf("note"), "flags");
      } else {
        Collections.swap(names, names.indexOf("ra"), names.indexOf("dec"));
      }
      String form = sheet.oneOf(List.of("# %s %s", "# Column %s: %s", "#  %s. %s  as measured"));
      if (change == 3) {
        int first = sheet.random.nextInt(2);
        IntStream.range(0, names.size())
            .forEach(at -> sheet.lines.add(form.formatted(at + first, names.get(at))));
      } else {
        sheet.lines.add(String.join(sheet.separator, names));
      }
      sheet.rows(1).assertRefused("names the columns in another");
    }
  }

  @Test
  void aListOfColumnsThatAgreesAndNumberedRemarksChangeNothing() {
    String header = "# ra dec flux fluxErr\n";
    for (String above :
        List.of(
            "# 1 ra\n# 2 dec\n# 3 flux\n# 4 fluxErr\n",
            "# Column 0: ra (deg)\n# Column 1: dec (deg)\n# Column 2: flux\n# Column 3: fluxErr\n",
            "# 1 flux is from the fit (nJy)\n# 2 dec was refit\n# 3 ra too\n# 4 fluxErr is low\n",
            "# 1. dec: refit\n# 2. flux: recalibrated\n")) {
      String file = "# Night 12\n" + above + header + "%s 2 3 4\n";
      String text = file.formatted(1) + file.formatted(2);
      Exposure read = Samples.csv(text).whole();
      assertThat(read.ra()).as(text).containsExactly(1, 2);
      assertThat(read.flux()).as(text).containsExactly(3, 3);
    }
  }

  @Test
  void aRemarkMayExplainEachColumn() {
    for (String remark :
        List.of(
            "# right ascension, declination, flux in nJy, flux error\n1,2,3,4",
            "# ra (of the centroid), dec (of the centroid), flux (PSF fit), fluxErr\n1,2,3,4",
            "1,2,3,4\n# clouds, wind, flux is low, dome closed")) {
      String text = "ra,dec,flux,fluxErr\n" + remark + "\n2,2,3,4\n";
      assertThat(uploaded(text.getBytes(UTF_8))).as(text).containsExactly(1.0, 2.0);
    }
    refused("# ra,dec,flux,fluxErr\n# dec,ra,flux,error of flux\n1,2,3,4\n", "line 2: it names");
    refused("ra,dec,flux,fluxErr\n# ra,dec,flux in uJy,error\n1,2,3,4\n", "flux[nJy]");
  }

  @Test
  void aHeaderJustBelowThatOfAnEmptyFileIsHeeded() {
    refused("# ra dec flux fluxErr\n# DEC,RA,FLUX,FLUXERR\n1 2 3 4\n", "line 2: it names");
  }

  @Test
  void aCommentWithNoRowBelowItIsNoHeader() {
    byte[] file = "ra dec flux fluxErr\n1 2 3 4\n# flux fluxErr look odd\n".getBytes(UTF_8);
    assertThat(uploaded(file)).containsExactly(1.0);
  }

  @Test
  void viziersMarksAmongRowsLoseNone(@TempDir Path dir) {
    for (int seed = 0; seed < SEEDS / 3; seed++) {
      Sheet sheet = new Sheet(seed);
      sheet.lines.addAll(List.of("#", "#Table\tfirst"));
      sheet.header().rows(1);
      boolean isBelowNotes = false;
      boolean areRowsAstray = false;
      for (int mark = sheet.random.nextInt(1, 4); mark > 0; mark--) {
        sheet.lines.add("#Table\t" + sheet.oneOf(List.of("next", "chip", "2")));
        int kind = sheet.random.nextInt(4);
        if (kind == 0) {
          sheet.lines.addAll(List.of("Ref\t3.6mag", "\tmag", "---\t---", "1\t2"));
        } else {
          (kind == 1 ? sheet.header() : sheet).rows(1);
        }
        areRowsAstray |= isBelowNotes && kind > 1;
        isBelowNotes = kind == 0 || (isBelowNotes && kind > 1);
      }
      String text = String.join("\n", sheet.lines) + "\n";
      byte[] file = (seed % 2 == 0 ? text : text.replaceAll("\\.[05]", "")).getBytes(UTF_8);
      if (areRowsAstray) {
        refused(text, () -> ingested(dir, file), "no header");
      } else {
        assertThat(ingested(dir, file)).as(text).isEqualTo(sheet.written());
      }
    }
  }

  @Test
  void aTitleMayHaveADateOrAPosition() {
    for (String title :
        List.of("2027-01-05 03:15:00 30s r", "05/01/2027 03:15 30 1.2", "Centre 10.5 -20.2 ")) {
      for (String separator : List.of(" ", ",")) {
        String text = (title + "\nra dec flux fluxErr\n1 2 3 4\n").replace(" ", separator);
        assertThat(uploaded(text.getBytes(UTF_8))).as(text).containsExactly(1.0);
      }
    }
    refused("A,1.5,2.5,3,4\nra,dec,flux,fluxErr\n", "line 1 looks like a row");
    refused("1,5;2,5;3,0;4,0\nra;dec;flux;fluxErr\n", "line 1 looks like a row");
  }

  @Test
  void aNoteMayHoldAMatrix() {
    for (int seed = 0; seed < SEEDS; seed++) {
      Sheet sheet = new Sheet(seed).header().rows(0);
      String numbers =
          String.join(sheet.separator, Collections.nCopies(sheet.random.nextInt(2, 14), "1.5"));
      sheet.row("\"array([[%1$s],\n [%1$s],\n%1$s\n [%1$s]])\"".formatted(numbers));
      sheet.rows(0).assertWhole();
    }
    refused("ra,dec,flux,fluxErr,n\n1,2,3,4,\"(a)\n1,2,3,4,b\n1,2,3,4,(c)\"\n", "further rows");
  }

  @Test
  void damageInALaterPieceIsNamedByItsLineInTheFile() {
    String rows =
        IntStream.range(0, 40_000)
            .mapToObj(n -> n / 200.0 + " 2 3 4\r\n")
            .collect(Collectors.joining());
    refused(
        "# ra dec flux fluxErr\r\n" + rows + "# dec ra flux fluxErr\r\n2 1 3 4\r\n",
        "line 40002: it names");
  }

  @Test
  void strayQuotesSwallowNoRow() {
    for (int seed = 0; seed < SEEDS; seed++) {
      Sheet sheet = new Sheet(seed).header().rows(0);
      sheet.row(sheet.oneOf(List.of("\"", "\"young"))).rows(0);
      sheet.row(sheet.oneOf(List.of("\"", "5\""))).rows(0).assertRefused("further rows");
    }
    refused("ra,dec,flux,fluxErr,\"note\n1,2,3,4,5\"\n", "further rows");
    refused("ra,dec,flux,fluxErr,\"note\n1,2,3,4,a\n5\",6,7,8,b\n", "further rows");
    refused("ra,dec,flux,fluxErr,a,b\n1,2,3,4,x,\"\n1,2,3,4,\",\n", "further rows");
  }

  @Test
  void strayQuotesInAnyTwoCellsSwallowNoRow() {
    List<String> misread = new ArrayList<>();
    for (int seed = 0; seed < 4 * SEEDS; seed++) {
      Sheet sheet = new Sheet(seed);
      IntStream.range(0, sheet.random.nextInt(3))
          .forEach(n -> sheet.names.add(List.of("name", "designation").get(n)));
      Collections.shuffle(sheet.names, sheet.random);
      sheet.fluxes = List.of("5.5", "NaN", "inf", "None");
      sheet.header().rows(2);
      int first = sheet.random.nextInt(1, sheet.rows);
      sheet.mark(first, sheet.oneOf(List.of("\"", "\"young", "\"(blend", "5\"")));
      sheet.mark(
          sheet.random.nextInt(first, sheet.rows) + 1, sheet.oneOf(List.of("\"", "5\"", "a)5\"")));
      try {
        CheckedExposure read = Samples.read(UploadFormat.CSV, sheet.bytes());
        if (read.exposure().size() + read.badRowCount() != sheet.rows) {
          misread.add(sheet.text());
        }
      } catch (BadInput e) {
        assertThat(e)
            .as(sheet.text())
            .hasMessageMatching("(?s).*(further rows|cannot be read|one value more).*");
      }
    }
    assertThat(misread).isEmpty();
  }

  @Test
  void aNoteMayHaveSeveralLines() {
    for (int seed = 0; seed < SEEDS; seed++) {
      Sheet sheet = new Sheet(seed).header().rows(0);
      sheet.row("\"seen twice,\nin May; 3 times\n\nby eye\"").rows(0).assertWhole();
    }
  }

  @Test
  void aNoteThatNamesColumnsIsNoHeader() {
    for (String header : List.of("", "# ")) {
      String text = header + "ra;dec;flux;fluxErr;note\n1;2;3;4;refit,ra,dec,flux,fluxErr\n";
      assertThat(uploaded(text.getBytes(UTF_8))).containsExactly(1.0);
    }
  }

  @Test
  void twoCommentsThatCouldEachBeTheHeaderAreRefused() {
    refused("# ra dec flux fluxErr\n# dec ra flux fluxErr\n1 2 3 4\n", "lines 1 and 2 could each");
  }

  @Test
  void zerosAnywhereAreRefused() {
    for (int seed = 0; seed < SEEDS; seed++) {
      Sheet sheet = new Sheet(seed).header().rows(5).remarks().rows(5);
      byte[] bytes = sheet.bytes();
      int from = sheet.random.nextInt(sheet.lines.getFirst().length() + 2, bytes.length);
      int to = sheet.random.nextInt(from, bytes.length) + 1;
      Arrays.fill(bytes, seed % 10 == 0 ? 0 : from, to, (byte) 0);
      refused(sheet.text(), () -> uploaded(bytes), "zero byte");
    }
  }

  @Test
  void joinedEcsvAndIpacTablesAndZerosInIpacAreRefused(@TempDir Path dir) {
    String ecsv =
        """
        # %ECSV 1.0
        # ---
        # datatype: [{name: ra}, {name: dec}, {name: flux}, {name: fluxErr}]
        ra dec flux fluxErr
        1 2 3 4
        """;
    refused(ecsv + ecsv, "line 6: another ECSV table");
    String ipac = "| ra | dec|\n| d  | d  |\n  1.0  2.0 \n";
    refused(ipac, () -> ingested(dir, (ipac + ipac).getBytes(UTF_8)), "line 4: another header");
    refused(ipac, () -> ingested(dir, (ipac + "\0".repeat(40)).getBytes(UTF_8)), "zero byte");
  }

  @Test
  void aGzipFileOfSeveralMembersIsReadWholeOrRefused(@TempDir Path dir) throws IOException {
    Sheet sheet = new Sheet(1).header().rows(9);
    byte[] plain = sheet.bytes();
    ByteArrayOutputStream packed = new ByteArrayOutputStream();
    List<Integer> ends = new ArrayList<>();
    for (int from = 0; from < plain.length; from += 90) {
      try (GZIPOutputStream member = new GZIPOutputStream(packed)) {
        member.write(plain, from, Math.min(90, plain.length - from));
      }
      ends.add(packed.size());
    }
    byte[] file = packed.toByteArray();
    assertThat(ingested(dir, file)).isEqualTo(sheet.written());
    for (int at = 2; at < file.length + 9; at++) {
      byte[] resized = Arrays.copyOf(file, at);
      // A file that is cut just between two members is a whole gzip file.
      if (!ends.contains(at)) {
        refused("length " + at, () -> ingested(dir, resized), "gzip");
      }
    }
    for (int at = 2; at < file.length; at++) {
      byte[] flipped = file.clone();
      flipped[at] ^= (byte) (1 << sheet.random.nextInt(8));
      try {
        assertThat(ingested(dir, flipped)).as("byte " + at).isEqualTo(sheet.written());
      } catch (BadInput e) {
        assertThat(e).hasMessageContaining("gzip");
      }
    }
  }

  @Test
  void aGzipFileMayBePaddedToWholeBlocks(@TempDir Path dir) throws IOException {
    Sheet sheet = new Sheet(1).header().rows(9);
    ByteArrayOutputStream packed = new ByteArrayOutputStream();
    try (GZIPOutputStream member = new GZIPOutputStream(packed)) {
      member.write(sheet.bytes());
    }
    byte[] padded = Arrays.copyOf(packed.toByteArray(), 10_240);
    assertThat(ingested(dir, padded)).isEqualTo(sheet.written());
    // A second member that was appended, and never reached the disk.
    refused("", () -> ingested(dir, Arrays.copyOf(padded, 2 * packed.size())), "zeros");
    System.arraycopy(padded, 0, padded, 9000, packed.size());
    refused("", () -> ingested(dir, padded), "zeros");
  }

  @Test
  void aBgzipFileEndsWithItsEmptyBlock(@TempDir Path dir) throws IOException {
    ByteArrayOutputStream packed = new ByteArrayOutputStream();
    GzipParameters block = new GzipParameters();
    block.setExtraField(new ExtraField().addSubField("BC", new byte[2]));
    for (String text : List.of("ra,dec\n1,2\n", "3,4\n", "")) {
      if (packed.size() > 0) {
        refused("", () -> ingested(dir, packed.toByteArray()), "bgzip");
      }
      try (OutputStream member = new GzipCompressorOutputStream(packed, block)) {
        member.write(text.getBytes(UTF_8));
      }
    }
    assertThat(ingested(dir, packed.toByteArray())).containsExactly(1.0, 3.0);
  }

  @Test
  void aListOfIdsMayHaveItsHeaderInAComment() {
    assertThat(ids("# objectId\n7\n# objectId\n8\n")).containsExactly(7, 8);
    assertThat(ids("# made today\n# objectId mag\n7 1.5\n")).containsExactly(7);
    assertThat(ids("# objectId\n")).isEmpty();
    refused("", () -> ids("7\nobjectId\n8\n"), "line 1 looks like a row");
  }

  private static long[] ids(String text) {
    return ObjectIdReader.read(text.getBytes(UTF_8), 100);
  }

  private static void refused(String text, String cause) {
    refused(Row.shortened(text), () -> uploaded(text.getBytes(UTF_8)), cause);
  }

  private static void refused(String what, Supplier<?> reading, String cause) {
    assertThatThrownBy(reading::get, "%s", what)
        .isInstanceOf(BadInput.class)
        .hasMessageContaining(cause);
  }

  private static List<Double> uploaded(byte[] body) {
    Exposure read = Samples.read(UploadFormat.CSV, body).exposure();
    return Arrays.stream(read.ra()).boxed().toList();
  }

  private static List<Double> ingested(Path dir, byte[] bytes) {
    List<Double> ras = new ArrayList<>();
    try {
      TableFile.read(
          Files.write(dir.resolve("table"), bytes),
          Mapping.NONE,
          (_, table) -> {
            Binding binding = Binding.ofColumns(table, List.of(Field.RA), Mapping.NONE);
            table.scan(binding.newRow(), row -> ras.add(binding.real(row, Field.RA)));
          });
    } catch (IOException e) {
      throw new AssertionError("damage is not a failure to read", e);
    }
    return ras;
  }
}
