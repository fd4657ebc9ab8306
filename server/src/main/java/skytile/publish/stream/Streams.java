package skytile.publish.stream;

import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.Metrics;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongSupplier;
import skytile.alert.Alerts;
import skytile.alert.Recipe;
import skytile.buffer.Slab;
import skytile.cluster.ReplicaCalls;
import skytile.exposure.ExposureRecord;
import skytile.filter.Filter;
import skytile.filter.Screen;
import skytile.limit.FairPool;
import skytile.limit.Holder;
import skytile.limit.ReadQueue;
import skytile.limit.StreamLimits;
import skytile.owner.ListScope;
import skytile.owner.LiveWaits;
import skytile.owner.TileOwners;
import skytile.publish.chunk.ChunkMaker;
import skytile.publish.chunk.KnownWithdrawals;
import skytile.publish.chunk.LongHistories;
import skytile.publish.chunk.Timeliness;
import skytile.publish.range.Selection;
import skytile.publish.sheet.Outline;
import skytile.publish.sheet.Recipes;
import skytile.publish.sheet.Screens;
import skytile.publish.sheet.Sheet;
import skytile.publish.sheet.Sheets;
import skytile.save.access.LedgerClient;
import skytile.save.ledger.Outlook;
import skytile.spool.HistorySpool;
import skytile.spool.SpoolFiles;
import skytile.world.Futures;
import skytile.world.Scheduler;
import skytile.world.SerialExecutor;
import skytile.world.SharedPool;
import skytile.world.World;

/**
 * A node's stream server. The tile owners list a span of exposures, which is cut into {@link Sheet
 * sheets}. All filters are run on a sheet together, and their {@link StoredHits hits are stored}.
 * Each stream's {@link Cursor} finds its rows there by its position, and has their bytes from a
 * {@link ChunkQueue}. None waits for a slow reader, but blocks are built only so far ahead of the
 * {@link Rear}. Any thread may use it.
 */
public final class Streams implements AutoCloseable {
  /** Once the next exposure has waited so long, alerts are wanted faster than they come. */
  private static final Duration OVERDUE = Duration.ofSeconds(5);

  /**
   * The part of the spool by which streams may be ahead of the rear. Blocks that have just been
   * passed, and those of late streams, may each take as much again before any of it is pushed out.
   */
  private static final int WINDOW_PART = 4;

  /**
   * A filter's own chunk is a few rows, and spends its milliseconds waiting for threads. So those
   * on time may have one on its way for each so many bytes of the live lane's memory.
   */
  private static final int BYTES_AN_OWN_CHUNK = 9 << 20;

  private final Counter deliveredBytes =
      Counter.builder("skytile.stream.delivered.bytes")
          .description("Bytes of alerts that this node's streams have taken, as plain Avro")
          .register(Metrics.globalRegistry);

  private final World world;
  private final StreamLimits limits;
  private final LedgerClient ledger;
  private final LiveWaits waits;
  private final TileOwners owners;
  private final ReaderPositions positions = new ReaderPositions();
  private final HistorySpool spool;
  private final Rear rear;
  private final StreamSlots slots;
  private final StreamStarts starts;

  /**
   * Clients take turns at opening a stream, which may look through all for a victim. On the control
   * thread that would hold up uploads, and on several they would only wait for the limits' lock.
   */
  private final SharedPool openers;

  private final Scopes scopes;
  private final Recipes recipes;
  private final KnownWithdrawals withdrawals;
  private final SharedReads<LedgerClient, Outlook> outlooks;
  private final Sheets sheets;
  private final SharedSpans spans = new SharedSpans();
  private final StoredHits hits;
  private final QuietStreams quiet;
  private final ChunkMaker maker;
  private final ChunkQueue onTime;
  private final ChunkQueue trailing;
  private final ChunkQueue behind;
  private final LongHistories liveHistories;
  private final LongHistories lateHistories;

