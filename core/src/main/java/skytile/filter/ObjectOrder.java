package skytile.filter;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import skytile.alert.ObjectRows;
import skytile.alert.Wholes;
import skytile.exposure.Band;
import skytile.filter.Term.Numeric;
import skytile.filter.Term.Real;
import skytile.filter.Term.Whole;
import skytile.world.BadInput;

/**
 * An {@code orderBy}: expressions with commas between, each perhaps followed by ASC or DESC. It
 * gives a row a <em>key</em> for each, and the lower key comes first. Nulls come last either way.
 * Safe on any thread.
 */
public final class ObjectOrder {
  public static final int MAX_EXPRESSIONS = 4;

  /** With its null, a long has one value more than a key can tell apart. */
  public static final int MAX_KEYS = 2 * MAX_EXPRESSIONS;

  private static final Pattern DIRECTION =
      Pattern.compile("\\b(ASC|DESC)[\\s\\h]*$", Pattern.CASE_INSENSITIVE);

  private static final long OF_NULL = Long.MAX_VALUE;

  private record Key(Numeric value, int sign, Optional<Integer> column) {}

  private final List<Key> keys = new ArrayList<>();

  /** Without a text it has no key. A mistake is thrown as {@link BadInput}. */
  public ObjectOrder(ObjectNames names, Optional<String> orderBy) {
    List<String> texts = orderBy.map(ObjectOrder::split).orElse(List.of());
    BadInput.require(
        texts.size() <= MAX_EXPRESSIONS,
        "orderBy takes at most " + MAX_EXPRESSIONS + " expressions");
    for (String text : texts) {
      Matcher direction = DIRECTION.matcher(text);
      boolean isDescending = direction.find() && direction.group(1).equalsIgnoreCase("DESC");
      String expression = direction.replaceFirst("");
      BadInput.require(
          !expression.isBlank(), "orderBy needs an expression, as in nDetections DESC");
      Numeric value = names.compiler("orderBy", expression).compile(ObjectOrder::sortable);
      BadInput.require(
          !value.form().isConstant(),
          "orderBy has a constant, which orders nothing. Name a column");
      keys.add(new Key(value, isDescending ? -1 : 1, names.columnOf(value.toReal())));
      if (value instanceof Whole whole && whole.mayBeLeast()) {
        keys.add(
            keys.size() - (isDescending ? 0 : 1), new Key(ifLeast(whole), 1, Optional.empty()));
      }
    }
  }

  public int keyCount() {
    return keys.size();
  }

  /** Tells the least long from a null, which share the other key. */
  private static Real ifLeast(Whole whole) {
    return new Real(
        Form.of("ifLeast", whole.form()),
        batch -> {
          Wholes values = whole.values().apply(batch);
          double[] reals = new double[values.size()];
          Arrays.setAll(reals, row -> values.least().get(row) ? -0x1p63 : Double.NaN);
          return reals;
        });
  }

  /** One of the keys, for each row. */
  public long[] keys(int index, ObjectRows rows) {
    Key key = keys.get(index);
    TestedRows batch = ObjectNames.tested(rows, key.value().form());
    long[] all = new long[rows.size()];
    switch (key.value()) {
      case Whole whole -> {
        long[] values = whole.values().apply(batch).values();
        for (int row = 0; row < all.length; row++) {
          all[row] = keyOf(key.sign() * values[row & Comparison.rowMask(values.length)]);
        }
      }
      case Real real -> {
        double[] values = real.values().apply(batch);
        for (int row = 0; row < all.length; row++) {
          all[row] = keyOf(key.sign() * values[row & Comparison.rowMask(values.length)]);
        }
      }
    }
    return all;
  }

  /** No row with values in those bounds has a lower first key. */
  public long leastFirstKey(Extremes extremes) {
    Key key = keys.getFirst();
    if (key.column().isEmpty()) {
      return Long.MIN_VALUE;
    }
    int column = key.column().get();
    double least = key.sign() > 0 ? extremes.lowest(column) : -extremes.highest(column);
    if (key.value() instanceof Real || Double.isNaN(least)) {
      return keyOf(least);
    }
    return Math.abs(least) < 0x1p53 ? keyOf((long) least) : Long.MIN_VALUE;
  }

  /** Bands go by their letters, as they would in a database. */
  private static Numeric sortable(Term term) {
    return term instanceof Term.BandOfAlert(Whole code)
        ? Arithmetic.map(
            "letter", code, Character.SIZE, it -> Band.ofCode((int) it).letter().charAt(0))
        : (Numeric) Typing.facing(term, term);
  }

  /** A null, of either sign, wraps around to the highest key. */
  private static long keyOf(long whole) {
    return whole - 1;
  }

  private static long keyOf(double real) {
    long size = Double.doubleToRawLongBits(Math.abs(real));
    long sign = Double.doubleToRawLongBits(real) >> 63;
    return Double.isNaN(real) ? OF_NULL : (size ^ sign) - sign;
  }

  /** At the commas outside all parentheses. */
  private static List<String> split(String text) {
    List<String> parts = new ArrayList<>();
    int start = 0;
    for (int at = 0, depth = 0; at < text.length(); at++) {
      depth += text.charAt(at) == '(' ? 1 : text.charAt(at) == ')' ? -1 : 0;
      if (text.charAt(at) == ',' && depth == 0) {
        parts.add(text.substring(start, at));
        start = at + 1;
      }
    }
    parts.add(text.substring(start));
    return parts;
  }
}
