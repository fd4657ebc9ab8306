package skytile.verify;

/** How a recipe weighs a candidate against a new source: step 4 of the rule of association. */
interface Weighing {
  double TWIN_RARITY = 100;
  double MOVER_WEIGHT = 0.3;
  double MAX_GAP_SQUARED = 4;

  /** Recipes 2 and 3, which know only how often the object was detected. */
  Weighing BY_COUNT =
      (_, gap, chipVariance, newSourceDensity) -> {
        double variance = chipVariance * gap.widening();
        int count = gap.object().detections;
        double fit =
            cutOff(gap.squared(), variance) + MOVER_WEIGHT * cutOff(gap.aheadSquared(), variance);
        double odds = count * fit / newSourceDensity;
        return new Odds(odds, odds / TWIN_RARITY, count * studentT(0, variance) / newSourceDensity);
      };

  /**
   * The odds that a detection is one candidate.
   *
   * @param atCentroid those of a detection that fitted it exactly
   */
  record Odds(double plain, double asTwin, double atCentroid) {}

  Odds of(int row, Pairing.Gap gap, double chipVariance, double newSourceDensity);

  static double cutOff(double gapSquared, double variance) {
    return gapSquared > MAX_GAP_SQUARED ? 0 : studentT(gapSquared, variance);
  }

  static double studentT(double gapSquared, double variance) {
    double t = 1 + gapSquared / (4 * variance);
    return 1 / (2 * Math.PI * variance * t * t * t);
  }
}
