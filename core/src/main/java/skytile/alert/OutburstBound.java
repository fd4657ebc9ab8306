package skytile.alert;

import static skytile.alert.Outburst.RECENT_DAYS;

import org.jspecify.annotations.Nullable;

/**
 * Proves from a few numbers that a new detection's {@link Outburst} score is 0, as nearly all are.
 * A score needs three detections above the past: the new one, and the first of its night and of the
 * night before. The past only grows, so what it had reached at one walk stays a lower bound.
 */
final class OutburstBound {
  private record Sight(double mjd, int band, float flux, float fluxErr) {}

  /**
   * For each band, at most {@link Past#largest} of any past that goes up to {@link #reachedMjd}.
   */
  private final float[] reached = new float[Past.BANDS];

  private double reachedMjd = Double.NEGATIVE_INFINITY;

  // Of measured detections alone.
  private double firstMjd = Double.POSITIVE_INFINITY;
  private double lastMjd = Double.NEGATIVE_INFINITY;
  private double endOfNightBefore = Double.NEGATIVE_INFINITY;
  private @Nullable Sight startOfNight;
  private @Nullable Sight startOfNightBefore;

  /** At least the size of any flux that is recent by the longest cut. */
  private float largestRecent;

  // A pivot is a detection without which a night would start elsewhere: the first of a night, or
  // one that alone holds a night together. These are the sizes of two nights' largest.
  private float pivotOfNight;
  private float pivotOfNightBefore;

  private float lastSize;
  private double secondLastMjd = Double.NEGATIVE_INFINITY;

  /** Of a history that is in order of time, and ends by this time. */
  OutburstBound(History history, double nowMjd) {
    float[] largest = new float[Past.BANDS];
    float largestOfAll = 0;
    for (int row = 0; row < history.size; row++) {
      int i = history.at(row);
      double mjd = history.mjd[i];
      int band = history.band[i];
      float size = Math.abs(history.flux[i]);
      if (add(mjd, band, history.flux[i], history.fluxErr[i], nowMjd)
          && size > reached[band]
          && nowMjd - mjd > longestCutWithPast(nowMjd)) {
        reached[band] = Math.min(size, largest[band]);
        largest[band] = Math.max(size, largest[band]);
        largestOfAll = Math.max(size, largestOfAll);
        reachedMjd = mjd;
      }
    }
    // A past sets its largest flux aside, which leaves that band its second largest.
    for (int band = 0; band < Past.BANDS; band++) {
      reached[band] = largest[band] < largestOfAll ? largest[band] : reached[band];
    }
  }

  /** Takes the next detection, and says whether the score counts it. */
  boolean add(double mjd, int band, float flux, float fluxErr, double nowMjd) {
    if (!Outburst.isMeasured(flux, fluxErr)) {
      return false;
    }
    pivotOfNight = pivotOfNightWith(mjd);
    if (startsNight(mjd)) {
      pivotOfNightBefore = pivotOfNight;
      pivotOfNight = Math.abs(flux);
      firstMjd = Math.min(firstMjd, mjd);
      endOfNightBefore = lastMjd;
      startOfNightBefore = startOfNight;
      startOfNight = new Sight(mjd, band, flux, fluxErr);
    }
    if (nowMjd - mjd <= RECENT_DAYS[0] && Math.abs(flux) > largestRecent) {
      largestRecent = Math.abs(flux);
    }
    lastSize = Math.abs(flux);
    secondLastMjd = lastMjd;
    lastMjd = mjd;
    return true;
  }

  /** Whether the score of a detection that is not before the last is sure to be 0. */
  boolean rulesOut(double mjd, int band, float flux, float fluxErr) {
    if (!Outburst.isMeasured(flux, fluxErr)) {
      return true;
    }
    Sight own = new Sight(mjd, band, flux, fluxErr);
    // A wild flux is left out of the rise, whose nights start elsewhere if that was a pivot.
    float pivot = Math.max(pivotOfNightBefore, pivotOfNightWith(mjd));
    boolean knowsNights = Math.min(largestRecent, pivot) <= Outburst.WILD * flux;
    for (double days : RECENT_DAYS) {
      if (mjd - firstMjd > days
          && !isRecentAndDim(own, mjd, days)
          && !(knowsNights && hasNoRun(mjd, days))) {
        return false;
      }
    }
    return true;
  }

  /** Whether a rise to this flux is sure to leave nothing out. */
  boolean hasNoWildFor(float flux) {
    return largestRecent <= Outburst.WILD * flux;
  }

  /** The next detection's time shows whether the last one holds their night together. */
  private float pivotOfNightWith(double nextMjd) {
    return !startsNight(nextMjd) && nextMjd - secondLastMjd > Past.NIGHT_GAP_DAYS
        ? Math.max(pivotOfNight, lastSize)
        : pivotOfNight;
  }

  private boolean hasNoRun(double mjd, double days) {
    return mjd - (startsNight(mjd) ? lastMjd : endOfNightBefore) > days
        || isRecentAndDim(startOfNight, mjd, days)
        || (!startsNight(mjd) && isRecentAndDim(startOfNightBefore, mjd, days));
  }

  /** Whether it lies after a cut, and surely has no {@link Past#excess} over what lies before. */
  private boolean isRecentAndDim(@Nullable Sight sight, double mjd, double days) {
    return sight != null
        && mjd - sight.mjd <= days
        && (sight.flux <= Past.THRESHOLD_SIGMA * sight.fluxErr
            || (mjd - reachedMjd > days && sight.flux <= reached[sight.band]));
  }

  private boolean startsNight(double mjd) {
    return mjd - lastMjd > Past.NIGHT_GAP_DAYS;
  }

  private double longestCutWithPast(double mjd) {
    for (double days : RECENT_DAYS) {
      if (mjd - firstMjd > days) {
        return days;
      }
    }
    return Double.POSITIVE_INFINITY;
  }
}