  public Streams(
      World world,
      LedgerClient ledger,
      ReplicaCalls replicas,
      StreamLimits limits,
      SpoolFiles files) {
    this.world = world;
    spool =
        new HistorySpool(files, limits.spoolBytes(), limits.spoolBytes() / 8, positions::demand);
    this.limits = limits;
    this.ledger = ledger;
    waits = new LiveWaits(world.loop()::nanoTime, world.delivery());
    owners =
        new TileOwners(
            world, replicas, ledger::map, () -> ledger.lastWatermarks().lastPublished(), waits);
    rear =
        new Rear(
            world.loop(),
            world.senders().first(),
            this::lastPublished,
            files::hasJustRefused,
            limits.spoolBytes() / WINDOW_PART);
    openers =
        new FairPool(
            new SerialExecutor(
                world.senders().first(),
                why -> {
                  throw new IllegalStateException(why);
                }),
            world.loop()::nanoTime);
    slots = new StreamSlots(limits, world.loop()::nanoTime);

    scopes = new Scopes(ledger);
    recipes = new Recipes(ledger);
    withdrawals = new KnownWithdrawals(replicas);
    outlooks = new SharedReads<>(world.loop(), LedgerClient::outlook);

    sheets = new Sheets(world, owners, spool, scopes::hasLiveFilters, limits);
    hits =
        new StoredHits(
            owners::knowPrevious,
            world.loop()::nanoTime,
            limits.live().sheetCacheBytes() / 2,
            limits.chunkBytes());
    maker =
        new ChunkMaker(
            world,
            owners,
            sheets,
            hits::findMeasured,
            scopes::takenOf,
            positions::isAwaitedFromBehind,
            id -> ledger.arrivals().ageOfFirstAfter(id).compareTo(OVERDUE) > 0,
            spool,
            limits);
    starts = new StreamStarts(ledger, owners, sheets, rear, world.loop());
    // Connections hold a quarter of the live lane's memory, and the spool takes what it needs.
    long allBytes = limits.live().alertCacheBytes();
    LongSupplier liveBytes = () -> Math.max(allBytes / 6, allBytes / 4 * 3 - spool.memoryBytes());
    trailing = newQueue(Timeliness.TRAILING, () -> liveBytes.getAsLong() / 3);
    onTime =
        newQueue(
            Timeliness.ON_TIME,
            () ->
                liveBytes.getAsLong() - Math.min(trailing.heldBytes(), liveBytes.getAsLong() / 3));
    behind = newQueue(Timeliness.BEHIND, limits.replay()::alertCacheBytes);
    liveHistories = newLongHistories(true, limits.live());
    lateHistories = newLongHistories(false, limits.replay());
    quiet = new QuietStreams(this);
  }

  /** Late streams have few chunks on their way, so that their queue decides which those are. */
  private ChunkQueue newQueue(Timeliness timeliness, LongSupplier bytes) {
    boolean isOnTime = timeliness == Timeliness.ON_TIME;
    int fetches = (isOnTime ? limits.live() : limits.replay()).fetches();
    return new ChunkQueue(
        (sheet, history, rows, keys, crowd) ->
            maker.make(sheet, history, rows, keys, timeliness, crowd),
        world.senders().forMany(),
        world.loop()::nanoTime,
        isOnTime ? ReadQueue::byClient : ReadQueue::new,
        bytes,
        isOnTime
            ? Math.max(fetches, (int) (limits.live().alertCacheBytes() / BYTES_AN_OWN_CHUNK))
            : fetches,
        isOnTime ? fetches : 2 * fetches,
        limits.chunkBytes());
  }

  private LongHistories newLongHistories(boolean isLive, StreamLimits.Budget budget) {
    int atOnce = Math.max(2, budget.renders() / 4);
    return new LongHistories(owners, withdrawals, isLive, world.senders(), atOnce);
  }

  /**
   * Finds where a stream starts and takes a slot for it. Fails with {@link
   * StreamRange.NoSuchAlert}, or with {@code Unavailable} without a majority, on a node that is
   * behind, or past a limit.
   */
  public CompletableFuture<OpenStream> open(Selection selection, Holder client) {
    return open(selection, false, client);
  }

  /**
   * The same for the node's own use, which no client can evict, and which checks its own history.
   */
  public CompletableFuture<OpenStream> open(Selection selection) {
    return openTrusted(selection, Holder.NODE);
  }

  /** The same for a client of a front that checks which history the client's positions are of. */
  public CompletableFuture<OpenStream> openTrusted(Selection selection, Holder client) {
    return open(selection, true, client);
  }

