package skytile.decide;

import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import skytile.association.Association;
import skytile.association.KnownObjects;
import skytile.association.SearchArea;
import skytile.cluster.ByShard;
import skytile.cluster.Charter;
import skytile.cluster.ReplicaCalls;
import skytile.exposure.Decision;
import skytile.exposure.Exposure;
import skytile.limit.BulkWork;
import skytile.store.replica.AnchorService.Patches;
import skytile.store.replica.AnchorService.Propose;
import skytile.world.World;

/** Asks the tiles which objects they propose for a batch of exposures, and applies the rule. */
public final class Proposals implements Matcher {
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

  /** The tiles answer as of the last commit. Only the rule itself waits for the pending rulings. */
  @Override
  public CompletableFuture<List<Decision>> decide(
      Charter charter, Past past, List<Exposure> exposures) {
    long asOf = past.committed().exposureId();
    Optional<ReadyField> ready = index.after(asOf).filter(_ -> past.pending().isEmpty());
    return BulkWork.decide(
        exposures.stream().mapToLong(Exposure::size).sum(),
        world.workers(),
        () -> {
          List<Association> prepared =
              exposures.stream()
                  .map(one -> Association.prepare(one, charter.matchRadiusArcsec()))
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
      Charter charter, ExposureBatch batch, Past past) {
    long asOf = past.committed().exposureId();
    CompletableFuture<KnownObjects> added = CompletableFuture.completedFuture(KnownObjects.NONE);
    for (Past.Pending pending : past.pending()) {
      added =
          added.thenCombineAsync(
              pending.ruling(),
              (sum, ruling) -> sum.plus(batch.within(ruling.added())),
              world.workers());
    }
    return new NearbyObjects(
            charter,
            batch,
            world.workers(),
            (patches, limit) -> propose(List.copyOf(patches.keySet()), patches::get, asOf, limit),
            NearbyObjects.Room.at(memoryMib, batch.detections()))
        .read()
        .thenCombineAsync(added, batch::decide, world.workers());
  }

  @Override
  public CompletableFuture<?> probe(long asOf) {
    List<Integer> shards = unanswered;
    unanswered = List.of();
    return shards.isEmpty()
        ? CompletableFuture.completedFuture(null)
        : propose(shards, shard -> new Patches(shard, SearchArea.of()), asOf, 1);
  }

  private CompletableFuture<List<KnownObjects>> propose(
      List<Integer> shards, Function<Integer, Patches> patches, long asOf, int limit) {
    return replicas
        .ask(shards, some -> new Propose(asOf, some.stream().map(patches).toList(), limit))
        .whenComplete((_, failure) -> unanswered = failure == null ? List.of() : shards)
        .thenApply(ByShard::join);
  }
}
