package skytile.publish.stream;

import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import skytile.owner.TileOwners;
import skytile.publish.range.Selection;
import skytile.publish.range.StreamRange;
import skytile.publish.sheet.Sheets;
import skytile.save.access.LedgerClient;
import skytile.world.Futures;
import skytile.world.Scheduler;

/**
 * Finds where new streams start. When a node dies, thousands resume here at once, within a few
 * exposures. They share their quorum reads, and find their alerts in the cached listings. Any
 * thread may use it.
 */
final class StreamStarts {
  /** A subscriber may take this long to come over from a failed node, and still counts as live. */
  static final Duration MOVING = Duration.ofSeconds(20);

  record Start(StreamRange range, SubscriberLag lag) {}

  private record Question(Selection.Bounds bounds, boolean isTrusted) {}

  private final LedgerClient ledger;
  private final TileOwners owners;
  private final Sheets sheets;
  private final Rear rear;
  private final Scheduler loop;
  private final SharedReads<Question, StreamRange> reads;

  StreamStarts(LedgerClient ledger, TileOwners owners, Sheets sheets, Rear rear, Scheduler loop) {
    this.rear = rear;
    this.ledger = ledger;
    this.owners = owners;
    this.sheets = sheets;
    this.loop = loop;
    reads = new SharedReads<>(loop, this::read);
  }

  /** Whether a stream will probably be live from its start, by what this node has heard. */
  boolean isRecent(Selection.Bounds bounds) {
    return bounds
        .earliest()
        .map(
            id ->
                id
                    >= Math.min(
                        firstRecent(),
                        rear.exposureId(ledger.lastWatermarks().lastPublished()) + 1))
        .orElse(true);
  }

  /**
   * Fails as {@link Streams#open} does.
   *
   * @param isTrusted for a reader that checks by itself which history it resumes in
   */
  CompletableFuture<Start> find(Selection.Bounds bounds, boolean isTrusted) {
    return reads
        .get(new Question(bounds.byExposure(), isTrusted))
        .exceptionallyCompose(why -> CompletableFuture.failedFuture(asOwn(why, bounds)))
        .thenCompose(
            found ->
                bounds
                    .after()
                    .map(alertId -> resume(found, alertId))
                    .orElse(CompletableFuture.completedFuture(found))
                    .thenApply(range -> new Start(range, lagOf(found))));
  }

  /** A shared read names no caller's own alert. */
  private static Throwable asOwn(Throwable failure, Selection.Bounds bounds) {
    return Futures.cause(failure) instanceof StreamRange.NoSuchAlert
        ? new StreamRange.NoSuchAlert(bounds.after().orElseThrow())
        : failure;
  }

  private SubscriberLag lagOf(StreamRange found) {
    return new SubscriberLag(
        found.ahead(), rear.exposureId(found.lastPublished()), firstRecent(), loop.nanoTime());
  }

  private long firstRecent() {
    return ledger.arrivals().firstWithin(MOVING).orElse(Long.MAX_VALUE);
  }

  private CompletableFuture<StreamRange> resume(StreamRange range, long alertId) {
    Optional<Long> cached = sheets.objectOf(alertId, range.recipe());
    return (cached.isPresent()
            ? CompletableFuture.completedFuture(cached)
            : owners.objectOf(alertId))
        .thenApply(object -> object.orElseThrow(() -> new StreamRange.NoSuchAlert(alertId)))
        .thenApply(object -> range.resumingAfter(new StreamRange.StreamKey(object, alertId)));
  }

  private CompletableFuture<StreamRange> read(Question asked) {
    return asked.isTrusted
        ? StreamRange.resolveTrusted(asked.bounds, ledger)
        : StreamRange.resolve(asked.bounds, ledger);
  }
}
