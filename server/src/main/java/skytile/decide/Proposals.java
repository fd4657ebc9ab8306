package skytile.decide;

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
import skytile.exposure.Decision;
import skytile.exposure.Exposure;
import skytile.limit.BulkWork;
import skytile.store.replica.AnchorService.Patches;
import skytile.store.replica.AnchorService.Propose;
import skytile.world.World;

/** Asks the tiles which objects they propose for a batch of exposures, and applies the rule. */
final class Proposals {
  /** The recipe that the decisions follow. */
  private final World world;

  private final ReplicaCalls replicas;
  private final int memoryMib;

  /** The shards of the last request for objects that failed, until they answer again. */
  private volatile List<Integer> unanswered = List.of();

  Proposals(World world, ReplicaCalls replicas, int memoryMib) {
    this.memoryMib = memoryMib;
    this.world = world;
    this.replicas = replicas;
  }

  /** Consecutive exposures, and a decision for each. */
  record Ruling(List<Exposure> exposures, List<Decision> decisions) {
    static final Ruling NONE = new Ruling(List.of(), List.of());

    KnownObjects added() {
      return KnownObjects.sum(
          IntStream.range(0, exposures.size())
              .mapToObj(i -> KnownObjects.addedBy(exposures.get(i), decisions.get(i)))
              .toList());
    }
  }

  /** One decision for each of the exposures that follow {@code after}. Any thread may call. */
  CompletableFuture<List<Decision>> decide(Charter charter, long after, List<Exposure> exposures) {
    return decide(
            charter,
            after,
            CompletableFuture.completedFuture(Ruling.NONE),
            Optional.empty(),
            exposures)
        .thenApply(Ruling::decisions);
  }

  /**
   * The same, ahead of the tiles.
   *
   * @param asOf the tiles answer as of this exposure
   * @param between covers every exposure past {@code asOf} and before these. Only the rule itself
   *     waits for it.
   * @param ready as of the exposure just before these. If it serves them, no tile is asked
   */
  CompletableFuture<Ruling> decide(
      Charter charter,
      long asOf,
      CompletableFuture<Ruling> between,
      Optional<ReadyField> ready,
      List<Exposure> exposures) {
    CompletableFuture<KnownObjects> added = between.thenApplyAsync(Ruling::added, world.workers());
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
                  .orElseGet(
                      () -> decide(charter, new ExposureBatch(charter, prepared), asOf, added));
            })
        .thenApply(decisions -> new Ruling(exposures, decisions));
  }

  private CompletableFuture<List<Decision>> decide(
      Charter charter, ExposureBatch batch, long asOf, CompletableFuture<KnownObjects> added) {
    return new NearbyObjects(
            charter,
            batch,
            world.workers(),
            (patches, limit) -> propose(List.copyOf(patches.keySet()), patches::get, asOf, limit),
            NearbyObjects.Room.at(memoryMib, batch.detections()))
        .read()
        .thenCombineAsync(added, batch::decide, world.workers());
  }

  /**
   * Asks the shards that last failed to answer for no objects at all. A decision holds memory that
   * uploads need while it waits for them, and this does not.
   */
  CompletableFuture<?> probe(long asOf) {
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
