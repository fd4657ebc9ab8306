package skytile.telescope;

import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Optional;

/**
 * Judges whether an arrival that has no coverage must wait for one, which could not be added once
 * it is saved. For one thread.
 */
final class CoverageWait {
  /** The time between two exposures. A coverage that has not come by then is not expected. */
  static final Duration CADENCE = Duration.ofSeconds(30);

  /** Asks the cluster whether each of its last few exposures has coverage, oldest first. */
  interface Recent {
    List<Boolean> haveCoverage() throws InterruptedException;
  }

  private final Optional<Boolean> option;
  private final Recent recent;
  private Optional<Boolean> lastHadFile = Optional.empty();
  private String waitingAt = "";
  private Instant waitingSince = Instant.EPOCH;

  /** The option says whether every arrival has coverage, if the operator has said. */
  CoverageWait(Optional<Boolean> option, Recent recent) {
    this.option = option;
    this.recent = recent;
  }

  /** Notes whether the arrival that was saved last has a file of coverage, though a late one. */
  void follow(boolean hasFile) {
    lastHadFile = Optional.of(hasFile);
  }

  /** After a restore, the arrival that was saved last is another. */
  void forget() {
    lastHadFile = Optional.empty();
  }

  Optional<String> reason(Arrival arrival, Instant now) throws IOException, InterruptedException {
    if (option.equals(Optional.of(false))) {
      return Optional.empty();
    }
    List<Boolean> saved =
        option.or(() -> lastHadFile).orElse(false) ? List.of(true) : recent.haveCoverage();
    if (!saved.isEmpty() && saved.getLast()) {
      return Optional.of(
          "it has no file of coverage yet. If none will come, create an empty file named as that, with %s added. If none will ever again, run with --no-coverage"
              .formatted(FileNames.MISSING));
    }
    // The last exposure may have lost its coverage to a skipped row, or to a .missing file.
    boolean isUnknown = saved.isEmpty() || (lastHadFile.isEmpty() && saved.contains(true));
    return isUnknown && since(arrival, now).plus(CADENCE).isAfter(now)
        ? Optional.of(
            "nothing shows whether the survey has coverage, so it has %s s to come. Say so with --coverage or --no-coverage"
                .formatted(CADENCE.toSeconds()))
        : Optional.empty();
  }

  /** When it came, so that a restart adds no wait; but a file server's clock may be ahead. */
  private Instant since(Arrival arrival, Instant now) throws IOException {
    if (!arrival.name().equals(waitingAt)) {
      waitingAt = arrival.name();
      waitingSince = now;
    }
    Instant came = arrival.came();
    return came.isBefore(waitingSince) ? came : waitingSince;
  }
}
