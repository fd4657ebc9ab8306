package skytile.save.ledger;

import skytile.exposure.ExposureRecord;

/** Uploads are refused once so many exposures, or so many detections, wait to be published. */
public record BacklogBound(int exposures, int detections) {
  /**
   * The bound in exposures, at the mean size of those that wait. The backlog has reached it just
   * when it has reached either part.
   */
  public int inExposures(Ledger ledger) {
    var waiting =
        ledger.register().between(ledger.lastPublished(), Long.MAX_VALUE, exposures).stream()
            .mapToLong(ExposureRecord::detections)
            .summaryStatistics();
    return waiting.getSum() == 0
        ? exposures
        : (int)
            Math.min(exposures, Math.ceilDiv(detections * waiting.getCount(), waiting.getSum()));
  }
}
