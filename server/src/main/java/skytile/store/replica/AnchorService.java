package skytile.store.replica;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import skytile.association.KnownObjects;
import skytile.association.SearchArea;
import skytile.association.Seekers;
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

  /**
   * The part of the search area that lies in one shard.
   *
   * @param seekers if any, all that reach into it. The answer then need only have their candidates
   */
  public record Patches(int shard, SearchArea area, List<Seekers> seekers) {
    /** A piece has so many ranges. In a crowd of year ten, that fits the processor's cache. */
    private static final int PIECE_RANGES = 128;

    private static final int PIECE_OBJECTS = 1 << 16;

    public Patches(int shard, SearchArea area) {
      this(shard, area, List.of());
    }

    /** Answers from a reader, which gives the first so many objects of an area. */
    public KnownObjects answer(BiFunction<SearchArea, Integer, KnownObjects> reader, int limit) {
      if (seekers.isEmpty()) {
        return reader.apply(area, limit);
      }
      KnownObjects kept = KnownObjects.NONE;
      for (SearchArea rest = area; rest.size() > 0 && kept.size() < limit; ) {
        long lastId = rest.ranges()[2 * Math.min(PIECE_RANGES, rest.size()) - 1] - 1;
        KnownObjects piece = reader.apply(rest.upTo(lastId), PIECE_OBJECTS);
        kept = KnownObjects.sum(List.of(kept, Seekers.thinned(piece, seekers)));
        rest = rest.after(piece.size() < PIECE_OBJECTS ? lastId : piece.ids()[PIECE_OBJECTS - 1]);
      }
      return kept.resized(Math.min(limit, kept.size()));
    }
  }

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
        store -> patches.answer((area, most) -> store.objects(area, asOf, most), limit));
  }
}
