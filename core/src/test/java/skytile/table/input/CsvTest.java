package skytile.table.input;

import static java.nio.charset.StandardCharsets.UTF_16BE;
import static java.nio.charset.StandardCharsets.UTF_16LE;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static skytile.table.input.Samples.csv;

import java.nio.charset.Charset;
import java.util.List;
import java.util.Map;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.Test;
import skytile.exposure.ContentHash;
import skytile.exposure.Exposure;
import skytile.table.Fuzz;
import skytile.world.BadInput;

class CsvTest {
  private static final Map<String, UnaryOperator<String>> UNTIDY =
      Map.ofEntries(
          Map.entry("byte-order mark", text -> "\ufeff" + text),
          Map.entry("CRLF", text -> text.replace("\n", "\r\n")),
          Map.entry("CR", text -> text.replace('\n', '\r')),
          Map.entry("semicolons", text -> text.replace(',', ';')),
          Map.entry("tabs", text -> text.replace(',', '\t')),
          Map.entry("aligned", text -> text.replace(",", "   ").replace("\n", " \n ")),
          Map.entry("padded", text -> text.replace(",", " , ")),
          Map.entry("quoted", text -> text.replaceAll("[^,\n]+", "\"$0\"")),
          Map.entry("title", text -> "Night 12, ra and dec in degrees\n\n" + text),
          Map.entry("title with an inch mark", text -> "\"48\"\" telescope\"\n" + text),
          Map.entry(
              "comments", text -> "# ra, dec: ICRS\n" + text.replace("\n", "\n# a 5\" box\n")),
          Map.entry("header in a comment", text -> "# made today\n# " + text),
          Map.entry("empty rows", text -> text.replace("\n", "\n,,,,,,\n\n  \n")),
          Map.entry("trailing separator", text -> text.replace("\n", ",\n")),
          Map.entry("no last line end", String::stripTrailing),
          Map.entry(
              "names",
              text -> text.replace("ra,dec,flux,fluxErr", "RA (deg),Dec,psfFlux,Flux Err")),
          Map.entry("minus signs", text -> text.replace(",-", ",\u2212")),
          Map.entry("R's missing values", text -> text.replace("NaN", "NA")),
          Map.entry(
              "lines in a note",
              text ->
                  text.replace("\n", ",\"a\n0,0,1,1,1,b\"\n").replaceFirst("0,0,1,1,1,b", "note")));

  @Test
  void anUntidyTableReadsLikeACleanOneInOnePieceOrMany() {
    for (int size : new int[] {30, 8000}) {
      Exposure exposure = Samples.exposure(size, size);
      String clean = new String(ExposureWriter.write(UploadFormat.CSV, exposure), UTF_8);
      UNTIDY.forEach(
          (how, change) ->
              assertThat(ContentHash.of(csv(change.apply(clean)).whole()))
                  .as(how)
                  .isEqualTo(ContentHash.of(exposure)));
      for (Charset charset : List.of(UTF_16LE, UTF_16BE)) {
        Exposure read =
            Samples.read(UploadFormat.CSV, ("\ufeff" + clean).getBytes(charset)).whole();
        assertThat(ContentHash.of(read)).isEqualTo(ContentHash.of(exposure));
      }
    }
  }

  @Test
  void aUnitInTheHeaderIsHonoured() {
    Exposure read = csv("ra [h],dec [rad],flux [mJy],fluxErr (uJy)\n2,1,3,4").whole();
    assertThat(new double[] {read.ra()[0], read.dec()[0], read.flux()[0], read.fluxErr()[0]})
        .containsExactly(30, Math.toDegrees(1), 3e6, 4e3);
  }

  @Test
  void aSpreadsheetsErrorAtTheStartOfARowIsNoComment() {
    for (String error : List.of("#DIV/0!", "#N/A", "#VALUE!", "#NAME?", "#REF!")) {
      for (String separator : List.of(",", ";", "\t", " ")) {
        String body = ("ra,dec,flux,fluxErr\n1,1,1,1\n" + error + ",1,1,1").replace(",", separator);
        assertThatThrownBy(() -> csv(body).whole())
            .as(body)
            .hasMessageContaining("spreadsheet's error");
      }
    }
  }

  @Test
  void whatIsAmbiguousIsRefusedAndNoRowVanishes() {
    Map.of(
            "ra,dec,flux\n1,1,1", "no column fluxErr",
            "ra,dec,ra,flux,fluxErr\n", "could each be ra",
            "ra,dec,flux [mag],fluxErr\n", "is in 'mag'",
            "ra;dec;flux;fluxErr\n1;1;1,234;1", "decimal point",
            "ra,dec,flux,fluxErr\n1,1,1,234,1", "this row has 5",
            "ra,dec,flux,fluxErr\n1,1,1", "this row has 3",
            "name,ra,dec,flux,fluxErr\n#1,1,1,1,1", "a comment or a row",
            "ra,dec,flux,fluxErr,note\n1,1,1,1,\"open\n2,2,2,2,b", "cannot be read",
            "1,1,1,1\n", "no column ra",
            "", "no header")
        .forEach(
            (body, cause) ->
                assertThatThrownBy(() -> csv(body).whole())
                    .as(body)
                    .isExactlyInstanceOf(BadInput.class)
                    .hasMessageContaining(cause));
  }

  @Test
  void aDamagedTableIsReadOrRefusedButNeverCrashes() {
    byte[] valid = ExposureWriter.write(UploadFormat.CSV, Samples.exposure(1, 4));
    Fuzz.run(valid, 20_000, bytes -> Samples.read(UploadFormat.CSV, bytes).whole());
  }

  @Test
  void anExtraColumnChangesNothingWhateverItIsCalled() {
    Exposure read =
        csv("detector,RA,ra,dec,flux,psfFlux,fluxErr,band,mjd\n9,9,1,2,3,9,4,x,y").whole();
    assertThat(ContentHash.of(read))
        .isEqualTo(ContentHash.of(csv("ra,dec,flux,fluxErr\n1,2,3,4").whole()));
  }
}
