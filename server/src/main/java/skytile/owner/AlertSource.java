package skytile.owner;

import io.micrometer.core.instrument.Metrics;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.function.Supplier;
import skytile.alert.Alerts;
import skytile.alert.LongHistory;
import skytile.alert.Recipe;
import skytile.buffer.AlertBytes;
import skytile.cluster.ByShard;
import skytile.cluster.Effort;
import skytile.cluster.FeatureLevel;
import skytile.cluster.Peers;
import skytile.cluster.Request;
import skytile.cluster.Requester;
import skytile.exposure.Column;
import skytile.exposure.DetectionLayout;
import skytile.exposure.Edition;
import skytile.exposure.Ids;
import skytile.exposure.Withdrawals;
import skytile.limit.MemoryShare;
import skytile.store.read.OpenCurves;
import skytile.store.replica.Shards;
import skytile.store.shard.ShardStore;
import skytile.world.Futures;
import skytile.world.Network.Lane;
import skytile.world.World;

/**
 * A replica's side of streaming: it lists and builds its shards' alerts. A request names all that
 * it needs, so any replica gives the same alerts.
 */
public final class AlertSource {
  /**
   * Lists each shard's alerts in a range of exposures, once it has applied the last of them.
   *
   * @param empty shards that are known to have none, and need not be read
   * @param unmeasured whether the lengths may be left 0. Only release 4.1 asks for them
   */
  public record ListAlerts(
      List<Integer> shards,
      long first,
      long last,
      int recipe,
      ListScope scope,
      boolean live,
      List<Integer> empty,
      boolean unmeasured)
      implements Request<ByShard<AlertKeys>> {
    @Override
    public Lane lane() {
      return Lane.ofStream(live);
    }
  }

  /**
   * Builds alerts.
   *
   * @param onlyIfCached shards that the reply leaves out if their curves are not in the page cache.
   *     So is an order without heads, which release 5.0 tries first for short alerts
   * @param columns those of their edition
   * @param pagesIds always true. Release 4.1 otherwise puts a long alert's {@code withdrawnIds}
   *     into its head
   */
  public record BuildAlerts(
      List<Order> orders,
      int recipe,
      boolean history,
      boolean live,
      List<Integer> onlyIfCached,
      List<Column> columns,
      boolean pagesIds)
      implements Request<ByShard<Built>> {
    static BuildAlerts light(List<Order> orders, Recipe recipe, boolean live) {
      return new BuildAlerts(
          orders, recipe.version(), false, live, List.of(), recipe.schema().columns(), true);
    }

    @Override
    public Lane lane() {
      return Lane.ofStream(live);
    }
  }

  /** Asks which object an alert went to, if it is in these shards. */
  public record FindAlert(List<Integer> shards, long alertId)
      implements Request.Query<ByShard<Long>> {}

  /** Builds one alert, for a look-up. */
  public record BuildAlert(
      int shard, long objectId, long alertId, int recipe, List<Column> columns, boolean pagesIds)
      implements Request.Query<Alerts> {}

  /** A page of an object's Avro records: those past an id, and up to an exposure. */
  public record ReadDetections(
      int shard,
      long objectId,
      long afterId,
      long through,
      boolean live,
      List<DetectionLayout.Field> columns)
      implements Request<byte[]> {
    @Override
    public Lane lane() {
      return Lane.ofStream(live);
    }
  }

  /**
   * Some alerts of one shard.
   *
   * @param heads if their owner has worked them out, as in {@link Heads#bytes}
   * @param onlyRecords whether the asker keeps the heads, and wants just the records of each
   *     history. The rows' lengths then bound those. Since {@link FeatureLevel#CORRECTIONS}
   */
  public record Order(
      int shard, AlertKeys rows, byte[] heads, int[] headEnds, boolean onlyRecords) {
    public Order(int shard, AlertKeys rows, byte[] heads, int[] headEnds) {
      this(shard, rows, heads, headEnds, false);
    }

    public Order(int shard, AlertKeys rows) {
      this(shard, rows, Alerts.NONE.heads(), Alerts.NONE.headEnds());
    }

    static Order ofRecords(int shard, AlertKeys rows) {
      return new Order(shard, rows, Alerts.NONE.heads(), Alerts.NONE.headEnds(), true);
    }
  }

