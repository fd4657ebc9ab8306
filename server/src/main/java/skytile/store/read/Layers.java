package skytile.store.read;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Function;
import java.util.function.LongPredicate;
import java.util.function.ObjIntConsumer;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import skytile.association.KnownObjects;
import skytile.association.SearchArea;
import skytile.exposure.DetectionCodec;
import skytile.exposure.ExtrasWanted;
import skytile.exposure.Ids;
import skytile.exposure.LightCurves;
import skytile.exposure.Visit;
import skytile.sky.Ranges;
import skytile.store.CurvePosition;
import skytile.store.Region;
import skytile.store.index.LeafRoom;
import skytile.store.index.SeekHints;
import skytile.store.layer.Layer;
import skytile.store.layer.MemoryLayer;
import skytile.store.layer.PackedRun;
import skytile.store.layer.Run;
import skytile.store.layer.RunningSums;
import skytile.world.Bisection;
import skytile.world.Invariants;

/**
 * The reads of a shard, over its layers. Those that hold any one key come oldest first. Closing
 * lets go of the runs among them.
 */
public record Layers(List<? extends Layer> layers) implements AutoCloseable {
  /** What a read that works through many light curves holds of them at a time. */
  public static final int PAGE_BYTES = 4 << 20;

  /** So many blocks of light curves are about a page at most. */
  private static final int FIRST_PIECES = 256;

  /** The pieces of a page, and where the next one starts. */
  public record Selection(CurveReader reader, CurvePosition next) {}

  public List<Run> runs() {
    return layers.stream().filter(Run.class::isInstance).map(Run.class::cast).toList();
  }

  @Override
  public void close() {
    for (Layer layer : layers) {
      if (layer instanceof Run run) {
        run.release();
      }
    }
  }

  /** The layers that may hold something of the ranges, up to an exposure. */
  private List<? extends Layer> within(long[] ranges, long through) {
    if (ranges.length == 0) {
      return List.of();
    }
    Region asked = new Region(ranges[0], ranges[ranges.length - 1], 0, through);
    return layers.stream().filter(layer -> layer.meets(asked)).toList();
  }

  /** Shows each of a layer's objects in the ranges, for as long as it is asked to. */
  private static void scan(Layer layer, long[] ranges, LongPredicate goesOn) {
    Region region = layer.region();
    Layer.Cursor cursor = layer.objects(SeekHints.ranges(ranges), new LeafRoom());
    for (int range = 0; range < ranges.length; range += 2) {
      long end = Math.min(ranges[range + 1], region.toObjectId());
      long from = Math.max(ranges[range], region.fromKey());
      for (long id = from < end ? cursor.seek(from) : end; id < end; id = cursor.seek(id + 1)) {
        if (!goesOn.test(id)) {
          return;
        }
      }
    }
  }

  public long[] anchors(long[] ranges, long through, int limit) {
    long[] all = {};
    // Newest first, so that the largest list is copied only once.
    for (Layer layer : within(ranges, through).reversed()) {
      LongArrayList found = new LongArrayList();
      if (layer.region().through() <= through) {
        scan(layer, ranges, id -> found.add(id) && found.size() < limit);
      } else {
        Layers alone = new Layers(List.of(layer));
        LongArrayList unsure = new LongArrayList();
        scan(
            layer,
            ranges,
            id -> {
              if (unsure.add(id) && unsure.size() == FIRST_PIECES) {
                alone.moveFounded(unsure, through, found);
              }
              return found.size() < limit;
            });
        alone.moveFounded(unsure, through, found);
      }
      all = union(all, found, limit);
    }
    return all;
  }

  public long[] detectedAfter(long[] ranges, long after, int limit) {
    long[] all = {};
    for (Layer layer : within(ranges, Long.MAX_VALUE).reversed()) {
      LongArrayList found = new LongArrayList();
      LongPredicate isLater =
          layer.region().after() >= after ? _ -> true : endsAfter(layer, ranges, after);
      long end = all.length < limit ? Long.MAX_VALUE : all[limit - 1];
      scan(
          layer,
          ranges,
          id -> id < end && (!isLater.test(id) || (found.add(id) && found.size() < limit)));
      all = union(all, found, limit);
    }
    return all;
  }

  /** Tells of rising objects whether the layer has a piece that ends after an exposure. */
  private static LongPredicate endsAfter(Layer layer, long[] ranges, long after) {
    PlaceCursor places =
        new PlaceCursor(
            List.of(layer), Region.ofExposures(0, Long.MAX_VALUE), SeekHints.ranges(ranges));
    return id -> {
      places.start(id, Ids.lastOf(after));
      return places.next() != null;
    };
  }

