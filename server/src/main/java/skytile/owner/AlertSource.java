package skytile.owner;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.function.Supplier;
import skytile.alert.Alerts;
import skytile.alert.LongHistory;
import skytile.alert.Recipe;
import skytile.cluster.ByShard;
import skytile.cluster.Peers;
import skytile.cluster.Request;
import skytile.cluster.Requester;
import skytile.cluster.SharedCache;
import skytile.coverage.LastLimits;
import skytile.exposure.CurveSource;
import skytile.exposure.ExtrasWanted;
import skytile.exposure.Ids;
import skytile.exposure.Visit;
import skytile.exposure.Withdrawals;
import skytile.filter.Where;
import skytile.limit.Limiter;
import skytile.limit.MemoryShare;
import skytile.sky.SortedIds;
import skytile.store.replica.Shards;
import skytile.store.shard.ShardStore;
import skytile.world.Network.Lane;
import skytile.world.World;

/**
 * A tile owner's side of streaming: it lists and builds its shards' alerts. A request names all
 * that it needs, so any replica gives the same alerts.
 */
public final class AlertSource {
  /**
   * Lists each shard's alerts in a range of exposures, once it has applied the last of them.
   *
   * @param empty shards that are known to have none, and need not be read
   */
  public record ListAlerts(
      List<Integer> shards,
      long first,
      long last,
      int recipe,
      ListScope scope,
      boolean live,
      List<Integer> empty)
      implements Request<ByShard<AlertKeys>> {
    @Override
    public Lane lane() {
      return Lane.ofStream(live);
    }
  }

  /**
   * Builds alerts.
   *
   * @param onlyIfCached shards that the reply leaves out if their curves are not in the page cache
   */
  public record BuildAlerts(
      List<Order> orders, int recipe, boolean history, boolean live, List<Integer> onlyIfCached)
      implements Request<ByShard<Built>> {
    @Override
    public Lane lane() {
      return Lane.ofStream(live);
    }
  }

  /** Asks which object an alert went to, if it is in these shards. */
  public record FindAlert(List<Integer> shards, long alertId)
      implements Request.Query<ByShard<Long>> {}

  /** Builds one alert, for a look-up. */
  public record BuildAlert(int shard, long objectId, long alertId, int recipe)
      implements Request.Query<Alerts> {}

  /** A page of an object's Avro records: those past an id, and up to an exposure. */
  public record ReadDetections(int shard, long objectId, long afterId, long through, boolean live)
      implements Request<byte[]> {
    @Override
    public Lane lane() {
      return Lane.ofStream(live);
    }
  }

  public record Order(int shard, AlertKeys rows) {}

  public record Built(int shard, Alerts alerts) {}

  record Wanted(AlertKeys keys, int recipe, boolean history) {}

  private record LightOrder(Wanted chunk, boolean onlyIfCached) {}

  private record Listing(int shard, long first, long last, StreamPart part, List<Long> patch) {}

  private static final int LONG_CURVES_MIB = 32;
  private static final int LISTED_AT_ONCE = 100_000;

  private final World world;
  private final Shards shards;
  private final PushdownFilters filters = new PushdownFilters();

  /**
   * A curve that is read in pages can take seconds. Such curves get a few threads of a pool, and
   * the longest just one, after which its twins find their summary ready.
   */
  private final Map<Executor, Limiter> longCurves = new ConcurrentHashMap<>();

  /**
   * Every stream server asks for the same light alerts, which cost as much to build as whole ones.
   */
  private final SharedCache<LightOrder, Optional<Built>> light =
      new SharedCache<>(
          MemoryShare.LIGHT_ALERT_CACHE::bytes,
          built ->
              512L + (Recipe.MAX_HEAD_BYTES + 32L) * built.map(it -> it.alerts().size()).orElse(0));

  private final SharedCache<Listing, AlertKeys> listings =
      new SharedCache<>(MemoryShare.LISTING_CACHE::bytes, rows -> 512 + 20L * rows.size());

