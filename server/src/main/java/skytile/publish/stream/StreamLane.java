package skytile.publish.stream;

import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.Metrics;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Function;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import skytile.alert.AlertColumns;
import skytile.cluster.Requester;
import skytile.cluster.SharedCache;
import skytile.limit.Holder;
import skytile.limit.Limiter;
import skytile.owner.AlertKeys;
import skytile.owner.ListScope;
import skytile.owner.StreamPart;
import skytile.owner.TileOwners;
import skytile.world.Futures;
import skytile.world.SharedPool;
import skytile.world.World;

/**
 * Makes and keeps what one class of subscribers shares: spans' plans, and chunks' columns and
 * alerts. Live subscribers have one lane and those who are behind have another. The second reads
 * the first's caches, and can take nothing from it. Any thread may use it.
 */
final class StreamLane {
  private record PlanKey(long first, long last, ListScope scope) {}

  private record Product(Chunk chunk, boolean isJson) {}

  /** An alert's scalar fields, and what filters usually derive from them. */
  private static final long COLUMNS_ROW_BYTES = 240;

  /** From this share on, all of a chunk or a span is made, and shared. */
  private static final double MOST = 0.8;

  /** A scattered alert takes so many times as long to read from a tile as one of a whole chunk. */
  private static final double SCATTERED_COST = 4;

  /** Priority orders only the work that came within one such period, so that nobody starves. */
  private static final long AGEING_NANOS = Duration.ofSeconds(5).toNanos();

  /** A field has at least so many patches. */
  private static final int PATCHES = 64;

  private static final int EXPOSURE_BITS = 21;
  private static final int INDEX_BITS = 15;

  /** More spans than live streams are spread over. */
  private static final int PUSHDOWNS_KEPT = 128;

  private final TileOwners owners;
  private final StreamSlots slots;
  private final boolean isLive;
  private final int chunkBytes;
  private final int maxFetches;
  private final LongSupplier period;
  private final LongSupplier alertCacheBytes;
  private final SharedPool senders;

  /** For the short steps that start and end jobs, which must not queue behind rendering. */
  private final Executor finisher;

  private final SharedCache<PlanKey, SpanPlan> plans;
  private final SharedCache<AlertKeys, AlertColumns> columns;
  private final SharedCache<Product, ChunkBytes> alerts;
  private final PlanTurns planTurns;
  private final LongHistories longHistories;
  private final Limiter listings;
  private final Limiter fetches;
  private final Limiter renders;
  private final Counter fetchedBytes;
  private final Counter jsonBytes;

  /** By the span's first exposure. */
  private final NavigableMap<Long, ListScope> pushdowns = new TreeMap<>();

  /** For each chunk, the sum of the shares of it that are waiting to be built by themselves. */
  private final Map<Product, Double> waiting = new HashMap<>();

  /**
   * Makes a lane.
   *
   * @param live the live lane; null for the live lane itself
   */
  StreamLane(
      World world,
      TileOwners owners,
      StreamSlots slots,
      StreamLimits limits,
      @Nullable StreamLane live) {
    this.owners = owners;
    this.slots = slots;
    isLive = live == null;
    StreamLimits.Budget budget = isLive ? limits.live() : limits.replay();
    chunkBytes = limits.chunkBytes();
    maxFetches = budget.fetches();
    period = () -> Math.floorDiv(world.loop().nanoTime(), AGEING_NANOS);
    senders = world.senders();
    finisher = senders.shareOf(this);
    alertCacheBytes = () -> budget.alertCacheBytes() * 3 / 4;
    plans = new SharedCache<>(budget::planCacheBytes, SpanPlan::heapBytes);
    planTurns = new PlanTurns(budget.planCacheBytes(), finisher, world.loop()::nanoTime);
    columns = new SharedCache<>(budget::columnCacheBytes, StreamLane::weightOf);
    alerts = new SharedCache<>(alertCacheBytes, ChunkBytes::weight, ChunkBytes::free);
    if (live != null) {
      plans.alsoRead(live.plans);
      columns.alsoRead(live.columns);
      alerts.alsoRead(live.alerts);
    }
    longHistories = new LongHistories(owners, isLive, senders, Math.max(2, budget.renders() / 2));
    listings = new Limiter("listings", Math.max(1, budget.fetches() / 4));
    fetches = new Limiter("fetches", budget.fetches());
    renders = new Limiter("renderings", budget.renders());
    fetchedBytes = counter("fetched", "Bytes of alerts that were built for this node's streams");
    jsonBytes = counter("json", "Bytes of JSON lines that were rendered for this node's streams");
  }

