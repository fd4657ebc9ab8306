package skytile.store.write;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import skytile.association.KnownObjects;
import skytile.exposure.LightCurves;
import skytile.exposure.Visit;
import skytile.store.CurvePosition;
import skytile.store.Region;
import skytile.store.block.VisitCodec;
import skytile.store.layer.Layer;
import skytile.store.read.Layers;
import skytile.store.read.OffsetSums;

/** A run of format 1, as a merge reads it. */
final class PlainInput implements MergeInput {
  /** A shard of format 1 has several runs, and a merge holds a page of each. */
  private static final int PAGE_BYTES = 256 << 10;

  private static final int VISIT_DETECTIONS = PAGE_BYTES / 8;

  private final Layers alone;
  private final Region region;
  private final Deque<Visit> visits = new ArrayDeque<>();
  private LightCurves page = LightCurves.ofRecipe1(new long[0], new byte[0], new int[0]);
  private KnownObjects sums = KnownObjects.NONE;
  private int object;
  private CurvePosition nextPage = CurvePosition.at(0);
  private long nextVisit;

  PlainInput(Layer layer) {
    alone = new Layers(List.of(layer));
    region = layer.region();
    nextVisit = region.firstVisit();
  }

  @Override
  public long key() {
    return object < sums.size() ? sums.ids()[object] : readOn();
  }

  private long readOn() {
    while (!nextPage.equals(CurvePosition.END)) {
      Layers.Selection selection = alone.select(region, nextPage, Integer.MAX_VALUE, PAGE_BYTES);
      page = selection.reader().read(false);
      sums = OffsetSums.of(page);
      object = 0;
      nextPage = selection.next();
      if (sums.size() > 0) {
        return sums.ids()[0];
      }
    }
    if (visits.isEmpty()) {
      visits.addAll(alone.visits(nextVisit, region.through(), VISIT_DETECTIONS));
    }
    return visits.isEmpty() ? Region.END : Region.VISITS + visits.getFirst().exposureId();
  }

  @Override
  public void copyTo(RunWriter writer) {
    if (object < sums.size()) {
      writer.addCurve(page, object, sums.eastSums()[object], sums.northSums()[object]);
      object++;
    } else {
      Visit visit = visits.remove();
      writer.addVisit(visit.exposureId(), VisitCodec.encode(visit));
      nextVisit = visit.exposureId() + 1;
    }
  }
}
