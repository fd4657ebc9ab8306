package skytile.telescope;

import java.time.Duration;
import java.util.Optional;
import skytile.telescope.Readiness.Basis;

/**
 * Judges whether an arrival that has no coverage must wait for one, which could not be added once
 * it is saved. For one thread.
 */
final class CoverageWait {
  /** The time between two exposures. A coverage that has not come by then is not expected. */
  static final Duration CADENCE = Duration.ofSeconds(30);

  /** Asks whether the cluster's last exposure has coverage, if it has an exposure. */
  interface Cluster {
    Optional<Boolean> lastHasCoverage() throws InterruptedException;
  }

  private final Optional<Boolean> option;
  private final Cluster cluster;
  private boolean lastHadFile;
  private boolean lastSealListedIt;

  /** The option says whether every arrival has coverage, if the operator has said. */
  CoverageWait(Optional<Boolean> option, Cluster cluster) {
    this.option = option;
    this.cluster = cluster;
  }

  /** Notes whether the arrival that was saved last has a file of coverage, though a late one. */
  void follow(boolean hasFile, boolean isInItsSeal) {
    lastHadFile = hasFile;
    lastSealListedIt = isInItsSeal;
  }

  /** The duration is how long nothing has come for the arrival. */
  Optional<String> reason(Basis basis, Duration still) throws InterruptedException {
    // A writer that lists its coverage in its seals says by a seal without one that there is none.
    if (!option.orElse(!(basis == Basis.OWN_SEAL && lastSealListedIt))) {
      return Optional.empty();
    }
    Optional<Boolean> isExpected =
        option.isPresent() || lastHadFile ? Optional.of(true) : cluster.lastHasCoverage();
    if (isExpected.orElse(basis == Basis.DEADLINE)) {
      return Optional.of(
          "it has no file of coverage yet. If none will come, create an empty file named as that, with %s added. If none will ever again, run with --no-coverage"
              .formatted(FileNames.MISSING));
    }
    return Optional.of(
            "nothing shows whether the survey has coverage, so it has %s s to come. Say so with --coverage or --no-coverage"
                .formatted(CADENCE.toSeconds()))
        .filter(
            _ -> isExpected.isEmpty() && basis == Basis.PROMISE && still.compareTo(CADENCE) < 0);
  }
}
