package skytile.alert;

/**
 * What an object's history says at the time and in the band of one exposure. Twins share it. A
 * value that the history cannot give is NaN. The formulas are in docs/reference/alerts.md.
 *
 * @param highestFlux in the history alone
 * @param flux30DaysAgo the first flux in the last 30 days
 */
record Summary(
    int nNights,
    double firstMjd,
    double daysSincePrevious,
    float baselineFlux,
    float highestFlux,
    float flux30DaysAgo,
    float flux180DaysAgo) {
  static final double SHORT_DAYS = 30;
  static final double LONG_DAYS = 180;

  /** Goes back through the history, a page at a time. The order of the sum decides its last bit. */
  static Summary of(History history, double mjd, int band) {
    int nights = 1;
    double firstMjd = mjd;
    double previousMjd = Double.NaN;
    double laterMjd = mjd;
    int measured = 0;
    double sum = 0;
    float highest = Float.NEGATIVE_INFINITY;
    float flux30 = Float.NaN;
    float flux180 = Float.NaN;
    for (int end = history.size; end > 0; end = history.first) {
      int rows = history.at(end - 1) + 1;
      int earlier = Math.clamp(history.earlier - history.first, 0, rows);
      double[] times = history.mjd;
      for (int i = rows - 1; i >= earlier; laterMjd = times[i--]) {
        long night = nightOf(times[i]);
        nights += night == nightOf(laterMjd) || night == nightOf(mjd) ? 0 : 1;
      }
      if (earlier > 0) {
        nights += changesOfNight(times, earlier, firstMjd);
        previousMjd = Double.isNaN(previousMjd) ? times[earlier - 1] : previousMjd;
        firstMjd = times[0];
      }
      for (int k = history.select(band, rows) - 1; k >= 0; k--) {
        int i = history.selected[k];
        float flux = history.flux[i];
        if (Float.isFinite(flux)) {
          measured++;
          sum += flux;
          highest = flux > highest ? flux : highest;
          double daysAgo = i < earlier ? mjd - times[i] : Double.NaN;
          flux30 = daysAgo <= SHORT_DAYS ? flux : flux30;
          flux180 = daysAgo <= LONG_DAYS ? flux : flux180;
        }
      }
    }
    return new Summary(
        nights,
        firstMjd,
        mjd - previousMjd,
        (float) (sum / measured),
        measured == 0 ? Float.NaN : highest,
        flux30,
        flux180);
  }

  float peakFlux(float flux) {
    return !Float.isFinite(flux) || flux <= highestFlux ? highestFlux : flux;
  }

  /** Along the first rows, and from the last of them to the time that follows. */
  private static int changesOfNight(double[] times, int rows, double followingMjd) {
    int changes = 0;
    long night = nightOf(followingMjd);
    for (int i = rows - 1; i >= 0; i--) {
      long itsNight = nightOf(times[i]);
      changes += (int) (((itsNight - night) | (night - itsNight)) >>> 63);
      night = itsNight;
    }
    return changes;
  }

  /** A name for the night, and not its number: a conversion to an integer is slow. */
  static long nightOf(double mjd) {
    return Double.doubleToRawLongBits(Math.floor(mjd - Nights.NIGHT_STARTS));
  }
}