  /** Empties a list of objects into another, but for those that are later than an exposure. */
  private void moveFounded(LongArrayList objects, long through, LongArrayList founded) {
    long[] ids = objects.toLongArray();
    objects.clear();
    CurveReader firstPieces = reader(ids, through, ExtrasWanted.NONE, 1);
    Arrays.stream(ids).forEach(id -> firstPieces.take(id, CurveReader.WHOLE));
    founded.addElements(founded.size(), firstPieces.read(false).objectIds());
  }

  private static long[] union(long[] left, LongArrayList others, int limit) {
    long[] right = others.elements();
    long[] both = new long[Math.min(limit, left.length + others.size())];
    int size = 0;
    for (int l = 0, r = 0; size < both.length && (l < left.length || r < others.size()); ) {
      long a = l < left.length ? left[l] : Long.MAX_VALUE;
      long b = r < others.size() ? right[r] : Long.MAX_VALUE;
      both[size++] = Math.min(a, b);
      l += a <= b ? 1 : 0;
      r += b <= a ? 1 : 0;
    }
    return Arrays.copyOf(both, size);
  }

  /**
   * Of a run's histories it reads only the pieces that end after the exposure, or all if it has no
   * sums.
   */
  public KnownObjects objects(SearchArea wanted, long through, int limit) {
    SearchArea area = wanted;
    KnownObjects first = KnownObjects.NONE;
    RunningSums sums = new RunningSums(Math.min(limit, 3 * area.size()));
    for (Layer layer : within(area.ranges(), through)) {
      switch (layer) {
        case MemoryLayer memory -> memory.addSums(area, through, sums);
        case PackedRun run when run.region().through() <= through ->
            IndexSums.add(run, area, through, limit, sums);
        case PackedRun run -> sums.addAll(sumsBefore(run, area, through));
        default -> sums.addAll(new Layers(List.of(layer)).sumHistories(area, through, limit));
      }
      if (sums.objects() > limit) {
        first = first.plus(sums.finish()).resized(limit);
        // The oldest layer is the densest, so the others would be searched far past what is kept.
        area = area.upTo(first.ids()[limit - 1]);
      }
    }
    KnownObjects all = first.plus(sums.finish());
    return all.resized(Math.min(limit, all.size()));
  }

  /** The index's sums, less what the exposures after this one added. */
  private static KnownObjects sumsBefore(PackedRun run, SearchArea area, long through) {
    RunningSums sums = new RunningSums(area.size());
    IndexSums.Unfinished rest = IndexSums.add(run, area, through, Integer.MAX_VALUE, sums);
    sums.addAll(
        new Layers(List.of(run))
            .sumHistories(
                rest.objectIds().toLongArray(),
                rest.afterIds().toLongArray(),
                run.region().through(),
                Integer.MAX_VALUE,
                curves -> OffsetSums.takenBack(curves, through)));
    KnownObjects all = sums.finish();
    return all.at(IntStream.range(0, all.size()).filter(at -> all.counts()[at] > 0).toArray());
  }

  private KnownObjects sumHistories(SearchArea area, long through, int limit) {
    long[] inRanges = anchors(area.ranges(), Long.MAX_VALUE, Integer.MAX_VALUE);
    long[] ids = Arrays.stream(area.find(inRanges)).mapToLong(at -> inRanges[at]).toArray();
    return sumHistories(ids, new long[ids.length], through, limit, OffsetSums::of);
  }

  /** Of each object's detections past an id of its own. It moves those ids on as it reads. */
  private KnownObjects sumHistories(
      long[] ids,
      long[] afterIds,
      long through,
      int limit,
      Function<LightCurves, KnownObjects> sumOfPage) {
    RunningSums sums = new RunningSums(0);
    Region exposures = Region.ofExposures(0, through);
    for (int next = 0; next < ids.length && sums.objects() <= limit; ) {
      CurveReader reader =
          new CurveReader(
              layers, exposures.around(ids), SeekHints.keys(ids), ExtrasWanted.NONE, PAGE_BYTES);
      while (next < ids.length && !reader.isFull()) {
        afterIds[next] = reader.take(ids[next], afterIds[next]);
        next += afterIds[next] == CurveReader.WHOLE ? 1 : 0;
      }
      sums.addAll(sumOfPage.apply(reader.read(false)));
    }
    return sums.finish();
  }

