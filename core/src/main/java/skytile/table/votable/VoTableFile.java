package skytile.table.votable;

import java.lang.foreign.MemorySegment;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import skytile.table.Declaration;
import skytile.table.Declaration.Aspect;
import skytile.table.FileText;
import skytile.table.ReadBudget;
import skytile.table.Row;
import skytile.table.Table;
import skytile.table.Table.Column;
import skytile.table.Table.Metadata;
import skytile.table.Table.Parameter;
import skytile.world.BadInput;

/**
 * The tables of a VOTable, and what it declares about them. STIL is not used: it takes a malformed
 * cell for an empty one and a cut table for a whole one, and opens what a document links to.
 */
public final class VoTableFile {
  private static final Map<String, String> TYPES =
      Map.of("short", "int16", "int", "int32", "float", "float32");

  private static final int COLUMN_BYTES = 512;

  private final ReadBudget budget;
  private final VoTableRows rows;
  private final Map<String, VoElement> byId = new HashMap<>();
  private final List<Declaration> unattached = new ArrayList<>();
  private final FileText text = new FileText();
  private final List<Table> tables = new ArrayList<>();

  /** The parameters of each element around the table that is being added, nearest first. */
  private final Deque<List<VoElement>> around = new ArrayDeque<>();

  private VoTableFile(MemorySegment bytes, ReadBudget budget) {
    this.budget = budget;
    rows = new VoTableRows(bytes, budget);
  }

  public static List<Table> tables(MemorySegment bytes, ReadBudget budget) {
    VoTableFile file = new VoTableFile(bytes, budget);
    VoElement root = VoElement.parse(bytes, file.text, budget);
    List<VoElement> all = root.all();
    Set<String> attached =
        all.stream()
            .filter(e -> e.tag().matches("FIELD|PARAM"))
            .map(e -> e.attribute("ref"))
            .collect(Collectors.toSet());
    for (VoElement element : all) {
      checkComplete(element);
      String id = element.attribute("ID");
      if (!id.isEmpty()) {
        file.byId.putIfAbsent(id, element);
      }
      // A system that no column names may be meant for any of them.
      if (id.isEmpty() || !attached.contains(id)) {
        file.unattached.addAll(withSystem(Column.titled(""), element).declarations());
      }
    }
    file.addTables(root);
    return file.tables;
  }

  private static void checkComplete(VoElement element) {
    String name = element.attribute("name");
    String value = element.attribute("value");
    if (element.tag().equals("INFO")
        && (name.equalsIgnoreCase("QUERY_STATUS")
            ? !value.equalsIgnoreCase("OK")
            : value.startsWith("truncated result"))) {
      throw new BadInput(
          "the VOTable says that it is incomplete: its %s is %s"
              .formatted(Row.quote(name), Row.quote(value)));
    } else if (element.tag().equals("STREAM") && !element.attribute("href").isEmpty()) {
      throw new BadInput("the VOTable's rows are in another document; save them inline");
    }
  }

  private void addTables(VoElement parent) {
    around.push(parametersOf(parent).filter(each -> !each.attribute("value").isEmpty()).toList());
    for (VoElement child : parent.children()) {
      if (child.tag().equals("TABLE")) {
        addTable(child, parent);
      }
      addTables(child);
    }
    around.pop();
  }

  private static Stream<VoElement> parametersOf(VoElement parent) {
    return Stream.concat(
        parent.children("PARAM"), parent.children("GROUP").flatMap(VoTableFile::parametersOf));
  }

  /** The parameters at each level, the nearest first. */
  private List<Parameter> parameters(Stream<List<VoElement>> levels) {
    return levels
        .map(
            level ->
                level.stream()
                    .filter(each -> each.tag().equals("PARAM") || each.tag().equals("INFO"))
                    .map(each -> new Parameter(column(each), List.of(each.attribute("value"))))
                    .toList())
        .flatMap(level -> Parameter.ofOneHeader(level).stream())
        .toList();
  }

  private void addTable(VoElement table, VoElement resource) {
    budget.spend(ReadBudget.TABLE_BYTES);
    // A table that refers to another has no fields of its own.
    VoElement model = table.children("FIELD").findAny().isPresent() ? table : referent(table);
    List<VoElement> fields = model.children("FIELD").toList();
    List<Parameter> own = parameters(Stream.of(table.all(), model.all(), resource.children()));
    int ordinal = tables.size();
    tables.add(
        new Table.Assembled(
            fields.stream().map(this::column).toList(),
            new Metadata(own, parameters(around.stream()), unattached, text),
            List.of((row, visitor) -> rows.scan(ordinal, fields, row, visitor))));
  }

  private VoElement referent(VoElement element) {
    return byId.getOrDefault(element.attribute("ref"), element);
  }

  private Column column(VoElement field) {
    String name = field.attribute("name");
    // Tables may share their fields and parameters, and each gets its own copy.
    budget.spend(COLUMN_BYTES + 2L * name.length());
    Column column =
        Column.titled(name.isEmpty() ? field.attribute("ID") : name)
            .with(
                Aspect.UNIT, field.attribute("unit").equals("---") ? null : field.attribute("unit"))
            .with(Aspect.UCD, field.attribute("ucd"))
            .with(Aspect.TYPE, TYPES.get(field.attribute("datatype")))
            .with(
                Aspect.NULL,
                field
                    .children("VALUES")
                    .findFirst()
                    .map(v -> referent(v).attribute("null"))
                    .orElse(null));
    return withSystem(column, referent(field));
  }

  private static Column withSystem(Column column, VoElement system) {
    return switch (system.tag()) {
      case "COOSYS" ->
          column
              .with(Aspect.FRAME, system.attributes().getOrDefault("system", "eq_FK5"))
              .with(Aspect.EQUINOX, system.attribute("equinox"));
      case "TIMESYS" ->
          column
              .with(Aspect.TIME_SCALE, system.attribute("timescale"))
              .with(Aspect.TIME_ORIGIN, system.attribute("timeorigin"))
              .with(Aspect.TIME_PLACE, system.attribute("refposition"));
      default -> column;
    };
  }
}
