package skytile.store.replica;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import skytile.association.KnownObjects;
import skytile.association.SearchArea;
import skytile.cluster.ByShard;
import skytile.cluster.Peers;
import skytile.cluster.Request;
import skytile.cluster.Requester;
import skytile.world.World;

/** Proposes objects to the resolver. A tile never takes a detection, and never founds an object. */
public final class AnchorService {
  /**
   * Asks for the objects in some small patches of sky.
   *
   * @param asOf the objects are counted as this exposure left them
   */
  public record Propose(long asOf, List<Patches> shards)
      implements Request.Saving<ByShard<KnownObjects>> {}

  /** The part of the search area that lies in one shard. */
  public record Patches(int shard, SearchArea area) {}

  private AnchorService() {}

  static void serve(World world, Peers peers, Shards shards) {
    peers.handleWhileWanted(
        Propose.class,
        (request, requester) ->
            ByShard.of(
                request.shards(),
                Patches::shard,
                patches -> objects(world, shards, request.asOf(), patches, requester)));
  }

  private static CompletableFuture<KnownObjects> objects(
      World world, Shards shards, long asOf, Patches patches, Requester requester) {
    return shards.read(
        patches.shard(),
        asOf,
        requester,
        world.readers(),
        store -> store.objects(patches.area(), asOf));
  }
}
