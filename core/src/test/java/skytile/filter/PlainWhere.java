package skytile.filter;

import java.math.BigDecimal;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.function.BiFunction;
import java.util.function.IntFunction;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;
import skytile.alert.AlertColumns;
import skytile.alert.AlertField;
import skytile.sky.Vector;

/**
 * Makes random expressions, each with its meaning worked out row by row, in boxed values where null
 * is null. The text has only the parentheses that SQL needs.
 */
record PlainWhere(AlertColumns alerts, RandomGenerator random) {
  private static final int OR = 1;
  private static final int AND = 2;
  private static final int NOT = 3;
  private static final int COMPARISON = 4;
  private static final int BITS = 5;
  private static final int SUM = 6;
  private static final int PRODUCT = 7;
  private static final int ATOM = 8;

  record Sample<T>(String text, int binding, IntFunction<T> value) {
    String within(int needed) {
      return binding >= needed ? text : "(" + text + ")";
    }

    T at(int row) {
      return value.apply(row);
    }
  }

  Sample<Boolean> condition(int depth) {
    return switch (random.nextInt(depth == 0 ? 8 : 15)) {
      case 0, 1 -> compare(number(2), pick("=", "<>", "!=", "<", "<=", ">", ">="), number(1));
      case 2 -> in(number(1));
      case 3 -> between(number(1), number(0), number(1));
      case 4 -> isNull(number(2));
      case 5 -> band();
      case 6 -> new Sample<>("isPrimary", ATOM, row -> whole(AlertField.IS_PRIMARY, row) == 1);
      case 7 -> random.nextBoolean() ? mask() : cone();
      case 8, 9 -> join(condition(depth - 1), "AND", AND, condition(depth - 1), PlainWhere::and);
      case 10, 11 -> join(condition(depth - 1), "or", OR, condition(depth - 1), PlainWhere::or);
      case 12 -> negation(condition(depth - 1));
      case 13 -> random.nextBoolean() ? isNull(condition(depth - 1)) : is(condition(depth - 1));
      default -> equal(condition(depth - 1), condition(0));
    };
  }

  /** Compares two fields or constants. */
  Sample<Boolean> threshold() {
    return compare(number(0), pick("=", "<>", "<", "<=", ">", ">="), number(0));
  }

  private Sample<Number> number(int depth) {
    return switch (random.nextInt(depth == 0 ? 2 : 6)) {
      case 5 -> function(number(depth - 1), number(0));
      case 0 -> wholeNumber(depth);
      case 1 -> real();
      case 2 -> {
        Sample<Number> a = number(depth - 1);
        // A written number is a decimal, as in SQL, and so has no negative zero.
        long sign = a.text.matches("(-\\()*0\\.0\\)*") ? 1 : -1;
        yield random.nextBoolean()
            ? new Sample<>("abs(" + a.text + ")", ATOM, row -> abs(a.at(row)))
            : new Sample<>("-(" + a.text + ")", ATOM, row -> apply(a.at(row), "*", sign));
      }
      default -> {
        String op = pick("+", "-", "*", "/", "%");
        int binding = "+-".contains(op) ? SUM : PRODUCT;
        yield join(number(depth - 1), op, binding, number(depth - 1), (a, b) -> apply(a, op, b));
      }
    };
  }

  private Sample<Number> function(Sample<Number> a, Sample<Number> b) {
    String name = pick("log10", "sqrt", "power", "least", "greatest", "coalesce");
    boolean isUnary = name.equals("log10") || name.equals("sqrt");
    // A null does not tell its kind here, so the second argument is made real.
    String text = name + "(" + a.text + (isUnary ? "" : ", " + b.text + " / 1") + ")";
    return atom(
        text,
        row -> {
          Stream<Number> given = isUnary ? Stream.of(a.at(row)) : Stream.of(a.at(row), b.at(row));
          List<Double> x = given.filter(Objects::nonNull).map(Number::doubleValue).toList();
          if (x.size() < (name.equals("power") ? 2 : 1)) {
            return Double.NaN;
          }
          return switch (name) {
            case "log10" -> log10(x.getFirst());
            case "sqrt" -> Math.sqrt(x.getFirst());
            case "power" -> power(x.getFirst(), x.getLast());
            case "least" -> x.getLast() < x.getFirst() ? x.getLast() : x.getFirst();
            case "greatest" -> x.getLast() > x.getFirst() ? x.getLast() : x.getFirst();
            default -> x.getFirst();
          };
        });
  }

