package skytile.serve.api;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.BufferedWriter;
import java.io.ByteArrayOutputStream;
import java.io.OutputStream;
import java.io.OutputStreamWriter;
import java.io.Writer;
import java.util.function.Consumer;
import javax.xml.stream.XMLOutputFactory;
import javax.xml.stream.XMLStreamWriter;
import org.apache.commons.lang3.function.Failable;

/** Writes XML. Attributes are given as names and values in turn, and empty ones are left out. */
final class XmlWriter {
  /** Without a size, the buffer grows by a copy for each write, which makes 25 MB of garbage. */
  private static final int BUFFER_CHARS = 8192;

  private final XMLStreamWriter xml;

  private XmlWriter(XMLStreamWriter xml) {
    this.xml = xml;
  }

  /** Ends the elements that are left open and flushes, unless the content fails. */
  static void write(OutputStream out, Consumer<XmlWriter> content) {
    // Given a stream, the JDK's writer would write each byte by itself.
    Writer text = new BufferedWriter(new OutputStreamWriter(out, UTF_8), BUFFER_CHARS);
    Failable.run(
        () -> {
          XMLStreamWriter xml = XMLOutputFactory.newDefaultFactory().createXMLStreamWriter(text);
          xml.writeStartDocument(UTF_8.name(), "1.0");
          content.accept(new XmlWriter(xml));
          xml.writeEndDocument();
          xml.flush();
        });
  }

  static byte[] bytes(Consumer<XmlWriter> content) {
    ByteArrayOutputStream out = new ByteArrayOutputStream();
    write(out, content);
    return out.toByteArray();
  }

  /** Opens an element, on a new line. */
  void start(String name, String... attributes) {
    Failable.run(
        () -> {
          xml.writeCharacters("\n");
          xml.writeStartElement(name);
          for (int at = 0; at < attributes.length; at += 2) {
            if (!attributes[at + 1].isEmpty()) {
              xml.writeAttribute(attributes[at], attributes[at + 1]);
            }
          }
        });
  }

  void end() {
    Failable.run(xml::writeEndElement);
  }

  /** A whole element, on a new line. With neither text nor attributes it is left out. */
  void element(String name, String text, String... attributes) {
    if (!text.isEmpty() || attributes.length > 0) {
      start(name, attributes);
      Failable.run(() -> xml.writeCharacters(text));
      end();
    }
  }

  /** A whole element for each text, on the same line. */
  void each(String name, Iterable<String> texts) {
    Failable.run(
        () -> {
          for (String text : texts) {
            xml.writeStartElement(name);
            xml.writeCharacters(text);
            xml.writeEndElement();
          }
        });
  }
}
