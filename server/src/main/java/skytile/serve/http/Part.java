package skytile.serve.http;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.InputStreamReader;
import java.io.Reader;
import java.io.UncheckedIOException;
import java.io.Writer;
import java.nio.ByteBuffer;
import java.nio.charset.Charset;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import org.apache.commons.io.IOUtils;
import org.apache.james.mime4j.MimeException;
import org.apache.james.mime4j.stream.EntityState;
import org.apache.james.mime4j.stream.Field;
import org.apache.james.mime4j.stream.MimeConfig;
import org.apache.james.mime4j.stream.MimeTokenStream;
import org.apache.james.mime4j.stream.NameValuePair;
import org.apache.james.mime4j.stream.RawField;
import org.apache.james.mime4j.stream.RawFieldParser;
import org.apache.james.mime4j.stream.RecursionMode;
import skytile.world.BadInput;

/**
 * One part of a multipart body.
 *
 * @param mediaType in lower case and without parameters; "" if the part declares none
 * @param charset as declared, or ""
 */
public record Part(String name, String mediaType, String charset, ByteBuffer content) {

  static final String FRAGMENT =
      "Content-Range marks a fragment, and fragments are not joined; send the whole in one request";

  private static final int MAX_REMARK_BYTES = 4096;

  /** The limits on all parts together are lifted, since {@link #readAll} counts the parts. */
  private static final MimeConfig STRICT =
      MimeConfig.custom()
          .setStrictParsing(true)
          .setMaxContentLen(-1)
          .setMaxHeaderCount(16)
          .setMaxPartCount(Integer.MAX_VALUE)
          .setMaxTotalHeaderCount(Integer.MAX_VALUE)
          .setMaxTotalHeaderLen(Long.MAX_VALUE)
          .build();

  public Part(String name, String mediaType, byte[] bytes) {
    this(name, mediaType, "", ByteBuffer.wrap(bytes));
  }

  /** Its content, if its reader keeps whole bodies on the heap. */
  @SuppressWarnings("ByteBufferBackingArray") // A spool wraps whole arrays.
  public byte[] bytes() {
    return content.array();
  }

  /**
   * For a table whose text is handed back. That is read as UTF-8 or refused, so the one doubt is
   * text that is sound both in UTF-8 and in the declared charset, and differs.
   */
  public void requireOneReading() {
    Charset declared = Charset.forName(charset, UTF_8);
    if (declared.equals(UTF_8) || !isSoundIn(UTF_8) || !isSoundIn(declared)) {
      return;
    }
    try (Reader assumed = reader(UTF_8);
        Reader stated = reader(declared)) {
      if (!IOUtils.contentEquals(assumed, stated)) {
        throw new HttpError(
            415,
            "part '%s' reads otherwise in its charset %s than in UTF-8; send UTF-8 with charset=utf-8"
                .formatted(name, declared));
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private boolean isSoundIn(Charset encoding) {
    try (Reader text = reader(encoding)) {
      text.transferTo(Writer.nullWriter());
      return true;
    } catch (IOException _) {
      return false;
    }
  }

  private Reader reader(Charset encoding) {
    return new InputStreamReader(new ByteArrayInputStream(bytes()), encoding.newDecoder());
  }

  static List<Part> readAll(InputStream body, String contentType, int maxParts, BodySpool spool)
      throws IOException, MimeException {
    if (!Call.mediaTypeOf(contentType).equals("multipart/form-data")) {
      throw new HttpError(415, "Content-Type '" + contentType + "' is not multipart/form-data");
    }
    String boundary = parameter(contentType, "boundary");
    if (boundary.isEmpty()) {
      throw new BadInput("Content-Type multipart/form-data names no boundary");
    }
    MimeTokenStream tokens = new MimeTokenStream(STRICT);
    tokens.setRecursionMode(RecursionMode.M_NO_RECURSE);
    tokens.parseHeadless(new BoundaryLines(body, boundary), contentType);
    List<Part> parts = new ArrayList<>();
    String name = "";
    String type = "";
    String charset = "";
    for (EntityState at = tokens.next(); at != EntityState.T_END_OF_STREAM; at = tokens.next()) {
      switch (at) {
        case T_FIELD -> {
          Field field = tokens.getField();
          if (field.getName().equalsIgnoreCase("Content-Disposition")) {
            BadInput.require(name.isEmpty(), "a part has two names; put a boundary before each");
            name = parameter(field.getBody(), "name");
          } else if (field.getName().equalsIgnoreCase("Content-Type")) {
            type = Call.mediaTypeOf(field.getBody());
            charset = parameter(field.getBody(), "charset");
          } else if (field.getName().equalsIgnoreCase("Content-Range")) {
            throw new BadInput(FRAGMENT);
          }
          if (type.startsWith("multipart/")) {
            throw new HttpError(415, "a part may not itself be multipart");
          }
        }
        case T_BODY -> {
          if (parts.size() == maxParts) {
            throw new BadInput.TooLarge("the body has more than " + maxParts + " parts");
          }
          parts.add(new Part(name, type, charset, spool.add(tokens.getDecodedInputStream(), -1)));
          name = "";
          type = "";
          charset = "";
        }
        case T_PREAMBLE ->
            BadInput.require(
                isRemark(tokens.getInputStream(), boundary),
                "the body has a part or data before its first boundary; begin it with that"
                    + " boundary, and with no byte-order mark");
        case T_EPILOGUE ->
            BadInput.require(
                isRemark(tokens.getInputStream(), boundary),
                "the body has a part or data after its last boundary, the one that ends in --");
        default -> {}
      }
    }
    return parts;
  }

  /** MIME passes over what is outside the boundaries, so that may hold no part, and no number. */
  private static boolean isRemark(InputStream outside, String boundary) throws IOException {
    String text = new String(outside.readNBytes(MAX_REMARK_BYTES + 1), ISO_8859_1);
    return text.length() <= MAX_REMARK_BYTES
        && !text.contains("--" + boundary)
        && !text.toLowerCase(Locale.ROOT).contains("content-disposition")
        && text.chars().noneMatch(Character::isDigit);
  }

  private static String parameter(String headerValue, String name) {
    return RawFieldParser.DEFAULT.parseRawBody(new RawField("", headerValue)).getParams().stream()
        .filter(pair -> pair.getName().equalsIgnoreCase(name) && pair.getValue() != null)
        .map(NameValuePair::getValue)
        .findFirst()
        .orElse("");
  }
}
