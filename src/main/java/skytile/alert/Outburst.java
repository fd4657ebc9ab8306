package skytile.alert;

/**
 * How much a detection looks like part of a slow, lasting brightening. The formula is in
 * docs/alerts.md. What follows from the history is worked out once for all twins.
 *
 * @param oldMean of the band's fluxes from more than 20 days ago; NaN if they are under three
 * @param recentMean of the band's fluxes since; NaN if there is none
 */
record Outburst(double oldMean, double oldVariance, double recentMean) {
  private static final double RECENT_DAYS = 20;

  static Outburst of(History history, double mjd, int band) {
    int old = 0;
    int recent = 0;
    double oldSum = 0;
    double oldSquares = 0;
    double recentSum = 0;
    for (int i = 0; i < history.size; i++) {
      if (history.band[i] != band || !Float.isFinite(history.flux[i])) {
        continue;
      }
      double flux = history.flux[i];
      if (mjd - history.mjd[i] > RECENT_DAYS) {
        old++;
        oldSum += flux;
        oldSquares += flux * flux;
      } else {
        recent++;
        recentSum += flux;
      }
    }
    double mean = old < 3 ? Double.NaN : oldSum / old;
    return new Outburst(mean, Math.max(0, oldSquares / old - mean * mean), recentSum / recent);
  }

  float score(float flux, float fluxErr) {
    double sigmas =
        (Math.min(flux, recentMean) - oldMean)
            / StrictMath.sqrt(oldVariance + (double) fluxErr * fluxErr);
    return sigmas > 0 && Double.isFinite(sigmas) ? (float) (sigmas / (sigmas + 5)) : 0;
  }
}
