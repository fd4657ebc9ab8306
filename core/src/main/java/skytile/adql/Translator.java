package skytile.adql;

import static java.util.stream.Collectors.joining;
import static java.util.stream.Collectors.toSet;

import java.util.Comparator;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import net.sf.jsqlparser.expression.BinaryExpression;
import net.sf.jsqlparser.expression.BooleanValue;
import net.sf.jsqlparser.expression.DoubleValue;
import net.sf.jsqlparser.expression.Expression;
import net.sf.jsqlparser.expression.Function;
import net.sf.jsqlparser.expression.LongValue;
import net.sf.jsqlparser.expression.NotExpression;
import net.sf.jsqlparser.expression.NullValue;
import net.sf.jsqlparser.expression.SignedExpression;
import net.sf.jsqlparser.expression.StringValue;
import net.sf.jsqlparser.expression.operators.relational.Between;
import net.sf.jsqlparser.expression.operators.relational.ComparisonOperator;
import net.sf.jsqlparser.expression.operators.relational.ExpressionList;
import net.sf.jsqlparser.expression.operators.relational.InExpression;
import net.sf.jsqlparser.expression.operators.relational.IsBooleanExpression;
import net.sf.jsqlparser.expression.operators.relational.IsNullExpression;
import net.sf.jsqlparser.expression.operators.relational.LikeExpression;
import net.sf.jsqlparser.schema.Column;
import org.apache.commons.lang3.StringUtils;
import org.jspecify.annotations.Nullable;
import skytile.filter.Mistake;
import skytile.filter.ObjectNames;
import skytile.filter.ObjectValue;
import skytile.filter.Where;
import skytile.world.BadInput;

/**
 * Writes a query's expressions in the language of {@code where}, whose compiler then checks and
 * runs them. What it writes has the table's own names, numbers and fixed words, and no other text
 * of the user's. Both languages have one parser, so only what is rewritten needs new parentheses.
 */
final class Translator {
  private static final int MAX_PATTERN = 256;

  /** Only so short a part is tried alone in the search for a mistake, which bounds that work. */
  private static final int MAX_QUOTED = 200;

  private final AdqlText text;
  private final TapTable table;
  private final Optional<String> tableAlias;
  private final IdentityHashMap<Expression, String> translations = new IdentityHashMap<>();
  private final Geometry geometry = new Geometry(this);
  private @Nullable CallTranslation aggregates;
  private int unseededDraws;

  /** Translates the calls of some functions. */
  interface CallTranslation {
    String of(Expression call);
  }

  Translator(AdqlText text, TapTable table, Optional<String> tableAlias) {
    this.text = text;
    this.table = table;
    this.tableAlias = tableAlias;
  }

  /** Without the parentheses round it. */
  static Expression bare(Expression node) {
    return node instanceof ExpressionList<?> list && list.size() == 1
        ? bare(list.getFirst())
        : node;
  }

  static String nameOf(TapColumn column) {
    return '"' + column.name() + '"';
  }

  /** Of a translation. Only its columns have double quotes. */
  static boolean isConstant(String translated) {
    return Stream.of("\"", "cone(", "separation(", "RAND(").noneMatch(translated::contains);
  }

  /** The column that an expression is, if it is no more than that. */
  Optional<TapColumn> column(Expression node) {
    if (!(bare(node) instanceof Column column)) {
      return Optional.empty();
    }
    if (column.getTable() != null) {
      requireTable(column.getTable().getFullyQualifiedName());
    }
    String name = text.of(column.getColumnName());
    return Optional.of(table.column(name).orElseThrow(() -> noColumn(name)));
  }

  void requireTable(String qualifier) {
    String name = text.ofDotted(qualifier);
    BadInput.require(
        tableAlias.filter(name::equalsIgnoreCase).isPresent()
            || table.name().equalsIgnoreCase(name)
            || table.name().equalsIgnoreCase(table.schemaName() + "." + name),
        "the table " + name + " is not in FROM");
  }

  Optional<String> string(Expression node) {
    return bare(node) instanceof StringValue string
        ? Optional.of(text.of(string.getValue()))
        : Optional.empty();
  }

  /** In capitals, or empty if the expression is no call. */
  String functionName(Expression node) {
    return bare(node) instanceof Function call
        ? text.ofDotted(call.getName()).toUpperCase(Locale.ROOT)
        : "";
  }

  static List<Expression> arguments(Expression call) {
    ExpressionList<?> given = ((Function) bare(call)).getParameters();
    return given == null ? List.of() : List.copyOf(given);
  }

  /** A number, a condition or a column of text. */
  String any(Expression node) {
    return column(node).map(Translator::nameOf).orElseGet(() -> of(node));
  }

