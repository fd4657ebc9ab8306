package skytile.store.replica;

import java.util.List;
import skytile.cluster.Peers;
import skytile.cluster.Request;
import skytile.exposure.LightCurves;
import skytile.exposure.Visit;
import skytile.save.ledger.Lineage;
import skytile.store.CurvePosition;
import skytile.store.Region;
import skytile.store.shard.ShardStore;
import skytile.world.World;

/**
 * Serves a shard's content as of one exposure, in pages. That content is the same on every replica,
 * whatever its files look like, so each page may come from another one. A page names the position
 * of the replica that it came from, and so its history.
 */
public final class ShardPages {

  /** Asks for a region's light curves from a place on, for up to so many objects. */
  public record CopyCurves(int shard, Region region, CurvePosition from, int objects)
      implements Request.Query<CurvePage> {
    public CopyCurves(int shard, long asOf, long fromObjectId, int objects) {
      this(shard, Region.ofExposures(0, asOf), CurvePosition.at(fromObjectId), objects);
    }

    public long asOf() {
      return region.through();
    }
  }

  /**
   * Some light curves, of which the first and the last may be parts.
   *
   * @param next the place to go on from, which is {@link CurvePosition#END} on the last page
   */
  public record CurvePage(Lineage source, LightCurves curves, CurvePosition next) {}

  /** Asks for visits from an exposure on, with about this many detections. None is the end. */
  public record CopyVisits(int shard, long asOf, long fromExposureId, int detections)
      implements Request.Query<VisitPage> {}

  public record VisitPage(Lineage source, List<Visit> visits) {}

  private ShardPages() {}

  static void serve(World world, Peers peers, Shards shards) {
    peers.handleWhileWanted(
        CopyCurves.class,
        (page, asker) ->
            shards.read(
                page.shard(),
                page.asOf(),
                asker,
                world.queries().shareOf(asker),
                store -> curves(store, page)));
    peers.handleWhileWanted(
        CopyVisits.class,
        (page, asker) ->
            shards.read(
                page.shard(),
                page.asOf(),
                asker,
                world.queries().shareOf(asker),
                store -> visits(store, page)));
  }

  public static VisitPage visits(ShardStore store, CopyVisits page) {
    return new VisitPage(
        store.appliedLineage(),
        store.visits(page.fromExposureId(), page.asOf(), page.detections()));
  }

  public static CurvePage curves(ShardStore store, CopyCurves page) {
    ShardStore.Page read = store.page(page.region(), page.from(), page.objects());
    return new CurvePage(store.appliedLineage(), read.curves(), read.next());
  }
}
