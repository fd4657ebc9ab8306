package skytile.match;

import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Function;
import skytile.association.KnownObjects;
import skytile.association.SearchArea;
import skytile.cluster.ByShard;
import skytile.cluster.ReplicaCalls;
import skytile.cluster.ReplicaCalls.Patience;
import skytile.cluster.Requester;
import skytile.store.replica.AnchorService.Patches;
import skytile.store.replica.AnchorService.Propose;
import skytile.world.World;

/** Asks the tiles for the objects near a batch's rows. Any thread may use it. */
public final class Proposals {
  private final World world;
  private final ReplicaCalls replicas;
  private final MatchSizes sizes;
  private final int memoryMib;

  /** The shards of the last request for objects that failed, until they answer again. */
  private volatile List<Integer> unanswered = List.of();

  public Proposals(World world, ReplicaCalls replicas, MatchSizes sizes, int memoryMib) {
    this.world = world;
    this.replicas = replicas;
    this.sizes = sizes;
    this.memoryMib = memoryMib;
  }

  CompletableFuture<KnownObjects> read(
      ExposureBatch batch, long asOf, Executor workers, Requester requester) {
    long rows = batch.detections();
    return new NearbyObjects(
            batch.charter(),
            batch.seekers(),
            batch.needsRelease5(),
            workers,
            (patches, limit) -> propose(patches, asOf, limit, rows, requester),
            roomFor(batch))
        .read(batch.patches());
  }

  NearbyObjects.Room roomFor(ExposureBatch batch) {
    return NearbyObjects.Room.at(memoryMib, batch.detections());
  }

  /**
   * Completes once the shards that last failed to answer do so. A decision holds memory that
   * uploads need while it waits for them, and this does not.
   */
  public CompletableFuture<?> probe(long asOf) {
    Map<Integer, Patches> nothing = new TreeMap<>();
    unanswered.forEach(shard -> nothing.put(shard, new Patches(shard, SearchArea.of())));
    unanswered = List.of();
    return nothing.isEmpty()
        ? CompletableFuture.completedFuture(null)
        : propose(nothing, asOf, 1, 0, () -> false);
  }

  /**
   * Each shard of a large batch is read by its first replica, so that all disks and cores share the
   * work, and only one replica caches a field.
   */
  private CompletableFuture<List<KnownObjects>> propose(
      Map<Integer, Patches> patches, long asOf, int limit, long rows, Requester requester) {
    List<Integer> shards = List.copyOf(patches.keySet());
    Patience patience =
        new Patience(
            Collections.min(List.of(Matcher.graceFor(rows), Patience.USUAL.slow())),
            Patience.USUAL.limit());
    Function<List<Integer>, Propose> request =
        some -> new Propose(asOf, some.stream().map(patches::get).toList(), limit);
    var asked =
        rows < sizes.sharedFromRows()
            ? replicas.ask(shards, patience, request)
            : replicas.askInOrder(shards, patience, request);
    return requester
        .awaits(world.loop(), asked)
        .whenComplete(
            (_, failure) ->
                unanswered = failure == null || requester.hasLeft() ? List.of() : shards)
        .thenApply(ByShard::join);
  }
}
