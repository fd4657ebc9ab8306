package skytile.alert;

/**
 * How much an object looks like a star in a slow outburst: long calm, now brighter than ever for
 * several nights, and still rising. The formula is in docs/reference/alerts.md. One instance serves
 * object after object on one thread, so that scoring allocates nothing.
 */
final class Outburst {
  static final double NONE = Double.NEGATIVE_INFINITY;

  private static final int LEAST_NIGHTS = 2;

  /** Where the history is cut into past and recent. Longest first, so that the past only grows. */
  static final double[] RECENT_DAYS = {90, 40, 15};

  /** How many times the new flux a recent one must be to count as wild. */
  static final double WILD = 30;

  private final OutburstFormula formula;
  private final Past past;
  private final Rise rise;

  Outburst(OutburstFormula formula) {
    this.formula = formula;
    past = new Past(formula.discountsWildPoint);
    rise = new Rise(past);
  }

  /** The score, from 0 to 1, of a new detection of the object that has this history. */
  float score(History history, double mjd, int band, float flux, float fluxErr) {
    if (!(flux > 0 && isMeasured(flux, fluxErr)) || wasAsBright(history, mjd, band, flux)) {
      return 0;
    }
    past.clear();
    double best = NONE;
    int next = 0;
    for (int cut = 0; cut < RECENT_DAYS.length; cut++) {
      for (; next < history.earlier; next++) {
        int i = history.at(next);
        if (mjd - history.mjd[i] <= RECENT_DAYS[cut]) {
          break;
        }
        if (isMeasured(history.flux[i], history.fluxErr[i])) {
          past.add(history.mjd[i], history.band[i], history.flux[i], history.fluxErr[i]);
          if (past.largest(band) >= flux) {
            return squashed(formula, best);
          }
        }
      }
      if (past.isExceededBy(band, flux, fluxErr)) {
        follow(history, next, flux);
        rise.add(mjd, band, flux, fluxErr);
        best = Math.max(best, evidence(formula, past, rise, mjd, RECENT_DAYS[cut]));
      }
    }
    return squashed(formula, best);
  }

  /**
   * Whether even the shortest past reaches this flux, so that the score is 0. That holds for most
   * variables, and takes far less to find out than a {@link Past} does to fill.
   */
  private boolean wasAsBright(History history, double mjd, int band, float flux) {
    int lacking = formula.discountsWildPoint ? 2 : 1;
    int bits = Float.floatToRawIntBits(flux);
    double recentDays = RECENT_DAYS[0];
    for (int row = 0; row < history.earlier && lacking > 0; row++) {
      int i = history.at(row);
      if (mjd - history.mjd[i] <= recentDays) {
        break;
      }
      // One branch for both tests, of which neither could be predicted. Sizes order as their bits.
      int fainter = (Float.floatToRawIntBits(history.flux[i]) & Integer.MAX_VALUE) - bits;
      if (((history.band[i] ^ band) | fainter >>> 31) == 0
          && isMeasured(history.flux[i], history.fluxErr[i])) {
        lacking--;
      }
    }
    return lacking == 0;
  }

  private void follow(History history, int from, float newFlux) {
    rise.clear();
    boolean maySkip = formula.discountsWildPoint;
    for (int row = from; row < history.earlier; row++) {
      int i = history.at(row);
      if (!isMeasured(history.flux[i], history.fluxErr[i])) {
        continue;
      }
      if (maySkip && Math.abs(history.flux[i]) > WILD * newFlux) {
        maySkip = false;
      } else {
        rise.add(history.mjd[i], history.band[i], history.flux[i], history.fluxErr[i]);
      }
    }
  }

  static boolean isMeasured(float flux, float fluxErr) {
    return Float.isFinite(flux) && fluxErr > 0 && Float.isFinite(fluxErr);
  }

  /** Of one cut, whose rise ends with the new detection. */
  static double evidence(OutburstFormula formula, Past past, Rise rise, double mjd, double days) {
    return rise.nights < LEAST_NIGHTS
        ? NONE
        : formula.evidence(past, rise, mjd, days == RECENT_DAYS[0]);
  }

  static float squashed(OutburstFormula formula, double evidence) {
    return evidence == NONE
        ? 0
        : Score.squashed(formula.steepness * (evidence - formula.rareEvidence));
  }
}
