package skytile.store.replica;

import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import skytile.cluster.Timeouts;
import skytile.save.access.LedgerClient;
import skytile.save.ledger.Lineage;
import skytile.store.Region;
import skytile.store.replica.Replica.Activity;
import skytile.store.replica.Replica.Condition;
import skytile.store.shard.Consignment;
import skytile.store.shard.ShardStore;
import skytile.store.shard.Store;
import skytile.world.Futures;
import skytile.world.Unavailable;
import skytile.world.World;

/**
 * Mends a replica that is damaged, or behind the log's trim, from its peers. It copies only the
 * damaged run, or the exposures that are missing. Replicas that miss the same exposures are asked
 * for and committed together. One that is unproved or damaged in another way is copied whole.
 *
 * <p>The old files stay until the copy is synced, since they may hold the last good bytes of
 * something. Meanwhile the replica reports nothing as synced, so the log keeps all that follows.
 */
final class Repairs {
  private static final Logger LOG = LoggerFactory.getLogger(Repairs.class);

  /** Shards are shared out among the copies that may run, but each asks for at least so many. */
  private static final int FEWEST_SHARDS = 64;

  private static final Duration WAIT_FOR_APPEND = Duration.ofMinutes(1);

  /**
   * Once so many more copies have failed than have ended well, shards come as pages for a while.
   * Those shrink to fit a link on which an offer or a read always comes too late, and need no one
   * node.
   */
  private static final int FAILURES_BEFORE_PAGES = 12;

  private final World world;
  private final LedgerClient ledger;
  private final ShardCopy.Source peers;
  private final Store store;
  private final Shards shards;
  private final Set<Replica> copying = new HashSet<>();

  /**
   * The shards that a mirror has tried in this round. It serves only what all of them hold, so none
   * is copied again while another awaits its turn.
   */
  private final Set<Replica> hadTurn = new HashSet<>();

