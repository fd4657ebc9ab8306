package skytile.alert;

import org.jspecify.annotations.Nullable;

/**
 * The part of a {@link Summary} that a history adds up to. It takes detections in order of time.
 */
final class HistoryTotals {
  // For each band, of its finite fluxes. LEAST_SIZE leaves out zeros.
  private static final int COUNT = 0;
  private static final int SUM = 1;
  private static final int SUM_OF_SIZES = 2;
  private static final int LEAST_SIZE = 3;
  private static final int HIGHEST = 4;
  private static final int FIELDS = 5;

  private final double[] bands = new double[Past.BANDS * FIELDS];
  private int rows;
  private int flagged;
  private int nights;
  private double firstMjd;
  private double lastMjd = Double.NEGATIVE_INFINITY;

  private long lastNight = Summary.nightOf(lastMjd);

  HistoryTotals() {
    for (int at = 0; at < bands.length; at += FIELDS) {
      bands[at + LEAST_SIZE] = Double.POSITIVE_INFINITY;
      bands[at + HIGHEST] = Double.NEGATIVE_INFINITY;
    }
  }

  void add(double mjd, int band, float flux) {
    long night = Summary.nightOf(mjd);
    if (night != lastNight) {
      firstMjd = nights++ == 0 ? mjd : firstMjd;
      lastNight = night;
    }
    rows++;
    lastMjd = mjd;
    if (Float.isFinite(flux)) {
      int at = band * FIELDS;
      bands[at + COUNT]++;
      bands[at + SUM] += flux;
      bands[at + SUM_OF_SIZES] += Math.abs(flux);
      if (Math.abs(flux) < bands[at + LEAST_SIZE] && flux != 0) {
        bands[at + LEAST_SIZE] = Math.abs(flux);
      }
      // Of 0 and -0, the summary has the later.
      if (flux >= bands[at + HIGHEST]) {
        bands[at + HIGHEST] = flux;
      }
    }
  }

  void addFlagged(int count) {
    flagged += count;
  }

  double lastMjd() {
    return lastMjd;
  }

  double flaggedShare() {
    return History.flaggedShare(flagged, rows);
  }

  /** For a detection that is not before the last. Null if only a walk can tell the baseline. */
  @Nullable Summary summary(double mjd, int band, Trail trail) {
    int at = band * FIELDS;
    double count = bands[at + COUNT];
    if (!hasSureMean(at)) {
      return null;
    }
    return new Summary(
        nights + (Summary.nightOf(mjd) == lastNight ? 0 : 1),
        firstMjd,
        mjd - lastMjd,
        (float) (bands[at + SUM] / count),
        count == 0 ? Float.NaN : (float) bands[at + HIGHEST],
        trail.firstFlux(mjd, Summary.SHORT_DAYS, band),
        trail.firstFlux(mjd, Summary.LONG_DAYS, band));
  }

  /**
   * The summary adds the newest flux first, and this adds it last. The order cannot show if no
   * partial sum needs rounding. Otherwise either sum is within count × 2^-53 × the sum of sizes of
   * the true one, and the order cannot show if all that is so near gives the same float.
   */
  private boolean hasSureMean(int at) {
    double sizes = bands[at + SUM_OF_SIZES];
    if (sizes < 0x1p52 * Math.ulp((float) bands[at + LEAST_SIZE])) {
      return true;
    }
    double count = bands[at + COUNT];
    double error = 0x1p-50 * count * sizes;
    float least = (float) ((bands[at + SUM] - error) / count);
    return Float.compare(least, (float) ((bands[at + SUM] + error) / count)) == 0;
  }
}
