package skytile.telescope;

import java.time.Duration;
import java.util.List;
import java.util.Optional;

/**
 * Judges whether an arrival that has no coverage must wait for one, which could not be added once
 * it is saved. For one thread.
 */
final class CoverageWait {
  /** The time between two exposures. A coverage that has not come by then is not expected. */
  static final Duration CADENCE = Duration.ofSeconds(30);

  /** Asks whether each of the cluster's last few exposures has coverage, in order. */
  interface Cluster {
    List<Boolean> recentHaveCoverage() throws InterruptedException;
  }

  private final Optional<Boolean> option;
  private final Cluster cluster;
  private Optional<Boolean> lastHadFile = Optional.empty();

  /** The option says whether every arrival has coverage, if the operator has said. */
  CoverageWait(Optional<Boolean> option, Cluster cluster) {
    this.option = option;
    this.cluster = cluster;
  }

  /** Notes whether the arrival that was saved last has a file of coverage, though a late one. */
  void follow(boolean hasFile) {
    lastHadFile = Optional.of(hasFile);
  }

  /** After a restore, the arrival that was saved last is another. */
  void forget() {
    lastHadFile = Optional.empty();
  }

  /**
   * No seal answers this, since the coverage may be another writer's, with a seal of its own.
   *
   * @param lacksChips whether it goes by the deadline, so that its coverage may have failed too
   * @param still how long nothing has come for it
   */
  Optional<String> reason(boolean lacksChips, Duration still) throws InterruptedException {
    if (!option.orElse(true)) {
      return Optional.empty();
    }
    List<Boolean> recent =
        option.or(() -> lastHadFile).orElse(false) ? List.of(true) : cluster.recentHaveCoverage();
    // The last exposure may have lost its coverage to a skipped row, or to a .missing file.
    boolean isUnknown = recent.isEmpty() || (lastHadFile.isEmpty() && recent.contains(true));
    if ((!recent.isEmpty() && recent.getLast()) || (isUnknown && lacksChips)) {
      return Optional.of(
          "it has no file of coverage yet. If none will come, create an empty file named as that, with %s added. If none will ever again, run with --no-coverage"
              .formatted(FileNames.MISSING));
    }
    return Optional.of(
            "nothing shows whether the survey has coverage, so it has %s s to come. Say so with --coverage or --no-coverage"
                .formatted(CADENCE.toSeconds()))
        .filter(_ -> isUnknown && still.compareTo(CADENCE) < 0);
  }
}
