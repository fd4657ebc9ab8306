package skytile.store.replica;

import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.Comparator;
import java.util.HashSet;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import skytile.cluster.Timeouts;
import skytile.save.access.LedgerClient;
import skytile.save.ledger.Lineage;
import skytile.store.replica.Replica.Activity;
import skytile.store.replica.Replica.Condition;
import skytile.store.shard.Region;
import skytile.store.shard.ShardStore;
import skytile.store.shard.Store;
import skytile.world.Futures;
import skytile.world.World;

/**
 * Mends a replica that is damaged, or behind the log's trim, from its peers. It copies only the
 * damaged run, or the exposures that are missing. A replica that is empty, unproved or damaged in
 * another way is copied whole, and that copy resumes if it is cut short.
 *
 * <p>The old files stay until the copy is synced, since they may hold the last good bytes of
 * something. Meanwhile the replica reports nothing as synced, so the log keeps all that follows.
 */
final class Repairs {
  private static final Logger LOG = LoggerFactory.getLogger(Repairs.class);
  private static final int MAX_COPIES = 64;
  private static final Duration WAIT_FOR_APPEND = Duration.ofMinutes(1);

  private final World world;
  private final LedgerClient ledger;
  private final ShardCopy.Source peers;
  private final Store store;
  private final Shards shards;
  private final Set<Replica> copying = new HashSet<>();

  /** Those copies that fill a small gap. They take round trips, and hardly any memory. */
  private final Set<Replica> small = new HashSet<>();

  private int lastShard;

  /** Why the last copy that ended failed, if that was for the disk. */
  private Optional<String> diskFailure = Optional.empty();

  private long diskFailingSinceNanos;

  Repairs(World world, LedgerClient ledger, ShardCopy.Source peers, Store store, Shards shards) {
    this.world = world;
    this.ledger = ledger;
    this.peers = peers;
    this.store = store;
    this.shards = shards;
  }

  /** Starts whatever can be started, in turn, so that shards which keep failing starve no other. */
  void advance() {
    if (ledger.decided().isKnown()) {
      shards.all().stream()
          .filter(replica -> replica.needsCopy() && !isCopying(replica) && replica.isAtRest())
          .sorted(Comparator.comparing(replica -> replica.shard <= lastShard))
          .limit(Math.min(peers.copiesAtOnce() + small.size(), MAX_COPIES) - copying.size())
          .toList()
          .forEach(this::repair);
    }
  }

  Optional<String> diskFailure() {
    return diskFailure.filter(_ -> !copying.isEmpty());
  }

  boolean isCopying(Replica replica) {
    return copying.contains(replica);
  }

  private void repair(Replica replica) {
    copying.add(replica);
    lastShard = replica.shard;
    Lineage now = ledger.decided().lineage();
    Futures.listen(
        world.loop(),
        shards
            .keeper()
            .persist(now.exposureId())
            .thenCompose(_ -> patch(replica, now).orElseGet(() -> replace(replica, now))),
        _ -> {
          diskFailure = Optional.empty();
          finish(replica);
        },
        failure -> {
          LOG.warn(
              "copying shard {} failed, and will be tried again: {}",
              replica.shard,
              failure.toString());
          world.loop().schedule(pauseAfter(failure), () -> finish(replica));
        });
  }

  /** Each try fetches pages, which a disk that stays full only throws away. */
  private Duration pauseAfter(Throwable failure) {
    if (diskFailure.isEmpty()) {
      diskFailingSinceNanos = world.loop().nanoTime();
    }
    diskFailure =
        Optional.of(failure)
            .filter(UncheckedIOException.class::isInstance)
            .map(Throwable::getMessage);
    return diskFailure.isPresent() && world.loop().hasPassed(Timeouts.LOST, diskFailingSinceNanos)
        ? Timeouts.LOST
        : Timeouts.LATE;
  }

