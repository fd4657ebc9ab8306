package skytile.bench;

import static java.util.Objects.requireNonNullElse;
import static skytile.world.BadInput.require;

import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;
import skytile.exposure.Column;

/** The load of the cases paced, rate and scattered. */
final class PaceOptions {
  @Option(
      names = "--detections",
      paramLabel = "N",
      description =
          "In each exposure. By default 20000 for paced, 400000 for rate, 5000 for scattered.")
  @Nullable Integer detections;

  @Option(names = "--per-second", paramLabel = "N", description = "Exposures a second, for paced.")
  double perSecond = 5;

  @Option(names = "--seconds", paramLabel = "N", description = "How long paced sends.")
  double seconds = 30;

  @Option(
      names = "--mean-history",
      paramLabel = "N",
      description =
          "Of all alerts, at the start. By default 1000 for paced, 4 for rate, 120 for scattered.")
  @Nullable Integer meanHistory;

  @Option(
      names = "--busiest",
      paramLabel = "N",
      description = "The history of a field's busiest object. By default ten times the mean.")
  @Nullable Integer busiest;

  @Option(
      names = "--overlap",
      description = "In paced and rate, each field overlaps the next at an edge, as a survey's do.")
  boolean overlap;

  @Option(
      names = "--light",
      description = "In paced and rate, the whole streams and the parts take light alerts.")
  boolean light;

  @Option(
      names = "--patience",
      paramLabel = "SECONDS",
      description =
          "How long paced, rate and scattered wait for subscribers after the last upload.")
  double patienceSeconds = 120;

  @Option(
      names = "--verify",
      paramLabel = "N",
      description =
          "How many exposures of these cases also go through the verifier, evenly spread and"
              + " ending with the last.")
  int verified = 3;

  @Option(
      names = "--columns",
      paramLabel = "N",
      description = "How many columns of its own the survey of paced or rate declares.")
  int columns;

  @Option(
      names = "--history-columns",
      paramLabel = "N",
      description = "How many of those are in histories too.")
  int historyColumns;

  void validate() {
    require(
        historyColumns >= 0 && historyColumns <= columns && columns <= Column.MAX_COUNT,
        "--columns must be from 0 to " + Column.MAX_COUNT + ", and --history-columns at most that");
    require(
        detections == null || (detections >= 10 && detections <= 2_000_000),
        "--detections must be from 10 to 2000000");
    require(
        meanHistory == null || (meanHistory >= 1 && meanHistory <= 3000),
        "--mean-history must be from 1 to 3000");
    require(
        busiest == null || (busiest >= 0 && busiest <= 1_000_000),
        "--busiest must be from 0 to 1000000");
    require(
        perSecond > 0 && seconds > 0 && patienceSeconds > 0,
        "--per-second, --seconds and --patience must be above 0");
    require(verified >= 0, "--verify cannot be negative");
  }

  int detections(Case which) {
    return requireNonNullElse(
        detections,
        switch (which) {
          case PACED -> 20_000;
          case SCATTERED -> 5000;
          default -> 400_000;
        });
  }

  int meanHistory(Case which) {
    return requireNonNullElse(
        meanHistory,
        switch (which) {
          case PACED -> 1000;
          case SCATTERED -> 120;
          default -> 4;
        });
  }

  /** When patience runs out, if the waiting begins now. */
  long deadlineNanos() {
    return System.nanoTime() + (long) (patienceSeconds * 1e9);
  }
}
