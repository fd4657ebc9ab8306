package skytile.store.replica;

import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import skytile.cluster.Peers;
import skytile.cluster.ReplicaCalls;
import skytile.cluster.Request;
import skytile.exposure.ExposureRecord;
import skytile.exposure.LightCurves;
import skytile.limit.MemoryShare;
import skytile.save.access.LedgerClient;
import skytile.store.shard.CurvePosition;
import skytile.store.shard.Region;
import skytile.store.shard.ShardStore;
import skytile.world.Futures;
import skytile.world.Scheduler;
import skytile.world.World;

/**
 * One check of unstamped shards against the register: each exposure's detections, over one replica
 * of every shard, must add up to its count, or at the greater {@link Depth} give its hash. This
 * node's replicas are asked first. Unproved replicas answer too, since all of a cluster's may be
 * unstamped at once.
 */
public final class RegisterAudit {
  /** Asks how many detections a shard has of each exposure in a range, both ends included. */
  public record CountVisits(int shard, long first, long last) implements Request<Counted> {}

  /** One replica's answer. */
  public record Counted(int node, int shard, boolean proved, List<Share> shares) {}

  public record Share(long exposureId, int detections) {}

  /** Asks for a page of a shard's light curves, whether or not it is proved. */
  public record InspectCurves(int shard, Region region, CurvePosition from)
      implements Request<Inspected> {}

  /** One replica's page. */
  public record Inspected(int node, boolean proved, LightCurves curves, CurvePosition next) {}

  enum Depth {
    COUNTS(4_000_000),
    /** A page of exposures may read every shard whole, so it takes only the first and the last. */
    CONTENTS(MemoryShare.rowsAt(MemoryShare.PROCESS_MIB, 2_000_000));

    final int pageDetections;

    Depth(int pageDetections) {
      this.pageDetections = pageDetections;
    }
  }

  /**
   * What the audit found.
   *
   * @param ownShards those that were counted on this node throughout
   * @param conclusive whether every other answer came from a proved replica, so that a mismatch can
   *     only be this node's
   */
  record Finding(Optional<String> mismatch, Set<Integer> ownShards, boolean conclusive) {}

  private static final int PAGE_EXPOSURES = 1000;
  private static final ReplicaCalls.Patience PATIENCE =
      new ReplicaCalls.Patience(Duration.ofSeconds(20), Duration.ofSeconds(30));

  private final int self;
  private final Scheduler loop;
  private final Executor background;
  private final Depth depth;
  private final LedgerClient ledger;
  private final ReplicaCalls replicas;
  private final List<Integer> allShards;
  private final long through;
  private final Set<Integer> ownShards;
  private final CompletableFuture<Finding> done = new CompletableFuture<>();
  private boolean conclusive = true;

  RegisterAudit(
      int self,
      World world,
      LedgerClient ledger,
      ReplicaCalls replicas,
      long through,
      Depth depth) {
    this.self = self;
    this.loop = world.loop();
    this.background = world.background();
    this.depth = depth;
    this.ledger = ledger;
    this.replicas = replicas;
    this.through = through;
    allShards = ledger.map().orElseThrow().allShards();
    ownShards = new HashSet<>(allShards);
  }

  static void serve(World world, Peers peers, Shards shards) {
    peers.handle(
        CountVisits.class,
        ask ->
            shards.inspect(
                ask.shard(),
                ask.last(),
                world.background(),
                (store, proved) ->
                    new Counted(
                        peers.self(),
                        ask.shard(),
                        proved,
                        store.visits(ask.first(), ask.last(), Integer.MAX_VALUE).stream()
                            .map(visit -> new Share(visit.exposureId(), visit.size()))
                            .toList())));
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

  CompletableFuture<Finding> run() {
    checkFrom(1);
    return done;
  }

  private void checkFrom(long first) {
    Futures.listen(
        loop,
        ledger.exposures(first, 0, PAGE_EXPOSURES),
        rows -> check(first, page(rows)),
        done::completeExceptionally);
  }

  private List<ExposureRecord> page(List<ExposureRecord> rows) {
    List<ExposureRecord> page = new ArrayList<>();
    long detections = 0;
    for (ExposureRecord row : rows) {
      if (row.id() <= through && detections < depth.pageDetections) {
        page.add(row);
        detections += row.detections();
      }
    }
    return page;
  }

  private void check(long first, List<ExposureRecord> page) {
    long last = page.isEmpty() ? through : page.getLast().id();
    if (depth == Depth.CONTENTS && first > 1 && last < through) {
      checkFrom(last + 1);
      return;
    }
    Futures.listen(
        loop,
        depth == Depth.COUNTS ? count(first, last, page) : rebuild(first, last, page),
        mismatch -> {
          if (mismatch.isPresent() || last == through) {
            done.complete(new Finding(mismatch, ownShards, conclusive));
          } else {
            checkFrom(last + 1);
          }
        },
        done::completeExceptionally);
  }

  private CompletableFuture<Optional<String>> count(
      long first, long last, List<ExposureRecord> page) {
    return Futures.all(
            allShards.stream()
                .map(shard -> ask(shard, new CountVisits(shard, first, last)))
                .toList())
        .thenApplyAsync(
            answers -> {
              DetectionCounts counts = new DetectionCounts(page);
              for (Counted answer : answers) {
                answer.shares().forEach(it -> counts.add(it.exposureId(), it.detections()));
                noteSource(answer.node(), answer.shard(), answer.proved());
              }
              return counts.mismatch();
            },
            loop);
  }

  private CompletableFuture<Optional<String>> rebuild(
      long first, long last, List<ExposureRecord> page) {
    RebuiltExposures exposures = new RebuiltExposures(page);
    CompletableFuture<Void> gathered = new CompletableFuture<>();
    gather(
        new InspectCurves(0, Region.ofExposures(first - 1, last), CurvePosition.at(0)),
        exposures,
        gathered);
    return gathered.thenApplyAsync(_ -> exposures.mismatch(), background);
  }

  /** Reads this page and all that follow it, shard by shard. */
  private void gather(InspectCurves page, RebuiltExposures into, CompletableFuture<Void> gathered) {
    Futures.listen(
        loop,
        ask(page.shard(), page)
            .thenApplyAsync(
                answer -> {
                  into.add(answer.curves());
                  return answer;
                },
                background),
        answer -> {
          noteSource(answer.node(), page.shard(), answer.proved());
          if (!answer.next().equals(CurvePosition.END)) {
            gather(new InspectCurves(page.shard(), page.region(), answer.next()), into, gathered);
          } else if (page.shard() + 1 < allShards.size()) {
            gather(
                new InspectCurves(page.shard() + 1, page.region(), CurvePosition.at(0)),
                into,
                gathered);
          } else {
            gathered.complete(null);
          }
        },
        gathered::completeExceptionally);
  }

  private <R> CompletableFuture<R> ask(int shard, Request<R> request) {
    return replicas.ask(List.of(shard), PATIENCE, _ -> request).thenApply(List::getFirst);
  }

  private void noteSource(int node, int shard, boolean proved) {
    if (node != self) {
      ownShards.remove(shard);
      conclusive &= proved;
    }
  }
}
