package skytile.alert;

import it.unimi.dsi.fastutil.bytes.ByteArrays;
import it.unimi.dsi.fastutil.doubles.DoubleArrays;
import it.unimi.dsi.fastutil.floats.FloatArrays;
import it.unimi.dsi.fastutil.ints.IntArrays;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;
import skytile.exposure.Curve;
import skytile.exposure.Exposure;

/**
 * An object's detections before one exposure, as columns that the summary and the scores read. One
 * instance serves object after object, so its arrays are longer than {@link #size}. Of a very long
 * history they hold one page, so a row is found {@link #at} some index.
 */
final class History {
  int size;

  /** How many of the detections come before the new one. All do, until they are sorted by time. */
  int earlier;

  double[] mjd = DoubleArrays.EMPTY_ARRAY;
  byte[] band = ByteArrays.EMPTY_ARRAY;
  float[] flux = FloatArrays.EMPTY_ARRAY;
  float[] fluxErr = FloatArrays.EMPTY_ARRAY;

  /** The indexes that {@link #select} last found. */
  int[] selected = IntArrays.EMPTY_ARRAY;

  /** How many of the detections have a flag set. */
  int flagged;

  /** The row that is first in the arrays. */
  int first;

  private int end;
  private boolean isShared;
  private @Nullable HistoryPages pages;

  History() {}

  /** A view of the first rows of some columns, for a formula that reads no others. */
  History(double[] mjd, byte[] band, float[] flux, int rows) {
    this.mjd = mjd;
    this.band = band;
    this.flux = flux;
    size = rows;
    earlier = rows;
  }

  /**
   * Becomes a curve's first rows. It shares their columns, so sorting leaves them out of step with
   * the curve's other columns.
   */
  void use(Curve curve, int rows) {
    pages = null;
    mjd = curve.mjd;
    band = curve.band;
    flux = curve.flux;
    fluxErr = curve.fluxErr;
    isShared = true;
    show(0, rows);
    flagged = curve.flaggedBefore[rows];
    size = rows;
    earlier = rows;
  }

  void use(HistoryPages all) {
    pages = all;
    end = 0;
    flagged = all.flagged();
    size = all.size().detections();
    earlier = size;
  }

  /** Makes room for some rows, in arrays that no curve shares. */
  void holdOwn(int fromRow, int toRow) {
    int rows = toRow - fromRow;
    if (isShared || mjd.length < rows) {
      mjd = new double[rows];
      band = new byte[rows];
      flux = new float[rows];
      fluxErr = new float[rows];
      isShared = false;
    }
    show(fromRow, toRow);
  }

  /** Copies a curve's rows to an index of its own arrays. */
  void copy(Curve curve, int fromRow, int index, int rows) {
    System.arraycopy(curve.mjd, fromRow, mjd, index, rows);
    System.arraycopy(curve.band, fromRow, band, index, rows);
    System.arraycopy(curve.flux, fromRow, flux, index, rows);
    System.arraycopy(curve.fluxErr, fromRow, fluxErr, index, rows);
  }

  private void show(int fromRow, int toRow) {
    selected = selected.length < mjd.length ? new int[mjd.length] : selected;
    first = fromRow;
    end = toRow;
  }

  /** A row's index in the arrays, which hold it until the next call. They may be other arrays. */
  int at(int row) {
    if (pages != null && (row < first || row >= end)) {
      pages.turnTo(row, this);
    }
    return row - first;
  }

  double flaggedShare() {
    return flaggedShare(flagged, size);
  }

  /** Of some detections, with a new one counted as unflagged. */
  static double flaggedShare(int flagged, int detections) {
    return flagged / (detections + 1.0);
  }

  /** Orders the detections by time (ties: lower id), and places a new one among them. */
  void sortByTime(double newMjd) {
    if (pages != null) {
      earlier = pages.sortByTime(newMjd);
      end = 0;
      return;
    }
    int inOrder = 1;
    while (inOrder < size && mjd[inOrder - 1] <= mjd[inOrder]) {
      inOrder++;
    }
    if (inOrder < size) {
      it.unimi.dsi.fastutil.Arrays.mergeSort(
          0, size, (a, b) -> Double.compare(mjd[a], mjd[b]), this::swap);
    }
    place(newMjd);
  }

  /**
   * The same for rows that were {@link #append}ed, but the strongest of equal times comes first.
   * Ids play no part, so the order in which exposures were saved does not show.
   */
  void rankByTime(double newMjd) {
    show(0, size);
    if (!risesStrictly()) {
      it.unimi.dsi.fastutil.Arrays.mergeSort(0, size, this::compareRanks, this::swap);
    }
    place(newMjd);
  }

  private int compareRanks(int a, int b) {
    int order = Double.compare(mjd[a], mjd[b]);
    order = order != 0 ? order : Double.compare(strength(b), strength(a));
    order = order != 0 ? order : Byte.compare(band[a], band[b]);
    order = order != 0 ? order : Float.compare(flux[a], flux[b]);
    return order != 0 ? order : Float.compare(fluxErr[a], fluxErr[b]);
  }

  double strength(int index) {
    return Exposure.strength(flux[index], fluxErr[index]);
  }

  /** Whether each detection is later than the one before. It is not for a history in pages. */
  boolean risesStrictly() {
    int inOrder = 1;
    while (inOrder < size && mjd[inOrder - 1] < mjd[inOrder]) {
      inOrder++;
    }
    return inOrder >= size;
  }

  /** Places a new detection among those that are in order of time. */
  void place(double newMjd) {
    earlier = size;
    while (earlier > 0 && mjd[earlier - 1] > newMjd) {
      earlier--;
    }
  }

  private void swap(int a, int b) {
    DoubleArrays.swap(mjd, a, b);
    ByteArrays.swap(band, a, b);
    FloatArrays.swap(flux, a, b);
    FloatArrays.swap(fluxErr, a, b);
  }

  /** Finds and counts a band's detections, with no branch: the processor could not predict it. */
  int select(int bandCode, int rows) {
    int count = 0;
    for (int i = 0; i < rows; i++) {
      selected[count] = i;
      count += ((band[i] ^ bandCode) - 1) >>> 31;
    }
    return count;
  }

  /** Adds a curve's rows to a history that has always had arrays of its own. */
  void append(Curve curve, int from, int to) {
    if (size + to - from > mjd.length) {
      grow(Math.max(size + to - from, 2 * mjd.length + 16));
    }
    copy(curve, from, size, to - from);
    size += to - from;
  }

  private void grow(int capacity) {
    mjd = Arrays.copyOf(mjd, capacity);
    band = Arrays.copyOf(band, capacity);
    flux = Arrays.copyOf(flux, capacity);
    fluxErr = Arrays.copyOf(fluxErr, capacity);
    selected = new int[capacity];
  }
}
