package skytile.table;

import java.io.StringReader;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.regex.Pattern;
import org.apache.commons.lang3.StringUtils;
import org.jspecify.annotations.Nullable;
import org.yaml.snakeyaml.LoaderOptions;
import org.yaml.snakeyaml.Yaml;
import org.yaml.snakeyaml.nodes.MappingNode;
import org.yaml.snakeyaml.nodes.Node;
import org.yaml.snakeyaml.nodes.NodeTuple;
import org.yaml.snakeyaml.nodes.ScalarNode;
import org.yaml.snakeyaml.nodes.SequenceNode;
import skytile.table.Declaration.Aspect;
import skytile.table.Table.Column;
import skytile.table.Table.Parameter;
import skytile.world.BadInput;

/**
 * The YAML in which Astropy describes a table: above ECSV, in a Parquet footer, or in FITS
 * comments. It is read as a tree of text, so its tags construct nothing.
 */
public final class AstropyHeader {
  /** What a character of YAML can take as parsed nodes. */
  private static final int BYTES_PER_CHAR = 200;

  private static final int MAX_ALIASES = 2000;
  private static final int MAX_DECLARATIONS = 64;

  private static final int MAX_PATH_CHARS = 64;
  private static final String OBJECTS = "__serialized_columns__";

  /** These are the column's title and declarations, and no free text. */
  private static final Set<String> OF_A_COLUMN = Set.of("name", "unit", "datatype", "format");

  /** Classes whose values are the stored numbers, given the attributes that are read here. */
  private static final Pattern KNOWN_CLASS =
      Pattern.compile(
          "astropy\\..*\\.(Masked)?(Column|Quantity|Angle|Longitude|Latitude|Magnitude|Time|SkyCoord|NDArray)");

  /** The attributes under which those classes store their values. */
  private static final Set<String> VALUE_PARTS = Set.of("value", "data", "mask", "ra", "dec");

  private final Map<String, List<Declaration>> byColumn = new HashMap<>();
  private final Set<String> ofJson = new HashSet<>();
  private final List<Parameter> parameters = new ArrayList<>();

  /** An alias can make a node appear any number of times, so each is read only once. */
  private final IdentityHashMap<Node, Map<String, Node>> entries = new IdentityHashMap<>();

  private final Set<Node> visited = Collections.newSetFromMap(new IdentityHashMap<>());

  public static AstropyHeader parse(String yaml, FileText text, ReadBudget budget) {
    budget.spend((long) BYTES_PER_CHAR * yaml.length());
    return new AstropyHeader(yaml, text);
  }

  /** For a table that is alone in its file, and may be one of the many parts of an upload. */
  public static AstropyHeader parseEcsv(String yaml, FileText text, ReadBudget budget) {
    return budget.briefly(
        (long) BYTES_PER_CHAR * yaml.length(),
        () -> {
          AstropyHeader header = new AstropyHeader(yaml, text);
          // These hold the parsed nodes, which are what is paid for.
          header.entries.clear();
          header.visited.clear();
          return header;
        });
  }

  private AstropyHeader(String yaml, FileText text) {
    Map<String, Node> root = entries(compose(yaml));
    for (Node column : items(root.get("datatype"))) {
      Column facts =
          Column.titled("")
              .with(Aspect.UNIT, text(column, "unit"))
              .with(Aspect.TYPE, text(column, "datatype"))
              .with(Aspect.UCD, text(entries(column).get("meta"), "ucd"));
      declare(text(column, "name").strip(), facts);
      if (text(column, "subtype").equals("json")) {
        ofJson.add(text(column, "name").strip());
      }
    }
    // An ordered map is a list of maps with one entry each.
    readMeta(root.get("meta"));
    items(root.get("meta")).forEach(this::readMeta);
    visited.clear();
    for (Node column : items(root.get("datatype"))) {
      text.speakOf(text(column, "name"));
      entries(column)
          .forEach((key, value) -> addText(key, OF_A_COLUMN.contains(key) ? null : value, text));
    }
    text.speakOf("");
    root.forEach((key, value) -> addText(key, key.equals("datatype") ? null : value, text));
  }

  /** Each value is given with the keys above it, as in "keywords MAGZP value: 25". */
  private void addText(String key, @Nullable Node node, FileText text) {
    if (node == null || !visited.add(node)) {
      return;
    } else if (node instanceof ScalarNode value) {
      text.add(key + ": " + value.getValue());
    } else if (key.equals(OBJECTS)) {
      entries(node)
          .forEach(
              (name, object) -> {
                text.speakOf(name);
                addText("", entries(object).get("__info__"), text);
              });
      text.speakOf("");
      return;
    }
    items(node).forEach(item -> addText(key, item, text));
    entries(node)
        .forEach((inner, value) -> addText(pathOf(key, Row.shortened(inner)), value, text));
  }

  private static String pathOf(String outer, String key) {
    return key.equals(OBJECTS) ? key : StringUtils.right(outer + " " + key, MAX_PATH_CHARS);
  }

  public List<Parameter> parameters() {
    return Parameter.ofOneHeader(parameters);
  }

  /** Whether ECSV has the column's cells as JSON, as it has those of Python objects. */
  public boolean isJson(Column column) {
    return ofJson.contains(column.title());
  }

  public boolean lists(Column column) {
    return byColumn.containsKey(column.title());
  }