  /**
   * Shows the pieces that may have a detection after one exposure, and up to another. It takes one
   * layer at a time, so an object's pieces come oldest first, but not together.
   */
  void find(long[] objectIds, long after, long through, ObjIntConsumer<Layer.Place> taker) {

    for (int object = 1; object < objectIds.length; object++) {
      Invariants.check(objectIds[object - 1] < objectIds[object], "object ids rise strictly");
    }
    Region asked = Region.ofExposures(0, through).around(objectIds);
    SeekHints wanted = SeekHints.keys(objectIds);
    long afterId = Ids.lastOf(after);
    long throughId = Ids.lastOf(through);
    try (Scratch scratch = Scratch.take()) {
      for (Layer layer : layers) {
        Region region = layer.region();
        if (layer.meets(asked) && after < region.through()) {
          Layer.Cursor cursor = layer.objects(wanted, scratch.leaves);
          cursor.find(
              objectIds,
              Bisection.first(objectIds.length, it -> objectIds[it] >= region.fromKey()),
              Bisection.first(objectIds.length, it -> objectIds[it] >= region.toObjectId()),
              object -> {
                for (Layer.Place place = null;
                    (place = cursor.placeAfter(place, afterId, throughId)) != null; ) {
                  taker.accept(place, object);
                }
              });
        }
      }
    }
  }

  private CurveReader reader(long[] ids, long through, ExtrasWanted extras, long maxBytes) {
    Region region = Region.ofExposures(0, through).around(ids);
    return new CurveReader(layers, region, SeekHints.keys(ids), extras, maxBytes);
  }

  public LightCurves lightCurves(long[] objectIds, long through) {
    CurveReader reader = reader(objectIds, through, ExtrasWanted.ALL, Long.MAX_VALUE);
    for (int object = 0; object < objectIds.length; object++) {
      Invariants.check(
          object == 0 || objectIds[object - 1] < objectIds[object], "object ids rise strictly");
      reader.take(objectIds[object], 0);
    }
    return reader.read(true);
  }

  public LightCurves detections(
      long objectId, long afterId, long through, int count, ExtrasWanted extras) {
    long bytes = (long) count * DetectionCodec.MAX_BYTES;
    CurveReader reader = reader(new long[] {objectId}, through, extras, bytes);
    reader.takeRecords(objectId, afterId);
    return reader.read(true).firstRows(count);
  }

  public boolean isIndexCached(long objectId) {
    Region place = new Region(objectId, objectId + 1, 0, Long.MAX_VALUE);
    for (Layer layer : layers) {
      if (layer instanceof PackedRun run && run.meets(place)) {
        return run.index(SeekHints.UNKNOWN).isLeafCached(objectId);
      }
    }
    return true;
  }

  /** The oldest run is the largest, so it mostly sets how far the others go. */
  public long readAhead(long[] ranges, long fromObjectId, Runnable onCold) {
    SearchArea left = SearchArea.of(Ranges.from(ranges, fromObjectId));
    long end = Region.END;
    for (Layer layer : within(left.ranges(), Long.MAX_VALUE)) {
      if (layer instanceof PackedRun run) {
        end = new Warming(run, onCold).read(left, end);
      }
    }
    return end;
  }

  /** Finds a page of a region's light curves. It ends where any run does, to open no others. */
  public Selection select(Region region, CurvePosition from, int objects, long maxBytes) {
    long stop = region.toObjectId();
    for (Layer layer : layers) {
      if (layer.region().holds(from.objectId())) {
        stop = Math.min(stop, layer.region().toKey());
      }
    }
    SeekHints wanted = objects == 1 ? SeekHints.UNKNOWN : SeekHints.ALL;
    CurveReader reader =
        new CurveReader(
            layers, region.withKeys(from.objectId(), stop), wanted, ExtrasWanted.ALL, maxBytes);
    CurvePosition at = from;
    for (int count = 0; count < objects && at.objectId() < stop && !reader.isFull(); count++) {
      long id = reader.nextObject(at.objectId());
      if (id >= stop) {
        at = CurvePosition.at(stop);
      } else {
        long afterId = reader.take(id, id == at.objectId() ? at.afterId() : 0);
        at = new CurvePosition(afterId == CurveReader.WHOLE ? id + 1 : id, afterId);
      }
    }
    return new Selection(reader, at.objectId() >= region.toObjectId() ? CurvePosition.END : at);
  }

  public List<Visit> visits(long first, long last, int detections) {
    List<Visit> visits = new ArrayList<>();
    long[] taken = {0};
    Predicate<Visit> taker =
        visit -> {
          visits.add(visit);
          taken[0] += visit.size();
          return taken[0] < detections;
        };
    for (Layer layer : layers) {
      long from = Math.max(first, layer.region().firstVisit());
      long to = Math.min(last, layer.region().lastVisit());
      if (from <= to && !layer.visits(from, to, taker)) {
        break;
      }
    }
    return visits;
  }
}
