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
import java.util.function.Consumer;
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
import skytile.store.replica.RegisterAudit.Depth;
import skytile.store.replica.Replica.Activity;
import skytile.store.shard.ShardStore;
import skytile.world.BadInput;
import skytile.world.Futures;
import skytile.world.Scheduler;
import skytile.world.World;

/**
 * Proves that each shard which is opened holds the log's history, and stops the node if it holds
 * another. A stamped shard is proved by its digest. An unstamped one is proved by format 1's
 * lineage file or else by a {@link RegisterAudit} and a {@link ReplicaComparison}, and its next
 * flush stamps it. Where no replica is proved, the audit goes on to the exposures' hashes.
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
  private final World world;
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
      World world,
      LedgerClient ledger,
      ReplicaCalls replicas,
      Shards shards,
      StoredHistory confirmed) {
    this.self = peers.self();
    this.comparison = new ReplicaComparison(world.loop(), peers);
    this.world = world;
    this.loop = world.loop();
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
      auditing = true;
      audit(
          new LinkedHashMap<>(toAudit),
          Depth.COUNTS,
          counted -> compareEach(new ArrayDeque<>(counted.entrySet()), new LinkedHashMap<>()));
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

  /** Hands on the claims that passed, unless the audit could not be finished. */
  private void audit(Map<Replica, Claim> claims, Depth depth, Consumer<Map<Replica, Claim>> next) {
    long through =
        claims.values().stream().mapToLong(it -> it.inLog().exposureId()).max().orElseThrow();
    Futures.listen(
        loop,
        new RegisterAudit(self, world, ledger, replicas, through, depth).run(),
        finding -> {
          finding.mismatch().ifPresent(mismatch -> refuse(mismatch, finding.conclusive()));
          claims
              .keySet()
              .removeIf(
                  it -> finding.mismatch().isPresent() || !finding.ownShards().contains(it.shard));
          next.accept(claims);
        },
        failure -> {
          postpone(failure);
          rest();
        });
  }

  /**
   * One shard at a time, since each is read whole on all of its replicas.
   *
   * @param unvouched gathers those that no proved replica speaks for, and none against
   */
  private void compareEach(
      Queue<Map.Entry<Replica, Claim>> counted, Map<Replica, Claim> unvouched) {
    if (counted.isEmpty()) {
      auditContents(unvouched);
      return;
    }
    Replica replica = counted.element().getKey();
    Claim claim = counted.remove().getValue();
    Futures.listen(
        loop,
        comparison.compare(ledger.map().orElseThrow(), replica.shard, claim.inLog().exposureId()),
        verdict -> {
          if (verdict.differing().isEmpty() && !verdict.proved()) {
            unvouched.put(replica, claim);
          } else {
            judge(replica, claim, verdict);
          }
          compareEach(counted, unvouched);
        },
        failure -> {
          postpone(failure);
          compareEach(counted, unvouched);
        });
  }

  private void auditContents(Map<Replica, Claim> claims) {
    if (claims.isEmpty()) {
      rest();
      return;
    }
    LOG.info("{} unstamped shards are being held against the exposures' hashes", claims.size());
    audit(
        claims,
        Depth.CONTENTS,
        passed -> {
          passed.forEach(this::pass);
          rest();
        });
  }

  private void judge(Replica replica, Claim claim, ReplicaComparison.Verdict verdict) {
    if (verdict.differing().isEmpty()) {
      pass(replica, claim);
    } else if (isOpen(replica, claim.store())) {
      refuse(
          "node %s has other detections in shard %s, of the exposures up to %s"
              .formatted(verdict.differing().get(), replica.shard, claim.inLog().exposureId()),
          verdict.proved());
    }
  }

  private void pass(Replica replica, Claim claim) {
    if (isOpen(replica, claim.store())) {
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