  private Sample<Number> wholeNumber(int depth) {
    if (depth > 0 && random.nextBoolean()) {
      Sample<Number> a = wholeNumber(depth - 1);
      Sample<Number> b = wholeNumber(0);
      String op = pick("&", "|", "<<", ">>");
      String text = a.within(ATOM) + " " + op + " " + b.text;
      return new Sample<>(text, BITS, row -> apply(a.at(row), op, b.at(row)));
    }
    AlertField field = pick(AlertField.OBJECT_ID, AlertField.N_HISTORY, AlertField.FLAGS);
    long value = pick(0L, 1L, 2L, -3L, 10L, 1L << 31, Batches.BIG_ID + 1, Long.MAX_VALUE);
    return random.nextBoolean()
        ? new Sample<>(field.fieldName(), ATOM, row -> whole(field, row))
        : new Sample<>(Long.toString(value), ATOM, _ -> value);
  }

  private Sample<Number> real() {
    AlertField field = pick(AlertField.FLUX, AlertField.DEC, AlertField.RISE_30);
    String literal = pick("2.5", ".1", "-3.", "1e30", "0.0", "1E1");
    double[] flux = alerts.doubles(AlertField.FLUX);
    double[] error = alerts.doubles(AlertField.FLUX_ERR);
    return switch (random.nextInt(6)) {
      case 0 -> atom("snr", row -> error[row] > 0 ? Math.abs(flux[row]) / error[row] : Double.NaN);
      case 1 -> atom("mag", row -> 31.4 - 2.5 * log10(Math.abs(flux[row])));
      case 2, 3 -> atom(literal, _ -> Double.valueOf(literal));
      default ->
          atom(field.fieldName().toUpperCase(Locale.ROOT), row -> alerts.doubles(field)[row]);
    };
  }

  private static Sample<Number> atom(String text, IntFunction<Double> value) {
    return new Sample<>(text, ATOM, row -> value.apply(row).isNaN() ? null : value.apply(row));
  }

  private Sample<Boolean> compare(Sample<Number> a, String op, Sample<Number> b) {
    return join(a, op, COMPARISON, b, (x, y) -> holds(x, op, y));
  }

  private Sample<Boolean> in(Sample<Number> a) {
    List<Sample<Number>> members = new ArrayList<>();
    for (int n = random.nextInt(1, 4); n > 0; n--) {
      members.add(random.nextBoolean() ? number(0) : wholeNumber(0));
    }
    String list = String.join(", ", members.stream().map(Sample::text).toList());
    return maybeNot(
        a.text + " %sIN (" + list + ")",
        row -> {
          Boolean any = false;
          for (Sample<Number> member : members) {
            any = or(any, holds(a.at(row), "=", member.at(row)));
          }
          return any;
        });
  }

  private Sample<Boolean> between(Sample<Number> a, Sample<Number> low, Sample<Number> high) {
    // Fixed bounds in the wrong order are refused.
    if ((low.text + high.text)
            .replaceAll("abs|log10|sqrt|power|least|greatest|coalesce", "")
            .matches("[^a-df-zA-DF-Z]*")
        && Boolean.TRUE.equals(holds(low.at(0), ">", high.at(0)))) {
      return between(a, high, low);
    }
    return maybeNot(
        a.text + " %sBETWEEN " + low.text + " AND " + high.text,
        row -> and(holds(a.at(row), ">=", low.at(row)), holds(a.at(row), "<=", high.at(row))));
  }

  private Sample<Boolean> isNull(Sample<?> a) {
    return maybeNot(a.within(BITS) + " IS %sNULL", row -> a.at(row) == null);
  }

  private Sample<Boolean> is(Sample<Boolean> a) {
    Boolean wanted = random.nextBoolean();
    return maybeNot(a.within(ATOM) + " IS %s" + wanted, row -> wanted.equals(a.at(row)));
  }

  private static Sample<Boolean> equal(Sample<Boolean> a, Sample<Boolean> b) {
    return new Sample<>(
        a.within(ATOM) + " = " + b.within(ATOM),
        COMPARISON,
        row -> (a.at(row) == null || b.at(row) == null) ? null : a.at(row).equals(b.at(row)));
  }

  private Sample<Boolean> band() {
    return random.nextBoolean()
        ? new Sample<>("band = 'r'", COMPARISON, row -> whole(AlertField.BAND, row) == 2)
        : maybeNot("band %sIN ('u', 'y')", row -> whole(AlertField.BAND, row) % 5 == 0);
  }

