package skytile.serve.api;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.BufferedWriter;
import java.io.ByteArrayOutputStream;
import java.io.OutputStream;
import java.io.OutputStreamWriter;
import javax.xml.stream.XMLOutputFactory;
import javax.xml.stream.XMLStreamException;
import javax.xml.stream.XMLStreamWriter;

/** Writes XML. Attributes are given as names and values in turn, and empty ones are left out. */
final class XmlWriter {
  interface Content {
    void write(XmlWriter xml) throws XMLStreamException;
  }

  private static final XMLOutputFactory FACTORY = XMLOutputFactory.newDefaultFactory();

  private final XMLStreamWriter xml;

  private XmlWriter(XMLStreamWriter xml) {
    this.xml = xml;
  }

  /** Ends the elements that are left open, unless the content fails. */
  static void write(OutputStream out, Content content) {
    try {
      // Given a stream, it would write each byte by itself.
      XMLStreamWriter xml =
          FACTORY.createXMLStreamWriter(new BufferedWriter(new OutputStreamWriter(out, UTF_8)));
      xml.writeStartDocument(UTF_8.name(), "1.0");
      content.write(new XmlWriter(xml));
      xml.writeEndDocument();
      xml.close();
    } catch (XMLStreamException e) {
      throw new IllegalStateException(e);
    }
  }

  static byte[] bytes(Content content) {
    ByteArrayOutputStream out = new ByteArrayOutputStream();
    write(out, content);
    return out.toByteArray();
  }

  /** Opens an element, on a new line. */
  void start(String name, String... attributes) throws XMLStreamException {
    xml.writeCharacters("\n");
    xml.writeStartElement(name);
    for (int at = 0; at < attributes.length; at += 2) {
      if (!attributes[at + 1].isEmpty()) {
        xml.writeAttribute(attributes[at], attributes[at + 1]);
      }
    }
  }

  void end() throws XMLStreamException {
    xml.writeEndElement();
  }

  /** A whole element, on a new line. With neither text nor attributes it is left out. */
  void element(String name, String text, String... attributes) throws XMLStreamException {
    if (!text.isEmpty() || attributes.length > 0) {
      start(name, attributes);
      xml.writeCharacters(text);
      end();
    }
  }

  /** A whole element, on the same line. */
  void inline(String name, String text) throws XMLStreamException {
    xml.writeStartElement(name);
    xml.writeCharacters(text);
    end();
  }
}
