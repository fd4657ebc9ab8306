package skytile.alert;

/**
 * Tells a real source (1) from an artefact (0), by one recipe's weights. The formula is in
 * docs/reference/alerts.md.
 */
record Score(
    double perSigma, double perNight, double flagged, double flaggedPast, double offAnchor) {
  static final Score RECIPE_1 = new Score(0.3, 1.2, 3, 4, 4);
  static final Score RECIPE_2 = new Score(0.2, 1.5, 2.5, 10, 3);

  float of(double snr, int flags, double separationArcsec, double flaggedShare, Summary summary) {
    double evidence =
        perSigma * (Math.clamp(snr, 0, 12) - 6)
            + perNight * Math.min(summary.nNights() - 1, 3)
            - (flags == 0 ? 0 : flagged)
            - flaggedPast * flaggedShare
            - offAnchor * ramp(separationArcsec, 0.5, 1);
    return squashed(evidence);
  }

  /** 0 up to one value, 1 from another, and a straight line between. */
  static double ramp(double value, double from, double to) {
    return Math.clamp((value - from) / (to - from), 0, 1);
  }

  /** Maps any evidence into 0 to 1, keeping its order. */
  static float squashed(double evidence) {
    return (float) (0.5 + 0.5 * evidence / (1 + Math.abs(evidence)));
  }
}
