package skytile.telescope;

import java.util.DoubleSummaryStatistics;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.NavigableMap;
import java.util.TreeMap;
import skytile.client.Client;
import skytile.client.Client.SavedExposure;

/** Asks a cluster for the part of its register that numbering some exposures needs. */
final class SavedExposures {
  private static final double MAX_MJD = 99_999.999_999;

  private SavedExposures() {}

  /** Those with the ids or near the times of these, and in any case the last saved. */
  static NavigableMap<Long, SavedExposure> around(
      List<SpooledExposure> spooled, long lastSaved, Client client) throws InterruptedException {
    NavigableMap<Long, SavedExposure> saved = new TreeMap<>();
    if (lastSaved == 0) {
      return saved;
    }
    LongSummaryStatistics ids =
        spooled.stream()
            .filter(each -> each.mayKeepItsId() && each.stamp.id() <= lastSaved)
            .mapToLong(each -> each.stamp.id())
            .summaryStatistics();
    DoubleSummaryStatistics times =
        spooled.stream()
            .flatMapToDouble(it -> it.earlier.times(it.stamp.mjd()))
            .summaryStatistics();
    double fromMjd = Math.clamp(times.getMin() - Numbering.MINUTE_DAYS, 0, MAX_MJD);
    double untilMjd = Math.clamp(times.getMax() + Numbering.MINUTE_DAYS, 0, MAX_MJD);
    client.exposures(lastSaved, lastSaved).forEach(it -> saved.put(it.exposureId(), it));
    client.exposuresBetween(fromMjd, untilMjd).forEach(it -> saved.put(it.exposureId(), it));
    if (spooled.stream()
        .anyMatch(
            each ->
                each.mayKeepItsId()
                    && each.stamp.id() <= lastSaved
                    && !saved.containsKey(each.stamp.id()))) {
      client.exposures(ids.getMin(), ids.getMax()).forEach(it -> saved.put(it.exposureId(), it));
    }
    return saved;
  }
}
