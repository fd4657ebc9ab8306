package skytile.serve.api;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.ByteArrayOutputStream;
import java.io.OutputStream;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import javax.xml.stream.XMLOutputFactory;
import javax.xml.stream.XMLStreamException;
import javax.xml.stream.XMLStreamWriter;

/** Writes a VOTable whose positions are ICRS, and whose times are MJD in TAI. */
final class VoTable {
  enum Version {
    /** The newest that Simple Cone Search 1.03 allows. It cannot name a time scale. */
    V1_1("1.1", "http://www.ivoa.net/xml/VOTable/v1.1"),
    V1_4("1.4", "http://www.ivoa.net/xml/VOTable/v1.3");

    private final String number;
    private final String namespace;

    Version(String number, String namespace) {
      this.number = number;
      this.namespace = namespace;
    }
  }

  /** A column, as the attributes of its FIELD. */
  record Column(String name, String datatype, String unit, String ucd) {}

  private interface Content {
    void write(XMLStreamWriter xml) throws XMLStreamException;
  }

  private static final XMLOutputFactory FACTORY = XMLOutputFactory.newDefaultFactory();

  private VoTable() {}

  /**
   * A result.
   *
   * @param rows the cells' text, empty where there is no value
   * @param overflow whether rows were left out
   * @param warning empty if there is none
   */
  static byte[] of(
      Version version,
      String name,
      List<Column> columns,
      Iterator<List<String>> rows,
      boolean overflow,
      String warning) {
    ByteArrayOutputStream out = new ByteArrayOutputStream();
    write(out, version, name, columns, rows, overflow, warning);
    return out.toByteArray();
  }

  static void write(
      OutputStream out,
      Version version,
      String name,
      List<Column> columns,
      Iterator<List<String>> rows,
      boolean overflow,
      String warning) {
    document(
        out,
        version,
        xml -> {
          start(xml, "RESOURCE", Map.of("type", "results"));
          empty(xml, "INFO", Map.of("name", "QUERY_STATUS", "value", overflow ? "OVERFLOW" : "OK"));
          if (!warning.isEmpty()) {
            empty(xml, "INFO", Map.of("name", "Warning", "value", printable(warning)));
          }
          empty(xml, "COOSYS", Map.of("ID", "icrs", "system", "ICRS"));
          if (version == Version.V1_4) {
            empty(
                xml,
                "TIMESYS",
                Map.of(
                    "ID",
                    "tai",
                    "timeorigin",
                    "MJD-origin",
                    "timescale",
                    "TAI",
                    "refposition",
                    "TOPOCENTER"));
          }
          start(xml, "TABLE", Map.of("name", name));
          for (Column column : columns) {
            empty(xml, "FIELD", attributes(column));
          }
          xml.writeStartElement("DATA");
          xml.writeStartElement("TABLEDATA");
          while (rows.hasNext()) {
            xml.writeCharacters("\n");
            xml.writeStartElement("TR");
            for (String cell : rows.next()) {
              xml.writeStartElement("TD");
              xml.writeCharacters(cell);
              xml.writeEndElement();
            }
            xml.writeEndElement();
          }
        });
  }

  /** An error, in the form of Simple Cone Search 1.03 and in that of later protocols. */
  static byte[] error(String message) {
    String text = printable(message);
    ByteArrayOutputStream out = new ByteArrayOutputStream();
    document(
        out,
        Version.V1_1,
        xml -> {
          empty(xml, "INFO", Map.of("ID", "Error", "name", "Error", "value", text));
          start(xml, "RESOURCE", Map.of("type", "results"));
          start(xml, "INFO", Map.of("name", "QUERY_STATUS", "value", "ERROR"));
          xml.writeCharacters(text);
        });
    return out.toByteArray();
  }

  /** A message may quote a user's text, and XML cannot hold every character. */
  private static String printable(String message) {
    return message.replaceAll("[^\\x20-\\x7e]", "?");
  }

  private static Map<String, String> attributes(Column column) {
    return Map.of(
        "name", column.name(),
        "datatype", column.datatype(),
        "arraysize", column.datatype().equals("char") ? "*" : "",
        "unit", column.unit(),
        "ucd", column.ucd(),
        "ref", column.unit().equals("d") ? "tai" : column.unit().equals("deg") ? "icrs" : "");
  }

  private static void document(OutputStream out, Version version, Content content) {
    try {
      XMLStreamWriter xml = FACTORY.createXMLStreamWriter(out, UTF_8.name());
      xml.writeStartDocument(UTF_8.name(), "1.0");
      start(xml, "VOTABLE", Map.of("version", version.number));
      xml.writeDefaultNamespace(version.namespace);
      content.write(xml);
      xml.writeEndDocument();
      xml.close();
    } catch (XMLStreamException e) {
      throw new IllegalStateException(e);
    }
  }

  private static void empty(XMLStreamWriter xml, String name, Map<String, String> attributes)
      throws XMLStreamException {
    start(xml, name, attributes);
    xml.writeEndElement();
  }

  private static void start(XMLStreamWriter xml, String name, Map<String, String> attributes)
      throws XMLStreamException {
    xml.writeCharacters("\n");
    xml.writeStartElement(name);
    for (Map.Entry<String, String> attribute : new TreeMap<>(attributes).entrySet()) {
      if (!attribute.getValue().isEmpty()) {
        xml.writeAttribute(attribute.getKey(), attribute.getValue());
      }
    }
  }
}
