package skytile.store.shard;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import skytile.exposure.ExtrasWanted;
import skytile.exposure.Ids;
import skytile.exposure.PagedCurve;
import skytile.world.BoundedCache;
import skytile.world.Invariants;

/**
 * Some objects' light curves, as one pass over the index found them. It has read none of them, and
 * never changes, so any threads may share it. Until it is closed it keeps its runs open and its
 * slices in memory, even if they are merged or flushed meanwhile.
 */
public final class FoundCurves implements AutoCloseable {
  /** Each object's number of detections, and their exact length as Avro records. */
  public record Sizes(int[] counts, long[] bytes) {}

  private final Layers layers;
  private final long[] objectIds;
  private final long[] afters;
  private final long through;
  private final BoundedCache<Record, Object> summaries;
  private final List<Layer.Place> places;

  /** Where each object's places begin, and then where the last one's end. */
  private final int[] starts;

  private final AtomicBoolean isClosed = new AtomicBoolean();

  /** Takes over the layers, unless it fails. */
  FoundCurves(
      Layers layers,
      long[] objectIds,
      long[] afters,
      long through,
      BoundedCache<Record, Object> summaries) {
    this.layers = layers;
    this.objectIds = objectIds;
    this.summaries = summaries;
    this.afters = afters;
    this.through = through;
    Region region = Region.ofExposures(0, through).around(objectIds);
    places = new ArrayList<>(2 * objectIds.length);
    starts = new int[objectIds.length + 1];
    PlaceCursor cursor = new PlaceCursor(layers.layers(), region, SeekHints.keys(objectIds));
    for (int object = 0; object < objectIds.length; object++) {
      Invariants.check(
          object == 0 || objectIds[object - 1] < objectIds[object], "object ids rise strictly");
      cursor.start(objectIds[object], Ids.lastOf(afters[object]));
      for (Layer.Place place = cursor.next(); place != null; place = cursor.next()) {
        places.add(place);
      }
      starts[object + 1] = places.size();
    }
  }

  /** Of what was found, up to an exposure. It reads only blocks that one of the bounds may cut. */
  public Sizes sizes(long through) {
    return sizes(through, true);
  }

  /** The same for all that was found, but a block that goes on past its end may count whole. */
  long[] mostBytes() {
    return sizes(through, false).bytes;
  }

  private Sizes sizes(long through, boolean isExact) {
    Sizes sizes = new Sizes(new int[objectIds.length], new long[objectIds.length]);
    List<OpenCurves.Part> cut = new ArrayList<>();
    for (int object = 0; object < objectIds.length; object++) {
      Tally tally = new Tally();
      for (int at = starts[object]; at < starts[object + 1]; at++) {
        Layer.Place place = places.get(at);
        if (!place.count(afters[object], within(through), tally)
            && (isExact || !place.count(afters[object], Long.MAX_VALUE, tally))) {
          cut.add(new OpenCurves.Part(object, afters[object], at, at + 1));
        }
      }
      sizes.counts[object] = tally.detections;
      sizes.bytes[object] = tally.bytes;
    }
    if (!cut.isEmpty()) {
      try (OpenCurves open = new OpenCurves(this, cut, ExtrasWanted.NONE)) {
        for (int at = 0; at < cut.size(); at++) {
          Tally tally = open.count(at, through);
          sizes.counts[cut.get(at).object()] += tally.detections;
          sizes.bytes[cut.get(at).object()] += tally.bytes;
        }
      }
    }
    return sizes;
  }

  /** Whether reading them would leave the disk alone, going by their middle byte. */
  public boolean isCached() {
    long left = 0;
    for (Layer.Place place : places) {
      left += place.isStored() ? place.recordBytes() : 0;
    }
    for (Layer.Place place : places) {
      left -= place.isStored() ? 2L * place.recordBytes() : 0;
      if (left < 0) {
        return place.isCached();
      }
    }
    return true;
  }

  /** Starts to read all that was found. */
  public OpenCurves open(ExtrasWanted extras) {
    int[] all = new int[objectIds.length];
    Arrays.setAll(all, object -> object);
    return open(all, new long[all.length], extras);
  }

  /**
   * Starts to read the tails of some of the curves. Blocks before a tail are not read.
   *
   * @param objects indexes of the ids that were asked for, rising strictly
   * @param afterExposures for each of them, the last exposure to leave out
   * @param extras at least what each {@code Curve} that they are added to will want
   */
  public OpenCurves open(int[] objects, long[] afterExposures, ExtrasWanted extras) {
    Invariants.check(!isClosed.get(), "light curves are read while their runs are held");
    List<OpenCurves.Part> tails = new ArrayList<>(objects.length);
    for (int at = 0; at < objects.length; at++) {
      Invariants.check(at == 0 || objects[at - 1] < objects[at], "objects rise strictly");
      long after = Math.max(afterExposures[at], afters[objects[at]]);
      int first = starts[objects[at]];
      int end = starts[objects[at] + 1];
      while (first < end && places.get(first).lastId() <= Ids.lastOf(after)) {
        first++;
      }
      tails.add(new OpenCurves.Part(objects[at], after, first, end));
    }
    return new OpenCurves(this, tails, extras);
  }

  Layer.Place place(int index) {
    return places.get(index);
  }

  /** A block may go on past the last exposure that was asked for. */
  long within(long through) {
    return Math.min(through, this.through);
  }

  PagedCurve inPages(int object, ExtrasWanted extras) {
    return new LongCurve(layers, objectIds[object], extras, summaries);
  }

  @Override
  public void close() {
    if (!isClosed.getAndSet(true)) {
      layers.close();
    }
  }
}