  private Counter counter(String name, String description) {
    return Counter.builder("skytile.stream." + name + ".bytes")
        .description(description)
        .tag("lane", isLive ? "live" : "replay")
        .register(Metrics.globalRegistry);
  }

  static long weightOf(AlertColumns some) {
    return 2048L + COLUMNS_ROW_BYTES * some.size();
  }

  LongHistories longHistories() {
    return longHistories;
  }

  /** How many chunks one subscriber may ask for ahead of itself. */
  int maxDepth(OpenStream stream) {
    long bytes = (long) chunkBytes;
    return Math.clamp(alertCacheBytes.getAsLong() / bytes / 2, 1, maxFetches);
  }

  int chunkBytes() {
    return chunkBytes;
  }

  /** Whether it may be built at once. With their histories, a pile-up's alerts may not. */
  boolean fits(Chunk chunk) {
    AlertKeys keys = chunk.keys();
    return !chunk.history() || keys.size() == 1 || keys.cost(keys.all()) <= 2L * chunkBytes;
  }

  /** What is listed of a span for a stream. */
  ListScope scope(OpenStream stream, Span span) {
    ListScope own = new ListScope(stream.selection().share(), span.patch(), List.of());
    if (span.isBlank()) {
      return ListScope.ALL;
    }
    if (!own.equals(ListScope.ALL)) {
      return !span.patch().isEmpty() || slots.demand(isLive) < MOST ? own : ListScope.ALL;
    }
    return stream
        .selection()
        .condition()
        .filter(_ -> isLive)
        .flatMap(it -> Optional.of(pushdown(span)).filter(all -> all.conditions().contains(it)))
        .orElse(ListScope.ALL);
  }

  /**
   * The first filtered stream to reach a span settles this node's one pushdown for it, so streams
   * that come and go cannot multiply the tile owners' work. It pays on a node that lacks some
   * tiles, unless whole chunks are built there anyway.
   */
  private ListScope pushdown(Span span) {
    synchronized (pushdowns) {
      if (!pushdowns.containsKey(span.first())) {
        List<String> conditions = slots.liveConditions();
        boolean pays =
            owners.localShare() < 1
                && conditions.size() <= ListScope.MAX_CONDITIONS
                && !paysWhole(slots.demand(true), false);
        pushdowns.put(
            span.first(),
            pays ? new ListScope(StreamPart.WHOLE, List.of(), conditions) : ListScope.ALL);
      }
      if (pushdowns.size() > PUSHDOWNS_KEPT) {
        pushdowns.pollFirstEntry();
      }
      return pushdowns.getOrDefault(span.first(), ListScope.ALL);
    }
  }

  /** Of live streams those at the newest exposure go first, and of others the lightest client's. */
  PlanTurns.Turn turnAt(OpenStream stream, Span span, ListScope scope) {
    long rows = span.detections() / scope.part().count() / (scope.patch().isEmpty() ? 1 : PATCHES);
    return planTurns.take(
        new PlanKey(span.first(), span.last(), scope),
        stream.isOwn() || span.isBlank() ? 0 : (rows + 1) * SpanPlan.ROW_BYTES,
        isLive ? Holder.NODE : Holder.pinned(stream.origin()),
        isLive ? -span.last() : 0,
        who -> plan(stream, span, scope, who));
  }