  private Sample<Boolean> mask() {
    long mask = pick(1L, 6L, 1L << 31);
    return new Sample<>(
        "flags & 0x" + Long.toHexString(mask),
        BITS,
        row -> (whole(AlertField.FLAGS, row) & mask) != 0);
  }

  private Sample<Boolean> cone() {
    return new Sample<>(
        "cone(-10, -20.5, 70 * 3600)",
        ATOM,
        row ->
            Vector.of(alerts.doubles(AlertField.RA)[row], alerts.doubles(AlertField.DEC)[row])
                    .separationArcsec(Vector.of(350, -20.5))
                <= 70 * 3600);
  }

  private static Sample<Boolean> negation(Sample<Boolean> a) {
    return new Sample<>("NOT " + a.within(COMPARISON), NOT, row -> not(a.at(row)));
  }

  private Sample<Boolean> maybeNot(String text, IntFunction<Boolean> value) {
    return random.nextBoolean()
        ? new Sample<>(text.replace("%s", ""), COMPARISON, value)
        : new Sample<>(text.replace("%s", "NOT "), COMPARISON, row -> not(value.apply(row)));
  }

  private static <A, R> Sample<R> join(
      Sample<A> a, String op, int binding, Sample<A> b, BiFunction<A, A, R> meaning) {
    String text = a.within(binding) + " " + op + " " + b.within(binding + 1);
    return new Sample<>(text, binding, row -> meaning.apply(a.at(row), b.at(row)));
  }

  private static Boolean not(Boolean a) {
    return a == null ? null : !a;
  }

  private static Boolean and(Boolean a, Boolean b) {
    if (Boolean.FALSE.equals(a) || Boolean.FALSE.equals(b)) {
      return false;
    }
    return a == null ? null : b;
  }

  private static Boolean or(Boolean a, Boolean b) {
    return not(and(not(a), not(b)));
  }

  private static Boolean holds(Number a, String op, Number b) {
    if (a == null || b == null) {
      return null;
    }
    int order = exact(a).compareTo(exact(b));
    return op.replace("!=", "<>").contains(order < 0 ? "<" : order > 0 ? ">" : "=");
  }

  static BigDecimal exact(Number a) {
    if (Double.isInfinite(a.doubleValue())) {
      return BigDecimal.valueOf(a.doubleValue() > 0 ? 1 : -1, -400);
    }
    return a instanceof Long whole ? BigDecimal.valueOf(whole) : new BigDecimal(a.doubleValue());
  }

  static double log10(double x) {
    return x == 0 ? Double.NaN : StrictMath.log10(x);
  }

  static double power(double base, double exponent) {
    return base == 0 && exponent < 0 ? Double.NaN : StrictMath.pow(base, exponent);
  }

  static Number abs(Number a) {
    return switch (a) {
      case null -> null;
      case Long whole -> apply(whole, "*", whole < 0 ? -1L : 1L);
      default -> Double.valueOf(Math.abs(a.doubleValue()));
    };
  }

  static Number apply(Number a, String op, Number b) {
    if (a == null || b == null) {
      return null;
    }
    if (a instanceof Long x && b instanceof Long y && !op.equals("/")) {
      BigInteger result = applyExactly(BigInteger.valueOf(x), op, y);
      return result == null || result.bitLength() > 63 ? null : result.longValue();
    }
    double x = a.doubleValue();
    double y = b.doubleValue();
    double result =
        switch (op) {
          case "+" -> x + y;
          case "-" -> x - y;
          case "*" -> x * y;
          case "/" -> x / y;
          default -> x % y;
        };
    return Double.isNaN(result) ? null : result;
  }

  private static BigInteger applyExactly(BigInteger x, String op, long right) {
    BigInteger y = BigInteger.valueOf(right);
    boolean isShift = right >= 0 && right < 64;
    return switch (op) {
      case "+" -> x.add(y);
      case "-" -> x.subtract(y);
      case "*" -> x.multiply(y);
      case "%" -> right == 0 ? null : x.remainder(y);
      case "&" -> x.and(y);
      case "|" -> x.or(y);
      case "<<" -> isShift ? x.shiftLeft((int) right) : null;
      default -> isShift ? x.shiftRight((int) right) : null;
    };
  }

  private long whole(AlertField field, int row) {
    return alerts.longs(field)[row];
  }

  @SafeVarargs
  private <T> T pick(T... choices) {
    return choices[random.nextInt(choices.length)];
  }
}