  private CompletableFuture<OpenStream> open(
      Selection selection, boolean isTrusted, Holder client) {
    if (selection.filter().filter(Filter::readsPrevious).isPresent() && !owners.knowPrevious()) {
      return Futures.unavailable(
          "filters know the previous detections once every node runs release 5");
    }
    Optional<Filter> ofThePast =
        selection.filter().filter(_ -> !starts.isRecent(selection.bounds()));
    List<Long> patch = ofThePast.map(ListScope::patchOf).orElse(List.of());
    Optional<Screens.Named> screen = ofThePast.flatMap(Screen::of).map(Screens.Named::new);
    return starts
        .find(selection.bounds(), isTrusted)
        .thenApplyAsync(
            start -> {
              ledger.requireFitToStream(start.range().until());
              return new OpenStream(
                  this, selection, patch, screen, start.range(), start.lag(), client);
            },
            openers.shareOf(client.origin()));
  }

  /** The object that an alert of a decided exposure went to; empty if there is no such alert. */
  public CompletableFuture<Optional<Long>> objectOf(long alertId) {
    return owners.objectOf(alertId);
  }

  /** What is declared, for a filter that names some of it. A crowd shares the quorum read. */
  public CompletableFuture<Outlook> outlook() {
    return outlooks.get(ledger);
  }

  /** What a saved exposure's alerts are built with. */
  public CompletableFuture<Recipe> recipeOf(ExposureRecord exposure) {
    return recipes.learn(exposure);
  }

  /** One alert of a decided exposure, for a look-up. */
  public CompletableFuture<Alerts> build(long objectId, long alertId, Recipe recipe) {
    return owners.build(objectId, alertId, recipe);
  }

  public LongHistories longHistories(boolean isLive) {
    return isLive ? liveHistories : lateHistories;
  }

  /** Takes the live cache's memory from the system now, and not while subscribers wait. Blocks. */
  public void claimMemory() {
    Slab.claim(limits.live().alertCacheBytes() / 4 * 3);
  }

  /** How long this node has been waiting for alerts that its live subscribers want. */
  public Duration longestLiveWait() {
    return waits.longest();
  }

  public KnownWithdrawals withdrawals() {
    return withdrawals;
  }

  public int openStreams() {
    return slots.streams();
  }

  /** Whether a subscriber may take several connections. Half the slots are kept for first ones. */
  public boolean offersStripes() {
    return slots.isUnderHalfFull();
  }

  /** Frees its cached alerts, for a process that outlives its stream server. */
  @Override
  public void close() {
    List.of(onTime, trailing, behind).forEach(ChunkQueue::clear);
    spool.close();
  }

  /** As far as this node has heard; or 0. */
  public long lastPublished() {
    return ledger.lastWatermarks().lastPublished();
  }

  void noteDelivered(long bytes) {
    deliveredBytes.increment((double) bytes);
  }

  public Scheduler loop() {
    return world.loop();
  }

  LedgerClient ledger() {
    return ledger;
  }

  SharedPool senders(boolean isPrompt) {
    return isPrompt ? world.senders() : world.slowSenders();
  }

  /** Whether the spool's files have alerts of the shared span that an exposure lies in. */
  boolean hasFiled(long exposureId) {
    ListedSpan span = spans.at(exposureId);
    Outline outline = span == null ? null : span.outline();
    return outline != null && outline.sheets() > 0 && maker.hasFiled(outline.key(0));
  }

  ReaderPositions positions() {
    return positions;
  }

  StreamSlots slots() {
    return slots;
  }

  int chunkBytes() {
    return limits.chunkBytes();
  }

  Recipes recipes() {
    return recipes;
  }

  Screens screens() {
    return sheets.screens();
  }

  Sheets sheets() {
    return sheets;
  }

  SharedSpans spans() {
    return spans;
  }

  StoredHits hits() {
    return hits;
  }

  QuietStreams quiet() {
    return quiet;
  }

  Scopes scopes() {
    return scopes;
  }

  Rear rear() {
    return rear;
  }

  /**
   * Whether a stream that takes so many rows of a sheet has more built than its own, or builds what
   * others will read. A lone narrow filter, and filters that together want little, read just
   * theirs.
   */
  boolean buildsForOthers(OpenStream stream, SheetHits sheet, int rows) {
    return stream.selection().history()
        && stream.isLive()
        && sheet.key().span().isCommon()
        && sheet.key().span().scope().equals(ListScope.ALL)
        && (ChunkMaker.areDense(rows, sheet.keys().size()) || scopes.liveFilters() > 1)
        && ChunkMaker.isBuiltTogether(sheet, rows);
  }

  ChunkQueue chunks(Timeliness timeliness) {
    return switch (timeliness) {
      case ON_TIME -> onTime;
      case TRAILING -> trailing;
      case BEHIND -> behind;
    };
  }
}
