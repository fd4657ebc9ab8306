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

  int number() {
    return from / ROWS;
  }

  /** The stripes of so many rows, in order, and in parallel if there are several. */
  static Stream<Stripe> of(int rows) {
    Stream<Stripe> stripes =
        IntStream.range(0, Math.ceilDiv(rows, ROWS))
            .mapToObj(at -> new Stripe(at * ROWS, Math.min(rows, (at + 1) * ROWS)));
    return rows > ROWS && !SERIAL.isBound() ? stripes.parallel() : stripes;
  }
}