  /**
   * The answer to an order.
   *
   * @param joined stands for {@code alerts}, if the order's heads were used or it was only for
   *     records
   */
  public record Built(int shard, Alerts alerts, Optional<AlertBytes> joined) {
    Built(int shard, Alerts alerts) {
      this(shard, alerts, Optional.empty());
    }

    /** Of all its alerts. */
    public long length() {
      return joined.isPresent() ? joined.get().length(0, joined.get().size()) : alerts.length();
    }
  }

  private record Turn(int shard, boolean isLive) {}

  /** Threads for the lists, heads or walks of one request, which may each wait for the disk. */
  static final int WIDE_CREW = 8;

  /** A request for so many alerts is of a whole stream or a part, and not of a narrow filter. */
  private static final int LEAST_PART_ROWS = 128;

  /** Light curves of up to this mean length cost mostly for being found. */
  private static final int SHORT_MEAN_BYTES = 2048;

  private final World world;
  private final Shards shards;
  private final Owner owner;
  private final Effort effort;
  private final LongCurves longCurves = new LongCurves();

  /** For each shard and lane, the end of the last work on its heads. */
  private final Map<Turn, CompletableFuture<Void>> turns = new ConcurrentHashMap<>();

  public AlertSource(World world, Peers peers, Shards shards) {
    this.world = world;
    this.shards = shards;
    effort = peers.health().effort();
    owner =
        new Owner(
            new HotObjects(MemoryShare.HOT_OBJECTS.bytes(), world.loop()::nanoTime),
            Metrics.globalRegistry);
    peers.handleWhileWanted(ListAlerts.class, this::list);
    peers.handleWhileWanted(BuildAlerts.class, this::build);
    peers.handleWhileWanted(FindAlert.class, new AlertFinder(world, shards)::find);
    peers.handleWhileWanted(BuildAlert.class, this::buildOne);
    peers.handleWhileWanted(ReadDetections.class, this::page);
  }

  /** The alerts of a scope in some shards and exposures, without their lengths. */
  CompletableFuture<ByShard<AlertKeys>> list(
      List<Integer> some, long first, long last, ListScope scope, boolean live, Requester asker) {
    return list(new ListAlerts(some, first, last, 0, scope, live, List.of(), true), asker);
  }

  /** Light alerts, from states and walks. */
  CompletableFuture<ByShard<Built>> workOutHeads(
      List<Order> orders, Recipe recipe, boolean live, Requester asker, Executor crew) {
    return build(BuildAlerts.light(orders, recipe, live), asker, crew);
  }

  /** Takes tasks in their order, on threads that no histories hold up. */
  Executor newCrew(boolean live, int threads) {
    return new Crew(poolForAll(live), threads, world.loop()::nanoTime);
  }

  private <T> CompletableFuture<T> read(
      int shard,
      long exposureId,
      Recipe recipe,
      Requester asker,
      Executor on,
      Function<Reading, T> work) {
    return shards.readWithCoverage(
        shard,
        exposureId,
        asker,
        on,
        (store, coverage) ->
            work.apply(new Reading(store, recipe, coverage.lastLimits(), coverage.withdrawals())));
  }

  private CompletableFuture<ByShard<AlertKeys>> list(ListAlerts request, Requester asker) {
    Executor crew = newCrew(request.live(), WIDE_CREW);
    Set<Integer> empty = Set.copyOf(request.empty());
    Function<ShardStore, AlertKeys> list =
        store ->
            request.unmeasured()
                ? Listings.unmeasured(store, request.first(), request.last(), request.scope())
                : Listings.list(store, request.first(), request.last(), request.scope());
    return ByShard.of(
        request.shards(),
        shard -> shard,
        shard ->
            empty.contains(shard)
                ? shards.read(shard, request.last(), asker, Runnable::run, _ -> AlertKeys.NONE)
                : shards.read(shard, request.last(), asker, crew, list));
  }

