package skytile.publish.range;

import static java.util.concurrent.CompletableFuture.completedFuture;

import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import skytile.alert.Recipe;
import skytile.exposure.ExposureRecord;
import skytile.exposure.HistoryDigest;
import skytile.exposure.Ids;
import skytile.save.access.ClusterStatus;
import skytile.save.access.LedgerClient;
import skytile.save.ledger.Watermarks;
import skytile.world.Futures;

/**
 * The quorum reads that one stream starts with. Each costs two round trips outside the leader's
 * site, and a subscriber that has lost its node waits for them. So all that its position determines
 * set out together. They may be answered in any order, so one that turns out to know less than an
 * answer that it should have followed is asked again.
 */
final class StartReads {
  private final Selection.Bounds bounds;
  private final LedgerClient ledger;

  /** The first exposure that the bounds allow. A live stream has none of its own. */
  private final Optional<Long> least;

  private final long digestAsOf;
  private final CompletableFuture<Recipe> earlyRecipe;
  private final CompletableFuture<List<ExposureRecord>> earlyFirst;
  private final CompletableFuture<Optional<HistoryDigest>> earlyDigest;

  StartReads(Selection.Bounds bounds, LedgerClient ledger) {
    this.bounds = bounds;
    this.ledger = ledger;
    long resumed = bounds.after().map(Ids::exposureOf).orElse(0L);
    long id = Math.max(Math.max(1, bounds.from().orElse(1L)), resumed);
    boolean hasId = bounds.from().isPresent() || bounds.after().isPresent();
    least = Optional.of(id).filter(_ -> hasId || bounds.fromMjd().isPresent());
    digestAsOf = Math.max(id - 1, resumed);
    boolean isKnown = hasId && bounds.fromMjd().isEmpty();
    earlyRecipe = Futures.attempt(ledger::freshRecipe);
    earlyFirst = isKnown ? Futures.attempt(() -> readFrom(id)) : completedFuture(List.of());
    earlyDigest =
        isKnown
            ? Futures.attempt(() -> ledger.digestAsOf(digestAsOf))
            : completedFuture(Optional.empty());
  }

  /** It fails unless the survey has the history that the subscriber has read. */
  CompletableFuture<Watermarks> watermarks() {
    CompletableFuture<Watermarks> early = readWatermarks();
    return bounds
        .digest()
        .map(
            read ->
                read.check(ledger)
                    .thenCompose(_ -> early)
                    .thenCompose(it -> it.lastDecided() >= read.asOf() ? early : readWatermarks()))
        .orElse(early);
  }

  /** No earlier exposure is sent. */
  long least(Watermarks watermarks) {
    return least.orElse(watermarks.lastPublished() + 1);
  }

  /** The first few exposures within the bounds. */
  CompletableFuture<List<ExposureRecord>> first(Watermarks watermarks) {
    long id = least(watermarks);
    return earlyFirst.thenCompose(
        found -> found.isEmpty() && id <= watermarks.lastSaved() ? readFrom(id) : earlyFirst);
  }

  /** As of an id that is not past the last decided exposure. */
  CompletableFuture<ResumeDigest> digest(long asOf) {
    return earlyDigest.thenCompose(
        found ->
            found.isPresent() && asOf == digestAsOf
                ? completedFuture(new ResumeDigest(asOf, found.get()))
                : ResumeDigest.read(ledger, asOf));
  }

  /** That of the next new exposure, which has all the columns that these have. */
  CompletableFuture<Recipe> liveRecipe(List<ExposureRecord> first) {
    return earlyRecipe.thenCompose(
        live ->
            first.isEmpty() || live.edition().backAt(first.getFirst()).isPresent()
                ? earlyRecipe
                : ledger.freshRecipe());
  }

  private CompletableFuture<Watermarks> readWatermarks() {
    return ledger.ownStatus().thenApply(ClusterStatus::watermarks);
  }

  private CompletableFuture<List<ExposureRecord>> readFrom(long id) {
    return ledger.exposures(id, bounds.fromMjd().orElse(0.0), bounds.untilMjd(), StreamRange.AHEAD);
  }
}
