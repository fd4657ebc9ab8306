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
   * @param limit each shard gives only so many, with the lowest ids; or all, if it is 0
   */
  public record Propose(long asOf, List<Patches> shards, int limit)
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
                patches -> objects(world, shards, request, patches, requester)));
  }

  private static CompletableFuture<KnownObjects> objects(
      World world, Shards shards, Propose request, Patches patches, Requester requester) {
    long asOf = request.asOf();
    int limit = request.limit() == 0 ? Integer.MAX_VALUE : request.limit();
    return shards.read(
        patches.shard(),
        asOf,
        requester,
        world.readers(),
        store -> store.objects(patches.area(), asOf, limit));
  }
}
