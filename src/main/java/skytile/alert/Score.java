package skytile.alert;

/** Tells a real source (1) from an artefact (0). The formula is in docs/alerts.md. */
final class Score {
  private Score() {}

  static float of(double snr, int flags, History history, Summary summary) {
    double flaggedShare = history.flagged / (history.size + 1.0);
    double evidence =
        0.3 * (Math.clamp(snr, 0, 12) - 6)
            + 1.2 * Math.min(summary.nNights() - 1, 3)
            - (flags == 0 ? 0 : 3)
            - 4 * flaggedShare;
    return (float) (0.5 + 0.5 * evidence / (1 + Math.abs(evidence)));
  }
}
