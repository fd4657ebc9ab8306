package skytile.alert;

import static skytile.alert.Score.ramp;

/**
 * Each recipe's weighing of the evidence for an {@link Outburst}. docs/reference/alerts.md states
 * the newest in full.
 */
enum OutburstFormula {
  RECIPE_1(4.75, 3, false) {
    @Override
    double evidence(Past past, Rise rise, double mjd, boolean isLongestCut) {
      return 1.15 * ramp(rise.excess, 0.3, 0.75)
          + 0.6 * ramp(rise.excessNightBefore, 0, 0.7)
          + 0.8 * ramp(rise.nights, 1, 7)
          + 0.4 * ramp(rise.growth, 0, 0.15)
          - 0.4 * ramp(rise.fallingShare(), 0.05, 0.4)
          + 0.8 * ramp(mjd - past.firstMjd, 20, 45)
          + 0.45 * ramp(past.lastMjd - past.firstMjd, 75, 630)
          + 0.55 * ramp(past.nights, 1, 6)
          + 0.3 * ramp(past.signChanges, 2, 6)
          + 0.3 * ramp(5 / past.highestSnr, 0.25, 0.55)
          - (isLongestCut ? 0.25 : 0);
    }
  },
  RECIPE_2(0, 0.6, true) {
    @Override
    double evidence(Past past, Rise rise, double mjd, boolean isLongestCut) {
      Sums sums = new Sums();
      sums.add(ramp(rise.excess, 0.5, 0.8), -0.4, 5.9, -0.7);
      sums.add(ramp(rise.nights, 1.35, 3.7), -1.2, -0.3, 4.5);
      sums.add(ramp(rise.nights, 2.2, 11), 0.9, -0.6, 4);
      sums.add(ramp(rise.excessNightBefore, 0.91, 0.98), -1.1, -1.5, -3.6);
      sums.add(ramp(rise.growth, 0.07, 0.195), 2.6, 1, 0.4);
      sums.add(ramp(rise.fallingShare(), 0, 0.05), 0.2, 1, -3.5);
      sums.add(ramp(rise.fallingShare(), 0.085, 0.22), -0.9, 0.1, -3.3);
      sums.add(ramp(rise.detections, 3, 8), 0.1, -0.5, 3.5);
      sums.add(ramp(rise.detections, 8, 21), 1.1, 0.5, 3.4);
      sums.add(ramp(rise.negativeShare(), 0, 0.33), -1.2, 0.8, -4.5);
      sums.add(ramp(past.lastMjd - past.firstMjd, 6, 470), 6.1, 4, 2.4);
      sums.add(ramp(past.nights, 6, 103), 0.7, 2.5, 3.2);
      sums.add(ramp(past.signChanges, 1.7, 8.5), 4.9, 3.5, -0.1);
      sums.add(ramp(past.negativeShare(), 0, 0.04), 1.1, -2.9, 3.3);
      sums.add(ramp(past.roughness(), 0.076, 0.137), 6, 1.7, 0.7);
      sums.add(ramp(past.reversalShare(), 0.38, 0.7), 2.2, 3.9, -0.2);
      sums.add(ramp(5 / past.secondHighestSnr, 0.17, 0.71), -3.3, 0.3, 0.8);
      sums.add(ramp(past.faintness(), 0.625, 0.777), 3.1, 2.5, 0.4);
      sums.add(ramp(past.secondHighestSnr / rise.snr, 0.124, 0.386), -3.3, -5.3, -1.4);
      sums.add(ramp(past.secondHighestSnr / rise.snr, 0.36, 0.755), 0.9, -3.8, -3.9);
      sums.add(ramp(isLongestCut ? 1 : 0, 0, 1), -1.5, -3.3, -2);
      // A steady past earns a look but no trigger, since a supernova's host may have one too.
      double calm = Math.max(sums.calm, 10.6 * ramp(past.roughness(), 0.04, 0.025));
      return weakest(calm - 11.6, sums.bright - 7.8, sums.lasting - 10.5);
    }
  };

  /** Three things that must all hold: the past was calm, the star is far above it, and it lasts. */
  private static final class Sums {
    double calm;
    double bright;
    double lasting;

    void add(double ramp, double toCalm, double toBright, double toLasting) {
      calm += toCalm * ramp;
      bright += toBright * ramp;
      lasting += toLasting * ramp;
    }
  }

  /**
   * The evidence that a few other simulated objects in 10,000 ever reach, at most. It scores 0.5.
   */
  final double rareEvidence;

  /** Set so that the evidence that about one other in 100 ever reaches scores 0.15. */
  final double steepness;

  /** Whether the past's largest flux, and one wild recent one, are set aside. */
  final boolean discountsWildPoint;

  OutburstFormula(double rareEvidence, double steepness, boolean discountsWildPoint) {
    this.rareEvidence = rareEvidence;
    this.steepness = steepness;
    this.discountsWildPoint = discountsWildPoint;
  }

  static OutburstFormula of(Recipe recipe) {
    return recipe.isFirst() ? RECIPE_1 : RECIPE_2;
  }

  /** The least margin if all three hold. Otherwise the shortfalls add up, to rank near misses. */
  private static double weakest(double a, double b, double c) {
    double least = Math.min(a, Math.min(b, c));
    return least >= 0 ? least : Math.min(0, a) + Math.min(0, b) + Math.min(0, c);
  }

  /** The longest cut counts for less: a long rise is likelier to be a giant's or a quasar's. */
  abstract double evidence(Past past, Rise rise, double mjd, boolean isLongestCut);
}
