package skytile.alert;

/**
 * How fast an object has brightened, in magnitudes a day, since a detection of an earlier night.
 * That is one in the same band, so that colour plays no part. Recipes 2 and 3 fall back on another.
 * The formula is in docs/reference/alerts.md.
 *
 * @param sinceFlux NaN if there is no such detection
 */
record RiseRate(float sinceFlux, double days) {
  static final RiseRate NONE = new RiseRate(Float.NaN, Double.NaN);

  private static final double LONGEST_DAYS = 30;

  /** Of a history that is sorted by time. */
  static RiseRate of(History history, double mjd, int band, Recipe recipe) {
    // Whether the first of some detections with one time counts, or the last.
    boolean takesFirst = recipe.countsPrimaries();
    RiseRate inBand = NONE;
    RiseRate inOtherBand = NONE;
    for (int row = history.earlier - 1; row >= 0; row--) {
      int i = history.at(row);
      double days = mjd - history.mjd[i];
      if (days > LONGEST_DAYS || !inBand.givesWay(days, takesFirst)) {
        break;
      }
      if (days > Past.NIGHT_GAP_DAYS && Float.isFinite(history.flux[i])) {
        if (history.band[i] == band) {
          inBand = new RiseRate(history.flux[i], days);
        } else if (inOtherBand.givesWay(days, takesFirst)) {
          inOtherBand = new RiseRate(history.flux[i], days);
        }
      }
    }
    return Double.isNaN(inBand.days) && recipe.comparesBands() ? inOtherBand : inBand;
  }

  /** Whether a detection of this age, which comes before it in the history, takes its place. */
  private boolean givesWay(double itsDays, boolean takesFirst) {
    return Double.isNaN(days) || (takesFirst && itsDays == days);
  }

  /** NaN unless both fluxes are above 0. */
  float to(float flux) {
    return flux > 0 && sinceFlux > 0 && Float.isFinite(flux)
        ? (float) (2.5 * StrictMath.log10((double) flux / sinceFlux) / days)
        : Float.NaN;
  }
}
