package skytile.publish.stream;

import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import skytile.alert.Alerts;
import skytile.cluster.ReplicaCalls;
import skytile.exposure.ExposureRecord;
import skytile.limit.Holder;
import skytile.save.access.LedgerClient;
import skytile.world.Scheduler;
import skytile.world.World;

/**
 * A node's stream server. It asks the tile owners which alerts an exposure has, runs its
 * subscribers' filters on their scalar fields, and has those that are wanted built in windows,
 * which subscribers share where that pays. Any thread may use it.
 */
public final class Streams implements AutoCloseable {
  private final World world;
  private final LedgerClient ledger;
  private final LiveWaits waits;
  private final TileOwners owners;
  private final StreamSlots slots;
  private final StreamLane live;
  private final StreamLane replay;
  private final LongHistories liveHistories;
  private final LongHistories otherHistories;

  public Streams(World world, LedgerClient ledger, ReplicaCalls replicas, StreamLimits limits) {
    this.world = world;
    this.ledger = ledger;
    waits = new LiveWaits(world.loop()::nanoTime, world.delivery());
    owners =
        new TileOwners(
            replicas,
            ledger::map,
            new WindowMemory(limits.windowBytes(), limits.live().windowCacheBytes()),
            waits);
    slots = new StreamSlots(limits);
    int atOnce = Math.max(2, limits.live().renders() / 2);
    liveHistories = new LongHistories(owners, true, world.delivery(), atOnce);
    otherHistories = new LongHistories(owners, false, world.queries(), 2);
    live =
        new StreamLane(
            owners,
            slots,
            world.delivery(),
            limits.live(),
            limits.windowBytes(),
            world.loop()::nanoTime,
            null);
    replay =
        new StreamLane(
            owners,
            slots,
            world.queries(),
            limits.replay(),
            limits.windowBytes(),
            world.loop()::nanoTime,
            live);
  }

  /**
   * Finds where a stream starts and takes a slot for it. Fails with {@link
   * StreamRange.NoSuchAlert}, or with {@code Unavailable} without a majority, on a node that is
   * behind, or past a limit.
   */
  public CompletableFuture<OpenStream> open(Selection selection, Holder client) {
    return StreamRange.resolve(selection.bounds(), ledger, owners)
        .thenCompose(
            start ->
                exposuresAhead(start)
                    .thenApply(
                        ahead -> {
                          ledger.requireFitToStream(start.until());
                          return new OpenStream(this, selection, start, ahead, client);
                        }));
  }

  /** The same for the node's own use, which no client can evict. */
  public CompletableFuture<OpenStream> open(Selection selection) {
    return open(selection, Holder.NODE);
  }

  private CompletableFuture<List<Long>> exposuresAhead(StreamRange start) {
    return start.from() >= start.lastPublished()
        ? CompletableFuture.completedFuture(List.of())
        : ledger
            .exposures(start.from(), 0, SubscriberLag.REPLAY_EXPOSURES + 1)
            .thenApply(found -> found.stream().map(ExposureRecord::id).toList());
  }

  /** The object that an alert of a decided exposure went to; empty if there is no such alert. */
  public CompletableFuture<Optional<Long>> objectOf(long alertId) {
    return owners.objectOf(alertId);
  }

  /** One alert of a decided exposure, for a look-up. */
  public CompletableFuture<Alerts> build(long objectId, long alertId, int recipe) {
    return owners.build(objectId, alertId, recipe);
  }

  public LongHistories longHistories(boolean isLive) {
    return isLive ? liveHistories : otherHistories;
  }

  /** Takes the live cache's memory from the system now, and not while subscribers wait. Blocks. */
  public void claimMemory() {
    memory().claim();
  }

  /** How long this node has been waiting for alerts that its live subscribers want. */
  public Duration longestLiveWait() {
    return waits.longest();
  }

  public int openStreams() {
    return slots.streams();
  }

  /** How many connections one subscriber may take now. Half the slots are kept for first ones. */
  public int stripesOnOffer() {
    return slots.isUnderHalfFull() ? Framing.MAX_STRIPES : 1;
  }

  /** Frees the cached windows, for a process that outlives its stream server. */
  @Override
  public void close() {
    live.close();
    replay.close();
    memory().close();
  }

  Scheduler loop() {
    return world.loop();
  }

  LedgerClient survey() {
    return ledger;
  }

  WindowMemory memory() {
    return owners.memory();
  }

  StreamSlots slots() {
    return slots;
  }

  StreamLane lane(boolean isLive) {
    return isLive ? live : replay;
  }
}