  public AlertSource(World world, Peers peers, Shards shards) {
    this.world = world;
    this.shards = shards;
    peers.handleWhileWanted(ListAlerts.class, this::list);
    peers.handleWhileWanted(BuildAlerts.class, this::build);
    peers.handleWhileWanted(FindAlert.class, this::find);
    peers.handleWhileWanted(BuildAlert.class, this::buildOne);
    peers.handleWhileWanted(ReadDetections.class, this::page);
  }

  private CompletableFuture<ByShard<AlertKeys>> list(ListAlerts request, Requester asker) {
    return filters
        .compile(request.scope().conditions(), executor(request.live()))
        .thenCompose(
            conditions ->
                ByShard.of(
                    request.shards(),
                    shard -> shard,
                    shard ->
                        conditions.isEmpty()
                            ? list(shard, request, asker)
                            : listPassing(shard, request, conditions, asker)));
  }

  private CompletableFuture<AlertKeys> list(int shard, ListAlerts request, Requester asker) {
    Function<Requester, CompletableFuture<AlertKeys>> read =
        askers ->
            shards.read(
                shard,
                request.last(),
                askers,
                executor(request.live()),
                store -> request.empty().contains(shard) ? AlertKeys.NONE : list(store, request));
    return request.live()
        ? listings.get(
            new Listing(
                shard,
                request.first(),
                request.last(),
                request.scope().part(),
                request.scope().patch()),
            asker,
            read)
        : read.apply(asker);
  }

  private static AlertKeys list(ShardStore store, ListAlerts request) {
    LongArrayList objects = new LongArrayList();
    LongArrayList alerts = new LongArrayList();
    for (long first = request.first(); first <= request.last(); ) {
      List<Visit> visits = store.visits(first, request.last(), LISTED_AT_ONCE);
      for (Visit visit : visits) {
        for (int row = 0; row < visit.size(); row++) {
          if (request.scope().holds(visit.objectIds()[row])) {
            objects.add(visit.objectIds()[row]);
            alerts.add(Ids.alertId(visit.exposureId(), visit.keys()[row]));
          }
        }
      }
      boolean isAll = visits.stream().mapToInt(Visit::size).sum() < LISTED_AT_ONCE;
      first = (isAll ? request.last() : visits.getLast().exposureId()) + 1;
    }
    long[] objectIds = objects.toLongArray();
    long[] distinct = risingStrictly(objectIds);
    int[] lengths = store.lightCurveBytes(distinct, request.last());
    int[] curveBytes = new int[objectIds.length];
    for (int row = 0, object = -1; row < objectIds.length; row++) {
      boolean isNext = object + 1 < distinct.length && distinct[object + 1] == objectIds[row];
      object = isNext ? object + 1 : Arrays.binarySearch(distinct, objectIds[row]);
      curveBytes[row] = lengths[object];
    }
    return new AlertKeys(objectIds, alerts.toLongArray(), curveBytes);
  }

  private CompletableFuture<AlertKeys> listPassing(
      int shard, ListAlerts request, List<Where> conditions, Requester asker) {
    Executor on = executor(request.live());
    PushdownFilters.Builder builder =
        (chunk, askers) ->
            read(shard, chunk, on, false, askers).thenApply(built -> built.orElseThrow().alerts());
    return list(shard, request, asker)
        .thenComposeAsync(
            rows -> filters.passing(rows, request.recipe(), conditions, builder, asker, on), on);
  }

  private CompletableFuture<ByShard<Built>> build(BuildAlerts request, Requester asker) {
    return ByShard.of(request.orders(), Order::shard, order -> build(order, request, asker))
        .thenApply(ByShard::present);
  }

