package skytile.store.replica;

import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import skytile.store.Pace;
import skytile.store.shard.ShardStore;
import skytile.store.shard.Store;
import skytile.world.World;

/**
 * Flushes, merges and scrubs this node's replicas in the background. It rests during an election,
 * and while uploads wait for this disk: on a slow one, a vote's syncs would wait behind its writes
 * until the vote no longer counts. It also leaves the cores to a new exposure's alerts for a
 * moment, unless flushes are behind. The node is idle once a whole flush period has brought no
 * exposure, and does most of its merging then.
 */
final class ShardMaintenance {
  private static final Duration TICK = Duration.ofMillis(250);
  private static final int MERGE_STEPS_A_TURN = 64;
  private static final int MERGES_AT_ONCE = 3;

  /** A flush first syncs this much, which shows how fast the disk is. */
  private static final long FIRST_FLUSH_STEP_BYTES = 4 << 20;

  private static final long MAX_FLUSH_GROWTH = 64;

  /** A flush commits what it has after this long, so that a slow disk frees memory bit by bit. */
  private static final long FLUSH_NANOS = Duration.ofSeconds(2).toNanos();

  /** A scrub rests this many times as long as it read, or it would fill a slow disk's time. */
  private static final int SCRUB_REST_FACTOR = 9;

  private static final long MAX_SCRUB_REST_NANOS = Duration.ofMinutes(1).toNanos();

  /** Exposures that follow each other sooner than this are a backlog, and get no rest. */
  private static final Duration BACKLOG_GAP = Duration.ofSeconds(1);

  private static final Duration BACKLOG_ENDS_AFTER = Duration.ofSeconds(2);

  private static final long MAX_REST_NANOS = Duration.ofSeconds(2).toNanos();

  private final World world;
  private final Store store;
  private final Shards shards;
  private final TileSettings settings;
  private final LongSupplier syncThrough;
  private final BooleanSupplier isDiskNeeded;
  private final Chore flush;
  private final Chore merge;
  private final Chore scrub;
  private boolean isStarted;
  private long flushedNanos;
  private boolean mergeMayBeDue = true;
  private long lastDecided;
  private long decidedNanos;
  private long backlogNanos;
  private int scrubTurn;

  // The background reads these too.
  private volatile Pace pace = Pace.LIVE;
  private volatile boolean sparesUnread;
  private volatile boolean isGivingWay;
  private volatile long restEndNanos;
  private volatile long scrubDueNanos;
  private volatile boolean scrubsSharedFiles;

  ShardMaintenance(
      World world,
      Store store,
      Shards shards,
      TileSettings settings,
      LongSupplier syncThrough,
      BooleanSupplier isDiskNeeded) {
    this.world = world;
    this.store = store;
    this.shards = shards;
    this.settings = settings;
    this.syncThrough = syncThrough;
    this.isDiskNeeded = isDiskNeeded;
    decidedNanos = world.loop().nanoTime();
    restEndNanos = decidedNanos;
    backlogNanos = decidedNanos;
    flush =
        chore(new Chore.Job("flush", this::toFlush, Integer.MAX_VALUE, this::flush, this::flushed));
    merge =
        chore(new Chore.Job("merge", this::toMerge, 1, it -> use(it, this::mergeAWhile), () -> {}));
    scrub =
        chore(new Chore.Job("scrub", this::toScrub, 1, it -> use(it, this::scrubAWhile), () -> {}));
  }

  Optional<String> flushFailure() {
    return flush.diskFailure();
  }

  private Chore chore(Chore.Job job) {
    return new Chore(world, job, () -> isDiskNeeded.getAsBoolean() || (rests() && !isBehind()));
  }

  void start() {
    isStarted = true;
    flushedNanos = world.loop().nanoTime();
    scrubDueNanos = flushedNanos;
    world.loop().every(TICK, this::tick);
  }

  private void tick() {
    Pace was = pace;
    if (world.loop().hasPassed(settings.flushPeriod(), decidedNanos)) {
      pace = Pace.IDLE;
    } else if (world.loop().hasPassed(BACKLOG_ENDS_AFTER, backlogNanos)
        && !(pace == Pace.BACKLOG && shards.servesShortParts())) {
      // A backlog's readers may trail it by seconds, and merges would go before them.
      pace = Pace.LIVE;
    }
    // Only then is it known which replicas are needed, and a wrong guess cheap. A stare's first
    // subscribers would find all levels unmerged.
    boolean spares = pace != Pace.IDLE && shards.servesShortParts();
    mergeMayBeDue |= pace != was || spares != sparesUnread;
    sparesUnread = spares;
    isGivingWay = isDiskNeeded.getAsBoolean();
    flush.advance(1);
    merge.advance(pace == Pace.IDLE ? 1 : MERGES_AT_ONCE);
    scrub.advance(1);
  }

