package skytile.save.ledger;

import java.time.Duration;
import skytile.exposure.ExposureRecord;
import skytile.table.TimeScale;

/**
 * A go-on or a restore, which may have lost exposures. No node knows which, so this bounds them.
 *
 * @param mjd when it was accepted, in TAI. No exposure that was taken later can have been lost
 * @param lastLostId the last id that is known to be lost, or 0
 */
public record Loss(double mjd, long lastLostId) {
  private static final double UNIX_EPOCH_MJD = 40_587;

  public static Loss at(long epochMillis, long lastLostId) {
    double utc = UNIX_EPOCH_MJD + (double) epochMillis / Duration.ofDays(1).toMillis();
    return new Loss(
        TimeScale.UTC.toTai(Math.max(utc, TimeScale.FIRST_LEAP_SECOND_ERA_MJD)), lastLostId);
  }

  /** Whether an exposure that is saved as new after this loss may stand in for a lost one. */
  public boolean mayHaveTaken(ExposureRecord exposure) {
    return exposure.mjd() < mjd || exposure.id() <= lastLostId;
  }

  /** Bounds all that either bounds. */
  public Loss or(Loss other) {
    return new Loss(Math.max(mjd, other.mjd), Math.max(lastLostId, other.lastLostId));
  }
}
