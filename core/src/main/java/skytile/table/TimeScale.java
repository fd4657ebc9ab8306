package skytile.table;

import org.jspecify.annotations.Nullable;
import org.threeten.extra.scale.UtcRules;
import skytile.world.BadInput;

/** The time scales that differ from TAI by a known number of seconds. */
public enum TimeScale {
  TAI,
  UTC,
  TT,
  GPS;

  private static final double SECONDS_PER_DAY = 86_400;

  /** Before 1972, UTC's seconds were not TAI's. */
  public static final long FIRST_LEAP_SECOND_ERA_MJD = 41_317;

  /** By the names of FITS, VOTable and Astropy; null for any other scale. */
  static @Nullable TimeScale named(String name) {
    // FITS may add who kept the time, as in UTC(NIST).
    return switch (Declarations.upper(name.split("\\(", 2)[0].strip())) {
      case "TAI", "IAT" -> TAI;
      case "UTC" -> UTC;
      case "TT", "TDT" -> TT;
      case "GPS" -> GPS;
      default -> null;
    };
  }

  public double toTai(double mjd) {
    return switch (this) {
      case TAI -> mjd;
      case UTC -> mjd + taiMinusUtc(mjd) / SECONDS_PER_DAY;
      case TT -> mjd - 32.184 / SECONDS_PER_DAY;
      case GPS -> mjd + 19 / SECONDS_PER_DAY;
    };
  }

  /** As in ERFA, a day with a leap second is cut into 86,401 equal parts. */
  private static double taiMinusUtc(double mjd) {
    if (mjd < FIRST_LEAP_SECOND_ERA_MJD) {
      throw new BadInput(mjd + " is in UTC before 1972, which is not converted; give it in TAI");
    }
    long day = (long) mjd;
    UtcRules rules = UtcRules.system();
    return rules.getTaiOffset(day) + (mjd - (double) day) * rules.getLeapSecondAdjustment(day);
  }
}
