package skytile.association;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.function.Function;
import java.util.function.LongBinaryOperator;
import java.util.function.ObjIntConsumer;
import java.util.function.Supplier;
import skytile.exposure.Decision;
import skytile.exposure.Exposure;
import skytile.exposure.Ids;
import skytile.exposure.Stripe;
import skytile.sky.Healpix;
import skytile.sky.RadixSort;
import skytile.sky.Vector;
import skytile.world.Bisection;

/**
 * What the rule needs to know of some objects, as columns by strictly rising id. The counts and the
 * sums of any pieces of a light curve add up to those of the whole, and the latest of their last
 * exposures is the whole's.
 *
 * @param eastSums of the detections' shifted offsets in the {@link AnchorPlane}
 * @param lastExposures the id of the last exposure in which each has a detection
 */
public record KnownObjects(
    long[] ids, long[] counts, long[] eastSums, long[] northSums, long[] lastExposures) {
  public static final KnownObjects NONE = blank(0);

  /** Release 4.1 sends no last exposures, and no recipe that it knows reads them. */
  public KnownObjects {
    lastExposures = lastExposures.length == 0 ? new long[ids.length] : lastExposures;
  }

  public static KnownObjects blank(int size) {
    return new KnownObjects(
        new long[size], new long[size], new long[size], new long[size], new long[size]);
  }

  /** What one decided exposure adds to its objects. */
  public static KnownObjects addedBy(Exposure exposure, Decision decision) {
    return ofSightings(
        exposure.id(),
        exposure.size(),
        (rows, row) ->
            rows.sight(
                row,
                decision.objectIds()[row],
                Healpix.centreVector(decision.objectIds()[row]),
                Vector.of(exposure.ra()[row], exposure.dec()[row]),
                decision.shift(Ids.chipOf(exposure.keys()[row]))));
  }

  /** Adds up so many detections, for each of which the caller calls {@link #sight}. */
  static KnownObjects ofSightings(long exposureId, int count, ObjIntConsumer<KnownObjects> fill) {
    KnownObjects rows = blank(count);
    Chunks.forEach(
        count,
        (_, from, to) -> {
          for (int row = from; row < to; row++) {
            fill.accept(rows, row);
          }
        });
    return rows.sortedAndAdded().seenIn(exposureId);
  }

  void sight(int row, long id, Vector anchor, Vector direction, Vector shift) {
    AnchorPlane plane = AnchorPlane.at(anchor);
    ids[row] = id;
    counts[row] = 1;
    eastSums[row] = AnchorPlane.offset(plane.east(), direction, shift);
    northSums[row] = AnchorPlane.offset(plane.north(), direction, shift);
  }

  /** The objects of all the parts, with those that are in several added up. */
  public static KnownObjects sum(List<KnownObjects> parts) {
    // Shards take turns by whole tiles, so a merge copies long stretches of one part.
    List<Stretch> stretches = new ArrayList<>();
    Queue<Stretch> open = new PriorityQueue<>(Comparator.comparingLong(Stretch::firstId));
    parts.stream()
        .filter(part -> part.size() > 0)
        .forEach(part -> open.add(new Stretch(part, 0, 0, 0)));
    int size = 0;
    for (long lastId = -1; !open.isEmpty(); ) {
      Stretch next = open.remove();
      long[] ids = next.part().ids;
      long limit = open.isEmpty() ? Long.MAX_VALUE : open.element().firstId();
      int found = Arrays.binarySearch(ids, next.from() + 1, ids.length, limit);
      int end = found < 0 ? ~found : found;
      int target = next.firstId() == lastId ? size - 1 : size;
      stretches.add(new Stretch(next.part(), next.from(), end, target));
      size = target + end - next.from();
      lastId = ids[end - 1];
      if (end < ids.length) {
        open.add(new Stretch(next.part(), end, 0, 0));
      }
    }
    int rows = size;
    List<Supplier<long[]>> gathers =
        List.of(
            () -> gather(stretches, rows, KnownObjects::ids, Math::max),
            () -> gather(stretches, rows, KnownObjects::counts, Long::sum),
            () -> gather(stretches, rows, KnownObjects::eastSums, Long::sum),
            () -> gather(stretches, rows, KnownObjects::northSums, Long::sum),
            () -> gather(stretches, rows, KnownObjects::lastExposures, Math::max));
    long[][] columns =
        (Chunks.count(rows) > 1 ? gathers.parallelStream() : gathers.stream())
            .map(Supplier::get)
            .toArray(long[][]::new);
    return new KnownObjects(columns[0], columns[1], columns[2], columns[3], columns[4]);
  }

  /** Rows of a part, and the row of the sum at which they begin. */
  private record Stretch(KnownObjects part, int from, int to, int target) {
    long firstId() {
      return part.ids[from];
    }
  }

  private static long[] gather(
      List<Stretch> stretches,
      int rows,
      Function<KnownObjects, long[]> column,
      LongBinaryOperator join) {
    long[] all = new long[rows];
    for (Stretch stretch : stretches) {
      long[] values = column.apply(stretch.part());
      long earlier = all[stretch.target()];
      System.arraycopy(
          values, stretch.from(), all, stretch.target(), stretch.to() - stretch.from());
      all[stretch.target()] = join.applyAsLong(earlier, all[stretch.target()]);
    }
    return all;
  }

  /** The same for two parts whose objects take turns at random. */
  public KnownObjects plus(KnownObjects other) {
    if (size() < other.size()) {
      return other.plus(this);
    }
    if (other.size() == 0) {
      return this;
    }
    List<Pairing> pairings = Stripe.of(size()).map(own -> pairing(own, other)).toList();
    int[] starts = new int[pairings.size() + 1];
    for (int at = 0; at < pairings.size(); at++) {
      starts[at + 1] = starts[at] + pairings.get(at).objects();
    }
    KnownObjects all = blank(starts[pairings.size()]);
    Stripe.each(pairings.size(), size())
        .forEach(at -> merge(other, pairings.get(at), all, starts[at]));
    return all;
  }

  /** Some of these rows, another part's in the same range of ids, and how many objects all are. */
  private record Pairing(Stripe own, Stripe others, int objects) {}

  private Pairing pairing(Stripe own, KnownObjects other) {
    int from = own.from() == 0 ? 0 : other.countBelow(ids[own.from()]);
    int to = own.to() == size() ? other.size() : other.countBelow(ids[own.to()]);
    int left = own.from();
    int right = from;
    int objects = 0;
    for (; left < own.to() && right < to; objects++) {
      long difference = ids[left] - other.ids[right];
      left -= (int) ((difference - 1) >> 63);
      right -= (int) (~difference >> 63);
    }
    return new Pairing(own, new Stripe(from, to), objects + own.to() - left + to - right);
  }

  private int countBelow(long id) {
    return Bisection.first(size(), row -> ids[row] >= id);
  }

  /** Without branches, which would be mispredicted. */
  private void merge(KnownObjects other, Pairing rows, KnownObjects all, int start) {
    int filled = start;
    int left = rows.own().from();
    int right = rows.others().from();
    for (; left < rows.own().to() && right < rows.others().to(); filled++) {
      long difference = ids[left] - other.ids[right];
      long takesLeft = (difference - 1) >> 63;
      long takesRight = ~difference >> 63;
      all.ids[filled] = Math.min(ids[left], other.ids[right]);
      all.counts[filled] = (counts[left] & takesLeft) + (other.counts[right] & takesRight);
      all.eastSums[filled] = (eastSums[left] & takesLeft) + (other.eastSums[right] & takesRight);
      all.northSums[filled] = (northSums[left] & takesLeft) + (other.northSums[right] & takesRight);
      all.lastExposures[filled] =
          Math.max(lastExposures[left] & takesLeft, other.lastExposures[right] & takesRight);
      left -= (int) takesLeft;
      right -= (int) takesRight;
    }
    filled = all.copy(filled, this, left, rows.own().to());
    var _ = all.copy(filled, other, right, rows.others().to());
  }

  /** The same objects, as one exposure's detections add to them. */
  private KnownObjects seenIn(long exposureId) {
    long[] exposures = new long[size()];
    Arrays.fill(exposures, exposureId);
    return new KnownObjects(ids, counts, eastSums, northSums, exposures);
  }

  /** The rows at these places, which rise. */
  public KnownObjects at(int[] places) {
    KnownObjects some = blank(places.length);
    for (int row = 0; row < places.length; row++) {
      some.ids[row] = ids[places[row]];
      some.counts[row] = counts[places[row]];
      some.eastSums[row] = eastSums[places[row]];
      some.northSums[row] = northSums[places[row]];
      some.lastExposures[row] = lastExposures[places[row]];
    }
    return some;
  }

  public int size() {
    return ids.length;
  }

  private KnownObjects sortedAndAdded() {
    KnownObjects out = blank(size());
    int filled = 0;
    for (int at : RadixSort.order(ids)) {
      filled = out.add(filled, this, at);
    }
    return out.resized(filled);
  }

  /** Adds a row to the last one filled, or fills another, and returns how many are filled. */
  private int add(int filled, KnownObjects from, int row) {
    int at = filled > 0 && ids[filled - 1] == from.ids[row] ? filled - 1 : filled;
    ids[at] = from.ids[row];
    counts[at] += from.counts[row];
    eastSums[at] += from.eastSums[row];
    northSums[at] += from.northSums[row];
    return at + 1;
  }

  private int copy(int filled, KnownObjects from, int start, int end) {
    System.arraycopy(from.ids, start, ids, filled, end - start);
    System.arraycopy(from.counts, start, counts, filled, end - start);
    System.arraycopy(from.eastSums, start, eastSums, filled, end - start);
    System.arraycopy(from.northSums, start, northSums, filled, end - start);
    System.arraycopy(from.lastExposures, start, lastExposures, filled, end - start);
    return filled + end - start;
  }

  /** Its first rows, or all and then blank ones. */
  public KnownObjects resized(int size) {
    return size == size()
        ? this
        : new KnownObjects(
            Arrays.copyOf(ids, size),
            Arrays.copyOf(counts, size),
            Arrays.copyOf(eastSums, size),
            Arrays.copyOf(northSums, size),
            Arrays.copyOf(lastExposures, size));
  }
}