  private int copies;
  private int failures;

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
    while (ledger.decided().isKnown() && copies < peers.copiesAtOnce()) {
      List<Replica> waiting =
          shards.all().stream()
              .filter(replica -> replica.needsCopy() && !isCopying(replica) && replica.isAtRest())
              .sorted(Comparator.comparing(replica -> replica.shard <= lastShard))
              .toList();
      if (copies == 0 && hadTurn.containsAll(waiting)) {
        hadTurn.clear();
      }
      List<Replica> due = waiting.stream().filter(it -> !hadTurn.contains(it)).toList();
      if (due.isEmpty()) {
        return;
      }
      repair(batchOf(due));
    }
  }

  /** The first, and later ones that have stopped at the same exposure. */
  private List<Replica> batchOf(List<Replica> waiting) {
    Replica first = waiting.getFirst();
    return !hasGap(first)
        ? List.of(first)
        : waiting.stream()
            .filter(it -> it.shard >= first.shard && hasGap(it) && it.applied() == first.applied())
            .limit(
                Math.max(
                    FEWEST_SHARDS, Math.ceilDiv(waiting.size(), peers.copiesAtOnce() - copies)))
            .toList();
  }

  private boolean hasGap(Replica replica) {
    return replica.is(Condition.STRANDED)
        && replica.provedStore().filter(it -> it.applied() < ledger.decided().last()).isPresent();
  }

  Optional<String> diskFailure() {
    return diskFailure.filter(_ -> !copying.isEmpty());
  }

  boolean isCopying(Replica replica) {
    return copying.contains(replica);
  }

  private void repair(List<Replica> wanted) {
    List<Replica> batch = new ArrayList<>(wanted);
    Replica replica = batch.getFirst();
    copying.addAll(batch);
    copies++;
    lastShard = replica.shard;
    Lineage now = ledger.decided().lineage();
    boolean isGap = hasGap(replica);
    Futures.listen(
        world.loop(),
        shards
            .keeper()
            .persist(now.exposureId())
            .thenComposeAsync(_ -> isGap ? fillGap(batch, now) : mend(replica, now), world.loop()),
        _ -> {
          failures = Math.max(0, failures - 1);
          diskFailure = Optional.empty();
          finish(batch);
        },
        failure -> {
          LOG.warn(
              "copying shard {} failed, and will be tried again: {}",
              replica.shard,
              failure.toString());
          // A wait for this node's own register says nothing about the link.
          if (failure instanceof Unavailable && shards.keeper().through() >= now.exposureId()) {
            failures = Math.min(failures + 1, FAILURES_BEFORE_PAGES + 2);
          }
          keepOnly(batch, List.of(replica.shard));
          world.loop().schedule(pauseAfter(failure), () -> finish(batch));
        });
  }

  /** Each try fetches bytes, which a disk that stays full only throws away. */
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

  /** Leaves the batch's other replicas to other copies. */
  private void keepOnly(List<Replica> batch, List<Integer> kept) {
    Set<Integer> numbers = Set.copyOf(kept);
    batch.removeIf(replica -> !numbers.contains(replica.shard) && copying.remove(replica));
    advance();
  }

  private CompletableFuture<Void> fillGap(List<Replica> batch, Lineage now) {
    Replica first = batch.getFirst();
    long after = first.applied();
    return after == 0
        ? extend(batch, 0, now)
        : peers
            .gapEnd(after, now, first.hasFilledGap)
            .thenComposeAsync(end -> extend(batch, after, end), world.loop());
  }

  private CompletableFuture<Void> extend(List<Replica> batch, long after, Lineage end) {
    var wanted =
        new ShardRuns.OfferRuns(
            batch.stream().map(it -> it.shard).toList(), after, end.exposureId());
    return ask(wanted)
        .thenComposeAsync(
            answer -> {
              ShardRuns.Offered offered = answer.orElseGet(() -> RunCopy.asPages(wanted));
              keepOnly(batch, offered.offer().shards());
              return answer.isEmpty() && after == 0
                  ? replaceByPages(batch.getFirst(), end)
                  : extend(batch, offered, end);
            },
            world.loop());
  }

  private CompletableFuture<Void> extend(
      List<Replica> batch, ShardRuns.Offered offered, Lineage end) {
    Map<Integer, ShardStore> open = new HashMap<>();
    batch.forEach(replica -> open.put(replica.shard, replica.provedStore().orElseThrow()));
    return deliver(
            offered,
            end,
            open,
            into -> CompletableFuture.runAsync(into::commit, world.background()))
        .thenRunAsync(
            () -> {
              LOG.info(
                  "each of the shards {} is copied from its peers, from exposure {} to {}",
                  offered.offer().shards(),
                  offered.offer().after(),
                  end.exposureId());
              batch.forEach(replica -> replica.patched(Condition.STRANDED));
            },
            world.loop());
  }

  private CompletableFuture<Optional<ShardRuns.Offered>> ask(ShardRuns.OfferRuns wanted) {
    return failures < FAILURES_BEFORE_PAGES
        ? RunCopy.ask(peers, wanted)
        : CompletableFuture.completedFuture(Optional.empty());
  }

  private CompletableFuture<Void> deliver(
      ShardRuns.Offered offered,
      Lineage end,
      Map<Integer, ShardStore> open,
      Function<Consignment, CompletableFuture<Void>> commit) {
    return CompletableFuture.supplyAsync(
            () -> store.receive(offered.offer(), end, open), world.background())
        .thenCompose(
            into ->
                RunCopy.run(peers, world.background(), offered, into)
                    .thenCompose(_ -> commit.apply(into))
                    .whenCompleteAsync((_, _) -> into.close(), world.background()));
  }

  private CompletableFuture<Void> mend(Replica replica, Lineage now) {
    return replica
        .provedStore()
        .filter(_ -> replica.is(Condition.DAMAGED))
        .flatMap(open -> open.damage().map(region -> patch(replica.shard, open, region, now)))
        .map(
            patching ->
                patching.thenRunAsync(() -> replica.patched(Condition.DAMAGED), world.loop()))
        .orElseGet(() -> replace(replica, now));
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

  private CompletableFuture<Void> replace(Replica replica, Lineage now) {
    return ask(new ShardRuns.OfferRuns(List.of(replica.shard), 0, now.exposureId()))
        .thenCompose(
            answer ->
                answer
                    .map(
                        offered ->
                            deliver(
                                offered,
                                now,
                                Map.of(),
                                into -> swapAtRest(replica, now, () -> into.commit().getFirst())))
                    .orElseGet(() -> replaceByPages(replica, now)));
  }

  /** It resumes only as of the position at which it began. */
  private CompletableFuture<Void> replaceByPages(Replica replica, Lineage now) {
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

  private CompletableFuture<Void> copy(Replica replica, Lineage asOf, Store.Replacement into) {
    return ShardCopy.run(peers, world.background(), replica.shard, asOf.exposureId(), into)
        .thenCompose(_ -> swapAtRest(replica, asOf, () -> into.commit(asOf)))
        .whenCompleteAsync((_, _) -> into.close(), world.background());
  }

  private CompletableFuture<Void> swapAtRest(
      Replica replica, Lineage asOf, Supplier<ShardStore> commit) {
    return Futures.on(
            world.loop(),
            () ->
                shards
                    .watch()
                    .until(replica::isAtRest, WAIT_FOR_APPEND)
                    .thenCompose(
                        _ ->
                            replica.isAtRest()
                                ? swap(replica, asOf, commit)
                                : Futures.unavailable("it is still being appended to")))
        .thenAccept(_ -> {});
  }

  private CompletableFuture<ShardStore> swap(
      Replica replica, Lineage asOf, Supplier<ShardStore> commit) {
    Optional<ShardStore> old = replica.detach(Activity.REPLACING);
    return CompletableFuture.supplyAsync(
            () -> {
              old.ifPresent(ShardStore::close);
              return commit.get();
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

  private void finish(List<Replica> batch) {
    batch.forEach(copying::remove);
    if (ledger.mayTrail()) {
      hadTurn.addAll(batch);
    }
    copies--;
    shards.changed();
  }
}
