package skytile.store.read;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import skytile.exposure.ExtrasWanted;
import skytile.exposure.Ids;
import skytile.exposure.PagedCurve;
import skytile.store.layer.Layer;
import skytile.store.layer.Tally;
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
  private final long after;
  private final long through;
  private final BoundedCache<Record, Object> summaries;
  private final Layer.Place[] places;

  /** Where each object's places begin, and then where the last one's end. */
  private final int[] starts;

  private final AtomicBoolean isClosed = new AtomicBoolean();

  /** Takes over the layers, unless it fails. */
  public FoundCurves(
      Layers layers,
      long[] objectIds,
      long after,
      long through,
      BoundedCache<Record, Object> summaries) {
    this.layers = layers;
    this.objectIds = objectIds;
    this.summaries = summaries;
    this.after = after;
    this.through = through;
    List<Layer.Place> byLayer = new ArrayList<>(4 * objectIds.length);
    IntArrayList objects = new IntArrayList(4 * objectIds.length);
    int[] counts = new int[objectIds.length + 1];
    layers.find(
        objectIds,
        after,
        through,
        (place, object) -> {
          byLayer.add(place);
          objects.add(object);
          counts[object]++;
        });
    starts = counts;
    for (int object = 0; object < objectIds.length; object++) {
      starts[object + 1] += starts[object];
    }
    places = new Layer.Place[byLayer.size()];
    for (int at = places.length - 1; at >= 0; at--) {
      places[--starts[objects.getInt(at)]] = byLayer.get(at);
    }
  }

  /** The lengths that would be found, but a block that goes on past their end may count whole. */
  public static long[] mostBytes(
      Layers layers, long[] objectIds, long through, BoundedCache<Record, Object> summaries) {

    long[] bytes = new long[objectIds.length];
    Tally tally = new Tally();
    BitSet cut = new BitSet();
    layers.find(
        objectIds,
        0,
        through,
        (place, object) -> {
          tally.clear();
          if (!place.count(0, through, tally) && !place.count(0, Long.MAX_VALUE, tally)) {
            cut.set(object);
          }
          bytes[object] += tally.bytes;
        });
    if (!cut.isEmpty()) {
      long[] ids = cut.stream().mapToLong(it -> objectIds[it]).toArray();
      long[] exact = new FoundCurves(layers, ids, 0, through, summaries).sizes(through).bytes;
      for (int at = 0, object = -1; at < exact.length; at++) {
        object = cut.nextSetBit(object + 1);
        bytes[object] = exact[at];
      }
    }
    return bytes;
  }

  /** Of what was found, up to an exposure. It reads only blocks that one of the bounds may cut. */
  public Sizes sizes(long through) {
    Sizes sizes = new Sizes(new int[objectIds.length], new long[objectIds.length]);
    List<OpenCurves.Part> cut = new ArrayList<>();
    for (int object = 0; object < objectIds.length; object++) {
      Tally tally = new Tally();
      for (int at = starts[object]; at < starts[object + 1]; at++) {
        Layer.Place place = places[at];
        if (!place.count(after, within(through), tally)) {
          cut.add(new OpenCurves.Part(object, after, at, at + 1));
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
      long after = Math.max(afterExposures[at], this.after);
      int first = starts[objects[at]];
      int end = starts[objects[at] + 1];
      while (first < end && places[first].lastId() <= Ids.lastOf(after)) {
        first++;
      }
      tails.add(new OpenCurves.Part(objects[at], after, first, end));
    }
    return new OpenCurves(this, tails, extras);
  }

  Layer.Place place(int index) {
    return places[index];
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