  PlanTurns planTurns() {
    return planTurns;
  }

  private CompletableFuture<SpanPlan> plan(
      OpenStream stream, Span span, ListScope scope, Requester who) {
    Supplier<CompletableFuture<SpanPlan>> list =
        () ->
            owners
                .list(span.first(), span.last(), span.recipe(), scope, isLive)
                .thenApplyAsync(lists -> SpanPlan.merge(lists, chunkBytes), finisher);
    return plans.get(
        new PlanKey(span.first(), span.last(), scope),
        who,
        all -> inTurn(listings, rank(stream, span.first(), 0), all, list));
  }

  /** In a crowd the plan would leave the cache before its turn came. */
  void askForPlan(OpenStream stream, Span span) {
    if (!planTurns.hasWaiters()) {
      var _ = plan(stream, span, scope(stream, span), stream::isStopped);
    }
  }

  /**
   * A chunk's scalar fields. They take a reading of every history, so they come from whole alerts
   * if the lane's subscribers took enough of their last exposures, and otherwise from light ones.
   */
  CompletableFuture<AlertColumns> columns(OpenStream stream, Pick pick, ListScope scope) {
    Chunk whole = new Chunk(pick.rows().chunk.keys(), pick.span().recipe(), true);
    return columns.get(
        whole.keys(),
        stream::isStopped,
        all -> {
          boolean history =
              alerts.has(new Product(whole, false)) || (fits(whole) && wantsWhole(stream, scope));
          Chunk source = new Chunk(whole.keys(), whole.recipe(), history);
          return read(
              whole(new Product(source, false), rank(stream, pick), all),
              ChunkBytes::decodeColumns);
        });
  }

  private boolean wantsWhole(OpenStream stream, ListScope scope) {
    if (scope.equals(ListScope.ALL)) {
      return paysWhole(slots.demand(isLive), false);
    }
    // Somebody wants each alert that a pushdown has left.
    return stream.selection().history()
        && (!scope.conditions().isEmpty()
            || paysWhole(stream.taken() * scope.part().count(), false));
  }

  /**
   * The alerts of a pick, in the stream's form. They are the whole chunk if that is there, or if
   * the pick is much of it. Otherwise the pick is narrowed, and only its own are built.
   */
  SharedCache<?, ChunkBytes>.Lease alerts(OpenStream stream, Pick pick) {
    return alerts(
        pick.rows(), isJson(stream), stream.stripes(), rank(stream, pick), stream::isStopped);
  }

  private SharedCache<?, ChunkBytes>.Lease alerts(
      Rows rows, boolean isJson, int stripes, long rank, Requester who) {
    if (rows.origin == null) {
      Product product = new Product(rows.chunk, isJson);
      var present = alerts.leaseIfPresent(product, who);
      if (present.isPresent()) {
        return present.get();
      }
      if (paysWhole(rows.share() * stripes, isJson)) {
        return whole(product, rank, who);
      }
    }
    Rows origin = rows.narrow();
    Product own = new Product(rows.chunk, isJson);
    return alerts.lease(own, who, all -> buildSome(origin, own, rank, all));
  }

  private SharedCache<?, ChunkBytes>.Lease whole(Product product, long rank, Requester who) {
    Rows all = new Rows(product.chunk(), product.chunk().keys().all());
    return alerts.lease(
        product,
        who,
        askers -> inTurn(turns(product), rank, askers, () -> build(all, product, rank, askers)));
  }

