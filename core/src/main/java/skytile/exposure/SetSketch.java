package skytile.exposure;

import java.math.BigInteger;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.function.LongPredicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/**
 * A summary of a set of hashes, of fixed size, that tells which few members of a larger set are not
 * in it.
 *
 * @param powerSums the sums of the members' first {@link #CAPACITY} powers, modulo a prime
 */
public record SetSketch(List<Long> powerSums) {
  static final int CAPACITY = 64;

  private static final int DIGITS = 8;
  static final String TEXT = "[0-9a-f]{" + DIGITS * CAPACITY + "}";

  private static final long PRIME = Integer.MAX_VALUE;

  static SetSketch of(LongStream hashes) {
    long[] sums = new long[CAPACITY];
    hashes.forEachOrdered(
        hash -> {
          long power = 1;
          for (int at = 0; at < CAPACITY; at++) {
            power = power * Math.floorMod(hash, PRIME) % PRIME;
            sums[at] = (sums[at] + power) % PRIME;
          }
        });
    return new SetSketch(Arrays.stream(sums).boxed().toList());
  }

  /** The text matches {@link #TEXT}. */
  static SetSketch parse(String text) {
    return new SetSketch(
        IntStream.range(0, CAPACITY)
            .mapToObj(at -> HexFormat.fromHexDigitsToLong(text, DIGITS * at, DIGITS * (at + 1)))
            .toList());
  }

  String text() {
    return powerSums.stream().map("%08x"::formatted).collect(Collectors.joining());
  }

  /**
   * Picks out what a superset has beyond this set. Newton's identities give the polynomial with
   * those roots. For any other set the answer means nothing, so the caller must check it.
   *
   * @param count by how many it is larger, up to {@link #CAPACITY}
   */
  LongPredicate strangersIn(SetSketch larger, int count) {
    long[] coefficients = new long[count + 1];
    coefficients[0] = 1;
    for (int degree = 1; degree <= count; degree++) {
      long total = 0;
      for (int at = 0; at < degree; at++) {
        long negated = Math.floorMod(powerSums.get(at) - larger.powerSums.get(at), PRIME);
        total = (total + negated * coefficients[degree - 1 - at]) % PRIME;
      }
      long inverse = BigInteger.valueOf(degree).modInverse(BigInteger.valueOf(PRIME)).longValue();
      coefficients[degree] = total * inverse % PRIME;
    }
    return hash -> {
      long value = 0;
      for (long coefficient : coefficients) {
        value = (value * Math.floorMod(hash, PRIME) + coefficient) % PRIME;
      }
      return value == 0;
    };
  }
}
