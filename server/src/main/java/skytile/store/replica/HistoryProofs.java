package skytile.store.replica;

import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import skytile.cluster.Peers;
import skytile.cluster.ReplicaCalls;
import skytile.cluster.Timeouts;
import skytile.exposure.HistoryDigest;
import skytile.save.access.HistoryCheck;
import skytile.save.access.LedgerClient;
import skytile.save.ledger.Lineage;
import skytile.save.ledger.StoredHistory;
import skytile.store.replica.Replica.Activity;
import skytile.store.shard.ShardStore;
import skytile.world.BadInput;
import skytile.world.Futures;
import skytile.world.Scheduler;

/**
 * Proves that each shard which is opened holds the log's history, and stops the node if it holds
 * another. A stamped shard is proved by its digest. An unstamped one is proved by format 1's
 * lineage file or else by a {@link RegisterAudit} and a {@link ReplicaComparison}, and its next
 * flush stamps it.
 *
 * <p>A proof outlasts its epoch. A shard is proved only within what this node knows to be decided,
 * and {@link HistoryCheck} confirms that in each new epoch. The control thread owns this.
 */
final class HistoryProofs {
  /** A store as it was opened, and the log's lineage at that position. */
  private record Claim(ShardStore store, Lineage inLog) {}

  private static final Logger LOG = LoggerFactory.getLogger(HistoryProofs.class);

  private final int self;
  private final ReplicaComparison comparison;
  private final Scheduler loop;
  private final LedgerClient ledger;
  private final ReplicaCalls replicas;
  private final Shards shards;
  private final StoredHistory confirmed;
  private final Set<Replica> asking = new HashSet<>();
  private final Map<Replica, Claim> toAudit = new LinkedHashMap<>();
  private boolean auditing;

  /**
   * Prepares to prove.
   *
   * @param confirmed what the leader confirms before this node knows anything to be decided
   */
  HistoryProofs(
      Peers peers,
      Scheduler loop,
      LedgerClient ledger,
      ReplicaCalls replicas,
      Shards shards,
      StoredHistory confirmed) {
    this.self = peers.self();
    this.comparison = new ReplicaComparison(loop, peers);
    this.loop = loop;
    this.ledger = ledger;
    this.replicas = replicas;
    this.shards = shards;
    this.confirmed = confirmed;
  }

  /** Starts whatever can be started. */
  void advance() {
    if (!ledger.decided().isKnown()) {
      return;
    }
    toAudit.entrySet().removeIf(entry -> !isOpen(entry.getKey(), entry.getValue().store()));
    Map<Long, CompletableFuture<Optional<HistoryDigest>>> digests = new HashMap<>();
    for (Replica replica : shards.all()) {
      if (replica.store().isPresent()
          && replica.provedStore().isEmpty()
          && !toAudit.containsKey(replica)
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
    if (!auditing && !toAudit.isEmpty() && asking.isEmpty() && ledger.map().isPresent()) {
      audit(new LinkedHashMap<>(toAudit));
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
      if (stored.isStamped() || confirmed.vouchesFor(stored.exposureId())) {
        accept(replica, claim);
      } else {
        toAudit.put(replica, claim);
      }
    }
    answered(replica);
  }

  private void audit(Map<Replica, Claim> claims) {
    auditing = true;
    long through =
        claims.values().stream().mapToLong(it -> it.inLog().exposureId()).max().orElseThrow();
    Futures.listen(
        loop,
        new RegisterAudit(self, loop, ledger, replicas, through).run(),
        finding -> {
          Queue<Map.Entry<Replica, Claim>> counted = new ArrayDeque<>();
          if (finding.mismatch().isPresent()) {
            refuse(finding.mismatch().get(), finding.conclusive());
          } else {
            claims.entrySet().stream()
                .filter(it -> finding.ownShards().contains(it.getKey().shard))
                .forEach(counted::add);
          }
          compareEach(counted);
        },
        failure -> {
          postpone(failure);
          rest();
        });
  }

  /** One shard at a time, since each is read whole on all of its replicas. */
  private void compareEach(Queue<Map.Entry<Replica, Claim>> counted) {
    if (counted.isEmpty()) {
      rest();
      return;
    }
    Replica replica = counted.element().getKey();
    Claim claim = counted.remove().getValue();
    Futures.listen(
        loop,
        comparison.compare(ledger.map().orElseThrow(), replica.shard, claim.inLog().exposureId()),
        difference -> {
          if (isOpen(replica, claim.store())) {
            judge(replica, claim, difference);
          }
          compareEach(counted);
        },
        failure -> {
          postpone(failure);
          compareEach(counted);
        });
  }

  private void judge(
      Replica replica, Claim claim, Optional<ReplicaComparison.Difference> difference) {
    if (difference.isPresent()) {
      refuse(
          "node %s has other detections in shard %s, of the exposures up to %s"
              .formatted(difference.get().node(), replica.shard, claim.inLog().exposureId()),
          difference.get().proved());
    } else {
      toAudit.remove(replica);
      accept(replica, claim);
      shards.changed();
    }
  }

  private static void refuse(String mismatch, boolean surelyOwn) {
    String problem =
        "%s, so some shards hold another history. If they are this node's, move its 'shards' folder away, and it will copy them from its peers."
            .formatted(mismatch);
    if (surelyOwn) {
      throw new BadInput(problem);
    }
    LOG.error("unstamped shards serve nothing: {}", problem);
  }

  private static void postpone(Throwable failure) {
    LOG.warn("unstamped shards cannot be checked yet: {}", failure.getMessage());
  }

  private void rest() {
    loop.schedule(
        Timeouts.LATE,
        () -> {
          auditing = false;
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