  private CompletableFuture<ByShard<Built>> build(BuildAlerts request, Requester asker) {
    Executor pool = request.history() ? pool(request.live()) : poolForAll(request.live());
    return build(request, asker, new Crew(pool, WIDE_CREW, world.loop()::nanoTime));
  }

  private CompletableFuture<ByShard<Built>> build(
      BuildAlerts request, Requester asker, Executor crew) {
    Building building = new Building(request, asker, crew);
    var built = ByShard.of(request.orders(), Order::shard, building::build);
    Futures.whenDone(built, building.joined::discard);
    return built.thenApply(ByShard::present);
  }

  /** The work on one request. */
  private final class Building {
    private final BuildAlerts request;
    private final Recipe recipe;
    private final Requester asker;
    private final Set<Integer> onlyIfCached;
    private final Executor pool;
    private final Executor crew;

    /** Of one thread, since the joins share a buffer. */
    private final Executor joiner;

    private final AlertBytes.Builder joined;

    Building(BuildAlerts request, Requester asker, Executor crew) {
      this.request = request;
      recipe = Recipe.of(new Edition(request.recipe(), request.columns()));
      this.asker = asker;
      onlyIfCached = new IntOpenHashSet(request.onlyIfCached());
      pool = pool(request.live());
      this.crew = crew;
      joiner = new Crew(pool, 1, world.loop()::nanoTime);
      int rows = 0;
      long bytes = 0;
      for (Order order : request.orders()) {
        rows += isJoined(order) ? order.rows().size() : 0;
        bytes += order.rows().allCurveBytes();
      }
      joined = new AlertBytes.Builder(rows, bytes + (long) rows * recipe.schema().maxHeadBytes());
      if (request.live() && rows >= LEAST_PART_ROWS && bytes <= (long) SHORT_MEAN_BYTES * rows) {
        shards.noteShortPart();
      }
    }

    private boolean isJoined(Order order) {
      return order.onlyRecords()
          || order.headEnds().length > 0
          || onlyIfCached.contains(order.shard());
    }

    private CompletableFuture<Order> whenApplied(Order order) {
      return shards.read(
          order.shard(), order.rows().lastExposure(), asker, Runnable::run, _ -> order);
    }

    CompletableFuture<Optional<Built>> build(Order order) {
      int longest = order.rows().longestCurveBytes();
      if (isJoined(order)) {
        return shards.readWithCoverage(
            order.shard(),
            order.rows().lastExposure(),
            asker,
            joiner,
            (store, coverage) -> join(order, store, coverage.withdrawals()));
      }
      BiFunction<Order, Reading, Optional<Built>> work =
          request.history() ? this::walk : this::heads;
      if (longest > OpenCurves.HELD_CURVE_BYTES) {
        return longCurves.read(longest, pool, () -> read(order, pool, work));
      }
      Supplier<CompletableFuture<Supplier<CompletableFuture<Optional<Built>>>>> attempt =
          () -> read(order, crew, (_, reading) -> unlessLong(order, reading, work));
      return (request.history() ? attempt.get() : inTurn(order, attempt))
          .thenCompose(Supplier::get);
    }

    /** Gives what follows the turn, which a long curve that was not measured must not hold up. */
    private Supplier<CompletableFuture<Optional<Built>>> unlessLong(
        Order order, Reading reading, BiFunction<Order, Reading, Optional<Built>> work) {
      try {
        Optional<Built> built = work.apply(order, reading.withoutPages());
        return () -> CompletableFuture.completedFuture(built);
      } catch (Reading.TooLong found) {
        return () -> build(new Order(order.shard(), order.rows().withLengths(found.bytes)));
      }
    }

