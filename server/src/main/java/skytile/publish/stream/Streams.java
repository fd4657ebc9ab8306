package skytile.publish.stream;

import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.LongConsumer;
import java.util.function.LongSupplier;
import skytile.alert.Alerts;
import skytile.alert.Recipe;
import skytile.buffer.Slab;
import skytile.cluster.ReplicaCalls;
import skytile.exposure.Column;
import skytile.exposure.ExposureRecord;
import skytile.filter.Filter;
import skytile.filter.FilterIndex;
import skytile.filter.Screen;
import skytile.limit.Holder;
import skytile.limit.StreamLimits;
import skytile.owner.ListScope;
import skytile.owner.LiveWaits;
import skytile.owner.TileOwners;
import skytile.publish.chunk.ChunkMaker;
import skytile.publish.chunk.KnownWithdrawals;
import skytile.publish.chunk.LongHistories;
import skytile.publish.range.Selection;
import skytile.publish.sheet.Recipes;
import skytile.publish.sheet.Screens;
import skytile.publish.sheet.Sheets;
import skytile.save.access.LedgerClient;
import skytile.save.ledger.Outlook;
import skytile.spool.HistorySpool;
import skytile.world.Futures;
import skytile.world.Scheduler;
import skytile.world.SharedPool;
import skytile.world.World;

/**
 * A node's stream server. The tile owners list a span of exposures, which is cut into {@link Sheet
 * sheets}. Streams go through those in {@link Convoy convoys}, which run their filters together.
 * Each stream's {@link Cursor} then has its alerts' bytes from a {@link Stock}, where they are
 * built once for all who take them. Any thread may use it.
 */
public final class Streams implements AutoCloseable {
  /** Live streams have one, and those that are behind have another. */
  private record Lane(Stock stock, LongHistories longHistories) {}

  private static final Duration LATE = Duration.ofSeconds(5);

  private final World world;
  private final StreamLimits limits;
  private final LedgerClient ledger;
  private final LiveWaits waits;
  private final TileOwners owners;
  private final HistorySpool spool;
  private final StreamSlots slots;
  private final StreamStarts starts;
  private final Scopes scopes;
  private final Recipes recipes;
  private final KnownWithdrawals withdrawals;
  private final SharedReads<LedgerClient, Outlook> outlooks;
  private final Convoys convoys;

  private final Slipstream slipstream;

  private final Pacing pacing;
  private final WholeFront wholeFront = new WholeFront();
  private final Loan loan;
  private final Lane live;
  private final Lane replay;

  /**
   * For live streams that render long histories. Their orders lie long, and would pin the memory
   * that plain streams need. Building those alerts twice costs a tenth of rendering them.
   */
  private final Stock toRender;

  private final ChunkMaker chunks;

  public Streams(
      World world,
      LedgerClient ledger,
      ReplicaCalls replicas,
      StreamLimits limits,
      HistorySpool spool) {
    this.world = world;
    this.spool = spool;
    this.limits = limits;
    this.ledger = ledger;
    waits = new LiveWaits(world.loop()::nanoTime, world.delivery());
    owners =
        new TileOwners(
            world, replicas, ledger::map, () -> ledger.lastWatermarks().lastPublished(), waits);
    slots = new StreamSlots(limits);
    slipstream = new Slipstream(world.loop());

    FilterIndex filters = new FilterIndex();
    scopes = new Scopes(ledger);
    recipes = new Recipes(ledger);
    withdrawals = new KnownWithdrawals(replicas);
    outlooks = new SharedReads<>(world.loop(), LedgerClient::outlook);

    Sheets sheets = new Sheets(world, owners, spool, filters, scopes::hasLiveFilters, limits);
    chunks = new ChunkMaker(world, owners, sheets, spool, limits.chunkBytes());
    starts = new StreamStarts(ledger, owners, sheets, world.loop());
    pacing = new Pacing(world.loop());
    convoys = new Convoys(this, world.loop(), filters, sheets, limits.live().sheetCacheBytes());
    // Connections hold one quarter of the live lane's memory, and one is never lent.
    long quarter = limits.live().alertCacheBytes() / 4;
    LongSupplier unlent = () -> Math.max(quarter, 3 * quarter - spool.memoryBytes());
    toRender = newStock(true, () -> unlent.getAsLong() / 4, limits.replay().fetches());
    LongSupplier left = () -> Math.max(quarter, unlent.getAsLong() - toRender.heldBytes());
    loan = new Loan(world.loop(), () -> left.getAsLong() - quarter);
    LongSupplier liveBytes = () -> Math.max(quarter, left.getAsLong() - loan.bytes());
    live = newLane(true, limits.live(), liveBytes);
    replay = newLane(false, limits.replay(), limits.replay()::alertCacheBytes);
    // Whole streams that travel together drift by more than the second lane keeps by itself.
    live.stock().lend(replay.stock(), () -> scopes.areAllLiveFiltered() && pacing.hasPacers());
  }

