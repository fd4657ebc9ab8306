package skytile.publish.lookup;

import java.time.Duration;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import skytile.alert.AlertSchema;
import skytile.alert.LongHistory;
import skytile.alert.Recipe;
import skytile.cluster.ByShard;
import skytile.cluster.Charter;
import skytile.cluster.ReplicaCalls;
import skytile.coverage.UpperLimit;
import skytile.coverage.VisitPage;
import skytile.coverage.VisitPage.VisitsWanted;
import skytile.exposure.DetectionLayout;
import skytile.exposure.ExposureRecord;
import skytile.exposure.Ids;
import skytile.exposure.Withdrawals;
import skytile.publish.chunk.LongAlert;
import skytile.publish.chunk.LongHistories;
import skytile.publish.lookup.TileLookups.ListObjects;
import skytile.publish.lookup.TileLookups.ReadLightCurve;
import skytile.publish.lookup.TileLookups.ReadLimits;
import skytile.publish.stream.Streams;
import skytile.save.access.LedgerClient;
import skytile.save.ledger.Outlook;
import skytile.sky.Cone;
import skytile.sky.Healpix;
import skytile.world.BoundedCache;
import skytile.world.SharedPool;
import skytile.world.Unavailable;

/**
 * Alerts, light curves and cones. Each look-up first learns the last decided exposure by a quorum
 * read, and only a replica that has applied it may answer. So no look-up lacks what any node has
 * published, and one that cannot be sure fails as {@link Unavailable}.
 */
public final class Lookups {
  /**
   * An alert's Avro bytes, and the recipe whose schema they follow.
   *
   * @param unread present if its history is long, and so is left out of the bytes
   */
  public record Alert(AlertSchema schema, byte[] bytes, Optional<LongAlert> unread) {}

  /**
   * An object's detections, by rising id.
   *
   * @param asOf the last exposure that it is complete through
   * @param first the first of its pages, which {@link #longHistories} goes on from
   */
  public record LightCurve(
      long objectId, long asOf, DetectionLayout layout, LongHistories.Page first) {}

  /** A read takes a millisecond or so, and asking a second replica costs little. */
  private static final ReplicaCalls.Patience PATIENCE =
      new ReplicaCalls.Patience(Duration.ofMillis(250), Duration.ofSeconds(15));

  /** A deep field's limits take tenths of a second, which asking twice would only double. */
  private static final ReplicaCalls.Patience LIMITS_PATIENCE =
      new ReplicaCalls.Patience(Duration.ofSeconds(2), PATIENCE.limit());

  /** An operator waits for it, and can do without. */
  private static final ReplicaCalls.Patience CHIPS_PATIENCE =
      new ReplicaCalls.Patience(Duration.ofMillis(500), Duration.ofSeconds(3));

  private static final int KEPT_EXPOSURES = 1024;

  /** Only those of this node's lineage, which it never loses without a restart. */
  private final BoundedCache<Long, ExposureRecord> decidedExposures =
      new BoundedCache<>(KEPT_EXPOSURES);

  private final LedgerClient ledger;
  private final ReplicaCalls replicas;
  private final Streams streams;
  private final SharedPool threads;

  public Lookups(LedgerClient ledger, ReplicaCalls replicas, Streams streams, SharedPool threads) {
    this.ledger = ledger;
    this.replicas = replicas;
    this.streams = streams;
    this.threads = threads;
  }

  /** A saved exposure's record. */
  public CompletableFuture<Optional<ExposureRecord>> exposure(long id) {
    return ledger
        .exposures(id, 0, 1)
        .thenApply(records -> records.stream().filter(record -> record.id() == id).findAny());
  }

  /** Empty also while the alert's exposure is saved but not yet decided. */
  public CompletableFuture<Optional<Alert>> alert(long alertId) {
    long exposureId = Ids.exposureOf(alertId);
    CompletableFuture<Long> fresh = ledger.freshDecided();
    ExposureRecord known = decidedExposures.get(exposureId);
    if (known != null) {
      // Its alerts are settled, so the quorum read only shows that this node is not cut off.
      CompletableFuture<Optional<Alert>> built = build(known, alertId);
      return fresh.thenCompose(_ -> built);
    }
    return fresh
        .thenCombine(exposure(exposureId), (last, saved) -> saved.filter(it -> it.id() <= last))
        .thenCompose(
            decided -> {
              decided
                  .filter(it -> it.id() <= ledger.decided().lineage().exposureId())
                  .ifPresent(it -> decidedExposures.put(it.id(), it, 1));
              return decided.map(it -> build(it, alertId)).orElseGet(Lookups::none);
            });
  }

  private CompletableFuture<Optional<Alert>> build(ExposureRecord record, long alertId) {
    return streams
        .objectOf(alertId)
        .thenCompose(
            object ->
                object
                    .map(id -> streams.recipeOf(record).thenCompose(it -> build(id, alertId, it)))
                    .orElseGet(Lookups::none));
  }

