package skytile.adql;

import static java.util.Objects.requireNonNullElse;
import static java.util.stream.Collectors.joining;

import java.math.BigInteger;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.function.IntFunction;
import java.util.stream.Stream;
import net.sf.jsqlparser.expression.Expression;
import net.sf.jsqlparser.expression.LongValue;
import net.sf.jsqlparser.schema.Table;
import net.sf.jsqlparser.statement.select.OrderByElement;
import net.sf.jsqlparser.statement.select.PlainSelect;
import net.sf.jsqlparser.statement.select.SelectItem;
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
  private final ObjectNames names;
  private final Translator translator;
  private final SelectList selected;
  private final Optional<TapColumn> count;
  private final Optional<String> where;
  private final Optional<String> orderBy;
  private final Optional<ObjectFilter> filter;
  private final ObjectOrder order;
  private final long top;

  /** A mistake, or what is not supported, is thrown as {@link BadInput}. */
  public AdqlQuery(String adql, TapSchema tables) {
    text = new AdqlText(adql);
    PlainSelect select = text.parse();
    Table from = from(select);
    table = tables.filled(named(text.ofDotted(from.getFullyQualifiedName()), tables.tables()));
    names = new ObjectNames(table.schema(), Optional.empty());
    translator = new Translator(text, table, text.of(from.getAlias()));
    selected = new SelectList(text, table, translator, names);
    top = select.getTop() == null ? Long.MAX_VALUE : rowsOf(select.getTop());
    Optional<String> condition = Optional.ofNullable(select.getWhere()).map(translator::of);
    SelectItem<?> first = select.getSelectItem(0);
    if (select.getSelectItems().size() == 1
        && translator.functionName(first.getExpression()).equals("COUNT")) {
      String name = text.of(first.getAlias()).orElse("count");
      count = Optional.of(new TapColumn(name, "long", "", "meta.number", ""));
      where =
          Stream.concat(condition.stream(), counted(first.getExpression()).stream())
              .reduce("(%s) AND %s"::formatted);
      for (OrderByElement key :
          requireNonNullElse(select.getOrderByElements(), List.<OrderByElement>of())) {
        BadInput.require(
            Stream.of("1", name, text.written(first.getExpression()))
                .anyMatch(text.written(key.getExpression())::equalsIgnoreCase),
            "a COUNT has one row, which nothing else can order");
      }
      orderBy = Optional.empty();
    } else {
      select.getSelectItems().forEach(selected::add);
      count = Optional.empty();
      where = condition;
      orderBy = Optional.ofNullable(select.getOrderByElements()).map(this::order);
    }
    filter = where.map(translated -> new ObjectFilter(names, translated));
    order = new ObjectOrder(names, orderBy);
  }

  public List<TapColumn> columns() {
    return count.map(List::of).orElseGet(selected::columns);
  }

  /** Whether its answer is the number of the rows that pass, and not those rows. */
  public boolean isCount() {
    return count.isPresent();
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

  /** All rows that pass, in order, unless its table is that of the objects. */
  public Optional<ObjectRows> metadata() {
    if (!(table instanceof TapTable.OfMetadata metadata)) {
      return Optional.empty();
    }
    ObjectRows all = metadata.rows();
    if (all.size() == 0) {
      return Optional.of(all);
    }
    BitSet chosen = new BitSet();
    chosen.set(0, all.size());
    filter.ifPresent(it -> it.narrow(all, chosen));
    Comparator<Integer> byKeys = (_, _) -> 0;
    for (int key = 0; key < order.keyCount(); key++) {
      long[] keys = order.keys(key, all);
      byKeys = byKeys.thenComparingLong(row -> keys[row]);
    }
    return Optional.of(
        all.select(chosen.stream().boxed().sorted(byKeys).mapToInt(row -> row).toArray()));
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

  /** What a row must meet to be counted. */
  private Optional<String> counted(Expression call) {
    List<Expression> arguments = Translator.arguments(call);
    BadInput.require(arguments.size() == 1, "COUNT takes * or one value");
    return Optional.of(arguments.getFirst())
        .filter(value -> !value.toString().equals("*"))
        .map(value -> "(" + translator.any(value) + ") IS NOT NULL");
  }

  private String order(List<OrderByElement> keys) {
    return keys.stream()
        .map(key -> selected.key(key.getExpression()) + (key.isAsc() ? "" : " DESC"))
        .collect(joining(", "));
  }
}
