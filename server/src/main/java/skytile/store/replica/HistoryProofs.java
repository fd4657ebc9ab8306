package skytile.store.replica;

import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import skytile.cluster.Charter;
import skytile.cluster.Peers;
import skytile.cluster.ReplicaCalls;
import skytile.cluster.Timeouts;
import skytile.exposure.HistoryDigest;
import skytile.save.access.HistoryCheck;
import skytile.save.access.LedgerClient;
import skytile.save.ledger.Lineage;
import skytile.store.release1.Migration;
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
            digests.computeIfAbsent(store.synced(), ledger::digestAsOf),
            digest -> compare(replica, store, digest),
            _ -> loop.schedule(Timeouts.HEARTBEAT, () -> answered(replica)));
      }
    }
    if (!isMigrating && !toMigrate.isEmpty() && asking.isEmpty() && ledger.map().isPresent()) {
      isMigrating = true;
      migrate(new LinkedHashMap<>(toMigrate));
    }
  }

  private void answered(Replica replica) {
    asking.remove(replica);
    shards.changed();
  }

  private void compare(Replica replica, ShardStore store, Optional<HistoryDigest> digest) {
    if (isOpen(replica, store)) {
      Lineage stored = store.syncedLineage();
      if (digest.isEmpty() || (stored.isStamped() && !stored.digest().equals(digest))) {
        throw HistoryCheck.lost(stored.exposureId());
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
    UnprovedSurvey survey = new UnprovedSurvey(self, loop, ledger, replicas);
    Charter charter = ledger.map().orElseThrow().charter();
    Futures.listen(
        loop,
        Migration.prove(survey, charter, through, scratch, world.background()),
        mismatch -> {
          if (mismatch.isPresent()) {
            refuse(mismatch.get(), survey.unprovedPeers());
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
