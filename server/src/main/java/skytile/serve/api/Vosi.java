package skytile.serve.api;

import java.util.List;
import java.util.Optional;
import skytile.adql.TapColumn;
import skytile.adql.TapSchema;
import skytile.adql.TapTable;

/** The documents with which the TAP service describes itself, by the IVOA's VOSI and TAPRegExt. */
final class Vosi {
  private static final String XML = "http://www.ivoa.net/xml/";
  private static final String STANDARD = "ivo://ivoa.net/std/";

  private Vosi() {}

  /** The problem is present if it cannot answer queries. */
  static byte[] availability(Optional<String> problem) {
    return XmlWriter.bytes(
        xml -> {
          root(xml, "availability", "VOSIAvailability");
          xml.element("vosi:available", Boolean.toString(problem.isEmpty()));
          xml.element("vosi:note", problem.orElse(""));
        });
  }

  static byte[] capabilities(String serviceUrl, long mostRows) {
    return XmlWriter.bytes(
        xml -> {
          root(xml, "capabilities", "VOSICapabilities");
          xml.start("capability", "standardID", STANDARD + "TAP", "xsi:type", "tr:TableAccess");
          xml.start("interface", "xsi:type", "vs:ParamHTTP", "role", "std", "version", "1.1");
          xml.element("accessURL", serviceUrl, "use", "base");
          xml.end();
          language(xml);
          format(xml, TapRequest.VOTABLE, "votable", STANDARD + "TAPRegExt#output-votable-td");
          format(xml, TapRequest.CSV, "csv", "");
          xml.start("outputLimit");
          xml.element("default", Long.toString(mostRows), "unit", "row");
          xml.element("hard", Long.toString(mostRows), "unit", "row");
          xml.end();
          xml.end();
          for (String document : List.of("capabilities", "availability", "tables")) {
            xml.start("capability", "standardID", STANDARD + "VOSI#" + document);
            xml.start("interface", "xsi:type", "vs:ParamHTTP", "role", "std");
            xml.element("accessURL", serviceUrl + "/" + document, "use", "full");
            xml.end();
            xml.end();
          }
        });
  }

  static byte[] tables(TapSchema all) {
    return XmlWriter.bytes(
        xml -> {
          root(xml, "tableset", "VOSITables");
          for (String schema : all.schemaNames()) {
            xml.start("schema");
            xml.element("name", schema);
            for (TapTable table : all.tables()) {
              if (table.schemaName().equals(schema)) {
                xml.start("table");
                describe(xml, table);
                xml.end();
              }
            }
            xml.end();
          }
        });
  }

  static byte[] table(TapTable table) {
    return XmlWriter.bytes(
        xml -> {
          root(xml, "table", "VOSITables");
          describe(xml, table);
        });
  }

  private static void describe(XmlWriter xml, TapTable table) {
    xml.element("name", table.name());
    xml.element("description", table.description());
    for (TapColumn column : table.columns()) {
      xml.start("column", "std", Boolean.toString(table.schemaName().equals(TapSchema.NAME)));
      xml.element("name", column.nameInQueries());
      xml.element("description", column.description());
      xml.element("unit", column.unit());
      xml.element("ucd", column.ucd());
      String size = column.isText() ? "*" : "";
      xml.element("dataType", column.datatype(), "xsi:type", "vs:VOTableType", "arraysize", size);
      xml.element("flag", column.isIndexed() ? "indexed" : "");
      xml.end();
    }
    for (TapSchema.ForeignKey key : TapSchema.KEYS) {
      if (key.fromTable().equals(table.name())) {
        xml.start("foreignKey");
        xml.element("targetTable", key.targetTable());
        xml.start("fkColumn");
        xml.element("fromColumn", key.column());
        xml.element("targetColumn", key.target());
        xml.end();
        xml.end();
      }
    }
  }

  private static void language(XmlWriter xml) {
    xml.start("language");
    xml.element("name", "ADQL");
    for (String version : List.of("2.0", "2.1")) {
      xml.element("version", version, "ivo-id", STANDARD + "ADQL#v" + version);
    }
    xml.element(
        "description", "A subset: one table, with no joins, groups, subqueries or DISTINCT");
    xml.start("languageFeatures", "type", STANDARD + "TAPRegExt#features-adqlgeo");
    for (String function : List.of("POINT", "CIRCLE", "CONTAINS", "DISTANCE")) {
      xml.start("feature");
      xml.element("form", function);
      xml.end();
    }
    xml.end();
    xml.end();
  }

  private static void format(XmlWriter xml, String type, String alias, String id) {
    xml.start("outputFormat", "ivo-id", id);
    xml.element("mime", type);
    xml.element("alias", alias);
    xml.end();
  }

  private static void root(XmlWriter xml, String name, String schema) {
    xml.start(
        "vosi:" + name,
        "xmlns:vosi",
        XML + schema + "/v1.0",
        "xmlns:vs",
        XML + "VODataService/v1.1",
        "xmlns:tr",
        XML + "TAPRegExt/v1.0",
        "xmlns:xsi",
        "http://www.w3.org/2001/XMLSchema-instance");
  }
}
