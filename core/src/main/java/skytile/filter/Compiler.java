package skytile.filter;

import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import net.sf.jsqlparser.expression.BinaryExpression;
import net.sf.jsqlparser.expression.BooleanValue;
import net.sf.jsqlparser.expression.DoubleValue;
import net.sf.jsqlparser.expression.Expression;
import net.sf.jsqlparser.expression.ExpressionVisitorAdapter;
import net.sf.jsqlparser.expression.Function;
import net.sf.jsqlparser.expression.HexValue;
import net.sf.jsqlparser.expression.LongValue;
import net.sf.jsqlparser.expression.NotExpression;
import net.sf.jsqlparser.expression.NullValue;
import net.sf.jsqlparser.expression.SignedExpression;
import net.sf.jsqlparser.expression.StringValue;
import net.sf.jsqlparser.expression.operators.conditional.AndExpression;
import net.sf.jsqlparser.expression.operators.relational.Between;
import net.sf.jsqlparser.expression.operators.relational.ExpressionList;
import net.sf.jsqlparser.expression.operators.relational.InExpression;
import net.sf.jsqlparser.expression.operators.relational.IsBooleanExpression;
import net.sf.jsqlparser.expression.operators.relational.IsNullExpression;
import net.sf.jsqlparser.schema.Column;
import skytile.catalog.CatalogLabel;
import skytile.catalog.CatalogSearch;
import skytile.catalog.Catalogs;
import skytile.filter.Term.Condition;
import skytile.filter.Term.Literal;
import skytile.filter.Term.Real;
import skytile.filter.Term.Text;
import skytile.filter.Term.Whole;
import skytile.sky.Healpix;
import skytile.sky.Observer;
import skytile.sky.Vector;
import skytile.world.BadInput;

/** Turns one syntax tree into terms. Whatever it does not know is a mistake, never ignored. */
final class Compiler {
  /** Bounds the passes over a batch. BETWEEN and IN may make several for one operator. */
  static final int MAX_STEPS = 1024;

  private static final int USUAL_STEPS = 128;

  private static final Map<String, Arithmetic> ARITHMETIC =
      Map.of(
          "+", Arithmetic.ADD,
          "-", Arithmetic.SUBTRACT,
          "*", Arithmetic.MULTIPLY,
          "/", Arithmetic.DIVIDE,
          "%", Arithmetic.REMAINDER,
          "&", Arithmetic.BIT_AND,
          "|", Arithmetic.BIT_OR,
          "<<", Arithmetic.SHIFT_LEFT,
          ">>", Arithmetic.SHIFT_RIGHT);

  private record Compiled(Term term, int steps) {}

  private final WhereText text;
  private final IdentityHashMap<Expression, Compiled> compiled = new IdentityHashMap<>();
  private final IdentityHashMap<Expression, Near> calls = new IdentityHashMap<>();
  private final List<Near> holding = new ArrayList<>();
  private int steps;
  private boolean hasRealRemainder;
  private int character = 1;

  Compiler(WhereText text) {
    this.text = text;
  }

  Condition compile() {
    return compile(Typing::condition);
  }

  /** Compiles any expression, and checks its type. */
  <T> T compile(java.util.function.Function<Term, T> typing) {
    Expression tree = text.parse();
    try {
      findCalls(tree);
      return typing.apply(term(tree));
    } catch (BadInput e) {
      throw text.mistake(character, String.valueOf(e.getMessage()));
    }
  }

  /** Of what was compiled. One remainder of real numbers can cost as much as a thousand sums. */
  boolean isCostly() {
    return steps > USUAL_STEPS || hasRealRemainder || calls().stream().anyMatch(Near::isCostly);
  }

  /** The distinct calls of near, by their catalogues' names. */
  List<Near> calls() {
    return calls.values().stream()
        .distinct()
        .sorted(
            Comparator.comparing((Near it) -> it.catalog().name())
                .thenComparingDouble(Near::arcsec))
        .toList();
  }

  /** A catalogue's column may stand before the call that it belongs to. */
  private void findCalls(Expression tree) {
    tree.accept(
        new ExpressionVisitorAdapter<Void>() {
          @Override
          public <S> Void visit(Function call, S context) {
            if (call.getName().equalsIgnoreCase("near") && call.getParameters() != null) {
              locate(call);
              calls.put(call, near(call.getParameters()));
            }
            return super.visit(call, context);
          }
        },
        null);
  }

