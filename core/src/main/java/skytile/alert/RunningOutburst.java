package skytile.alert;

import static skytile.alert.Outburst.RECENT_DAYS;

import java.util.ArrayList;
import java.util.List;
import skytile.world.Bisection;

/**
 * Gives the {@link Outburst} scores of a star that is above its past, without its history. Each
 * cut's past stands still, and its rise only grows, until the cut passes a detection. In a stare
 * that takes many exposures.
 */
final class RunningOutburst {
  static final int HEAP_BYTES = 1800;

  /** Making one costs about three scores. */
  private static final int LEAST_USES = 6;

  private static final class Cut {
    final double days;
    final Past past;
    final Rise rise;
    double firstRecentMjd = Double.POSITIVE_INFINITY;

    Cut(double days, OutburstFormula formula) {
      this.days = days;
      past = new Past(formula.discountsWildPoint);
      past.clear();
      rise = new Rise(past);
      rise.clear();
    }

    void add(double mjd, int band, float flux, float fluxErr, double nowMjd) {
      if (nowMjd - mjd <= days) {
        firstRecentMjd = Math.min(firstRecentMjd, mjd);
        rise.add(mjd, band, flux, fluxErr);
      } else {
        past.add(mjd, band, flux, fluxErr);
        rise.clear();
      }
    }
  }

  private final OutburstFormula formula;
  private final List<Cut> cuts = new ArrayList<>();

  /** Of the fluxes that are recent by the longest cut. */
  private float largestRecent;

  /** Of a history that is in order of time, and ends by this time. */
  RunningOutburst(OutburstFormula formula, History history, double nowMjd) {
    this.formula = formula;
    for (double days : RECENT_DAYS) {
      cuts.add(new Cut(days, formula));
    }
    for (int row = 0; row < history.size; row++) {
      int i = history.at(row);
      add(history.mjd[i], history.band[i], history.flux[i], history.fluxErr[i], nowMjd);
    }
  }

  /** Whether one would be worth making, if the visits went on so many days apart. */
  static boolean pays(History history, double nowMjd, double gapDays) {
    if (!(gapDays > 0 && gapDays <= Past.NIGHT_GAP_DAYS)) {
      return false;
    }
    for (double days : RECENT_DAYS) {
      int row = Bisection.first(history.size, it -> nowMjd - mjdOf(history, it) <= days);
      if (row < history.size && nowMjd + LEAST_USES * gapDays - mjdOf(history, row) > days) {
        return false;
      }
    }
    return true;
  }

  private static double mjdOf(History history, int row) {
    int i = history.at(row);
    return history.mjd[i];
  }

  /** Takes the next detection. */
  void add(double mjd, int band, float flux, float fluxErr, double nowMjd) {
    if (Outburst.isMeasured(flux, fluxErr)) {
      for (Cut cut : cuts) {
        cut.add(mjd, band, flux, fluxErr, nowMjd);
      }
      if (nowMjd - mjd <= RECENT_DAYS[0]) {
        largestRecent = Math.max(largestRecent, Math.abs(flux));
      }
    }
  }

  /** Whether no cut has passed a detection by this time. */
  boolean holdsAt(double mjd) {
    for (Cut cut : cuts) {
      if (mjd - cut.firstRecentMjd > cut.days) {
        return false;
      }
    }
    return true;
  }

  /** The score of a detection that is not before the last, or NaN if only a walk can tell. */
  float score(double mjd, int band, float flux, float fluxErr) {
    if (!(flux > 0 && Outburst.isMeasured(flux, fluxErr))) {
      return 0;
    }
    if (!holdsAt(mjd) || largestRecent > Outburst.WILD * flux) {
      return Float.NaN;
    }
    double best = Outburst.NONE;
    for (Cut cut : cuts) {
      if (cut.past.isExceededBy(band, flux, fluxErr)) {
        Rise rise = new Rise(cut.rise);
        rise.add(mjd, band, flux, fluxErr);
        best = Math.max(best, Outburst.evidence(formula, cut.past, rise, mjd, cut.days));
      }
    }
    return Outburst.squashed(formula, best);
  }
}