  /** A number or a condition. */
  String of(Expression node) {
    // Geometry repeats its operands, which nesting would make exponential in time and in length.
    String known = translations.get(node);
    if (known == null) {
      known = translate(node);
      BadInput.require(
          known.length() <= AdqlText.MAX_LENGTH, "an expression is past the limit of its length");
      translations.put(node, known);
    }
    return known;
  }

  /** Runs a task in which aggregates are allowed, and are translated thus. */
  <T> T withAggregates(@Nullable CallTranslation translation, Supplier<T> task) {
    CallTranslation outer = aggregates;
    aggregates = translation;
    T result = task.get();
    aggregates = outer;
    return result;
  }

  <T> T withoutAggregates(Supplier<T> task) {
    return withAggregates(null, task);
  }

  /** Compiles a translation. A mistake quotes the smallest part of the user's text that has it. */
  <T> T checked(Expression node, java.util.function.Function<String, T> compiler) {
    String translated = of(node);
    try {
      return compiler.apply(translated);
    } catch (Mistake mistake) {
      ObjectNames names = new ObjectNames(table.schema(), Optional.empty());
      Expression culprit =
          translations.entrySet().stream()
              .filter(part -> part.getValue().length() <= MAX_QUOTED)
              .filter(part -> !isLeaf(part.getKey()) && translated.contains(part.getValue()))
              .sorted(Comparator.comparingInt(part -> part.getValue().length()))
              .filter(part -> hasProblem(names, part.getValue(), mistake.problem()))
              .map(Map.Entry::getKey)
              .findFirst()
              .orElse(node);
      throw new BadInput(
          "at %s: %s"
              .formatted(
                  StringUtils.abbreviate(text.written(culprit), MAX_QUOTED), mistake.problem()));
    }
  }

  private static boolean isLeaf(Expression node) {
    return node instanceof Column
        || node instanceof LongValue
        || node instanceof DoubleValue
        || node instanceof NullValue;
  }

  private static boolean hasProblem(ObjectNames names, String translated, String problem) {
    try {
      var _ = new ObjectValue(names, translated);
      return false;
    } catch (BadInput mistake) {
      return mistake instanceof Mistake own && own.problem().equals(problem);
    }
  }

  private String translate(Expression node) {
    if (isText(node)) {
      throw new BadInput(text.written(node) + " is a text, which can only be compared with one");
    }
    return switch (node) {
      case Column _ -> nameOf(column(node).orElseThrow());
      case LongValue _, DoubleValue _, BooleanValue _, NullValue _ -> node.toString();
      case ExpressionList<?> list when list.size() == 1 -> "(" + of(list.getFirst()) + ")";
      case SignedExpression signed -> signed.getSign() + " " + of(signed.getExpression());
      case NotExpression not -> "NOT " + of(not.getExpression());
      case IsNullExpression is -> any(is.getLeftExpression()) + " IS" + not(is.isNot()) + " NULL";
      case IsBooleanExpression is ->
          of(is.getLeftExpression()) + " IS" + not(is.isNot()) + " " + is.isTrue();
      case Between between -> between(between);
      case InExpression in when in.getRightExpression() instanceof ExpressionList<?> members ->
          in(in, members);
      case LikeExpression like -> like(like);
      case ComparisonOperator comparison -> comparison(comparison);
      case BinaryExpression binary ->
          "%s %s %s"
              .formatted(
                  of(binary.getLeftExpression()),
                  binary.getStringExpression(),
                  of(binary.getRightExpression()));
      case Function call when call.getOrderByElements() == null && call.getAttribute() == null ->
          call(call);
      default -> throw AdqlText.unsupported("the expression " + text.written(node));
    };
  }

  private String comparison(ComparisonOperator node) {
    Expression left = node.getLeftExpression();
    Expression right = node.getRightExpression();
    String operator = node.getStringExpression().replaceAll("\\s", "").replace("!=", "<>");
    if (isText(left) && isText(right)) {
      boolean isMirrored = string(left).isPresent();
      String other = literal(isMirrored ? left : right);
      String signs = isMirrored ? ">=<" : "<=>";
      return among(
          isMirrored ? right : left,
          false,
          it -> operator.indexOf(signs.charAt(1 + Integer.signum(it.compareTo(other)))) >= 0);
    }
    String plain = numberOrId(left) + " " + operator + " " + numberOrId(right);
    return geometry.comparison(left, operator, right, plain);
  }

  private String between(Between node) {
    Expression value = node.getLeftExpression();
    Expression low = node.getBetweenExpressionStart();
    Expression high = node.getBetweenExpressionEnd();
    if (isText(value)) {
      String from = literal(low);
      String to = literal(high);
      return among(value, node.isNot(), it -> it.compareTo(from) >= 0 && it.compareTo(to) <= 0);
    }
    String plain = of(value) + not(node.isNot()) + " BETWEEN " + of(low) + " AND " + of(high);
    return node.isNot() ? plain : geometry.atMost(value, high, plain);
  }