    /**
     * A shard's states take its exposures one after another. Nobody takes a turn before the shard
     * has the exposure.
     */
    private <T> CompletableFuture<T> inTurn(Order order, Supplier<CompletableFuture<T>> work) {
      return whenApplied(order)
          .thenCompose(
              _ -> {
                CompletableFuture<Void> own = new CompletableFuture<>();
                CompletableFuture<Void> before =
                    turns.put(new Turn(order.shard(), request.live()), own);
                CompletableFuture<T> result =
                    before == null ? Futures.attempt(work) : before.thenCompose(_ -> work.get());
                Futures.whenDone(result, () -> own.complete(null));
                return result;
              });
    }

    private Optional<Built> heads(Order order, Reading reading) {
      if (!request.live()) {
        return Optional.of(new Built(order.shard(), owner.pastHeads(reading, order.rows())));
      }
      Alerts light = owner.heads(order.shard(), reading, order.rows());
      effort.noteHeadway();
      return Optional.of(new Built(order.shard(), light));
    }

    private Optional<Built> walk(Order order, Reading reading) {
      return Optional.of(new Built(order.shard(), reading.walkWhole(order.rows())));
    }

    private Optional<Built> join(Order order, ShardStore store, Withdrawals withdrawals) {
      int first = joined.size();
      if (order.onlyRecords()) {
        StoredHistories.addRecords(store, order.rows(), recipe, joined);
      } else if (order.headEnds().length == 0
          || !new Heads(order.rows(), recipe, order.heads(), order.headEnds())
              .join(store, withdrawals, onlyIfCached.contains(order.shard()), joined)) {
        return Optional.empty();
      }
      return Optional.of(new Built(order.shard(), Alerts.NONE, Optional.of(joined.since(first))));
    }

    private <T> CompletableFuture<T> read(
        Order order, Executor on, BiFunction<Order, Reading, T> work) {
      return AlertSource.this.read(
          order.shard(),
          order.rows().lastExposure(),
          recipe,
          asker,
          on,
          reading -> work.apply(order, reading));
    }
  }

  private CompletableFuture<Alerts> buildOne(BuildAlert asked, Requester asker) {
    long[] object = {asked.objectId()};
    long[] alert = {asked.alertId()};
    DetectionLayout entries = DetectionLayout.of(asked.columns()).ofHistories();
    long exposureId = Ids.exposureOf(asked.alertId());
    return shards
        .read(
            asked.shard(),
            exposureId,
            asker,
            world.queries(),
            store ->
                List.of(
                    new Order(
                        asked.shard(),
                        Listings.measured(store, object, alert, exposureId).measuredAs(entries))))
        .thenCompose(
            one ->
                build(
                    new BuildAlerts(
                        one,
                        asked.recipe(),
                        true,
                        false,
                        List.of(),
                        asked.columns(),
                        asked.pagesIds()),
                    asker))
        .thenApply(built -> built.answers().getFirst().alerts());
  }

  private CompletableFuture<byte[]> page(ReadDetections asked, Requester asker) {
    DetectionLayout layout = new DetectionLayout(asked.columns());
    int rows = LongHistory.pageDetections(layout);
    return shards.read(
        asked.shard(),
        asked.through(),
        asker,
        pool(asked.live()),
        store ->
            layout.records(
                store.detections(
                    asked.objectId(),
                    asked.afterId(),
                    asked.through(),
                    rows,
                    layout.wantedOfPage()),
                0));
  }

  /**
   * Every stream waits for lists and heads, so they do not queue behind the broad ones' histories.
   */
  Executor poolForAll(boolean live) {
    return live ? world.delivery().shareOf(this) : world.queries();
  }

  public LongCurves longCurves() {
    return longCurves;
  }

  private Executor pool(boolean live) {
    return live ? world.delivery() : world.queries();
  }
}
