package skytile.coverage;

import it.unimi.dsi.fastutil.ints.IntArrays;
import java.lang.ref.WeakReference;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;
import skytile.exposure.Band;
import skytile.sky.Vector;
import skytile.world.Bisection;

/**
 * Exposures whose chips may touch a square, by rising time and then id. A longer list shares its
 * arrays with this one, and writes only past this one's size. Any thread may read it.
 */
final class Visits {
  private static final int STRETCH = 16;

  /** Of two lists of a square with one name, the longer has all visits of the other. */
  final long name;

  final int size;
  final long[] ids;
  private final double[] mjds;
  private final long[] balls;
  private final byte[] bands;

  /** For each stretch of visits, the highest id of all before it. */
  private final long[] highestBefore;

  private long highestId;

  /** A ball that holds all of their balls. */
  private Vector centre = new Vector(0, 0, 0);

  private double reach;

  // These two only save work, so threads race for them freely.

  /** A short cut to each exposure's map, for as long as the cache keeps it. */
  final @Nullable WeakReference<ChipSummary>[] maps;

  /** What the tests of each exposure's chips without a map have cost. */
  final byte[] costs;

  /** None. */
  Visits(long name) {
    this(name, 0, null);
  }

  @SuppressWarnings("unchecked") // An array of a generic type.
  private Visits(long name, int size, @Nullable Visits shared) {
    this.name = name;
    this.size = size;
    int room = size + size / 16;
    ids = shared == null ? new long[room] : shared.ids;
    mjds = shared == null ? new double[room] : shared.mjds;
    balls = shared == null ? new long[room] : shared.balls;
    bands = shared == null ? new byte[room] : shared.bands;
    highestBefore = shared == null ? new long[Math.ceilDiv(room, STRETCH)] : shared.highestBefore;
    maps = shared == null ? (WeakReference<ChipSummary>[]) new WeakReference<?>[room] : shared.maps;
    costs = shared == null ? new byte[room] : shared.costs;
  }

  /**
   * With the exposures that have come since. It may be called once on each list.
   *
   * @param later as {@link CoveredExposures} packs them, in any order
   */
  Visits with(long[] later) {
    int[] order = new int[later.length / CoveredExposures.LONGS];
    Arrays.setAll(order, each -> each * CoveredExposures.LONGS);
    IntArrays.mergeSort(
        order,
        (a, b) -> {
          int byTime =
              Double.compare(CoveredExposures.mjd(later, a), CoveredExposures.mjd(later, b));
          return byTime != 0 ? byTime : Long.compare(later[a], later[b]);
        });
    boolean fits =
        size + order.length <= ids.length
            && (order.length == 0 || !isAfter(size - 1, CoveredExposures.mjd(later, order[0])));
    Visits all = new Visits(name, size + order.length, fits ? this : null);
    all.centre = centre;
    all.reach = reach;
    all.highestId = fits ? highestId : 0;
    int old = fits ? size : 0;
    for (int at = old, next = 0; at < all.size; at++) {
      if (old < size
          && (next == order.length || !isAfter(old, CoveredExposures.mjd(later, order[next])))) {
        all.maps[at] = maps[old];
        all.set(at, ids[old], mjds[old], balls[old], bands[old]);
        old++;
      } else {
        int from = order[next++];
        all.set(
            at,
            CoveredExposures.id(later, from),
            CoveredExposures.mjd(later, from),
            CoveredExposures.ball(later, from),
            CoveredExposures.bandCode(later, from));
      }
    }
    return all;
  }

  private void set(int at, long id, double mjd, long ball, int band) {
    centre = reach == 0 ? CoveredExposures.centre(ball) : centre;
    reach = Math.max(reach, CoveredExposures.reach(ball, centre));
    if (at % STRETCH == 0) {
      highestBefore[at / STRETCH] = highestId;
    }
    highestId = Math.max(highestId, id);
    ids[at] = id;
    mjds[at] = mjd;
    balls[at] = ball;
    bands[at] = (byte) band;
  }

  /** How many of the first visits have no higher id and no later time than these. */
  int countWithin(long id, double mjd) {
    int stretches =
        Bisection.first(
            Math.ceilDiv(size, STRETCH), it -> highestBefore[it] > id || mjds[it * STRETCH] > mjd);
    int count = Math.max(0, stretches - 1) * STRETCH;
    while (count < size && ids[count] <= id && mjds[count] <= mjd) {
      count++;
    }
    return count;
  }

  boolean isAfter(int at, double mjd) {
    return at >= 0 && mjds[at] > mjd;
  }

  boolean isAfter(int at, Visits other, int otherAt) {
    return mjds[at] == other.mjds[otherAt]
        ? ids[at] > other.ids[otherAt]
        : mjds[at] > other.mjds[otherAt];
  }

  /** False if none of them can cover a direction. */
  boolean mayCover(Vector direction) {
    return centre.chordSquared(direction) <= reach * reach;
  }

  /** Whether the ball round an exposure's chips holds a direction. */
  boolean mayCover(int at, Vector direction) {
    return CoveredExposures.holds(balls[at], direction);
  }

  UpperLimit limit(int at, double flux) {
    return new UpperLimit(ids[at], mjds[at], Band.ofCode(bands[at]), (float) flux);
  }

  long bytes() {
    return 256 + 30L * ids.length;
  }
}