  /** Empty if no patch will do. */
  private Optional<CompletableFuture<ShardStore>> patch(Replica replica, Lineage now) {
    Condition was = replica.is(Condition.DAMAGED) ? Condition.DAMAGED : Condition.STRANDED;
    return replica
        .provedStore()
        .filter(open -> open.applied() > 0)
        .flatMap(
            open ->
                was == Condition.DAMAGED
                    ? open.damage().map(region -> patch(replica.shard, open, region, now))
                    : fillGap(replica, open, now))
        .map(
            patching ->
                patching.thenApplyAsync(
                    open -> {
                      replica.patched(was);
                      return open;
                    },
                    world.loop()));
  }

  private Optional<CompletableFuture<ShardStore>> fillGap(
      Replica replica, ShardStore open, Lineage now) {
    long after = open.applied();
    return after >= now.exposureId()
        ? Optional.empty()
        : Optional.of(
            peers
                .gap(after, now, replica.hasFilledGap)
                .thenCompose(
                    gap -> {
                      if (gap.isSmall()) {
                        small.add(replica);
                        advance();
                      }
                      return patch(
                          replica.shard,
                          open,
                          Region.ofExposures(after, gap.end().exposureId()),
                          gap.end());
                    }));
  }

  private CompletableFuture<ShardStore> patch(
      int shard, ShardStore open, Region region, Lineage now) {
    LOG.info("a part of shard {} is being copied from its peers: {}", shard, region);
    return CompletableFuture.supplyAsync(() -> open.patch(region), world.background())
        .thenCompose(
            into ->
                ShardCopy.run(peers, world.background(), shard, region.through(), into)
                    .thenApplyAsync(_ -> into.commit(now), world.background())
                    .whenCompleteAsync((_, _) -> into.close(), world.background()));
  }

  private CompletableFuture<ShardStore> replace(Replica replica, Lineage now) {
    return CompletableFuture.supplyAsync(() -> store.unfinished(replica.shard), world.background())
        .thenComposeAsync(
            earlier ->
                earlier
                    .map(it -> ifStillTrue(it, now))
                    .orElseGet(() -> CompletableFuture.completedFuture(now)),
            world.loop())
        .thenComposeAsync(
            asOf -> copy(replica, asOf, store.resume(replica.shard, asOf)), world.background());
  }

  /** The position of an earlier copy, unless the log has given that history up since. */
  private CompletableFuture<Lineage> ifStillTrue(Lineage earlier, Lineage now) {
    return ledger
        .digestAsOf(earlier.exposureId())
        .thenApply(digest -> digest.equals(earlier.digest()) ? earlier : now);
  }

  private CompletableFuture<ShardStore> copy(
      Replica replica, Lineage asOf, Store.Replacement into) {
    return ShardCopy.run(peers, world.background(), replica.shard, asOf.exposureId(), into)
        .thenComposeAsync(
            _ -> shards.watch().until(replica::isAtRest, WAIT_FOR_APPEND), world.loop())
        .thenCompose(
            _ ->
                replica.isAtRest()
                    ? swap(replica, asOf, into)
                    : Futures.unavailable("it is still being appended to"))
        .whenCompleteAsync((_, _) -> into.close(), world.background());
  }

  private CompletableFuture<ShardStore> swap(
      Replica replica, Lineage asOf, Store.Replacement into) {
    Optional<ShardStore> old = replica.detach(Activity.REPLACING);
    return CompletableFuture.supplyAsync(
            () -> {
              old.ifPresent(ShardStore::close);
              return into.commit(asOf);
            },
            world.background())
        .whenCompleteAsync(
            (copied, failure) -> {
              if (failure == null) {
                LOG.info(
                    "shard {} is copied from its peers, as of exposure {}",
                    replica.shard,
                    asOf.exposureId());
                replica.replaced(copied);
              } else {
                replica.move(Activity.CLOSED);
              }
            },
            world.loop());
  }

  private void finish(Replica replica) {
    copying.remove(replica);
    small.remove(replica);
    shards.changed();
  }
}