  /**
   * Builds some rows of a chunk. If by their turn enough others are waiting for rows of it, the
   * whole chunk is built once instead. So a crowd shares its work just when it is more than the
   * node can do at once, and a lone reader costs its own bytes.
   */
  private CompletableFuture<ChunkBytes> buildSome(
      Rows some, Product own, long rank, Requester who) {
    Product whole = new Product(some.chunk, own.isJson());
    double share = some.share();
    addWaiting(whole, share);
    Supplier<CompletableFuture<Optional<ChunkBytes>>> turn =
        () -> {
          double wanted = addWaiting(whole, -share) + share;
          if (who.hasLeft() || !(alerts.has(whole) || paysWhole(wanted, own.isJson()))) {
            return unlessLeft(who, () -> build(some, own, rank, who)).thenApply(Optional::of);
          }
          // The whole chunk needs a turn too, so this one ends without waiting for it.
          whole(whole, rank, who).release();
          return CompletableFuture.completedFuture(Optional.empty());
        };
    Supplier<CompletableFuture<ChunkBytes>> copy =
        () -> read(whole(whole, rank, who), it -> it.select(some.wanted, own.chunk()));
    return turns(own)
        .run(1, rank, finisher, turn)
        .thenCompose(built -> built.map(CompletableFuture::completedFuture).orElseGet(copy));
  }

  private double addWaiting(Product chunk, double share) {
    synchronized (waiting) {
      Double sum = waiting.merge(chunk, share, (a, b) -> a + b < 1e-9 ? null : a + b);
      return sum == null ? 0 : sum;
    }
  }

  /** Avro comes from the tile owners, and JSON from Avro. */
  private CompletableFuture<ChunkBytes> build(
      Rows rows, Product product, long rank, Requester who) {
    Chunk chunk = product.chunk();
    return owners
        .fetch(chunk.keys(), chunk.recipe(), chunk.history(), isLive)
        .thenApplyAsync(it -> ChunkBytes.join(chunk, it.shardOfRow(), it.byShard()), finisher)
        .thenApply(built -> counted(built, fetchedBytes));
  }

  private static ChunkBytes counted(ChunkBytes made, Counter bytes) {
    bytes.increment(made.length(0, made.size()));
    return made;
  }

  /** Whether making all of a chunk is cheaper than making this share of it piecemeal. */
  private boolean paysWhole(double share, boolean isJson) {
    return share >= MOST
        || (!isJson
            && share * SCATTERED_COST >= 1
            && share * (1 + (SCATTERED_COST - 1) * owners.localShare()) >= 1);
  }

  private static boolean isJson(OpenStream stream) {
    return false;
  }

  private Limiter turns(Product product) {
    return product.isJson() ? renders : fetches;
  }

  private long rank(OpenStream stream, Pick pick) {
    return rank(stream, pick.span().first(), pick.index());
  }

  /**
   * What is furthest back goes first, so that its stream catches up with those ahead and shares
   * their work from there on. Live exposures count alike, and replays go last.
   */
  private long rank(OpenStream stream, long exposureId, int index) {
    long last = (1 << EXPOSURE_BITS) - 1;
    long exposure = isLive ? 0 : stream.isReplay() ? last : exposureId % last;
    return (period.getAsLong() << EXPOSURE_BITS | exposure) << INDEX_BITS
        | Math.min(index, (1 << INDEX_BITS) - 1);
  }

  private <T> CompletableFuture<T> inTurn(
      Limiter turns, long rank, Requester who, Supplier<CompletableFuture<T>> job) {
    return turns.run(1, rank, finisher, () -> unlessLeft(who, job));
  }

  /** Drops a job that nobody wants by its turn, so the limit on streams bounds waiting work too. */
  private static <T> CompletableFuture<T> unlessLeft(
      Requester who, Supplier<CompletableFuture<T>> job) {
    return who.hasLeft() ? Futures.unavailable("its subscribers have left") : job.get();
  }

  private <T> CompletableFuture<T> read(
      SharedCache<?, ChunkBytes>.Lease lease, Function<ChunkBytes, T> reader) {
    return read(lease, reader, Runnable::run);
  }

  private static <T> CompletableFuture<T> read(
      SharedCache<?, ChunkBytes>.Lease lease, Function<ChunkBytes, T> reader, Executor on) {
    CompletableFuture<T> result = lease.value().thenApplyAsync(reader, on);
    Futures.whenDone(result, lease::release);
    return result;
  }
}
