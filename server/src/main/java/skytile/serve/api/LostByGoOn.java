package skytile.serve.api;

import java.time.Instant;
import java.util.Optional;
import java.util.function.IntSupplier;
import skytile.alert.Recipe;
import skytile.exposure.ExposureRecord;
import skytile.serve.http.Call;

/**
 * Finds whether a go-on has left a history that ends with an {@link EarlierRelease}. Like a
 * restore, it may then have lost exposures which that release published. The register tells, so it
 * needs no note.
 */
final class LostByGoOn {
  private final IntSupplier goOns;
  private final IngestRoute.Finder finder;
  private final Instant started;
  private volatile int clearedGoOns;

  /**
   * Asks nothing yet.
   *
   * @param started this node's start, after which no earlier release has run
   */
  LostByGoOn(IntSupplier goOns, IngestRoute.Finder finder, Instant started) {
    this.goOns = goOns;
    this.finder = finder;
    this.started = started;
  }

  /** Present if an earlier release decided the exposure that an upload follows. */
  Optional<EarlierRelease> after(long previous) {
    int count = goOns.getAsInt();
    if (count == clearedGoOns) {
      return Optional.empty();
    }
    Optional<ExposureRecord> last =
        Call.await(finder.from(previous)).stream()
            .filter(it -> it.id() == previous)
            .filter(it -> it.recipe() < Recipe.CURRENT || it.decision().isPresent())
            .findAny();
    Optional<EarlierRelease> earlier = last.flatMap(it -> EarlierRelease.of(it, started));
    if (last.isPresent() && earlier.isEmpty()) {
      clearedGoOns = count;
    }
    return earlier;
  }
}
