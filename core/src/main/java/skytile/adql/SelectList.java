package skytile.adql;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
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

/** The columns of a query's answer, their names, and what those names mean in ORDER BY. */
final class SelectList {
  static final int MAX_COLUMNS = 256;

  /** Each takes a scan or two. */
  private static final int MAX_AGGREGATES = 16;

  /** A value of each row. */
  record Output(
      TapColumn column,
      String translated,
      Function<ObjectRows, IntFunction<@Nullable Object>> values) {}

  /** Where a column's name comes from. Of two that want one name, the earlier kind keeps it. */
  private enum Naming {
    ALIAS,
    TABLE,
    MADE_UP
  }

  private record Item(Output output, Naming naming, String wantedName) {}

  private final AdqlText text;
  private final TapTable table;
  private final Translator translator;
  private final ObjectNames names;
  private final List<Item> items = new ArrayList<>();
  private final List<TapColumn> columns;
  private final Aggregates aggregates = new Aggregates();

  SelectList(
      AdqlText text,
      TapTable table,
      Translator translator,
      ObjectNames names,
      List<SelectItem<?>> given) {
    this.text = text;
    this.table = table;
    this.translator = translator;
    this.names = names;
    given.forEach(this::add);
    columns = withDistinctNames();
    for (Item item : items) {
      BadInput.require(
          !isAggregated() || Translator.isConstant(item.output().translated()),
          "%s has a value for each row, so it cannot stand beside COUNT, MIN, MAX, SUM or AVG"
              .formatted(item.wantedName()));
    }
  }

  private void add(SelectItem<?> item) {
    Expression node = item.getExpression();
    Optional<String> alias = text.of(item.getAlias());
    if (node instanceof AllColumns) {
      BadInput.require(alias.isEmpty(), "syntax error: * is followed by " + alias.orElse(""));
      if (node instanceof AllTableColumns all) {
        translator.requireTable(all.getTable().getFullyQualifiedName());
      }
      table.columns().forEach(it -> items.add(new Item(output(it), Naming.TABLE, it.name())));
    } else {
      Output output = translator.withAggregates(this::aggregate, () -> output(node));
      Naming plain = translator.column(node).isPresent() ? Naming.TABLE : Naming.MADE_UP;
      Naming naming = alias.isPresent() ? Naming.ALIAS : plain;
      items.add(new Item(output, naming, alias.orElse(output.column().name())));
    }
    BadInput.require(
        items.size() <= MAX_COLUMNS, "the limit is " + MAX_COLUMNS + " columns in an answer");
  }

  /** Clients need the names to differ. A number is added only where it takes nobody's name. */
  private List<TapColumn> withDistinctNames() {
    Set<String> wanted = new TreeSet<>(String.CASE_INSENSITIVE_ORDER);
    items.forEach(item -> wanted.add(item.wantedName()));
    Set<String> taken = new TreeSet<>(String.CASE_INSENSITIVE_ORDER);
    TapColumn[] named = new TapColumn[items.size()];
    Comparator<Integer> byClaim = Comparator.comparing(at -> items.get(at).naming());
    for (int at : IntStream.range(0, named.length).boxed().sorted(byClaim).toList()) {
      String own = items.get(at).wantedName();
      String name = own;
      for (int copy = 2; (!name.equals(own) && wanted.contains(name)) || !taken.add(name); copy++) {
        name = own + "_" + copy;
      }
      named[at] = items.get(at).output().column().named(name);
    }
    return List.of(named);
  }

  List<TapColumn> columns() {
    return columns;
  }

  boolean readsValues() {
    return items.stream()
        .map(item -> item.output().translated())
        .anyMatch(it -> it.replaceAll("\"(objectId|ra|dec)\"", "").contains("\""));
  }

  List<IntFunction<@Nullable Object>> values(ObjectRows rows) {
    return items.stream().map(item -> item.output().values().apply(rows)).toList();
  }

  /** Whether the answer is one row, which sums up those that pass. */
  boolean isAggregated() {
    return aggregates.size() > 0;
  }

  /** That row. */
  List<@Nullable Object> aggregated(TableRows rows, Optional<String> where) {
    List<String> expressions = items.stream().map(item -> item.output().translated()).toList();
    return aggregates.evaluate(expressions, rows, where, this::constant);
  }