  private CompletableFuture<Optional<Built>> build(
      Order order, BuildAlerts request, Requester asker) {
    boolean onlyIfCached = request.onlyIfCached().contains(order.shard());
    Wanted chunk = new Wanted(order.rows(), request.recipe(), request.history());
    Function<Requester, CompletableFuture<Optional<Built>>> read =
        askers -> read(order.shard(), chunk, executor(request.live()), onlyIfCached, askers);
    return request.live() && !request.history()
        ? light.get(new LightOrder(chunk, onlyIfCached), asker, read)
        : read.apply(asker);
  }

  private CompletableFuture<Optional<Built>> read(
      int shard, Wanted chunk, Executor on, boolean onlyIfCached, Requester asker) {
    AlertKeys rows = chunk.keys();
    Recipe recipe = Recipe.of(chunk.recipe());
    long last = rows.exposureId(rows.size() - 1);
    BiFunction<CurveSource, LastLimits, Alerts> build =
        (curves, limits) ->
            recipe.build(
                rows.objectIds(),
                rows.alertIds(),
                curves,
                limits,
                Withdrawals.NONE,
                chunk.history());
    Supplier<CompletableFuture<Optional<Built>>> read =
        () ->
            shards.readWithCoverage(
                shard,
                last,
                asker,
                on,
                (store, coverage) ->
                    store.readCurves(
                        risingStrictly(rows.objectIds()),
                        last,
                        new ExtrasWanted(rows.exposureId(0), chunk.history()),
                        onlyIfCached,
                        curves -> new Built(shard, build.apply(curves, coverage.lastLimits()))));
    int longest = rows.longestCurveBytes();
    return longest <= ShardStore.HELD_CURVE_BYTES
        ? read.get()
        : longCurves
            .computeIfAbsent(on, _ -> new Limiter("MiB of long curves", LONG_CURVES_MIB))
            .run(Math.max(LONG_CURVES_MIB / 4, longest >> 20), 0, on, read);
  }

  private CompletableFuture<Alerts> buildOne(BuildAlert request, Requester asker) {
    long[] object = {request.objectId()};
    long exposureId = Ids.exposureOf(request.alertId());
    return shards
        .read(
            request.shard(),
            exposureId,
            asker,
            world.queries(),
            store -> store.lightCurveBytes(object, exposureId))
        .thenApply(bytes -> new AlertKeys(object, new long[] {request.alertId()}, bytes))
        .thenApply(rows -> new Wanted(rows, request.recipe(), true))
        .thenCompose(chunk -> read(request.shard(), chunk, world.queries(), false, asker))
        .thenApply(built -> built.orElseThrow().alerts());
  }

  private CompletableFuture<byte[]> page(ReadDetections asked, Requester asker) {
    return shards.read(
        asked.shard(),
        asked.through(),
        asker,
        executor(asked.live()),
        store ->
            store
                .detections(
                    asked.objectId(), asked.afterId(), asked.through(), LongHistory.PAGE_DETECTIONS)
                .bytes());
  }

  private CompletableFuture<ByShard<Long>> find(FindAlert request, Requester asker) {
    long exposureId = Ids.exposureOf(request.alertId());
    return ByShard.of(
            request.shards(),
            shard -> shard,
            shard ->
                shards.read(
                    shard,
                    exposureId,
                    asker,
                    world.queries(),
                    store -> objectOf(store, exposureId, Ids.keyOf(request.alertId()))))
        .thenApply(ByShard::present);
  }

  private static Optional<Long> objectOf(ShardStore store, long exposureId, int key) {
    for (Visit visit : store.visits(exposureId, exposureId, Integer.MAX_VALUE)) {
      for (int row = 0; row < visit.size(); row++) {
        if (visit.keys()[row] == key) {
          return Optional.of(visit.objectIds()[row]);
        }
      }
    }
    return Optional.empty();
  }

  private Executor executor(boolean live) {
    return live ? world.delivery() : world.queries();
  }

  private static long[] risingStrictly(long[] ids) {
    long[] sorted = ids.clone();
    Arrays.sort(sorted);
    return SortedIds.withoutRepeats(sorted);
  }
}
