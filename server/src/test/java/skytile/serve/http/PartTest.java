package skytile.serve.http;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_16;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.nio.charset.Charset;
import java.util.List;
import org.apache.james.mime4j.MimeException;
import org.junit.jupiter.api.Test;

class PartTest {
  private static final String PLAIN = "name,ra,dec\nM1,1,2\n";
  private static final String GREEK = "name,ra,dec\n\u00b5 Cep,1,2\n";

  @Test
  void textThatItsCharsetReadsOtherwiseIsRefused() throws IOException, MimeException {
    for (Part part :
        List.of(
            sent("latin1", GREEK.getBytes(UTF_8)),
            sent("\"UTF-16LE\"", (PLAIN + "\n").getBytes(UTF_8)),
            sent(
                "ISO-2022-JP",
                "name,ra,dec\n\u661f,1,2\n".getBytes(Charset.forName("ISO-2022-JP"))))) {
      assertThatThrownBy(part::requireOneReading).hasMessageContaining("charset=utf-8");
    }
  }

  @Test
  void aCharsetThatLeavesOneReadingIsNoObstacle() throws IOException, MimeException {
    for (Part part :
        List.of(
            sent("ISO-8859-1", PLAIN.getBytes(UTF_8)),
            sent("ISO-8859-1", GREEK.getBytes(ISO_8859_1)),
            sent("utf-16", GREEK.getBytes(UTF_16)),
            sent("us-ascii", GREEK.getBytes(UTF_8)),
            sent("binary", GREEK.getBytes(UTF_8)),
            sent("\"\"", GREEK.getBytes(UTF_8)),
            sent("utf-8", GREEK.getBytes(UTF_8)))) {
      assertThatCode(part::requireOneReading).doesNotThrowAnyException();
    }
  }

  private static Part sent(String charset, byte[] text) throws IOException, MimeException {
    byte[] body =
        Bodies.multipart(List.of(new Part("watchlist", "text/csv; charset=" + charset, text)));
    String type = Bodies.MULTIPART.split(": ", 2)[1];
    return Part.readAll(new ByteArrayInputStream(body), type, 1, new BodySpool(1 << 20)).getFirst();
  }
}
