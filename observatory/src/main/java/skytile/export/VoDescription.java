package skytile.export;

import java.util.Map;
import java.util.stream.Collectors;
import skytile.export.Layout.Field;

/** The notes of VOParquet, with which a table states the units of what a load reads from it. */
final class VoDescription {
  private VoDescription() {}

  static Map<String, String> of(Layout layout) {
    String fields =
        layout.fields().stream()
            .map(
                field ->
                    "<FIELD name=\"%s\" datatype=\"%s\"%s/>"
                        .formatted(field.name(), typeOf(field), unitOf(field.name(), layout)))
            .collect(Collectors.joining());
    return Map.of(
        "IVOA.VOTable-Parquet.version",
        "1.0",
        "IVOA.VOTable-Parquet.content",
        """
        <VOTABLE version="1.4" xmlns="http://www.ivoa.net/xml/VOTable/v1.3"><RESOURCE>
        <COOSYS ID="icrs" system="ICRS"/>
        <TIMESYS ID="tai" timescale="TAI" refposition="TOPOCENTER" timeorigin="MJD-origin"/>
        <TABLE>%s</TABLE></RESOURCE></VOTABLE>
        """
            .formatted(fields));
  }

  private static String typeOf(Field field) {
    return switch (field.type()) {
      case BOOLEAN -> "boolean";
      case INT -> "int";
      case LONG -> "long";
      case FLOAT -> "float";
      case DOUBLE -> "double";
      case BAND -> "char";
    };
  }

  /** Only the coverage has none of the survey's own columns, which may be called ra1. */
  private static String unitOf(String column, Layout layout) {
    boolean isCoverage = layout.name().equals("chip");
    if (column.matches(isCoverage ? "(ra|dec)[1-4]" : "ra|dec")) {
      return " unit=\"deg\" ref=\"icrs\"";
    } else if (column.matches(isCoverage ? "limitFlux" : "flux|fluxErr")) {
      return " unit=\"nJy\"";
    }
    return column.equals("mjd") ? " unit=\"d\" ref=\"tai\"" : "";
  }
}
