package skytile.save.ledger;

import java.time.Duration;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Stream;
import skytile.exposure.ExposureRecord;
import skytile.table.TimeScale;
import skytile.wire.Tag;

/**
 * A go-on or a restore, which may have lost exposures. No node knows which, so this bounds them.
 *
 * @param mjd when it was accepted, in TAI. No exposure that was taken later can have been lost
 * @param lastLostId the last id that is known to be lost, or 0
 * @param forgotten oldest first. Only a mirror learns of any
 */
public record Loss(double mjd, long lastLostId, List<Forgotten> forgotten) {
  /**
   * A loss that had this one's place in the list, until the cluster was restored from before it.
   * Rows count losses by their places, so those from before that restore still mean the forgotten
   * one.
   *
   * @param throughId the last row that is known to be from before it
   */
  @Tag("ForgottenLoss")
  public record Forgotten(double mjd, long lastLostId, long throughId) {}

  private static final double UNIX_EPOCH_MJD = 40_587;

  public Loss(double mjd, long lastLostId) {
    this(mjd, lastLostId, List.of());
  }

  public static Loss at(long epochMillis, long lastLostId) {
    double utc = UNIX_EPOCH_MJD + (double) epochMillis / Duration.ofDays(1).toMillis();
    return new Loss(
        TimeScale.UTC.toTai(Math.max(utc, TimeScale.FIRST_LEAP_SECOND_ERA_MJD)), lastLostId);
  }

  /** The recorded losses that no known one bounds, each once and oldest first. */
  public static List<Loss> beyond(List<Loss> known, List<Loss> recorded) {
    SortedMap<Double, Loss> byTime = new TreeMap<>();
    recorded.forEach(loss -> byTime.merge(loss.mjd(), loss, Loss::or));
    return byTime.values().stream()
        .filter(loss -> known.stream().noneMatch(own -> own.or(loss).equals(own)))
        .toList();
  }

  /** Whether an exposure that is saved as new after this loss may stand in for a lost one. */
  public boolean mayHaveTaken(ExposureRecord exposure) {
    Loss meant =
        forgotten.stream()
            .filter(it -> exposure.id() <= it.throughId())
            .findFirst()
            .map(it -> new Loss(it.mjd(), it.lastLostId()))
            .orElse(this);
    return exposure.mjd() < meant.mjd || exposure.id() <= meant.lastLostId;
  }

  /** Bounds all that either bounds. */
  public Loss or(Loss other) {
    return new Loss(
        Math.max(mjd, other.mjd),
        Math.max(lastLostId, other.lastLostId),
        forgottenThrough() < other.forgottenThrough() ? other.forgotten : forgotten);
  }

  private long forgottenThrough() {
    return forgotten.isEmpty() ? -1 : forgotten.getLast().throughId();
  }

  /** The same, for one in the same place that, if it is a later one, came after these rows. */
  public Loss orAfter(long throughId, Loss other) {
    if (other.mjd <= mjd) {
      return or(other);
    }
    Forgotten self = new Forgotten(mjd, lastLostId, throughId);
    return new Loss(mjd, lastLostId, Stream.concat(forgotten.stream(), Stream.of(self)).toList())
        .or(other);
  }

  /** For a copy that ends with this exposure, and may get others under the later ids. */
  public Loss cutAfter(long exposureId) {
    return new Loss(
        mjd,
        lastLostId,
        forgotten.stream()
            .map(
                it ->
                    new Forgotten(it.mjd(), it.lastLostId(), Math.min(it.throughId(), exposureId)))
            .toList());
  }

  /** Whether it keeps that record. A loss is known by its time, and its last id may rise. */
  public boolean keeps(Loss earlier) {
    return lastLostId >= earlier.lastLostId
        && (mjd == earlier.mjd || forgotten.stream().anyMatch(it -> it.mjd() == earlier.mjd));
  }
}
