package skytile.exposure;

import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** A run of an exposure's rows that one thread works on. */
public record Stripe(int from, int to) {
  /**
   * Part of the definitions of {@link ContentHash} and {@link ExposureFile}, so it never changes.
   */
  private static final int ROWS = 8192;

  private static final ScopedValue<Boolean> SERIAL = ScopedValue.newInstance();

  /**
   * Does some work with all its stripes on the calling thread. That keeps what anyone may ask for
   * out of the common pool, which the deciding uses.
   */
  public static <T> T serially(Supplier<T> work) {
    return ScopedValue.where(SERIAL, true).call(work::get);
  }

  public int number() {
    return from / ROWS;
  }

  /** The stripes of so many rows, in order, and in parallel if there are several. */
  public static Stream<Stripe> of(int rows) {
    return each(Math.ceilDiv(rows, ROWS), rows)
        .mapToObj(at -> new Stripe(at * ROWS, Math.min(rows, (at + 1) * ROWS)));
  }

  /** The numbers of some pieces of work, in parallel if they have more rows than one stripe. */
  public static IntStream each(int pieces, int rows) {
    IntStream numbers = IntStream.range(0, pieces);
    return rows > ROWS && !SERIAL.isBound() ? numbers.parallel() : numbers;
  }
}
