package skytile.coverage;

import it.unimi.dsi.fastutil.ints.IntArrays;
import java.lang.ref.WeakReference;
import java.util.Arrays;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import skytile.exposure.Band;
import skytile.sky.Vector;
import skytile.world.Bisection;

/** Exposures whose chips may touch a square, by rising time and then id. Any thread may read it. */
final class Visits {
  private static final int STRETCH = 16;

  /** The arrays of any lists that begin alike. What has been written to them never changes. */
  static final class Columns {
    private final long[] ids;
    private final double[] mjds;
    private final long[] balls;
    private final byte[] bands;
    private final long[] highestBefore;
    private final @Nullable WeakReference<ChipSummary>[] maps;
    private final byte[] costs;

    /** The size of the longest of those lists. */
    private int written;

    @SuppressWarnings("unchecked") // An array of a generic type.
    private Columns(int size) {
      int room = size + size / 16;
      ids = new long[room];
      mjds = new double[room];
      balls = new long[room];
      bands = new byte[room];
      highestBefore = new long[Math.ceilDiv(room, STRETCH)];
      maps = (WeakReference<ChipSummary>[]) new WeakReference<?>[room];
      costs = new byte[room];
    }

    long bytes() {
      return 192 + 30L * ids.length;
    }
  }

  final Columns columns;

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
    this(name, 0, new Columns(0));
  }

  private Visits(long name, int size, Columns columns) {
    this.name = name;
    this.size = size;
    this.columns = columns;
    ids = columns.ids;
    mjds = columns.mjds;
    balls = columns.balls;
    bands = columns.bands;
    highestBefore = columns.highestBefore;
    maps = columns.maps;
    costs = columns.costs;
  }

  /**
   * With the exposures that have come since.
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
    for (int next = 0; fits && next < Math.min(order.length, columns.written - size); next++) {
      fits = ids[size + next] == CoveredExposures.id(later, order[next]);
    }
    int newSize = size + order.length;
    Visits all = new Visits(name, newSize, fits ? columns : new Columns(newSize));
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

  /** The same list in other columns, if those begin as it does and have room. */
  Optional<Visits> within(Columns other) {
    int common = Math.min(size, other.written);
    if (size > other.ids.length || !Arrays.equals(ids, 0, common, other.ids, 0, common)) {
      return Optional.empty();
    }
    Visits same = new Visits(name, size, other);
    for (int at = 0; at < size; at++) {
      same.set(at, ids[at], mjds[at], balls[at], bands[at]);
    }
    return Optional.of(same);
  }

  private void set(int at, long id, double mjd, long ball, int band) {
    centre = reach == 0 ? CoveredExposures.centre(ball) : centre;
    reach = Math.max(reach, CoveredExposures.reach(ball, centre));
    if (at == columns.written) {
      write(at, id, mjd, ball, band);
    }
    highestId = Math.max(highestId, id);
  }

  private void write(int at, long id, double mjd, long ball, int band) {
    columns.written++;
    if (at % STRETCH == 0) {
      highestBefore[at / STRETCH] = highestId;
    }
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
}