  private String in(InExpression node, ExpressionList<?> members) {
    Expression value = node.getLeftExpression();
    return isText(value)
        ? among(value, node.isNot(), members.stream().map(this::literal).collect(toSet())::contains)
        : of(value)
            + not(node.isNot())
            + members.stream().map(this::numberOrId).collect(joining(",", " IN (", ")"));
  }

  private String like(LikeExpression node) {
    String pattern = literal(node.getRightExpression());
    BadInput.require(
        pattern.length() <= MAX_PATTERN, "a pattern has at most " + MAX_PATTERN + " characters");
    // Each part between two % takes its first place for good, so that nothing is tried twice.
    String parts = Pattern.quote(pattern).replace("_", "\\E.\\Q").replace("%", "\\E)(?>.*?\\Q");
    return among(
        node.getLeftExpression(),
        node.isNot(),
        Pattern.compile("(?>" + parts + "\\z)").asMatchPredicate());
  }

  /** A table has few texts, so a condition on one is the list of those that pass. */
  private String among(Expression node, boolean isNegated, Predicate<String> passes) {
    String name =
        nameOf(column(node).filter(TapColumn::isText).orElseThrow(() -> noTextAndString(node)));
    String members =
        table.texts().stream().filter(passes).map(table::literal).collect(joining(","));
    String holds = members.isEmpty() ? name + " <> " + name : name + " IN (" + members + ")";
    return "(" + not(isNegated) + " " + holds + ")";
  }

  private String literal(Expression node) {
    return string(node).orElseThrow(() -> noTextAndString(node));
  }

  private BadInput noTextAndString(Expression node) {
    return new BadInput(
        "at %s: compare a column of text with a string in single quotes"
            .formatted(text.written(node)));
  }

  /** Programs that hold ids as text put them in quotes. */
  private String numberOrId(Expression node) {
    return string(node).filter(it -> it.matches("-?\\d{1,19}")).orElseGet(() -> of(node));
  }

  private boolean isText(Expression node) {
    return string(node).isPresent() || column(node).filter(TapColumn::isText).isPresent();
  }

  private String call(Function call) {
    String name = functionName(call);
    return switch (name) {
      case "ABS", "SQRT", "LOG10", "LOG", "EXP", "FLOOR", "CEILING" -> same(call, 1);
      case "SIN", "COS", "TAN", "COT", "ASIN", "ACOS", "ATAN" -> same(call, 1);
      case "POWER", "ATAN2" -> same(call, 2);
      case "ROUND", "TRUNCATE" -> same(call, Math.clamp(arguments(call).size(), 1, 2));
      case "COALESCE", "LEAST", "GREATEST" -> same(call, Math.max(2, arguments(call).size()));
      case "RAND" -> arguments(call).isEmpty() ? "RAND(" + --unseededDraws + ")" : same(call, 1);
      case "COUNT", "MIN", "MAX", "SUM", "AVG" -> {
        if (aggregates == null) {
          throw new BadInput(text.written(call) + " cannot be in WHERE, or in another aggregate");
        }
        yield aggregates.of(call);
      }
      case "MOD" -> "((%s) %% (%s))".formatted(numbers(call, 2));
      case "PI" -> Double.toString(Math.PI).formatted(numbers(call, 0));
      case "DEGREES" -> "((%s) * %s)".formatted(numbers(call, 1)[0], Math.toDegrees(1));
      case "RADIANS" -> "((%s) * %s)".formatted(numbers(call, 1)[0], Math.toRadians(1));
      case "CONTAINS" -> geometry.contains(call);
      case "DISTANCE" -> geometry.distance(call);
      case "POINT", "CIRCLE" -> throw AdqlText.unsupported(name + " outside CONTAINS or DISTANCE");
      default -> throw AdqlText.unsupported("the function " + name);
    };
  }

  /** A function that both languages have. */
  private String same(Function call, int count) {
    return Stream.of(numbers(call, count))
        .map(String::valueOf)
        .collect(joining(", ", functionName(call) + "(", ")"));
  }

  private Object[] numbers(Function call, int count) {
    BadInput.require(
        arguments(call).size() == count,
        "at %s: %s takes %s argument%s"
            .formatted(text.written(call), functionName(call), count, count == 1 ? "" : "s"));
    return arguments(call).stream().map(this::of).toArray();
  }

  private BadInput noColumn(String name) {
    return new Where.UnknownName(
        "%s has no column %s. It has %s"
            .formatted(
                table.name(),
                name,
                table.columns().stream().map(TapColumn::nameInQueries).collect(joining(", "))));
  }

  private static String not(boolean isNegated) {
    return isNegated ? " NOT" : "";
  }
}