  private Near near(List<? extends Expression> arguments) {
    String usage = "near(catalog, arcsec) or near(catalog), with no quotes around the name";
    requireUsage(arguments.size() <= 2 && arguments.getFirst() instanceof Column, usage);
    String name = nameOf((Column) arguments.getFirst());
    Catalogs all = text.names.catalogs();
    CatalogLabel catalog =
        all.find(name)
            .orElseThrow(
                () ->
                    new BadInput(
                        "%s is no catalog. %s".formatted(name, text.names.catalogAdvice())));
    if (arguments.size() == 1) {
      BadInput.require(
          catalog.hasRadius(),
          "the catalog %1$s has no radius, so write near(%1$s, arcsec)".formatted(name));
      return new Near(catalog, all.shelf(), CatalogSearch.OWN_RADII);
    }
    double arcsec = constant(arguments.get(1));
    BadInput.require(
        arcsec >= 0 && Double.isFinite(arcsec),
        "the distance is " + arcsec + ", but must be 0 or more arcsec, and finite");
    return new Near(catalog, all.shelf(), arcsec);
  }

  /** Such as {@code galaxies.z}. */
  private Term ofCatalog(CatalogLabel catalog, String word) {
    String name = catalog.name();
    BadInput.require(
        word.length() > name.length(),
        "%1$s is a catalog. Write near(%1$s, arcsec), and %1$s.column for a value".formatted(name));
    List<Near> own = calls().stream().filter(it -> it.catalog().equals(catalog)).toList();
    BadInput.require(
        own.size() == 1,
        "%s is of the row that near(%s, ...) finds, so it needs exactly one such call, and there are %s"
            .formatted(word, name, own.size()));
    spend(Near.STEPS);
    Near call = own.getFirst();
    return (holding.contains(call) ? call.widest() : call)
        .value(word.substring(name.length() + 1))
        .orElseThrow(
            () ->
                new BadInput(
                    "the catalog %s has no such column. It has %s and %s"
                        .formatted(
                            name,
                            catalog.columns().stream()
                                .map(it -> it.name())
                                .collect(Collectors.joining(", ")),
                            CatalogLabel.SEPARATION)));
  }

  int steps() {
    return steps;
  }

  private Condition condition(Expression node) {
    return Typing.condition(term(node));
  }

  /** IN and BETWEEN run their left side many times, but hold one copy of it. */
  private Term term(Expression node) {
    Compiled known = compiled.get(node);
    if (known != null) {
      spend(known.steps());
      return known.term();
    }
    int stepsBefore = steps;
    Term term = newTerm(node);
    compiled.put(node, new Compiled(term, steps - stepsBefore));
    return term;
  }

  private void spend(int more) {
    steps += more;
    if (steps > MAX_STEPS) {
      throw new BadInput("the limit is " + MAX_STEPS + " values and operations");
    }
  }

  /** Leaves know their place, so a mistake is reported at the last one that was read. */
  private void locate(Expression node) {
    if (node.getASTNode() != null) {
      character = node.getASTNode().jjtGetFirstToken().beginColumn;
    }
  }

  private Term newTerm(Expression node) {
    locate(node);
    spend(1);
    return switch (node) {
      case Column column when column.toString().equals(column.getColumnName()) -> field(column);
      case LongValue _ -> new Literal(new BigDecimal(node.toString()), true);
      case DoubleValue _ -> new Literal(new BigDecimal(node.toString()), false);
      case HexValue _ ->
          new Literal(new BigDecimal(new BigInteger(node.toString().substring(2), 16)), true);
      case StringValue string -> new Text(string.getValue());
      case BooleanValue value ->
          Comparison.EQUAL.of(Whole.of(value.getValue() ? 1 : 0), Whole.of(1));
      case NullValue _ -> throw new BadInput("nothing compares with NULL. Write IS [NOT] NULL");
      case ExpressionList<?> parentheses when parentheses.size() == 1 ->
          term(parentheses.getFirst());
      case SignedExpression signed -> signed(signed);
      case NotExpression not -> condition(not.getExpression()).not();
      case IsNullExpression is ->
          notIf(is.isNot() || is.isUseNotNull(), Typing.isNull(term(is.getLeftExpression())));
      case IsBooleanExpression is ->
          notIf(is.isNot(), notIf(!is.isTrue(), condition(is.getLeftExpression())).isTrue());
      case Between between -> notIf(between.isNot(), between(between));
      case InExpression in when in.getRightExpression() instanceof ExpressionList<?> members ->
          notIf(in.isNot(), in(in.getLeftExpression(), members));
      case Function call when call.getParameters() != null -> call(call);
      case BinaryExpression binary -> binary(binary);
      default -> throw unsupported();
    };
  }

  private Term field(Column column) {
    String word = nameOf(column);
    return text.names
        .field(word)
        .or(() -> text.names.catalogOf(word).map(catalog -> ofCatalog(catalog, word)))
        .orElseThrow(Compiler::unsupported);
  }

  private String nameOf(Column column) {
    return text.written(column.getColumnName(), column.getASTNode().jjtGetFirstToken().beginColumn);
  }

