package skytile.bench;

import java.time.Duration;
import java.util.List;
import java.util.Optional;
import skytile.survey.Player.Receipt;

/**
 * What was measured of some exposures that one set of subscribers received from start to end.
 *
 * @param tallies one for each subscriber
 * @param usage of the nodes, if they are on this machine
 * @param waitUsage the same, from the first acknowledgment
 * @param decisionSeconds from the last acknowledgment to its decision, or NaN if no node says
 * @param startNanos when the first exposure set out, or when those who were away came back
 * @param builtBytes of alerts that the nodes built since then
 */
record Round(
    boolean warmUp,
    List<Receipt> receipts,
    List<StreamTally> tallies,
    Optional<Processes.Usage> usage,
    Optional<Processes.Usage> waitUsage,
    double decisionSeconds,
    long startNanos,
    long builtBytes) {
  /** From the last acknowledgment until every subscriber had everything. */
  Duration wholeWait() {
    long savedNanos = receipts.getLast().savedNanos();
    return Duration.ofNanos(
        tallies.stream()
            .filter(tally -> tally.sum().alerts() > 0)
            .mapToLong(tally -> tally.nanosAt(tally.sum().alerts()) - savedNanos)
            .reduce(0, Math::max));
  }
}
