package skytile.bench;

import skytile.survey.Player.Receipt;

/**
 * One exposure's figures, once its alerts have been checked.
 *
 * @param matches its alerts that have a history
 * @param history the earlier detections in all its alerts together
 * @param selected the alerts that all filtered subscribers together got
 * @param publishedSeconds its wait as the cluster recorded it, or NaN
 * @param firstNanos when the first subscriber got its first alerts of it
 * @param heldNanos when the slowest prompt subscriber held 99% of the alerts that it was due
 * @param othersHeldNanos the same for those who are slow or were away
 */
record Timing(
    Round round,
    Receipt receipt,
    int detections,
    long matches,
    long history,
    long bytes,
    long selected,
    double publishedSeconds,
    long firstNanos,
    long heldNanos,
    long othersHeldNanos) {
  double uploadSeconds() {
    return (receipt.savedNanos() - receipt.sentNanos()) / 1e9;
  }

  /** NaN if it shared its round, since a node reports only its last decision. */
  double decisionSeconds() {
    return round.receipts().size() == 1 ? round.decisionSeconds() : Double.NaN;
  }

  double firstAlertSeconds() {
    return (firstNanos - receipt.savedNanos()) / 1e9;
  }

  double waitSeconds() {
    return (heldNanos - receipt.savedNanos()) / 1e9;
  }
}