  private Term signed(SignedExpression signed) {
    Term value = term(signed.getExpression());
    BigDecimal sign = BigDecimal.valueOf(signed.getSign() == '-' ? -1 : 1);
    return value instanceof Literal literal
        ? new Literal(literal.value().multiply(sign), literal.writtenWhole())
        : Typing.arithmetic(Arithmetic.MULTIPLY, value, new Literal(sign, true));
  }

  private Term binary(BinaryExpression binary) {
    Expression left = binary.getLeftExpression();
    Expression right = binary.getRightExpression();
    return switch (binary.getStringExpression()) {
      case "AND" -> both(binary);
      case "OR" -> condition(left).or(condition(right));
      case "=" ->
          isField(left, "objectId")
              ? in(left, List.of(right))
              : compare(Comparison.EQUAL, left, right);
      case "<>", "!=" -> compare(Comparison.EQUAL, left, right).not();
      case "<=" -> compare(Comparison.AT_MOST, left, right);
      case ">" -> compare(Comparison.AT_MOST, left, right).not();
      case ">=" -> compare(Comparison.AT_LEAST, left, right);
      case "<" -> compare(Comparison.AT_LEAST, left, right).not();
      default -> arithmetic(binary);
    };
  }

  /** Beside a call of near, which is never unknown, a column matters only where that call holds. */
  private Condition both(BinaryExpression and) {
    int before = holding.size();
    assumeCallsIn(and);
    Condition both = condition(and.getLeftExpression()).and(condition(and.getRightExpression()));
    holding.subList(before, holding.size()).clear();
    return both;
  }

  private void assumeCallsIn(Expression node) {
    if (node instanceof AndExpression and) {
      assumeCallsIn(and.getLeftExpression());
      assumeCallsIn(and.getRightExpression());
    } else if (calls.containsKey(node)) {
      holding.add(calls.get(node));
    }
  }

  private Term arithmetic(BinaryExpression binary) {
    Arithmetic operator = operator(binary);
    Term left = term(binary.getLeftExpression());
    Term right = term(binary.getRightExpression());
    for (Expression side : List.of(binary.getLeftExpression(), binary.getRightExpression())) {
      if (side instanceof BinaryExpression inner
          && operator(inner) != operator
          && (operator.isBitwise() || operator(inner).isBitwise())) {
        throw new BadInput("databases differ on which bit operator comes first. Add parentheses");
      }
    }
    Term result = Typing.arithmetic(operator, left, right);
    hasRealRemainder |= operator == Arithmetic.REMAINDER && result instanceof Real;
    return result;
  }

  private static Arithmetic operator(BinaryExpression binary) {
    Arithmetic operator = ARITHMETIC.get(binary.getStringExpression());
    if (operator == null) {
      throw unsupported();
    }
    return operator;
  }

  private Condition compare(Comparison comparison, Expression left, Expression right) {
    return Typing.compare(comparison, term(left), term(right));
  }

  private Condition between(Between between) {
    Expression value = between.getLeftExpression();
    Expression low = between.getBetweenExpressionStart();
    Expression high = between.getBetweenExpressionEnd();
    Condition inside =
        compare(Comparison.AT_LEAST, value, low).and(compare(Comparison.AT_MOST, value, high));
    double from = ifConstant(low);
    double to = ifConstant(high);
    BadInput.require(
        !(isField(value, "ra") && (from > to || from < 0 || to > 360)),
        "ra runs from 0 to 360, and BETWEEN does not wrap; across 0, write (ra >= 350 OR ra <="
            + " 20)");
    BadInput.require(!(from > to), "nothing is between these; put the lower bound first");
    return inside;
  }

  /** The value of a number that has been compiled, or NaN if it depends on the alert. */
  private double ifConstant(Expression node) {
    Term term = Objects.requireNonNull(compiled.get(node)).term();
    Real value = Typing.real(Typing.facing(term, term instanceof Text ? Whole.of(0) : term));
    return value.form().isConstant() ? value.constant() : Double.NaN;
  }

  private Condition in(Expression value, List<? extends Expression> members) {
    if (members.isEmpty()) {
      throw new BadInput("IN needs at least one value");
    }
    if (members.stream().allMatch(m -> m instanceof LongValue || m instanceof StringValue)) {
      Term term = term(value);
      if (Typing.facing(term, term) instanceof Whole whole) {
        return inSet(term, whole, members, isField(value, "objectId"));
      }
    }
    Condition any = compare(Comparison.EQUAL, value, members.getFirst());
    for (Expression member : members.subList(1, members.size())) {
      any = any.or(compare(Comparison.EQUAL, value, member));
    }
    return any;
  }

  /** A list of ids costs one step, however long it is. */
  private Condition inSet(
      Term term, Whole whole, List<? extends Expression> members, boolean areObjects) {
    LongSet set = new LongOpenHashSet();
    for (Expression member : members) {
      steps--;
      if (Typing.facing(term(member), term) instanceof Whole one) {
        set.add(one.constant());
      }
    }
    return Condition.isIn(whole, set, areObjects ? nearAnchors(set) : Scope.ANYWHERE);
  }