  /** A rest is at most half as long as the gap before it, so the chores have half of any time. */
  void onDecided(long exposureId) {
    if (exposureId > lastDecided) {
      long now = world.loop().nanoTime();
      if (world.loop().hasPassed(BACKLOG_GAP, decidedNanos)) {
        restEndNanos = now + Math.min(MAX_REST_NANOS, (now - decidedNanos) / 2);
        pace = pace == Pace.IDLE ? Pace.LIVE : pace;
      } else {
        backlogNanos = now;
        pace = Pace.BACKLOG;
      }
      lastDecided = exposureId;
      decidedNanos = now;

      flushIfFull();
    }
  }

  private boolean rests() {
    return world.loop().nanoTime() - restEndNanos < 0;
  }

  private boolean isBehind() {
    return shards.unflushedBytes() >= 2 * settings.flushBytes();
  }

  /** A backlog fills the memory too quickly to wait for a tick. */
  private void flushIfFull() {
    if (isStarted && shards.unflushedBytes() >= settings.flushBytes()) {
      flush.advance(1);
    }
  }

  private List<Replica> toFlush() {
    if (world.loop().hasPassed(settings.flushPeriod(), flushedNanos)
        || shards.unflushedBytes() >= settings.flushBytes()) {
      flushedNanos = world.loop().nanoTime();
      return shards.all().stream()
          .filter(replica -> replica.provedStore().filter(this::needsFlush).isPresent())
          .toList();
    }
    long wanted = syncThrough.getAsLong();
    return shards.all().stream()
        .filter(replica -> replica.provedStore().isPresent())
        .filter(replica -> replica.synced() < wanted && replica.applied() >= wanted)
        .toList();
  }

  private boolean needsFlush(ShardStore open) {
    return !open.isFlushed() || !shards.register().isSynced();
  }

  /**
   * The register is synced before a manifest names its exposures, and for its waits in any case.
   */
  private int flush(List<Replica> replicas) {
    List<Optional<ShardStore>> stores = replicas.stream().map(Replica::provedStore).toList();
    long startNanos = world.loop().nanoTime();
    int left =
        store.flush(
            stores.stream().flatMap(Optional::stream).toList(),
            shards.register()::sync,
            bytes -> nextFlushStep(bytes, world.loop().nanoTime() - startNanos));
    int done = 0;
    while (done < stores.size() && (stores.get(done).isEmpty() || left-- > 0)) {
      done++;
    }
    return done;
  }

  /** What the rest of the flush's time allows, at its speed so far. */
  private long nextFlushStep(long syncedBytes, long nanos) {
    if (syncedBytes == 0) {
      return FIRST_FLUSH_STEP_BYTES;
    }
    double growth = (double) (FLUSH_NANOS - nanos) / Math.max(1, nanos);
    return isGivingWay ? 0 : (long) (syncedBytes * Math.clamp(growth, 0, MAX_FLUSH_GROWTH));
  }

  private void flushed() {
    mergeMayBeDue = true;
    shards.changed();
    flushIfFull();
  }

  private List<Replica> toMerge() {
    List<Replica> due = mergeMayBeDue ? whole() : List.of();
    mergeMayBeDue = false;
    return due;
  }

  /**
   * A large merge takes long, so it goes on in the next round, after the other shards' turns. One
   * that has ended may have made room for theirs.
   */
  private void mergeAWhile(ShardStore open) {
    for (int step = 0; step < MERGE_STEPS_A_TURN && !isGivingWay && !rests(); step++) {
      if (!open.merge(sparesUnread && !open.isMuchRead() ? Pace.UNREAD : pace)) {
        if (step == 0) {
          return;
        }
        break;
      }
    }
    world.loop().execute(() -> mergeMayBeDue = true);
  }

  private List<Replica> toScrub() {
    List<Replica> whole = whole();
    if (whole.isEmpty() || world.loop().nanoTime() - scrubDueNanos < 0) {
      return List.of();
    }
    int turn = Math.floorMod(scrubTurn++, whole.size());
    scrubsSharedFiles = turn == 0;
    return List.of(whole.get(turn));
  }

  private void scrubAWhile(ShardStore open) {
    long startNanos = world.loop().nanoTime();
    long bytes = settings.scrubBytesPerSecond() * TICK.toMillis() / 1000;
    open.scrub(bytes);
    shards.register().scrub(bytes / 4);
    if (scrubsSharedFiles) {
      scrubsSharedFiles = false;
      store.scrub();
    }
    long endNanos = world.loop().nanoTime();
    scrubDueNanos =
        endNanos + Math.min(SCRUB_REST_FACTOR * (endNanos - startNanos), MAX_SCRUB_REST_NANOS);
  }

  private List<Replica> whole() {
    return shards.all().stream().filter(replica -> !replica.needsCopy()).toList();
  }

  private int use(List<Replica> one, Consumer<ShardStore> work) {
    Replica replica = one.getFirst();
    replica
        .provedStore()
        .ifPresent(
            open ->
                shards.checked(
                    replica,
                    open,
                    _ -> {
                      work.accept(open);
                      return true;
                    }));
    return 1;
  }
}
