package skytile.store.replica;

import it.unimi.dsi.fastutil.HashCommon;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import skytile.cluster.ClusterMap;
import skytile.cluster.Peers;
import skytile.cluster.Request;
import skytile.exposure.DetectionCodec;
import skytile.exposure.Extras;
import skytile.exposure.LightCurves;
import skytile.store.shard.CurvePosition;
import skytile.store.shard.Region;
import skytile.store.shard.ShardStore;
import skytile.wire.Checksum;
import skytile.world.Futures;
import skytile.world.Scheduler;
import skytile.world.World;

/**
 * Holds an unstamped shard's light curves against those of its other replicas, since counts cannot
 * tell two exposures with one id and size apart. Each replica gives a sum over its detections,
 * which does not depend on where its pages end.
 */
public final class ReplicaComparison {
  /** Asks for the sum over one page of a shard's light curves, as of an exposure. */
  public record SumCurves(int shard, long asOf, CurvePosition from) implements Request<Summed> {}

  /**
   * The sum up to a place, and whether the replica is proved.
   *
   * @param awaitsCopy it has nothing to compare, and may be waiting for the asker's replica
   */
  public record Summed(boolean proved, long sum, CurvePosition next, boolean awaitsCopy) {}

  /**
   * How this node's replica stands to the others.
   *
   * @param differing a node whose replica has other content
   * @param proved whether those that it was held against are known to be right
   */
  record Verdict(Optional<Integer> differing, boolean proved) {}

  private record Answer(int node, Summed total) {}

  private static final Duration PATIENCE = Duration.ofSeconds(30);

  private final Scheduler loop;
  private final Peers peers;

  ReplicaComparison(Scheduler loop, Peers peers) {
    this.loop = loop;
    this.peers = peers;
  }

  static void serve(World world, Peers peers, Shards shards) {
    peers.handleOnLoop(
        SumCurves.class,
        ask ->
            shards.awaitsCopy(ask.shard(), ask.asOf())
                ? CompletableFuture.completedFuture(new Summed(false, 0, CurvePosition.END, true))
                : shards.inspect(
                    ask.shard(),
                    ask.asOf(),
                    world.background(),
                    (store, proved) -> sum(store, ask, proved)));
  }

  private static Summed sum(ShardStore store, SumCurves ask, boolean proved) {
    ShardStore.Page page =
        store.page(Region.ofExposures(0, ask.asOf()), ask.from(), Integer.MAX_VALUE);
    return new Summed(proved, sum(page.curves()), page.next(), false);
  }

  private static long sum(LightCurves curves) {
    long sum = 0;
    Extras extras = curves.extras();
    for (int object = 0; object < curves.objectIds().length; object++) {
      DetectionCodec.Reader record = curves.reader(object);
      for (int row = curves.firstRow(object); record.next(); row++) {
        int check = Checksum.of(curves.bytes(), record.start(), record.end() - record.start());
        check ^= Checksum.of(extras.bytes(), extras.start(row), extras.length(row)); // 0 for none
        sum += HashCommon.murmurHash3(HashCommon.murmurHash3(curves.objectIds()[object]) + check);
      }
    }
    return sum;
  }

  /**
   * Holds this node's replica against a proved one, or else against all that answer. Without a
   * proved one it fails unless a majority of the replicas answers.
   */
  CompletableFuture<Verdict> compare(ClusterMap map, int shard, long asOf) {
    List<Integer> others =
        map.replicas().get(shard).stream().filter(node -> node != peers.self()).toList();
    if (others.isEmpty()) {
      return CompletableFuture.completedFuture(new Verdict(Optional.empty(), false));
    }
    return Futures.all(others.stream().map(node -> ifItAnswers(node, shard, asOf)).toList())
        .thenCompose(
            heard -> {
              List<Answer> answers = heard.stream().flatMap(Optional::stream).toList();
              List<Answer> proved = answers.stream().filter(it -> it.total().proved()).toList();
              if (proved.isEmpty() && 2 * answers.size() < others.size()) {
                return Futures.unavailable("too few replicas of shard " + shard + " answer");
              }
              return total(peers.self(), shard, asOf)
                  .thenApply(
                      own ->
                          new Verdict(
                              differing(own, proved.isEmpty() ? answers : proved),
                              !proved.isEmpty()));
            });
  }

  private static Optional<Integer> differing(Summed own, List<Answer> others) {
    return others.stream()
        .filter(it -> !it.total().awaitsCopy() && it.total().sum() != own.sum())
        .map(Answer::node)
        .findFirst();
  }

  private CompletableFuture<Optional<Answer>> ifItAnswers(int node, int shard, long asOf) {
    return total(node, shard, asOf)
        .thenApply(total -> Optional.of(new Answer(node, total)))
        .exceptionally(_ -> Optional.empty());
  }

  private CompletableFuture<Summed> total(int node, int shard, long asOf) {
    CompletableFuture<Summed> total = new CompletableFuture<>();
    addPages(node, shard, asOf, new Summed(true, 0, CurvePosition.at(0), false), total);
    return total;
  }

  private void addPages(
      int node, int shard, long asOf, Summed before, CompletableFuture<Summed> total) {
    if (before.next().equals(CurvePosition.END)) {
      total.complete(before);
      return;
    }
    Futures.listen(
        loop,
        peers.call(node, new SumCurves(shard, asOf, before.next()), PATIENCE),
        page ->
            addPages(
                node,
                shard,
                asOf,
                new Summed(
                    before.proved() && page.proved(),
                    before.sum() + page.sum(),
                    page.next(),
                    page.awaitsCopy()),
                total),
        total::completeExceptionally);
  }
}