  /**
   * Translates a key of ORDER BY. A number is a column's place. A name alone is first an alias,
   * then a column of the table, and last a name that we gave. In an expression SQL takes a name for
   * the table's column, which is refused if an alias gives that name to another value.
   */
  String key(Expression node) {
    if (Translator.bare(node) instanceof LongValue number) {
      double place = number.getBigIntegerValue().doubleValue();
      BadInput.require(
          place >= 1 && place <= items.size(),
          "ORDER BY %s names none of the answer's %s columns".formatted(number, items.size()));
      return items.get((int) place - 1).output().translated();
    }
    if (Translator.bare(node) instanceof Column column && column.getTable() == null) {
      String name = text.of(column.getColumnName());
      return aliased(name)
          .or(() -> table.column(name).map(Translator::nameOf))
          .or(() -> answered(name))
          .orElseGet(() -> translator.any(node));
    }
    for (String name : text.plainNamesIn(node)) {
      Optional<String> ofTable = table.column(name).map(Translator::nameOf);
      BadInput.require(
          aliased(name).isEmpty() || aliased(name).equals(ofTable),
          ("in ORDER BY %s, the alias %s cannot be part of an expression. Write out what it stands"
                  + " for, or put the table's name and a dot before a column of that name")
              .formatted(text.written(node), name));
    }
    return translator.withAggregates(this::aggregate, () -> output(node)).translated();
  }

  private Optional<String> aliased(String name) {
    List<String> meanings =
        items.stream()
            .filter(
                item -> item.naming() == Naming.ALIAS && item.wantedName().equalsIgnoreCase(name))
            .map(item -> item.output().translated())
            .distinct()
            .toList();
    BadInput.require(
        meanings.size() <= 1,
        "ORDER BY %s is ambiguous, since two columns have that alias".formatted(name));
    return meanings.stream().findFirst();
  }

  private Optional<String> answered(String name) {
    return IntStream.range(0, items.size())
        .filter(at -> columns.get(at).name().equalsIgnoreCase(name))
        .mapToObj(at -> items.get(at).output().translated())
        .findFirst();
  }

  /** Notes a call of an aggregate, and gives what stands for it in a translation. */
  private String aggregate(Expression call) {
    String function = translator.functionName(call);
    List<Expression> arguments = Translator.arguments(call);
    BadInput.require(arguments.size() == 1, function + " takes one value");
    Expression given = arguments.getFirst();
    boolean isCount = function.equals("COUNT");
    Optional<Output> argument =
        isCount && given.toString().equals("*")
            ? Optional.empty()
            : Optional.of(translator.withoutAggregates(() -> argument(function, given)));
    String standIn = aggregates.add(new Aggregate(function, argument));
    BadInput.require(
        aggregates.size() <= MAX_AGGREGATES,
        "the limit is " + MAX_AGGREGATES + " calls of COUNT, MIN, MAX, SUM and AVG");
    return standIn;
  }

  /** Only a column of text is not made a number, and only where no sum is wanted. */
  private Output argument(String function, Expression node) {
    return translator
        .column(node)
        .filter(it -> !it.datatype().equals("boolean"))
        .filter(it -> !(it.isText() && List.of("SUM", "AVG").contains(function)))
        .map(this::output)
        .orElseGet(() -> computed(node));
  }

  private Output output(Expression node) {
    if (Aggregate.FUNCTIONS.contains(translator.functionName(node))) {
      String standIn = aggregate(node);
      return new Output(aggregates.named(standIn).column(), standIn, _ -> _ -> null);
    }
    return translator.column(node).map(this::output).orElseGet(() -> computed(node));
  }

  private Output output(TapColumn column) {
    String translated = Translator.nameOf(column);
    int index = table.schema().indexOf(column.name()).orElse(-1);
    return index < 0
        ? new Output(column, translated, new ObjectValue(names, translated)::of)
        : new Output(column, translated, rows -> table.values(rows, index));
  }

  private Output computed(Expression node) {
    String translated = translator.of(node);
    ObjectValue value =
        translator.checked(node, it -> new ObjectValue(names, aggregates.withAnyValues(it)));
    TapColumn column =
        translator.functionName(node).equals("DISTANCE")
            ? new TapColumn("dist", "double", "deg", "pos.angDistance", "")
            : new TapColumn("expr", value.isWhole() ? "long" : "double", "", "", "");
    return new Output(column, translated, value::of);
  }

  private @Nullable Object constant(String expression) {
    ObjectRows any = ObjectRows.ofIds(table.schema(), new long[1]);
    return new ObjectValue(names, expression).of(any).apply(0);
  }
}
