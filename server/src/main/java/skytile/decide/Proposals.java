package skytile.decide;

import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.IntStream;
import skytile.association.Association;
import skytile.association.KnownObjects;
import skytile.association.SearchArea;
import skytile.cluster.ByShard;
import skytile.cluster.Charter;
import skytile.cluster.ReplicaCalls;
import skytile.cluster.ReplicaCalls.Patience;
import skytile.exposure.Decision;
import skytile.exposure.Exposure;
import skytile.limit.BulkWork;
import skytile.match.Barrier;
import skytile.match.NearbyObjects;
import skytile.store.replica.AnchorService.Patches;
import skytile.store.replica.AnchorService.Propose;
import skytile.world.World;

/** Asks the tiles which objects they propose for a batch of exposures, and applies the rule. */
public final class Proposals {
  private final World world;
  private final FieldIndex index;
  private final ReplicaCalls replicas;
  private final int memoryMib;

  /** The shards of the last request for objects that failed, until they answer again. */
  private volatile List<Integer> unanswered = List.of();

  public Proposals(World world, ReplicaCalls replicas, FieldIndex index, int memoryMib) {
    this.index = index;
    this.memoryMib = memoryMib;
    this.world = world;
    this.replicas = replicas;
  }

  /**
   * The tiles answer as of the last commit. Only the rule itself waits for the pending rulings.
   *
   * @param recipes one for each exposure
   */
  CompletableFuture<Ruling> rule(
      Charter charter, Precedents past, List<Exposure> exposures, List<Integer> recipes) {
    return decide(charter, past, exposures, recipes)
        .thenApply(decisions -> new Ruling(exposures, decisions));
  }

  private CompletableFuture<List<Decision>> decide(
      Charter charter, Precedents past, List<Exposure> exposures, List<Integer> recipes) {
    long asOf = past.committed();
    Optional<ReadyField> ready = index.after(asOf).filter(_ -> past.pending().isEmpty());
    return BulkWork.decide(
        exposures.stream().mapToLong(Exposure::size).sum(),
        world.workers(),
        () -> {
          List<Association> prepared =
              IntStream.range(0, exposures.size())
                  .mapToObj(
                      at ->
                          Association.prepare(
                              exposures.get(at), charter.matchRadiusArcsec(), recipes.get(at)))
                  .toList();
          return ready
              .filter(field -> prepared.size() == 1 && field.serves(prepared.getFirst()))
              .map(
                  field ->
                      CompletableFuture.completedFuture(
                          List.of(prepared.getFirst().decide(field.objects()))))
              .orElseGet(() -> decide(charter, new ExposureBatch(charter, prepared), past));
        });
  }

  private CompletableFuture<List<Decision>> decide(
      Charter charter, ExposureBatch batch, Precedents past) {
    long asOf = past.committed();
    CompletableFuture<KnownObjects> added = CompletableFuture.completedFuture(KnownObjects.NONE);
    for (CompletableFuture<Ruling> pending : past.pending()) {
      added =
          added.thenCombineAsync(
              pending, (sum, ruling) -> sum.plus(batch.within(ruling.added())), world.workers());
    }
    return new NearbyObjects(
            charter,
            batch::thinned,
            world.workers(),
            (patches, limit) ->
                propose(
                    List.copyOf(patches.keySet()), patches::get, asOf, limit, batch.detections()),
            NearbyObjects.Room.at(memoryMib, batch.detections()))
        .read(batch.patches())
        .thenCombineAsync(added, batch::decide, world.workers());
  }

  /**
   * Completes once the shards that last failed to answer do so. A decision holds memory that
   * uploads need while it waits for them, and this does not.
   */
  CompletableFuture<?> probe(long asOf) {
    List<Integer> shards = unanswered;
    unanswered = List.of();
    return shards.isEmpty()
        ? CompletableFuture.completedFuture(null)
        : propose(shards, shard -> new Patches(shard, SearchArea.of()), asOf, 1, 0);
  }

  private CompletableFuture<List<KnownObjects>> propose(
      List<Integer> shards, Function<Integer, Patches> patches, long asOf, int limit, long rows) {
    Patience patience =
        new Patience(
            Collections.min(List.of(Barrier.graceFor(rows), Patience.USUAL.slow())),
            Patience.USUAL.limit());
    return replicas
        .ask(
            shards, patience, some -> new Propose(asOf, some.stream().map(patches).toList(), limit))
        .whenComplete((_, failure) -> unanswered = failure == null ? List.of() : shards)
        .thenApply(ByShard::join);
  }
}
