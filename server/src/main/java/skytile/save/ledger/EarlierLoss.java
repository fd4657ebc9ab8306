package skytile.save.ledger;

import java.time.Duration;
import java.util.List;
import skytile.exposure.ExposureRecord;
import skytile.table.TimeScale;
import skytile.wire.Tag;

/**
 * A go-on or a restore, as release 4 recorded it. It does not say where the history forked, so it
 * only bounds what was lost.
 *
 * @param mjd when it was accepted, in TAI. No exposure that was taken later can have been lost
 * @param lastLostId the last id that is known to be lost, or 0
 * @param forgotten oldest first. Only a mirror of release 4.1 learnt of any
 */
@Tag("Loss")
public record EarlierLoss(double mjd, long lastLostId, List<Forgotten> forgotten) {
  /**
   * A loss that had this one's place in the list, until the cluster was restored from before it.
   *
   * @param throughId the last row that counts that loss, and not this one
   */
  @Tag("ForgottenLoss")
  public record Forgotten(double mjd, long lastLostId, long throughId) {}

  private static final double UNIX_EPOCH_MJD = 40_587;
  private static final double MILLIS_A_DAY = Duration.ofDays(1).toMillis();

  public EarlierLoss(double mjd, long lastLostId) {
    this(mjd, lastLostId, List.of());
  }

  static double mjdAt(long epochMillis) {
    double utc = UNIX_EPOCH_MJD + epochMillis / MILLIS_A_DAY;
    return TimeScale.UTC.toTai(Math.max(utc, TimeScale.FIRST_LEAP_SECOND_ERA_MJD));
  }

  /** Its time since 1970. */
  long millis() {
    long withLeapSeconds = Math.round((mjd - UNIX_EPOCH_MJD) * MILLIS_A_DAY);
    return withLeapSeconds - Math.round((mjdAt(withLeapSeconds) - mjd) * MILLIS_A_DAY);
  }

  /** Whether an exposure that was saved as new after this loss may stand in for a lost one. */
  public boolean mayHaveTaken(ExposureRecord exposure) {
    EarlierLoss meant =
        forgotten.stream()
            .filter(it -> exposure.id() <= it.throughId())
            .findFirst()
            .map(it -> new EarlierLoss(it.mjd(), it.lastLostId()))
            .orElse(this);
    return exposure.mjd() < meant.mjd || exposure.id() <= meant.lastLostId;
  }

  /** Bounds all that either bounds. */
  public EarlierLoss or(EarlierLoss other) {
    return new EarlierLoss(
        Math.max(mjd, other.mjd), Math.max(lastLostId, other.lastLostId), forgotten);
  }
}
