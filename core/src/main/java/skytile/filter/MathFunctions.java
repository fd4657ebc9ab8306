package skytile.filter;

import static java.util.Objects.requireNonNull;

import it.unimi.dsi.fastutil.HashCommon;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.function.DoubleUnaryOperator;
import java.util.stream.Stream;
import skytile.filter.Term.Real;
import skytile.filter.Term.Whole;
import skytile.world.BadInput;

/** The further functions that ADQL demands. Only a question of the objects has them. */
final class MathFunctions {
  static final int STEPS = 24;

  private static final int MAX_PLACES = 30;

  private static final Map<String, DoubleUnaryOperator> OF_ONE_REAL =
      Map.of(
          "exp", StrictMath::exp,
          "log", x -> x > 0 ? StrictMath.log(x) : Double.NaN,
          "sin", StrictMath::sin,
          "cos", StrictMath::cos,
          "tan", StrictMath::tan,
          "cot", x -> 1 / StrictMath.tan(x),
          "asin", StrictMath::asin,
          "acos", StrictMath::acos,
          "atan", StrictMath::atan);

  private static final Map<String, RoundingMode> ROUNDINGS =
      Map.of(
          "round", RoundingMode.HALF_UP,
          "truncate", RoundingMode.DOWN,
          "floor", RoundingMode.FLOOR,
          "ceiling", RoundingMode.CEILING);

  static final List<String> NAMES =
      Stream.of(OF_ONE_REAL.keySet(), ROUNDINGS.keySet(), List.of("atan2", "rand"))
          .flatMap(names -> names.stream())
          .toList();

  private MathFunctions() {}

  /** A call of one of the {@link #NAMES}. */
  static Term call(String name, List<Term> given, Whole objectId) {
    if (ROUNDINGS.containsKey(name)) {
      BadInput.require(given.size() <= 2, name + " takes a value, and perhaps a number of places");
      return rounded(name, given.getFirst(), given.size() == 2 ? constant(given.getLast()) : 0);
    }
    int count = name.equals("atan2") ? 2 : 1;
    BadInput.require(
        given.size() == count, name + " takes " + (count == 1 ? "one value" : "two values"));
    return switch (name) {
      case "atan2" ->
          Arithmetic.ATAN2.of(Typing.real(given.getFirst()), Typing.real(given.getLast()));
      case "rand" -> random(constant(given.getFirst()), objectId);
      default ->
          Functions.map(
              name, STEPS, Typing.real(given.getFirst()), requireNonNull(OF_ONE_REAL.get(name)));
    };
  }

  /** A real number is rounded as it is printed, so 0.29 is not cut to 0.28. */
  private static Term rounded(String name, Term value, long places) {
    BadInput.require(
        places >= -MAX_PLACES && places <= MAX_PLACES,
        "%s takes from -%s to %s places".formatted(name, MAX_PLACES, MAX_PLACES));
    RoundingMode mode = requireNonNull(ROUNDINGS.get(name));
    if (Typing.number(value) instanceof Whole whole) {
      return places >= 0 ? whole : rounded(name + places, whole, (int) places, mode);
    }
    return Functions.map(
        name + places,
        STEPS,
        Typing.real(value),
        x ->
            Double.isFinite(x)
                ? BigDecimal.valueOf(x).setScale((int) places, mode).doubleValue()
                : x);
  }

  /** Null where it overflows. No multiple of ten is the least long. */
  private static Whole rounded(String operator, Whole whole, int places, RoundingMode mode) {
    return Arithmetic.map(
        operator,
        whole,
        Long.SIZE - 1,
        x -> {
          var result = BigDecimal.valueOf(x).setScale(places, mode).toBigInteger();
          return result.bitLength() < Long.SIZE ? result.longValue() : Long.MIN_VALUE;
        });
  }

  /** A hash of the seed and the object, so that each scan of a query draws the same number. */
  private static Real random(long seed, Whole objectId) {
    long salt = HashCommon.murmurHash3(~seed);
    return new Real(
        Form.costing(STEPS, "rand" + seed, objectId.form()),
        objectId
            .values()
            .andThen(
                ids ->
                    Arrays.stream(ids.values())
                        .mapToDouble(id -> (HashCommon.murmurHash3(id ^ salt) >>> 11) * 0x1p-53)
                        .toArray()));
  }

  private static long constant(Term term) {
    if (Typing.number(term) instanceof Whole whole && whole.form().isConstant()) {
      return whole.constant();
    }
    throw new BadInput("a seed, or a number of places, must be a fixed whole number");
  }
}
