package skytile.adql;

import static java.util.Objects.requireNonNullElse;
import static java.util.stream.Collectors.joining;

import java.math.BigInteger;
import java.util.List;
import java.util.Optional;
import java.util.function.IntFunction;
import net.sf.jsqlparser.expression.Expression;
import net.sf.jsqlparser.expression.LongValue;
import net.sf.jsqlparser.schema.Table;
import net.sf.jsqlparser.statement.select.OrderByElement;
import net.sf.jsqlparser.statement.select.PlainSelect;
import net.sf.jsqlparser.statement.select.Top;
import org.jspecify.annotations.Nullable;
import skytile.alert.ObjectRows;
import skytile.filter.ObjectFilter;
import skytile.filter.ObjectNames;
import skytile.filter.ObjectOrder;
import skytile.world.BadInput;

/**
 * A checked query of ADQL, with its condition and its order in the language of {@code where}. The
 * subset is in docs/subscribers/queries.md.
 */
public final class AdqlQuery {
  private final AdqlText text;
  private final TapTable table;
  private final SelectList selected;
  private final Optional<String> where;
  private final Optional<String> orderBy;
  private final long top;

  /** A mistake, or what is not supported, is thrown as {@link BadInput}. */
  public AdqlQuery(String adql, TapSchema tables) {
    text = new AdqlText(adql);
    PlainSelect select = text.parse();
    Table from = from(select);
    table = tables.filled(named(text.ofDotted(from.getFullyQualifiedName()), tables.tables()));
    ObjectNames names = new ObjectNames(table.schema(), Optional.empty());
    Translator translator = new Translator(text, table, text.of(from.getAlias()));
    selected = new SelectList(text, table, translator, names, select.getSelectItems());
    top = select.getTop() == null ? Long.MAX_VALUE : rowsOf(select.getTop());
    Optional<Expression> condition = Optional.ofNullable(select.getWhere());
    condition.ifPresent(node -> translator.checked(node, it -> new ObjectFilter(names, it)));
    where = condition.map(translator::of);
    orderBy = order(requireNonNullElse(select.getOrderByElements(), List.of()));
  }

  public List<TapColumn> columns() {
    return selected.columns();
  }

  /** Whether its answer is one row of aggregates, and not the rows that pass. */
  public boolean isAggregated() {
    return selected.isAggregated();
  }

  /** That row, with a value for each of {@link #columns}. */
  public List<@Nullable Object> aggregated(TableRows rows) {
    return selected.aggregated(rows, where);
  }

  public Optional<String> where() {
    return where;
  }

  public Optional<String> orderBy() {
    return orderBy;
  }

  /** The most rows that it asks for. */
  public long top() {
    return top;
  }

  /** False if the objects' ids alone give all its columns. */
  public boolean readsValues() {
    return selected.readsValues();
  }

  /** For each of {@link #columns}, its value in each of these rows. */
  public List<IntFunction<@Nullable Object>> values(ObjectRows rows) {
    return selected.values(rows);
  }

  /** The rows of its table, unless that is the table of objects. */
  public Optional<TableRows> metadata() {
    return table instanceof TapTable.OfMetadata metadata
        ? Optional.of(new HeldRows(metadata.rows()))
        : Optional.empty();
  }

  private Table from(PlainSelect select) {
    if (select.getJoins() != null) {
      throw AdqlText.unsupported("a JOIN of several tables");
    }
    if (!(select.getFromItem() instanceof Table from)) {
      throw new BadInput("syntax error: the query needs FROM and a table's name");
    }
    return from;
  }

  private static TapTable named(String name, List<TapTable> tables) {
    return tables.stream()
        .filter(table -> table.name().equalsIgnoreCase(name))
        .findFirst()
        .orElseThrow(
            () ->
                new BadInput(
                    "there is no table %s. The tables are %s"
                        .formatted(
                            name, tables.stream().map(TapTable::name).collect(joining(", ")))));
  }

  private static long rowsOf(Top top) {
    if (!(top.getExpression() instanceof LongValue rows)) {
      throw new BadInput("TOP takes a whole number");
    }
    return rows.getBigIntegerValue().min(BigInteger.valueOf(Long.MAX_VALUE)).longValueExact();
  }

  /** A key that is the same in all rows orders nothing, and is left out. */
  private Optional<String> order(List<OrderByElement> given) {
    boolean isOneRow = isAggregated();
    List<String> keys =
        given.stream()
            .map(key -> selected.key(key.getExpression()) + (key.isAsc() ? "" : " DESC"))
            .filter(key -> !Translator.isConstant(key))
            .toList();
    BadInput.require(
        isOneRow ? keys.isEmpty() : !isAggregated(),
        "aggregates give one row, which nothing else can order, and they order no other rows");
    BadInput.require(
        keys.size() <= ObjectOrder.MAX_EXPRESSIONS,
        "ORDER BY takes at most " + ObjectOrder.MAX_EXPRESSIONS + " keys");
    return keys.stream().reduce((first, next) -> first + ", " + next);
  }
}
