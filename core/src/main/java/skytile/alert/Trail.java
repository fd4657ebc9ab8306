package skytile.alert;

import java.util.Arrays;
import skytile.world.Bisection;

/**
 * An object's finite fluxes in order of time, thinned to those that its next alerts can name.
 *
 * <p>The rises look for a band's first flux after an <em>edge</em> that lies 30 or 180 days back,
 * and the rate of rise for the last before an edge half a day back. So a <em>stretch</em> of fluxes
 * in which no edge lies needs only each band's first and last. Edges move forward, and so some rows
 * after each are kept in full. Once an edge has run through those into a stretch, the trail no
 * longer {@link #covers} that time.
 */
final class Trail {
  /** Oldest first. */
  private static final double[] EDGE_DAYS = {
    Summary.LONG_DAYS, Summary.SHORT_DAYS, Past.NIGHT_GAP_DAYS
  };

  private static final int ROW_BYTES = 14;
  private static final int LEAST_SPARE_ROWS = 16;

  private final int rowsAhead;
  private double[] mjd;
  private byte[] band;
  private float[] flux;

  /** Whether a row lies in one stretch with the row before it. */
  private boolean[] isInside;

  private int size;

  /**
   * Makes an empty one.
   *
   * @param rowsAhead how many rows it keeps in full after each edge
   * @param room how many it takes before it first thins them
   */
  Trail(int rowsAhead, int room) {
    this.rowsAhead = rowsAhead;
    mjd = new double[room];
    band = new byte[room];
    flux = new float[room];
    isInside = new boolean[room];
  }

  /** Adds a detection. From then on it is asked about no time before {@code nowMjd}. */
  void add(double itsMjd, int itsBand, float itsFlux, double nowMjd) {
    if (Float.isFinite(itsFlux) && nowMjd - itsMjd <= EDGE_DAYS[0]) {
      if (size == mjd.length) {
        thin(nowMjd);
      }
      mjd[size] = itsMjd;
      band[size] = (byte) itsBand;
      flux[size] = itsFlux;
      isInside[size++] = false;
    }
  }

  /** Whether it answers for this time as the whole history would. */
  boolean covers(double nowMjd) {
    for (double days : EDGE_DAYS) {
      int edge = firstWithin(nowMjd, days);
      if (edge < size && isInside[edge]) {
        return false;
      }
    }
    return true;
  }

  /** A band's first flux in so many days, or NaN. */
  float firstFlux(double nowMjd, double days, int itsBand) {
    for (int row = firstWithin(nowMjd, days); row < size; row++) {
      if (band[row] == itsBand) {
        return flux[row];
      }
    }
    return Float.NaN;
  }

  RiseRate riseRate(double nowMjd, int itsBand, Recipe recipe) {
    History before = new History(mjd, band, flux, firstWithin(nowMjd, Past.NIGHT_GAP_DAYS));
    return RiseRate.of(before, nowMjd, itsBand, recipe);
  }

  int heapBytes() {
    return ROW_BYTES * mjd.length;
  }

  /** Drops what no edge will soon reach, and leaves some room. */
  void thin(double nowMjd) {
    int[] edges = new int[EDGE_DAYS.length + 1];
    Arrays.setAll(edges, at -> at < EDGE_DAYS.length ? firstWithin(nowMjd, EDGE_DAYS[at]) : size);
    size = 0;
    for (int at = 0; at < EDGE_DAYS.length; at++) {
      int endOfFull = Math.min(edges[at] + rowsAhead, edges[at + 1]);
      for (int row = edges[at]; row < endOfFull; row++) {
        keep(row, isInside[row]);
      }
      keepEnds(endOfFull, edges[at + 1]);
    }
    int spare = LEAST_SPARE_ROWS + size / 8;
    if (mjd.length < size + spare / 2 || mjd.length > size + 2 * spare) {
      mjd = Arrays.copyOf(mjd, size + spare);
      band = Arrays.copyOf(band, size + spare);
      flux = Arrays.copyOf(flux, size + spare);
      isInside = Arrays.copyOf(isInside, size + spare);
    }
  }

  /**
   * Makes a stretch of some rows. Of a band's last fluxes that share a time, the recipes take the
   * first or the last, so both stay. The ends of a stretch that this one overlaps stay too.
   */
  private void keepEnds(int from, int to) {
    int[] ends = new int[3 * Past.BANDS];
    Arrays.fill(ends, -1);
    for (int row = from; row < to; row++) {
      int first = 3 * band[row];
      int last = ends[first + 2];
      ends[first] = last < 0 ? row : ends[first];
      ends[first + 1] = last < 0 || mjd[last] < mjd[row] ? row : ends[first + 1];
      ends[first + 2] = row;
    }
    Arrays.sort(ends);
    int previous = -1;
    for (int row : ends) {
      if (row > previous) {
        keep(row, row > from || isInside[row]);
      }
      previous = row;
    }
  }

  private void keep(int row, boolean inside) {
    mjd[size] = mjd[row];
    band[size] = band[row];
    flux[size] = flux[row];
    isInside[size++] = inside;
  }

  private int firstWithin(double nowMjd, double days) {
    return size == 0 || nowMjd - mjd[0] <= days
        ? 0
        : Bisection.first(size, row -> nowMjd - mjd[row] <= days);
  }
}
