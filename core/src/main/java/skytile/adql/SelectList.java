package skytile.adql;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Function;
import java.util.function.IntFunction;
import net.sf.jsqlparser.expression.Expression;
import net.sf.jsqlparser.expression.LongValue;
import net.sf.jsqlparser.schema.Column;
import net.sf.jsqlparser.statement.select.AllColumns;
import net.sf.jsqlparser.statement.select.AllTableColumns;
import net.sf.jsqlparser.statement.select.SelectItem;
import org.jspecify.annotations.Nullable;
import skytile.alert.ObjectRows;
import skytile.filter.ObjectNames;
import skytile.filter.ObjectValue;
import skytile.world.BadInput;

/** The columns of a query's answer. */
final class SelectList {
  static final int MAX_COLUMNS = 256;

  private record Output(
      TapColumn column,
      String translated,
      Function<ObjectRows, IntFunction<@Nullable Object>> values) {}

  private final AdqlText text;
  private final TapTable table;
  private final Translator translator;
  private final ObjectNames names;
  private final List<Output> outputs = new ArrayList<>();
  private final Set<String> taken = new TreeSet<>(String.CASE_INSENSITIVE_ORDER);

  SelectList(AdqlText text, TapTable table, Translator translator, ObjectNames names) {
    this.text = text;
    this.table = table;
    this.translator = translator;
    this.names = names;
  }

  void add(SelectItem<?> item) {
    Expression node = item.getExpression();
    Optional<String> alias = text.of(item.getAlias());
    if (node instanceof AllColumns) {
      BadInput.require(alias.isEmpty(), "syntax error: * is followed by " + alias.orElse(""));
      if (node instanceof AllTableColumns all) {
        translator.requireTable(all.getTable().getFullyQualifiedName());
      }
      table.columns().forEach(column -> add(output(column), Optional.empty()));
    } else {
      add(translator.column(node).map(this::output).orElseGet(() -> output(node)), alias);
    }
  }

  /** Clients need the names to differ. */
  private void add(Output output, Optional<String> alias) {
    BadInput.require(
        outputs.size() < MAX_COLUMNS, "the limit is " + MAX_COLUMNS + " columns in an answer");
    String wanted = alias.orElse(output.column().name());
    String name = wanted;
    for (int copy = 2; !taken.add(name); copy++) {
      name = wanted + "_" + copy;
    }
    outputs.add(new Output(output.column().named(name), output.translated(), output.values()));
  }

  List<TapColumn> columns() {
    return outputs.stream().map(Output::column).toList();
  }

  boolean readsValues() {
    return outputs.stream()
        .anyMatch(it -> it.translated().replaceAll("\"(objectId|ra|dec)\"", "").contains("\""));
  }

  List<IntFunction<@Nullable Object>> values(ObjectRows rows) {
    return outputs.stream().map(output -> output.values().apply(rows)).toList();
  }

  /** Translates a key of ORDER BY, which may be the name or the number of one of these columns. */
  String key(Expression node) {
    if (node instanceof LongValue number) {
      double place = number.getBigIntegerValue().doubleValue();
      BadInput.require(
          place >= 1 && place <= outputs.size(),
          "ORDER BY %s names none of the answer's %s columns".formatted(number, outputs.size()));
      return outputs.get((int) place - 1).translated();
    }
    String name =
        node instanceof Column column && column.getTable() == null
            ? text.of(column.getColumnName())
            : "";
    return outputs.stream()
        .filter(output -> output.column().name().equalsIgnoreCase(name))
        .map(Output::translated)
        .findFirst()
        .orElseGet(() -> translator.any(node));
  }

  private Output output(TapColumn column) {
    String translated = Translator.nameOf(column);
    int index = table.schema().indexOf(column.name()).orElse(-1);
    return index < 0
        ? new Output(column, translated, new ObjectValue(names, translated)::of)
        : new Output(column, translated, rows -> table.values(rows, index));
  }

  private Output output(Expression node) {
    String translated = translator.of(node);
    ObjectValue value = new ObjectValue(names, translated);
    TapColumn column =
        translator.functionName(node).equals("DISTANCE")
            ? new TapColumn("dist", "double", "deg", "pos.angDistance", "")
            : new TapColumn("expr", value.isWhole() ? "long" : "double", "", "", "");
    return new Output(column, translated, value::of);
  }
}
