package skytile.store.replica;

import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import skytile.cluster.Peers;
import skytile.cluster.ReplicaCalls;
import skytile.cluster.Request;
import skytile.exposure.ExposureRecord;
import skytile.exposure.LightCurves;
import skytile.save.access.LedgerClient;
import skytile.store.CurvePosition;
import skytile.store.Region;
import skytile.store.migration.proof.Migration;
import skytile.store.shard.ShardStore;
import skytile.world.Futures;
import skytile.world.Scheduler;
import skytile.world.World;

/**
 * The cluster's survey, for one {@link Migration}. This node's replicas are asked first. Unproved
 * replicas answer too, since all of a cluster's may be of release 1 at once.
 */
public final class UnprovedSurvey implements Migration.Survey {
  /** Asks for a page of a shard's light curves, whether or not it is proved. */
  public record InspectCurves(int shard, Region region, CurvePosition from)
      implements Request<Inspected> {}

  /** One replica's page. */
  public record Inspected(int node, boolean proved, LightCurves curves, CurvePosition next) {}

  private static final int PAGE_EXPOSURES = 1000;
  private static final ReplicaCalls.Patience PATIENCE =
      new ReplicaCalls.Patience(Duration.ofSeconds(20), Duration.ofSeconds(30));

  private final int self;
  private final Set<Integer> shunned;
  private final Scheduler loop;
  private final LedgerClient ledger;
  private final ReplicaCalls replicas;

  // The control thread owns these.
  private final Set<Integer> readElsewhere = new HashSet<>();
  private final SortedSet<Integer> unprovedPeers = new TreeSet<>();

  /** A shunned peer is read only for what no other gives. */
  UnprovedSurvey(
      int self, Set<Integer> shunned, Scheduler loop, LedgerClient ledger, ReplicaCalls replicas) {
    this.self = self;
    this.shunned = shunned;
    this.loop = loop;
    this.ledger = ledger;
    this.replicas = replicas;
  }

  static void serve(World world, Peers peers, Shards shards) {
    peers.handle(
        InspectCurves.class,
        ask ->
            shards.inspect(
                ask.shard(),
                ask.region().through(),
                world.background(),
                (store, proved) -> {
                  ShardStore.Page page = store.page(ask.region(), ask.from(), Integer.MAX_VALUE);
                  return new Inspected(peers.self(), proved, page.curves(), page.next());
                }));
  }

  @Override
  public CompletableFuture<List<ExposureRecord>> exposuresAfter(long id) {
    return Futures.on(loop, () -> ledger.exposures(id + 1, 0, PAGE_EXPOSURES));
  }

  @Override
  public CompletableFuture<ShardStore.Page> page(int shard, Region region, CurvePosition from) {
    InspectCurves request = new InspectCurves(shard, region, from);
    return Futures.on(loop, () -> replicas.askWhoeverHas(shard, shunned, PATIENCE, request))
        .thenApplyAsync(answer -> take(shard, answer), loop);
  }

  private ShardStore.Page take(int shard, Inspected answer) {
    if (answer.node() != self) {
      readElsewhere.add(shard);
      if (!answer.proved()) {
        unprovedPeers.add(answer.node());
      }
    }
    return new ShardStore.Page(answer.curves(), answer.next());
  }

  /** Whether all of a shard came from this node's replica, so that a finding speaks of that one. */
  boolean wasOwn(int shard) {
    return !readElsewhere.contains(shard);
  }

  /** The other nodes that a mismatch may have come from. */
  SortedSet<Integer> unprovedPeers() {
    return unprovedPeers;
  }
}
