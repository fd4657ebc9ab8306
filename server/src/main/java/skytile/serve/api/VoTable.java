package skytile.serve.api;

import java.io.OutputStream;
import java.util.Iterator;
import java.util.List;
import java.util.function.Consumer;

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

  interface Rows {
    /** Gives each row's cells, and says whether any rows were left out. */
    boolean forEach(Consumer<List<String>> taker);
  }

  private static final String TIME_SYSTEM =
      "ID tai timeorigin MJD-origin timescale TAI refposition TOPOCENTER";

  private VoTable() {}

  /**
   * A result.
   *
   * @param rows the cells' text, empty where there is no value
   * @param overflow whether rows were left out
   * @param warning empty if there is none
   */
  static void write(
      OutputStream out,
      Version version,
      String name,
      List<Column> columns,
      Iterator<List<String>> rows,
      boolean overflow,
      String warning) {
    Rows all =
        taker -> {
          rows.forEachRemaining(taker);
          return overflow;
        };
    write(out, version, name, columns, all, warning);
  }

  static void write(
      OutputStream out,
      Version version,
      String name,
      List<Column> columns,
      Rows rows,
      String warning) {
    XmlWriter.write(
        out,
        xml -> {
          begin(xml, version);
          xml.start("RESOURCE", "type", "results");
          status(xml, "OK", "");
          if (!warning.isEmpty()) {
            xml.element("INFO", "", "name", "Warning", "value", printable(warning));
          }
          xml.element("COOSYS", "", "ID", "icrs", "system", "ICRS");
          if (columns.stream().anyMatch(column -> column.unit().equals("d"))) {
            xml.element("TIMESYS", "", TIME_SYSTEM.split(" "));
          }
          if (table(xml, name, columns, rows)) {
            status(xml, "OVERFLOW", "");
          }
        });
  }

  /** An error. The older version has it in the form of Simple Cone Search 1.03 too. */
  static byte[] error(Version version, String message) {
    String text = printable(message);
    return XmlWriter.bytes(
        xml -> {
          begin(xml, version);
          if (version == Version.V1_1) {
            xml.element("INFO", "", "ID", "Error", "name", "Error", "value", text);
          }
          xml.start("RESOURCE", "type", "results");
          status(xml, "ERROR", text);
        });
  }

  private static boolean table(XmlWriter xml, String name, List<Column> columns, Rows rows) {
    xml.start("TABLE", "name", name);
    for (Column column : columns) {
      xml.element("FIELD", "", attributes(column));
    }
    xml.start("DATA");
    xml.start("TABLEDATA");
    boolean overflow =
        rows.forEach(
            cells -> {
              xml.start("TR");
              xml.each("TD", cells);
              xml.end();
            });
    xml.end();
    xml.end();
    xml.end();
    return overflow;
  }

  /** A message may quote a user's text, and XML cannot hold every character. */
  static String printable(String message) {
    return message.replaceAll("[^\\x20-\\x7e\\n\\t]", "?");
  }

  private static String[] attributes(Column column) {
    boolean isEquatorial = column.ucd().matches("(?i)pos.eq.*");
    return new String[] {
      "name", column.name(),
      "datatype", column.datatype(),
      "arraysize", column.datatype().equals("char") ? "*" : "",
      "unit", column.unit(),
      "ucd", column.ucd(),
      "ref", column.unit().equals("d") ? "tai" : isEquatorial ? "icrs" : ""
    };
  }

  private static void begin(XmlWriter xml, Version version) {
    xml.start("VOTABLE", "version", version.number, "xmlns", version.namespace);
  }

  private static void status(XmlWriter xml, String value, String text) {
    xml.element("INFO", text, "name", "QUERY_STATUS", "value", value);
  }
}
