package skytile.store.replica;

import java.io.UncheckedIOException;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import skytile.cluster.ClusterMap;
import skytile.cluster.Peers;
import skytile.cluster.Timeouts;
import skytile.save.access.LedgerClient;
import skytile.store.CorruptData;
import skytile.store.replica.Replica.Activity;
import skytile.store.shard.ShardStore;
import skytile.store.shard.Store;
import skytile.world.Futures;
import skytile.world.World;

/**
 * Opens the shards that the map gives this node, and deletes any other once the map's replicas have
 * what it holds. A load may have put a shard's only copies where no map names them.
 */
final class Assignments {
  private static final Logger LOG = LoggerFactory.getLogger(Assignments.class);

  private final Peers peers;
  private final World world;
  private final LedgerClient ledger;
  private final Store store;
  private final Shards shards;
  private final Repairs repairs;
  private final Map<Replica, Long> failingSinceNanos = new HashMap<>();
  private List<Integer> assigned = List.of();
  private Optional<ClusterMap> followed = Optional.empty();
  private boolean sweeping;
  private boolean isAnnouncing;

  Assignments(
      Peers peers, World world, LedgerClient ledger, Store store, Shards shards, Repairs repairs) {
    this.repairs = repairs;
    this.peers = peers;
    this.world = world;
    this.ledger = ledger;
    this.store = store;
    this.shards = shards;
  }

  void start(List<Integer> onDisk) {
    onDisk.forEach(this::open);
    world.loop().every(Timeouts.LATE, this::sweep);
    world.loop().every(Timeouts.LATE, this::reopen);
  }

  /** Versions do not tell maps apart: a log that has lost a map gives its version to another. */
  void follow(ClusterMap map) {
    if (!followed.equals(Optional.of(map))) {
      followed = Optional.of(map);
      assigned = map.shardsOf(peers.self());
      store.expect(assigned);
      openMissing();
      List<Replica> back =
          shards.all().stream().filter(it -> it.isLeaving && assigned.contains(it.shard)).toList();
      back.forEach(replica -> replica.isLeaving = false);
      if (!back.isEmpty()) {
        shards.changed();
      }
    }
  }

  private void openMissing() {
    assigned.stream().filter(shard -> !shards.holds(shard)).forEach(this::open);
  }

  /**
   * The fault that kept a shard shut may pass, and its files may be the only copy. One that counts
   * as damaged still does once it is open, so a repair that is under way keeps its hold on the log.
   */
  private void reopen() {
    shards.all().stream()
        .filter(replica -> replica.is(Activity.CLOSED) && assigned.contains(replica.shard))
        .forEach(
            replica -> {
              replica.move(Activity.OPENING);
              open(replica);
            });
  }

  private void open(int shard) {
    open(shards.add(shard));
  }

  private void open(Replica replica) {
    Futures.listen(
        world.loop(),
        CompletableFuture.supplyAsync(() -> store.open(replica.shard), world.workers()),
        opened -> {
          failingSinceNanos.remove(replica);
          replica.opened(opened);
          announceOpened();
        },
        failure -> {
          replica.move(Activity.CLOSED);
          failedToOpen(replica, failure);
          shards.changed();
        });
  }

  /**
   * Each announcement has all shards looked over, so one stands for all that have opened by its
   * turn.
   */
  private void announceOpened() {
    if (!isAnnouncing) {
      isAnnouncing = true;
      world
          .loop()
          .execute(
              () -> {
                isAnnouncing = false;
                shards.changed();
              });
    }
  }

  /** Anything but damage or a lasting disk error, such as a newer format, never leads to a copy. */
  private void failedToOpen(Replica replica, Throwable failure) {
    if (failingSinceNanos.putIfAbsent(replica, world.loop().nanoTime()) == null) {
      LOG.warn(
          "shard {} failed to open, and will be tried again: {}",
          replica.shard,
          failure.toString());
    }
    if (failure instanceof CorruptData
        || (failure instanceof UncheckedIOException
            && world.loop().hasPassed(ReadErrors.LASTING, failingSinceNanos.get(replica)))) {
      shards.damaged(replica, failure);
    }
  }

  /** This node's map may be an old one, so only a quorum read can condemn its data. */
  private void sweep() {
    if (sweeping
        || followed.isEmpty()
        || shards.all().stream().allMatch(replica -> assigned.contains(replica.shard))) {
      return;
    }
    sweeping = true;
    Futures.listen(
        world.loop(),
        ledger.freshMap(),
        fresh -> {
          List<CompletableFuture<Void>> retiring =
              shards.all().stream()
                  .filter(replica -> isCondemned(replica, fresh))
                  .map(replica -> retire(replica, fresh))
                  .toList();
          Futures.listen(
              world.loop(), Futures.all(retiring), _ -> sweeping = false, _ -> sweeping = false);
        },
        _ -> sweeping = false);
  }

  private boolean isCondemned(Replica replica, ClusterMap fresh) {
    return followed.equals(Optional.of(fresh)) && !assigned.contains(replica.shard);
  }

  private CompletableFuture<Void> retire(Replica replica, ClusterMap fresh) {
    replica.isLeaving = true;
    replica.fallBehind();
    return isHeldByMostReplicas(replica, fresh)
        .thenAcceptAsync(
            isHeld -> {
              if (isHeld
                  && isCondemned(replica, fresh)
                  && replica.isAtRest()
                  && !repairs.isCopying(replica)) {
                delete(replica);
              }
            },
            world.loop());
  }

  /** Asks each for an empty page, which only a proved shard that has come as far can give. */
  private CompletableFuture<Boolean> isHeldByMostReplicas(Replica replica, ClusterMap map) {
    if (replica.store().isEmpty() && !ledger.decided().isKnown()) {
      return CompletableFuture.completedFuture(false);
    }
    long through = replica.store().map(ShardStore::synced).orElseGet(ledger.decided()::last);
    var page = new ShardPages.CopyVisits(replica.shard, through, through + 1, 1);
    return Futures.all(
            map.replicas().get(replica.shard).stream()
                .map(
                    node ->
                        peers
                            .call(node, page, Timeouts.LOST)
                            .handle((_, failure) -> failure == null))
                .toList())
        .thenApply(answers -> 2 * Collections.frequency(answers, true) > answers.size());
  }

  private void delete(Replica replica) {
    Optional<ShardStore> open = replica.detach(Activity.DELETING);
    failingSinceNanos.remove(replica);
    Runnable forget =
        () -> {
          shards.remove(replica);
          openMissing();
        };
    Futures.listen(
        world.loop(),
        CompletableFuture.runAsync(
            () -> {
              open.ifPresent(ShardStore::close);
              store.delete(replica.shard);
            },
            world.background()),
        _ -> forget.run(),
        failure -> {
          LOG.warn("shard {} has moved away, but its files remain", replica.shard, failure);
          forget.run();
        });
  }
}
