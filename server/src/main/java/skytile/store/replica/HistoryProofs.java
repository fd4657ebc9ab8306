package skytile.store.replica;

import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.SortedSet;
import java.util.concurrent.CompletableFuture;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import skytile.cluster.Charter;
import skytile.cluster.ClusterMap;
import skytile.cluster.Peers;
import skytile.cluster.ReplicaCalls;
import skytile.cluster.Timeouts;
import skytile.exposure.HistoryDigest;
import skytile.save.access.HistoryCheck;
import skytile.save.access.LedgerClient;
import skytile.save.ledger.Lineage;
import skytile.sky.Healpix;
import skytile.store.Region;
import skytile.store.migration.proof.Migration;
import skytile.store.replica.Replica.Activity;
import skytile.store.shard.ShardStore;
import skytile.world.BadInput;
import skytile.world.Disk;
import skytile.world.Futures;
import skytile.world.Scheduler;
import skytile.world.World;

/**
 * Proves that each shard which is opened holds the log's history, and stops the node if it holds
 * another. A stamped shard is proved by its digest. An unstamped one is of release 1: the {@link
 * Migration} proves it, and its next flush stamps it.
 *
 * <p>A proof outlasts its epoch. A shard is proved only within what this node knows to be decided,
 * and {@link HistoryCheck} confirms that in each new epoch. The control thread owns this.
 */
final class HistoryProofs {
  /** A store as it was opened, and the log's lineage at that position. */
  private record Claim(ShardStore store, Lineage inLog) {}

  /** The log's digest at a store's position, and an object that is not of the store's shard. */
  private record Evidence(Optional<HistoryDigest> digest, OptionalLong stray) {}

  private static final int TILES_SAMPLED = 16;
  private static final Logger LOG = LoggerFactory.getLogger(HistoryProofs.class);

  private final int self;
  private final World world;
  private final Scheduler loop;
  private final LedgerClient ledger;
  private final ReplicaCalls replicas;
  private final Shards shards;
  private final Disk scratch;
  private final Set<Replica> asking = new HashSet<>();
  private final Map<Replica, Claim> toMigrate = new LinkedHashMap<>();
  private boolean isMigrating;

  private final Suspects search = new Suspects();

  HistoryProofs(
      Peers peers,
      World world,
      LedgerClient ledger,
      ReplicaCalls replicas,
      Shards shards,
      Disk scratch) {
    this.self = peers.self();
    this.world = world;
    this.loop = world.loop();
    this.ledger = ledger;
    this.replicas = replicas;
    this.shards = shards;
    this.scratch = scratch;
  }

  /** Starts whatever can be started. */
  void advance() {
    if (!ledger.decided().isKnown()) {
      return;
    }
    toMigrate.entrySet().removeIf(entry -> !isOpen(entry.getKey(), entry.getValue().store()));
    Map<Long, CompletableFuture<Optional<HistoryDigest>>> digests = new HashMap<>();
    for (Replica replica : shards.all()) {
      if (replica.store().isPresent()
          && replica.provedStore().isEmpty()
          && !toMigrate.containsKey(replica)
          && !asking.contains(replica)) {
        ShardStore store = replica.store().orElseThrow();
        if (store.synced() > ledger.decided().last()) {
          throw HistoryCheck.lost(store.synced());
        }
        if (store.synced() > shards.keeper().through()) {
          continue; // it is not served before the register has its exposures
        }
        asking.add(replica);
        Futures.listen(
            loop,
            digests
                .computeIfAbsent(store.synced(), ledger::digestAsOf)
                .thenCombine(strayObject(replica.shard, store), Evidence::new),
            evidence -> compare(replica, store, evidence),
            _ -> loop.schedule(Timeouts.HEARTBEAT, () -> answered(replica)));
      }
    }
    if (!isMigrating && !toMigrate.isEmpty() && asking.isEmpty() && ledger.map().isPresent()) {
      isMigrating = true;
      migrate(new LinkedHashMap<>(toMigrate));
    }
  }