  private boolean isField(Expression node, String name) {
    return node instanceof Column column
        && text.names.field(nameOf(column)).equals(text.names.field(name));
  }

  /** An object's id names its anchor, so its alerts lie in the fields around that. */
  private static Scope nearAnchors(LongSet objectIds) {
    Set<Long> possible =
        objectIds
            .longStream()
            .filter(id -> id >= 0 && id < Healpix.cellCount(Healpix.MAX_ORDER))
            .boxed()
            .collect(Collectors.toSet());
    List<Vector> anchors = possible.stream().map(Healpix::centreVector).toList();
    return Scope.within(
        field -> {
          double chord = field.chord() + Vector.chordOf(Filter.ANCHOR_REACH_ARCSEC);
          return anchors.stream().anyMatch(at -> field.centre().chordSquared(at) <= chord * chord);
        },
        possible);
  }

  private Term call(Function call) {
    List<? extends Expression> arguments = call.getParameters();
    int count = arguments.size();
    String name = call.getName().toLowerCase(Locale.ROOT);
    if (MathFunctions.NAMES.contains(name)) {
      spend(MathFunctions.STEPS);
      Whole objectId = (Whole) text.names.field("objectId").orElseThrow();
      return MathFunctions.call(name, arguments.stream().map(this::term).toList(), objectId);
    }
    return switch (name) {
      case "abs" -> Typing.abs(only(arguments, "abs(value)"));
      case "sqrt" -> Functions.sqrt(only(arguments, "sqrt(value)"));
      case "log10" -> {
        spend(Functions.LOG_STEPS);
        yield Functions.log10(only(arguments, "log10(value)"));
      }
      case "power" -> {
        requireUsage(count == 2, "power(base, exponent)");
        spend(Arithmetic.POWER_STEPS);
        yield Typing.arithmetic(Arithmetic.POWER, term(arguments.get(0)), term(arguments.get(1)));
      }
      case "least" -> Functions.fold(Arithmetic.LEAST, several(arguments, "least"));
      case "greatest" -> Functions.fold(Arithmetic.GREATEST, several(arguments, "greatest"));
      case "coalesce" -> Functions.coalesce(several(arguments, "coalesce"));
      case "cone" -> {
        double[] values = constants(arguments, 3, "cone(ra, dec, arcsec)");
        yield Watchlist.cone(values[0], values[1], values[2]).condition;
      }
      case "near" -> {
        spend(Near.STEPS);
        yield near(arguments).condition();
      }
      case "separation" -> {
        double[] values = constants(arguments, 2, "separation(ra, dec)");
        spend(Derived.ALTITUDE_STEPS);
        yield ObjectNames.separation(values[0], values[1]);
      }
      case "altitude" -> {
        double[] values = constants(arguments, 2, "altitude(lon, lat)");
        steps += Derived.ALTITUDE_STEPS;
        yield Derived.altitude(new Observer(values[0], values[1]));
      }
      case "hoursvisible" -> {
        double[] values = constants(arguments, 3, "hoursVisible(lon, lat, minAltitude)");
        Observer observer = new Observer(values[0], values[1]);
        BadInput.require(
            Math.abs(values[2]) <= 90,
            "minAltitude is " + values[2] + ", but must be from -90 to 90 degrees");
        steps += Derived.HOURS_VISIBLE_STEPS;
        yield Derived.hoursVisible(observer, values[2]);
      }
      default ->
          throw new BadInput("the functions are " + String.join(", ", text.names.functions()));
    };
  }

  private Term only(List<? extends Expression> arguments, String usage) {
    requireUsage(arguments.size() == 1, usage);
    return term(arguments.getFirst());
  }

  private List<Term> several(List<? extends Expression> arguments, String name) {
    requireUsage(arguments.size() >= 2, name + "(value, value, ...)");
    spend(arguments.size() - 2);
    return arguments.stream().map(this::term).toList();
  }

  private double[] constants(List<? extends Expression> arguments, int count, String usage) {
    requireUsage(arguments.size() == count, usage);
    return arguments.stream().mapToDouble(this::constant).toArray();
  }

  private static void requireUsage(boolean fits, String usage) {
    BadInput.require(fits, "this function is written " + usage);
  }

  private double constant(Expression node) {
    Real value = Typing.real(term(node));
    if (!value.form().isConstant()) {
      throw new BadInput("this function takes the numbers of a fixed place, not fields");
    }
    return value.constant();
  }

  private static Condition notIf(boolean negated, Condition condition) {
    return negated ? condition.not() : condition;
  }

  private static BadInput unsupported() {
    return new BadInput("a filter cannot have this kind of expression");
  }
}
