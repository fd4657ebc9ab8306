package skytile.store.replica;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import skytile.cluster.Timeouts;
import skytile.exposure.Slice;
import skytile.save.access.DecidedExposures;
import skytile.save.access.SliceService.Followed;
import skytile.save.ledger.Lineage;
import skytile.store.replica.Replica.Activity;
import skytile.store.replica.Replica.Condition;
import skytile.store.shard.ShardStore;
import skytile.world.Futures;
import skytile.world.Unavailable;
import skytile.world.World;

/**
 * Appends decided slices to this node's replicas. Those that are furthest on have a lane of their
 * own, so that one which is catching up holds no live exposure back.
 *
 * <p>All alerts wait for a shard's last replica, so it must not wait for a slow disk. When memory
 * is full, other replicas drop what they have not flushed, and append it again later.
 */
final class Follower {
  private static final Logger LOG = LoggerFactory.getLogger(Follower.class);

  /** Fewer are not worth a hand-over to another thread. */
  private static final int ROWS_A_TASK = 16_384;

  private final World world;
  private final DecidedExposures decided;
  private final Shards shards;
  private final long maxUnflushedBytes;
  private final IntPredicate isLastReplica;
  private final Lane live;
  private final Lane lagging;

  /**
   * Prepares to follow.
   *
   * @param maxUnflushedBytes at this bound it waits for the disk, and so the backlog grows
   */
  Follower(
      World world,
      DecidedExposures decided,
      SliceSource source,
      Shards shards,
      long maxUnflushedBytes,
      IntPredicate isLastReplica) {
    this.isLastReplica = isLastReplica;
    this.world = world;
    this.decided = decided;
    this.shards = shards;
    this.maxUnflushedBytes = maxUnflushedBytes;
    live = new Lane(new SliceWindow(decided, source));
    lagging = new Lane(new SliceWindow(decided, source));
  }

  /** Starts whatever can be started. */
  void advance() {
    if (!decided.isKnown()) {
      return;
    }
    List<Replica> behind = new ArrayList<>();
    long front = 0;
    for (Replica replica : shards.all()) {
      front = Math.max(front, replica.applied());
      if (replica.applied() < decided.last()) {
        if (replica.is(Activity.IDLE) && !replica.is(Condition.STRANDED) && !replica.isLeaving) {
          behind.add(replica);
        }
      } else if (replica.provedStore().isPresent() && replica.is(Condition.CATCHING_UP)) {
        replica.move(Condition.CURRENT);
      }
    }
    // That is a pass over every shard's layers.
    long unflushedBytes = behind.isEmpty() ? 0 : shards.unflushedBytes();
    // The others stop early, or they would append again what they have just dropped.
    if (3 * unflushedBytes >= 2 * maxUnflushedBytes
        && shards.all().stream().anyMatch(this::isLast)) {
      behind.removeIf(replica -> !isLast(replica));
      unflushedBytes = behind.isEmpty() ? unflushedBytes : makeRoom(unflushedBytes);
    }
    if (unflushedBytes < maxUnflushedBytes) {
      long furthest = front;
      live.follow(behind.stream().filter(replica -> replica.applied() == furthest).toList());
      lagging.follow(behind.stream().filter(replica -> replica.is(Activity.IDLE)).toList());
    }
  }

  private boolean isLast(Replica replica) {
    return isLastReplica.test(replica.shard);
  }

  /** Gives what is still unflushed. */
  private long makeRoom(long unflushedBytes) {
    long left = unflushedBytes;
    while (left >= maxUnflushedBytes) {
      Optional<Replica> fullest =
          shards.all().stream()
              .filter(it -> it.is(Activity.IDLE) && it.provedStore().isPresent())
              .filter(it -> !it.needsCopy() && !isLast(it) && it.unflushedBytes() > 0)
              .max(Comparator.comparingLong(Replica::unflushedBytes));
      if (fullest.isEmpty()) {
        break;
      }
      left -= fullest.get().unflushedBytes();
      dropUnflushed(fullest.get());
    }
    return left;
  }

  private void dropUnflushed(Replica replica) {
    Futures.listen(
        world.loop(),
        CompletableFuture.supplyAsync(replica.beginDrop()::dropUnflushed, world.readers()),
        rest -> {
          replica.endDrop(Optional.of(rest));
          shards.changed();
        },
        failure -> {
          LOG.warn("shard {} will be opened again", replica.shard, failure);
          replica.endDrop(Optional.empty());
        });
  }

  private final class Lane {
    private final SliceWindow window;
    private boolean busy;

    Lane(SliceWindow window) {
      this.window = window;
    }

    void follow(List<Replica> replicas) {
      if (busy) {
        window.fill();
        return;
      }
      if (replicas.isEmpty()) {
        window.clear();
        return;
      }
      busy = true;
      replicas.forEach(replica -> replica.move(Activity.APPENDING));
      long after = replicas.stream().mapToLong(Replica::applied).min().orElseThrow();
      CompletableFuture<Boolean> held =
          window
              .take(after, replicas.stream().map(replica -> replica.shard).toList())
              .thenCompose(
                  followed ->
                      switch (followed) {
                        case Followed.Slices slices ->
                            shards
                                .keeper()
                                .reach(slices.through().exposureId())
                                .thenCompose(_ -> append(replicas, slices))
                                .thenApply(_ -> true);
                        case Followed.Trimmed _ -> CompletableFuture.completedFuture(false);
                      });
      Futures.listen(
          world.loop(),
          held,
          wasHeld -> {
            if (!wasHeld) {
              replicas.stream()
                  .filter(replica -> replica.applied() == after)
                  .forEach(replica -> replica.move(Condition.STRANDED));
            }
            release(replicas);
          },
          failure -> {
            if (!(failure instanceof Unavailable)) {
              LOG.error("appending past exposure {} failed", after, failure);
            }
            window.clear();
            world.loop().schedule(Timeouts.HEARTBEAT, () -> release(replicas));
          });
    }

    private void release(List<Replica> replicas) {
      replicas.forEach(replica -> replica.move(Activity.IDLE));
      busy = false;
      shards.changed();
    }
  }

  private CompletableFuture<?> append(List<Replica> replicas, Followed.Slices followed) {
    List<CompletableFuture<Void>> tasks = new ArrayList<>();
    int rows = 0;
    for (int from = 0, end = 1; end <= replicas.size(); end++) {
      for (Slice slice : followed.byShard().get(end - 1)) {
        rows += slice.size();
      }
      if (rows >= ROWS_A_TASK || end == replicas.size()) {
        IntStream places = IntStream.range(from, end);
        tasks.add(
            CompletableFuture.runAsync(
                () ->
                    places.forEach(
                        at ->
                            append(
                                replicas.get(at), followed.byShard().get(at), followed.through())),
                rows == 0 ? Runnable::run : world.workers()));
        from = end;
        rows = 0;
      }
    }
    return Futures.all(tasks);
  }

  private static void append(Replica replica, List<Slice> slices, Lineage through) {
    ShardStore store = replica.store().orElseThrow();
    long applied = store.applied();
    if (applied < through.exposureId()) {
      store.append(
          slices.stream().filter(slice -> slice.visit().exposureId() > applied).toList(), through);
    }
  }
}