  private Lane newLane(boolean isLive, StreamLimits.Budget budget, LongSupplier bytes) {
    return new Lane(
        newStock(isLive, bytes, budget.fetches()),
        new LongHistories(
            owners, withdrawals, isLive, world.senders(), Math.max(2, budget.renders() / 4)));
  }

  private Stock newStock(boolean isLive, LongSupplier bytes, int fetches) {
    Stock.Maker maker =
        (kind, rows, keys, picks, isLate) ->
            chunks.make(
                kind.sheet(),
                kind.history(),
                rows,
                keys,
                () -> Pick.kept(rows, keys, kind.sheet().span().recipe(), picks),
                isLive && !isLate);
    Executor executor = world.senders().forMany();
    var atOnce = new Stock.Fetches(fetches, Math.min(fetches, limits.replay().fetches()));
    return new Stock(maker, executor, world.loop(), bytes, atOnce, limits.chunkBytes());
  }

  /**
   * Finds where a stream starts and takes a slot for it. Fails with {@link
   * StreamRange.NoSuchAlert}, or with {@code Unavailable} without a majority, on a node that is
   * behind, or past a limit.
   */
  public CompletableFuture<OpenStream> open(Selection selection, Holder client) {
    return open(selection, false, client, ledger::requireFitToStream);
  }

  /**
   * For a subscriber inside this node, which cannot move to another. It goes on while the node's
   * own shards lag, since other replicas serve it.
   */
  public CompletableFuture<OpenStream> openToStay(Selection selection) {
    return open(selection, true, Holder.NODE, ledger::requireInTouch);
  }

  /**
   * The same for the node's own use, which no client can evict, and which checks its own history.
   */
  public CompletableFuture<OpenStream> open(Selection selection) {
    return openTrusted(selection, Holder.NODE);
  }

  /** The same for a client of a front that checks which history the client's positions are of. */
  public CompletableFuture<OpenStream> openTrusted(Selection selection, Holder client) {
    return open(selection, true, client, ledger::requireFitToStream);
  }

  private CompletableFuture<OpenStream> open(
      Selection selection, boolean isTrusted, Holder client, LongConsumer requireFit) {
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
        .thenApply(
            start -> {
              requireFit.accept(start.range().until());
              return new OpenStream(
                  this, selection, patch, screen, start.range(), start.lag(), client, requireFit);
            });
  }

  /** The object that an alert of a decided exposure went to; empty if there is no such alert. */
  public CompletableFuture<Optional<Long>> objectOf(long alertId) {
    return owners.objectOf(alertId);
  }

  /** All that are declared, also those that no exposure has yet. A crowd shares the quorum read. */
  public CompletableFuture<List<Column>> columns() {
    return outlooks.get(ledger).thenApply(outlook -> outlook.edition().columns());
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
    return lane(isLive).longHistories();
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

  public Loan loan() {
    return loan;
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
    live.stock().clear();
    toRender.clear();
    replay.stock().clear();
    spool.close();
  }

  /** The last exposure whose alerts replicas can screen, or 0. */
  long lastScreenable() {
    return ledger.lastWatermarks().lastPublished();
  }

  Scheduler loop() {
    return world.loop();
  }

  LedgerClient ledger() {
    return ledger;
  }

  SharedPool senders(boolean isPrompt) {
    return isPrompt ? world.senders() : world.slowSenders();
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
    return convoys.sheets().screens();
  }

  Front front() {
    return starts.front();
  }

  WholeFront wholeFront() {
    return wholeFront;
  }

  /** Whether the exposure after this one has been waiting for some seconds. */
  boolean isLateAt(long exposureId) {
    return exposureId < ledger.lastWatermarks().lastPublished()
        && ledger.arrivals().ageOfFirstAfter(exposureId).compareTo(LATE) > 0;
  }

  Duration ageOf(long exposureId) {
    return ledger.arrivals().ageOfFirstAfter(exposureId - 1);
  }

  /** Whether more time lies between two exposures than a subscriber needs to change nodes. */
  boolean cameLongAfter(long later, long earlier) {
    return ageOf(earlier).minus(ageOf(later)).compareTo(StreamStarts.MOVING) > 0;
  }

  Pacing pacing() {
    return pacing;
  }

  Slipstream slipstream() {
    return slipstream;
  }

  Scopes scopes() {
    return scopes;
  }

  Convoys convoys() {
    return convoys;
  }

  Stock stock(boolean isLive) {
    return lane(isLive).stock();
  }

  Stock stockToRender() {
    return toRender;
  }

  private Lane lane(boolean isLive) {
    return isLive ? live : replay;
  }
}
