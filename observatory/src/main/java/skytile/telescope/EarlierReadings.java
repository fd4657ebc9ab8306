package skytile.telescope;

import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.DoubleUnaryOperator;
import java.util.stream.DoubleStream;
import java.util.stream.Stream;
import skytile.table.Binding;
import skytile.table.Field;
import skytile.table.TimeScale;

/**
 * How an earlier release may have read a table's time and id. It converted fewer times, and passed
 * over some keywords and folders' names.
 *
 * @param toTai from the table's time scale
 * @param statedTimes all that its headers and its path give, unconverted, if one is its time
 * @param mayHaveMissedId whether a header or the path gives its id
 */
record EarlierReadings(
    DoubleUnaryOperator toTai, List<Double> statedTimes, boolean mayHaveMissedId) {
  static final EarlierReadings NONE =
      new EarlierReadings(DoubleUnaryOperator.identity(), List.of(), false);

  static EarlierReadings of(Binding binding, Map<Field, String> pathValues) {
    return new EarlierReadings(
        binding.toTai(),
        binding.statedTimes(pathValues),
        binding.isFromHeaderOrPath(Field.EXPOSURE_ID));
  }

  /** The saved time lies within a minute of one of these. */
  DoubleStream times(double mjd) {
    return DoubleStream.concat(DoubleStream.of(mjd), statedTimes.stream().mapToDouble(it -> it));
  }

  /** The scale in which the time that is now {@code mjd} was taken, if it was saved so. */
  Optional<TimeScale> scale(double mjd, double savedMjd) {
    // Release 3.0.0 gave a FITS file's primary keyword the scale of its extension.
    return toTai.applyAsDouble(savedMjd) == mjd
        ? Optional.of(TimeScale.TAI)
        : scaleBetween(mjd, savedMjd);
  }

  /** Whether any of the table's times, in any scale, is the saved one. */
  boolean states(double savedMjd) {
    return statedTimes.stream().anyMatch(mjd -> scaleBetween(mjd, savedMjd).isPresent());
  }

  private static Optional<TimeScale> scaleBetween(double mjd, double savedMjd) {
    return Stream.of(TimeScale.values())
        .filter(scale -> scale != TimeScale.UTC || mjd >= TimeScale.FIRST_LEAP_SECOND_ERA_MJD)
        .filter(scale -> scale.toTai(mjd) == savedMjd)
        .findFirst();
  }
}