  /**
   * A digest survives a restore into other shards, so it does not show how they were cut. Tiles are
   * scattered, so one object of each of a few does. A failed read is no evidence.
   */
  private CompletableFuture<OptionalLong> strayObject(int shard, ShardStore store) {
    Optional<Charter> charter = ledger.map().map(ClusterMap::charter);
    return CompletableFuture.supplyAsync(
            () -> charter.isEmpty() ? OptionalLong.empty() : findStray(charter.get(), shard, store),
            world.workers())
        .exceptionally(_ -> OptionalLong.empty());
  }

  private static OptionalLong findStray(Charter charter, int shard, ShardStore store) {
    long from = 0;
    for (int tile = 0; tile < TILES_SAMPLED && from < Region.VISITS; tile++) {
      long[] first = store.anchors(new long[] {from, Region.VISITS}, 1);
      if (first.length == 0) {
        break;
      }
      if (charter.shardOf(first[0]) != shard) {
        return OptionalLong.of(first[0]);
      }
      from = Healpix.firstId(charter.tileOrder(), charter.tileOf(first[0]) + 1);
    }
    return OptionalLong.empty();
  }

  private void answered(Replica replica) {
    asking.remove(replica);
    shards.changed();
  }

  private void compare(Replica replica, ShardStore store, Evidence evidence) {
    Optional<HistoryDigest> digest = evidence.digest();
    if (isOpen(replica, store)) {
      Lineage stored = store.syncedLineage();
      if (digest.isEmpty() || (stored.isStamped() && !stored.digest().equals(digest))) {
        throw HistoryCheck.lost(stored.exposureId());
      }
      if (evidence.stray().isPresent()) {
        refuse(
            "shard %s holds object %s, as under another tile order or number of shards"
                .formatted(replica.shard, evidence.stray().getAsLong()),
            Set.of());
      }
      Claim claim = new Claim(store, Lineage.of(stored.exposureId(), digest.get()));
      if (stored.isStamped()) {
        accept(replica, claim);
      } else {
        toMigrate.put(replica, claim);
      }
    }
    answered(replica);
  }

  private void migrate(Map<Replica, Claim> claims) {
    long through =
        claims.values().stream().mapToLong(it -> it.inLog().exposureId()).max().orElseThrow();
    LOG.info(
        "{} shards of release 1 serve nothing until exposures up to {} have been decided again",
        claims.size(),
        through);
    UnprovedSurvey survey = new UnprovedSurvey(self, search.shunned(), loop, ledger, replicas);
    Charter charter = ledger.map().orElseThrow().charter();
    Futures.listen(
        loop,
        Migration.prove(survey, charter, through, scratch, world.background()),
        mismatch -> {
          if (mismatch.isPresent()) {
            SortedSet<Integer> suspects = survey.unprovedPeers();
            refuse(mismatch.get(), suspects);
            search.mismatchAmong(suspects);
          } else {
            claims.keySet().removeIf(replica -> !survey.wasOwn(replica.shard));
            claims.forEach(this::pass);
          }
          rest();
        },
        failure -> {
          LOG.warn("the shards of release 1 cannot be proved yet: {}", failure.getMessage());
          rest();
        });
  }

  private void pass(Replica replica, Claim claim) {
    if (isOpen(replica, claim.store())) {
      toMigrate.remove(replica);
      accept(replica, claim);
      shards.changed();
    }
  }

  private static void refuse(String mismatch, Set<Integer> suspects) {
    String problem =
        "%s, so some shards hold another history. If they are this node's, move its 'shards' folder away, and it will copy them from its peers."
            .formatted(mismatch);
    if (suspects.isEmpty()) {
      throw new BadInput(problem);
    }
    LOG.error(
        "the shards of release 1 serve nothing: {} They may be on nodes {}.", problem, suspects);
  }

  private void rest() {
    loop.schedule(
        Timeouts.LATE,
        () -> {
          isMigrating = false;
          advance();
        });
  }

  /** An append that is under way, or that came first, brings a digest of its own. */
  private static void accept(Replica replica, Claim claim) {
    if (replica.is(Activity.IDLE) && replica.applied() == claim.inLog().exposureId()) {
      claim.store().append(List.of(), claim.inLog());
    }
    replica.proved();
  }

  private static boolean isOpen(Replica replica, ShardStore store) {
    return replica.store().equals(Optional.of(store));
  }
}
