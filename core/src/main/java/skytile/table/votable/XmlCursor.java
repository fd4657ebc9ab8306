package skytile.table.votable;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.ByteArrayInputStream;
import java.io.FilterInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.InputStreamReader;
import java.io.SequenceInputStream;
import java.lang.foreign.MemorySegment;
import java.nio.charset.CharacterCodingException;
import java.nio.charset.Charset;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import javax.xml.XMLConstants;
import javax.xml.stream.XMLInputFactory;
import javax.xml.stream.XMLStreamConstants;
import javax.xml.stream.XMLStreamException;
import javax.xml.stream.util.StreamReaderDelegate;
import skytile.table.FileFormat;
import skytile.table.FormatErrors;
import skytile.table.Row;
import skytile.table.SegmentStream;
import skytile.world.BadInput;

/**
 * The JDK's streaming XML parser, made safe for a document from anyone: it opens no DTD, expands no
 * entity, and holds no tag, comment or piece of text of more than about a mebibyte.
 */
final class XmlCursor extends StreamReaderDelegate {
  private static final int MAX_EVENT_BYTES = 1 << 20;
  private static final int MAX_DEPTH = 100;
  private static final int HEAD_BYTES = 4096;
  private static final Pattern DOCTYPE = Pattern.compile("<!DOCTYPE[^>\\[]*+>");
  private static final String BYTE_ORDER_MARK = "\u00ef\u00bb\u00bf";
  private static final Pattern ENCODING =
      Pattern.compile("<\\?xml\\s[^>]*?encoding\\s*+=\\s*+[\"']([^\"']*+)");

  private final SegmentStream bytes;
  private long eventStart;

  XmlCursor(MemorySegment document) {
    String head = FileFormat.start(document, HEAD_BYTES);
    bytes = new SegmentStream(document.asSlice(head.length()));
    // Given a DOCTYPE, the parser silently drops an entity that it does not know.
    byte[] plainHead =
        DOCTYPE
            .matcher(head)
            .replaceFirst(found -> found.group().replaceAll("\\S", " "))
            .getBytes(ISO_8859_1);
    XMLInputFactory factory = XMLInputFactory.newDefaultFactory();
    factory.setProperty(XMLInputFactory.SUPPORT_DTD, false);
    factory.setProperty(XMLInputFactory.IS_SUPPORTING_EXTERNAL_ENTITIES, false);
    factory.setProperty(XMLConstants.ACCESS_EXTERNAL_DTD, "");
    factory.setProperty("jdk.xml.cdataChunkSize", 8192);
    factory.setProperty("jdk.xml.maxElementDepth", MAX_DEPTH);
    try {
      int mark = head.startsWith(BYTE_ORDER_MARK) ? BYTE_ORDER_MARK.length() : 0;
      InputStream start = new ByteArrayInputStream(plainHead, mark, plainHead.length);
      setParent(
          factory.createXMLStreamReader(
              new Decoded(new SequenceInputStream(start, new Fenced()), head)));
    } catch (XMLStreamException | RuntimeException e) {
      throw FormatErrors.of("VOTable", e);
    }
  }

  @Override
  public int next() {
    eventStart = bytes.position();
    try {
      int event = super.next();
      if (event == XMLStreamConstants.DTD) {
        throw new BadInput(
            "the VOTable's DOCTYPE may declare entities, which are never expanded; remove it");
      }
      return event;
    } catch (XMLStreamException | RuntimeException e) {
      throw FormatErrors.of("VOTable", e);
    }
  }

  /** Moves to the next child of the present element, or else to that element's end. */
  boolean nextChild() {
    do {
      next();
    } while (!isStartElement() && !isEndElement());
    return isStartElement();
  }

  boolean isAt(String tag) {
    return isStartElement() && getLocalName().equals(tag);
  }

  boolean isText() {
    return isCharacters() || getEventType() == XMLStreamConstants.CDATA;
  }

  /** Given bytes, the parser would print each fault of their encoding to standard error. */
  private static final class Decoded extends InputStreamReader {
    private final Charset charset;

    Decoded(InputStream in, String head) {
      this(in, declared(head));
    }

    private Decoded(InputStream in, Charset charset) {
      super(in, charset.newDecoder());
      this.charset = charset;
    }

    private static Charset declared(String head) {
      Matcher declaration = ENCODING.matcher(head.replace(BYTE_ORDER_MARK, ""));
      String name = declaration.lookingAt() ? declaration.group(1) : "UTF-8";
      try {
        return Charset.forName(name);
      } catch (IllegalArgumentException unknown) {
        throw new BadInput("the VOTable's encoding " + Row.quote(name) + " is not known");
      }
    }

    @Override
    public int read(char[] into, int offset, int length) throws IOException {
      try {
        return super.read(into, offset, length);
      } catch (CharacterCodingException e) {
        throw new BadInput(
            "the VOTable is not valid %s; save it in that encoding, or declare its own"
                .formatted(charset));
      }
    }
  }

  private final class Fenced extends FilterInputStream {
    Fenced() {
      super(bytes);
    }

    @Override
    public int read(byte[] into, int offset, int length) throws IOException {
      check();
      return super.read(into, offset, length);
    }

    @Override
    public int read() throws IOException {
      check();
      return super.read();
    }

    private void check() {
      if (bytes.position() - eventStart > MAX_EVENT_BYTES) {
        throw new BadInput.TooLarge(
            "a tag or comment of the VOTable is longer than the limit of %s bytes"
                .formatted(MAX_EVENT_BYTES));
      }
    }
  }
}