  private CompletableFuture<Optional<Alert>> build(long objectId, long alertId, Recipe recipe) {
    return streams
        .build(objectId, alertId, recipe)
        .thenApply(
            built -> {
              AlertSchema schema = recipe.schema();
              byte[] bytes = built.bytes(0);
              Optional<LongAlert> unread =
                  Optional.ofNullable(built.longHistory(0))
                      .map(history -> new LongAlert(schema, objectId, alertId, bytes, history));
              return Optional.of(new Alert(schema, bytes, unread));
            });
  }

  public LongHistories longHistories() {
    return streams.longHistories(false);
  }

  private static <T> CompletableFuture<Optional<T>> none() {
    return CompletableFuture.completedFuture(Optional.empty());
  }

  public CompletableFuture<Optional<LightCurve>> lightCurve(long objectId) {
    return now().thenCompose(now -> lightCurve(objectId, now.decided(), now.layout()));
  }

  private CompletableFuture<Optional<LightCurve>> lightCurve(
      long objectId, long decided, DetectionLayout layout) {
    int shard = charter().shardOf(objectId);
    int rows = LongHistory.pageDetections(layout);
    return replicas
        .ask(List.of(shard), PATIENCE, _ -> new ReadLightCurve(shard, decided, objectId, rows))
        .thenApply(
            replies ->
                Optional.of(replies.getFirst())
                    .filter(curve -> curve.bytes().length > 0)
                    .map(curve -> LongHistories.Page.of(layout, layout.records(curve, 0)))
                    .map(first -> new LightCurve(objectId, decided, layout, first)));
  }

  /** The last decided exposure, and all the columns that were declared by then. */
  private record Now(long decided, DetectionLayout layout) {}

  /** The two reads go side by side, and the outlook is read again if it came too early. */
  private CompletableFuture<Now> now() {
    CompletableFuture<Long> decided = ledger.freshDecided();
    CompletableFuture<Outlook> outlook = ledger.outlook();
    return decided
        .thenCompose(_ -> outlook)
        .thenCompose(first -> first.lastSaved() < decided.join() ? ledger.outlook() : outlook)
        .thenApply(it -> new Now(decided.join(), DetectionLayout.of(it.edition().columns())));
  }

  /** The upper limits that go with a light curve, by rising id. */
  public CompletableFuture<List<UpperLimit>> limits(LightCurve curve) {
    int shard = charter().shardOf(curve.objectId());
    return replicas
        .ask(
            List.of(shard),
            LIMITS_PATIENCE,
            _ -> new ReadLimits(shard, curve.asOf(), curve.objectId()))
        .thenApply(List::getFirst);
  }

  /** Those that hold for a decided exposure. */
  public CompletableFuture<Withdrawals> withdrawals(long asOf) {
    return streams.withdrawals().asOf(asOf, PATIENCE);
  }

  /** The chips that have a detection or coverage in a decided exposure. */
  public CompletableFuture<BitSet> chipsOf(long exposureId) {
    return ledger
        .freshMap()
        .thenCompose(
            map ->
                replicas.ask(
                    map.allShards(),
                    CHIPS_PATIENCE,
                    some -> new TileLookups.ListChips(some, exposureId)))
        .thenApply(
            replies ->
                ByShard.join(replies).stream()
                    .map(BitSet::valueOf)
                    .collect(BitSet::new, BitSet::or, BitSet::or));
  }

  /** The visits to a place among so many exposures. A node without shards has no register. */
  public CompletableFuture<VisitPage> visits(VisitsWanted wanted, int count) {
    int shard =
        charter().shardOf(Healpix.index(Healpix.MAX_ORDER, wanted.raDeg(), wanted.decDeg()));
    return replicas
        .ask(List.of(shard), PATIENCE, _ -> new TileLookups.ReadVisits(shard, wanted, count))
        .thenApply(List::getFirst);
  }

  /** For reading many objects, all as of the exposure that is the last decided now. */
  public CompletableFuture<CurveBatches> batches() {
    return now()
        .thenApply(now -> new CurveBatches(charter(), replicas, now.decided(), now.layout()));
  }

  /** Whether an object that is not found may exist all the same. */
  public boolean mayTrail() {
    return ledger.mayTrail();
  }

  /** As {@link LedgerClient#catchUpPast}. */
  public CompletableFuture<Boolean> catchUpPast(long exposureId) {
    return ledger.catchUpPast(exposureId);
  }

  public SharedPool threads() {
    return threads;
  }

  public Streams streams() {
    return streams;
  }

  /** Up to {@code limit} of the objects whose anchors are in the cone, from that id on. */
  public CompletableFuture<ConePage> cone(Cone cone, long asOf, long fromId, int limit) {
    return ConeScan.page(charter(), catalog(asOf), cone, fromId, limit);
  }

  private ConeScan.Catalog catalog(long decided) {
    return (shards, ranges, limit) ->
        replicas
            .ask(shards, PATIENCE, some -> new ListObjects(some, decided, ranges, limit))
            .thenApplyAsync(lists -> TileLookups.lowest(ByShard.join(lists), limit), threads);
  }

  private Charter charter() {
    return ledger
        .map()
        .orElseThrow(() -> new Unavailable("this node has not heard from the cluster yet"))
        .charter();
  }
}