  public List<Column> describe(List<Column> columns) {
    return columns.stream().map(c -> c.with(byColumn.getOrDefault(c.title(), List.of()))).toList();
  }

  private static @Nullable Node compose(String yaml) {
    LoaderOptions limits = new LoaderOptions();
    // A QTable names each unit once, and refers to it from every other column.
    limits.setMaxAliasesForCollections(MAX_ALIASES);
    try {
      return new Yaml(limits).compose(new StringReader(yaml));
    } catch (RuntimeException e) {
      throw FormatErrors.of("YAML header of the", e);
    }
  }

  private void readMeta(@Nullable Node map) {
    if (map == null || !visited.add(map)) {
      return;
    }
    entries(map)
        .forEach(
            (key, value) -> {
              if (key.equals(OBJECTS)) {
                entries(value).values().forEach(object -> readObject(object, Column.titled("")));
              } else if (key.equals("keywords") && visited.add(value)) {
                // These are the keywords of a table that was read from IPAC.
                entries(value)
                    .forEach((name, each) -> readParameter(name, entries(each).get("value")));
              } else {
                readParameter(key, value);
              }
            });
  }

  private void readParameter(String key, @Nullable Node value) {
    if (value instanceof ScalarNode text) {
      parameters.add(Parameter.of(key, text.getValue()));
    } else if (ColumnNames.key(key).equals("equinox")) {
      parameters.add(Parameter.of(key, equinox(value)));
    } else if (Field.MJD.isCalled(key) && entries(value).containsKey("jd1")) {
      double mjd = part(value, "jd1") - Conversion.MJD_ORIGIN + part(value, "jd2");
      Column time = Column.titled(key).with(Aspect.TIME_SCALE, text(value, "scale"));
      parameters.add(new Parameter(time, List.of(Double.toString(mjd))));
    }
  }

  /**
   * Reads an object that is stored as one or more columns, such as a SkyCoord, and hands its
   * attributes down to them.
   */
  private void readObject(Node object, Column outer) {
    if (!visited.add(object)) {
      return;
    }
    String type = text(object, "__class__");
    if (type.isEmpty()) {
      declare(text(object, "name"), outer);
      return;
    }
    Column facts =
        outer
            .with(
                Aspect.UNSUPPORTED,
                KNOWN_CLASS.matcher(type).matches() ? null : ColumnNames.lastPart(type))
            .with(Aspect.UNIT, text(entries(object).get("unit"), "unit"))
            .with(Aspect.FRAME, text(object, "frame"))
            .with(Aspect.EQUINOX, equinox(entries(object).get("equinox")));
    if (type.endsWith("Time")) {
      String format = text(object, "format");
      facts =
          facts
              .with(Aspect.TIME_SCALE, text(object, "scale"))
              .with(
                  format.matches("m?jd") ? Aspect.TIME_ORIGIN : Aspect.UNSUPPORTED,
                  format.matches("m?jd")
                      ? Declarations.upper(format) + "-origin"
                      : "times as " + Row.shortened(format));
    }
    for (Map.Entry<String, Node> part : entries(object).entrySet()) {
      if (part.getValue().getTag().getValue().endsWith("SerializedColumn")) {
        String role = part.getKey();
        readObject(
            part.getValue(),
            VALUE_PARTS.contains(role)
                ? facts
                : facts.with(
                    Aspect.UNSUPPORTED, "the " + Row.shortened(role) + " of an Astropy object"));
      }
    }
  }

  /** A Quantity in years, or a Time, whose two numbers add up to a Julian date. */
  private String equinox(@Nullable Node time) {
    if (text(entries(time).get("unit"), "unit").matches("yr|a")) {
      return Double.toString(part(time, "value"));
    }
    double date = part(time, "jd1") + part(time, "jd2");
    if (Double.isNaN(date)) {
      return time == null ? "" : "not readable";
    }
    return "J" + (float) (2000 + (date - 2_451_545) / 365.25);
  }

  private double part(@Nullable Node time, String key) {
    return Conversion.number(text(time, key));
  }

  private void declare(String column, Column facts) {
    List<Declaration> all = byColumn.computeIfAbsent(column, _ -> new ArrayList<>());
    all.addAll(facts.declarations());
    if (all.size() > MAX_DECLARATIONS) {
      throw new BadInput("the YAML header describes column " + Row.quote(column) + " many times");
    }
  }

  private static List<Node> items(@Nullable Node node) {
    return node instanceof SequenceNode list ? list.getValue() : List.of();
  }

  private Map<String, Node> entries(@Nullable Node node) {
    return node instanceof MappingNode map
        ? entries.computeIfAbsent(map, _ -> byKey(map))
        : Map.of();
  }

  private static Map<String, Node> byKey(MappingNode map) {
    Map<String, Node> byKey = new LinkedHashMap<>();
    for (NodeTuple entry : map.getValue()) {
      if (entry.getKeyNode() instanceof ScalarNode key) {
        byKey.put(key.getValue(), entry.getValueNode());
      }
    }
    return byKey;
  }

  /** Cut to a length that no true name or unit reaches. */
  private String text(@Nullable Node map, String key) {
    String text = entries(map).get(key) instanceof ScalarNode scalar ? scalar.getValue() : "";
    return text.substring(0, Math.min(text.length(), Row.MAX_TEXT_BYTES));
  }
}
