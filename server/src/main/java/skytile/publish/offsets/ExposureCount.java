package skytile.publish.offsets;

import java.time.Duration;
import java.util.List;

/**
 * How many of an exposure's alerts a topic has.
 *
 * @param millis when the exposure was taken
 */
public record ExposureCount(long exposureId, long millis, List<Integer> byPart) {
  private static final double MJD_OF_1970 = 40_587;

  public static long millisOf(double mjd) {
    return Math.round((mjd - MJD_OF_1970) * Duration.ofDays(1).toMillis());
  }
}
