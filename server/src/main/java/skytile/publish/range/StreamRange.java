package skytile.publish.range;

import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import skytile.alert.AlertSchema;
import skytile.alert.Recipe;
import skytile.exposure.ExposureRecord;
import skytile.exposure.Ids;
import skytile.save.access.LedgerClient;
import skytile.save.ledger.Watermarks;
import skytile.world.BadInput;

/**
 * A selection's bounds, worked out against the cluster's state.
 *
 * @param from no earlier exposure is sent
 * @param fromMjd no exposure with an earlier time is sent
 * @param after the alert that the stream resumes after
 * @param digest of the history before the first alert
 * @param recipe of the first exposure, as far as that is known
 * @param liveRecipe of the next new exposure, when the stream was opened
 * @param lastSaved at that time
 * @param lastPublished at that time
 * @param ahead the first few exposures from its start on, if that is before the last published
 */
public record StreamRange(
    long from,
    double fromMjd,
    Optional<StreamKey> after,
    ResumeDigest digest,
    long until,
    double untilMjd,
    Recipe recipe,
    Recipe liveRecipe,
    long lastSaved,
    long lastPublished,
    List<Long> ahead) {

  /** An hour's worth, so that subscribers who merely reconnect are never refused as replays. */
  public static final int REPLAY_EXPOSURES = 120;

  public static final int AHEAD = REPLAY_EXPOSURES + 1;

  /** An alert's place in the stream's order. */
  public record StreamKey(long objectId, long alertId) {}

  /** There is no alert to resume after. */
  public static final class NoSuchAlert extends BadInput {
    public NoSuchAlert(long alertId) {
      super("there is no alert " + alertId + " to resume after");
    }
  }

  /** That of the first exposure, as far as that is known. */
  public AlertSchema schema() {
    return recipe.schema();
  }

  public StreamRange resumingAfter(StreamKey mark) {
    return new StreamRange(
        from,
        fromMjd,
        Optional.of(mark),
        digest,
        until,
        untilMjd,
        recipe,
        liveRecipe,
        lastSaved,
        lastPublished,
        ahead);
  }

  /** The same, going on for ever. */
  public StreamRange withoutEnd() {
    return new StreamRange(
        from,
        fromMjd,
        after,
        digest,
        Long.MAX_VALUE,
        Double.POSITIVE_INFINITY,
        recipe,
        liveRecipe,
        lastSaved,
        lastPublished,
        ahead);
  }

  /** Where the stream starts. */
  public StreamPoint position() {
    return after
        .filter(mark -> Ids.exposureOf(mark.alertId()) >= from && from <= until)
        .map(mark -> StreamPoint.after(mark.objectId(), mark.alertId()))
        .orElse(StreamPoint.startOf(Math.min(from, until)));
  }

  /** Whether it holds no exposure, and need not wait for its end. */
  public boolean isOver() {
    return from > until && until <= lastPublished;
  }

  /** Whether it holds every exposure from its position up to {@code until}. */
  public boolean isByIds() {
    return from <= until && fromMjd <= 0 && untilMjd == Double.POSITIVE_INFINITY;
  }

  public boolean mayEndAt(ExposureRecord exposure) {
    return exposure.id() >= until || exposure.mjd() > untilMjd;
  }

  public boolean holds(ExposureRecord exposure) {
    return exposure.id() >= from
        && exposure.id() <= until
        && exposure.mjd() >= fromMjd
        && exposure.mjd() <= untilMjd;
  }

  /**
   * Where a stream goes on that has met an exposure at or past {@code untilMjd}. Times may be saved
   * out of order, so it has ended, and this is empty, only if no later exposure is in the range and
   * the newest is at or past that time too.
   */
  public CompletableFuture<Optional<Long>> continuation(LedgerClient ledger, long nextId) {
    return ledger
        .ownStatus()
        .thenApply(status -> status.watermarks().lastSaved())
        .thenCompose(
            newest ->
                ledger
                    .exposures(Math.max(nextId, from), fromMjd, untilMjd, 1)
                    .thenCombine(
                        ledger.exposures(newest, untilMjd, 1),
                        (inRange, past) ->
                            firstId(inRange)
                                .or(() -> Optional.of(newest + 1).filter(_ -> past.isEmpty()))));
  }

  /**
   * Works out all but {@link #after}, and so needs only that alert's exposure.
   *
   * <p>Doubt about the alert's exposure is judged after the watermarks are read. Before, the
   * exposure might not be saved yet, and the stream would then resume in it unchecked.
   */
  public static CompletableFuture<StreamRange> resolve(
      Selection.Bounds bounds, LedgerClient ledger) {
    StartReads reads = new StartReads(bounds, ledger);
    return reads
        .watermarks()
        .thenCompose(
            watermarks ->
                ResumeCheck.require(bounds, ledger)
                    .thenCompose(_ -> resolve(bounds, ledger, reads, watermarks)));
  }

  /** For a reader that checks by itself which history it resumes in. */
  public static CompletableFuture<StreamRange> resolveTrusted(
      Selection.Bounds bounds, LedgerClient ledger) {
    StartReads reads = new StartReads(bounds, ledger);
    return reads.watermarks().thenCompose(watermarks -> resolve(bounds, ledger, reads, watermarks));
  }

  private static CompletableFuture<StreamRange> resolve(
      Selection.Bounds bounds, LedgerClient ledger, StartReads reads, Watermarks watermarks) {
    if (bounds.after().map(Ids::exposureOf).orElse(0L) > watermarks.lastDecided()) {
      throw new NoSuchAlert(bounds.after().orElseThrow());
    }
    long least = reads.least(watermarks);
    CompletableFuture<List<ExposureRecord>> first = reads.first(watermarks);
    CompletableFuture<Long> until = until(bounds, ledger, watermarks, least);
    // An empty range starts before the later times, or its reader's position would pass them.
    CompletableFuture<List<ExposureRecord>> notEarlier =
        first.thenCompose(
            found ->
                found.isEmpty() && bounds.fromMjd().isPresent()
                    ? ledger.exposures(least, bounds.fromMjd().get(), 1)
                    : first);
    CompletableFuture<Long> from =
        bounds.fromMjd().isEmpty()
            ? CompletableFuture.completedFuture(least)
            : notEarlier.thenApply(
                next -> firstId(next).orElse(Math.max(least, watermarks.lastSaved() + 1)));
    long resumed = bounds.after().map(Ids::exposureOf).orElse(0L);
    CompletableFuture<ResumeDigest> digest =
        from.thenCompose(
            id -> reads.digest(Math.min(Math.max(id - 1, resumed), watermarks.lastDecided())));
    boolean isByTime = bounds.fromMjd().isPresent() || Double.isFinite(bounds.untilMjd());
    CompletableFuture<List<ExposureRecord>> ahead =
        from.thenCompose(
            id -> {
              if (id >= watermarks.lastPublished()) {
                return CompletableFuture.completedFuture(List.of());
              }
              return isByTime ? ledger.exposures(id, 0, AHEAD) : first;
            });
    CompletableFuture<Recipe> live = first.thenCompose(reads::liveRecipe);
    CompletableFuture<Recipe> firstRecipe =
        live.thenCompose(_ -> first)
            .thenCompose(
                found -> found.isEmpty() ? live : recipeOf(found.getFirst(), live.join(), ledger));
    return ahead
        .thenCompose(_ -> firstRecipe)
        .thenCompose(
            recipe ->
                until.thenCombine(
                    digest,
                    (last, before) ->
                        new StreamRange(
                            from.join(),
                            bounds.fromMjd().orElse(0.0),
                            Optional.empty(),
                            before,
                            last,
                            bounds.untilMjd(),
                            recipe,
                            live.join(),
                            watermarks.lastSaved(),
                            watermarks.lastPublished(),
                            ahead.join().stream().map(ExposureRecord::id).toList())));
  }

  private static CompletableFuture<Recipe> recipeOf(
      ExposureRecord exposure, Recipe live, LedgerClient ledger) {
    return live.edition()
        .backAt(exposure)
        .map(CompletableFuture::completedFuture)
        .orElseGet(() -> ledger.edition(exposure))
        .thenApply(Recipe::of);
  }

  /** A stream that starts after every saved exposure must not wait for a time that has passed. */
  private static CompletableFuture<Long> until(
      Selection.Bounds bounds, LedgerClient ledger, Watermarks watermarks, long from) {
    long until =
        bounds.follow() ? bounds.until() : Math.min(bounds.until(), watermarks.lastPublished());
    boolean mayStartLater = from > watermarks.lastSaved() || bounds.fromMjd().isPresent();
    CompletableFuture<List<ExposureRecord>> passed =
        mayStartLater && Double.isFinite(bounds.untilMjd())
            ? ledger.exposures(watermarks.lastSaved(), bounds.untilMjd(), 1)
            : CompletableFuture.completedFuture(List.of());
    return passed.thenApply(found -> Math.min(until, firstId(found).orElse(until)));
  }

  private static Optional<Long> firstId(List<ExposureRecord> exposures) {
    return exposures.stream().map(ExposureRecord::id).findFirst();
  }
}
