package skytile.alert;

import java.time.Instant;

/** A night is numbered by the MJD of its evening. */
public final class Nights {
  /** Nights change at 16:00, which is daytime at every observatory in the Americas. */
  static final double NIGHT_STARTS = 16.0 / 24;

  private static final int MJD_OF_1970 = 40_587;

  private Nights() {}

  public static int of(double mjd) {
    return (int) Math.floor(mjd - NIGHT_STARTS);
  }

  public static int at(Instant time) {
    return of(MJD_OF_1970 + time.getEpochSecond() / 86_400.0);
  }

  public static double firstMjd(int night) {
    return night + NIGHT_STARTS;
  }

  public static double lastMjd(int night) {
    return Math.nextDown(firstMjd(night + 1));
  }
}
