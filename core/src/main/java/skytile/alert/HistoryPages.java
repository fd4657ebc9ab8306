package skytile.alert;

import it.unimi.dsi.fastutil.doubles.DoubleArrayList;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntArrays;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Arrays;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import skytile.exposure.Curve;
import skytile.exposure.LightCurves;
import skytile.exposure.PagedCurve;
import skytile.world.Bisection;

/**
 * A {@link History} that is too long to hold. An exposure has one time, so to order the detections
 * by time is to order their exposures. It holds a few numbers for each exposure, and one page.
 */
final class HistoryPages {
  private static final int PAGE_ROWS = 16_384;

  private final PagedCurve source;
  private final long through;
  private final Curve page = new Curve(false, 0);

  // Stretches of one exposure each, by rising id: the id before each, its time and its first row.
  private final LongArrayList afterIds = new LongArrayList();
  private final DoubleArrayList times = new DoubleArrayList();
  private final IntArrayList starts = IntArrayList.of(0);

  private final LongArrayList exposureIds = new LongArrayList();

  /** The stretches, in the history's order. */
  private int[] order = {};

  // Pages: where in that order each begins, and the history's row at which it ends.
  private final IntArrayList firstStretches = new IntArrayList();
  private final IntArrayList pageEnds = new IntArrayList();

  private LongHistory size = LongHistory.NONE;
  private int flagged;

  /** Reads through the detections before an exposure, and shows each page on the way. */
  HistoryPages(PagedCurve source, long exposureId, Consumer<Curve> eachPage) {
    this.source = source;
    through = exposureId - 1;
    long afterId = 0;
    do {
      read(afterId, PAGE_ROWS);
      eachPage.accept(page);
      size = size.plus(page, page.size, page.recordsEnd);
      flagged += page.flagged;
      for (int from = 0, to = 0; from < page.size; from = to) {
        while (to < page.size && page.exposureId[to] == page.exposureId[from]) {
          to++;
        }
        afterIds.add(afterId);
        exposureIds.add(page.exposureId[from]);
        times.add(page.mjd[from]);
        starts.add(starts.getInt(starts.size() - 1) + to - from);
        afterId = page.id(to - 1);
      }
    } while (page.size == PAGE_ROWS);
    cut(inIdOrder());
  }

  LongHistory size() {
    return size;
  }

  /** Rising. One may come twice. */
  long[] exposureIds() {
    return exposureIds.toLongArray();
  }

  int flagged() {
    return flagged;
  }

  /** Orders the detections by time (ties: lower id), and counts those that are not after this. */
  int sortByTime(double newMjd) {
    int[] byTime = inIdOrder();
    IntArrays.mergeSort(byTime, (a, b) -> Double.compare(times.getDouble(a), times.getDouble(b)));
    cut(byTime);
    return Arrays.stream(byTime)
        .filter(it -> times.getDouble(it) <= newMjd)
        .map(this::rowsOf)
        .sum();
  }

  private int[] inIdOrder() {
    return IntStream.range(0, times.size()).toArray();
  }

  /** A page may have a row for each stretch, which costs less memory than the stretches do. */
  private void cut(int[] newOrder) {
    order = newOrder;
    firstStretches.clear();
    pageEnds.clear();
    int mostRows = Math.max(PAGE_ROWS, order.length);
    for (int i = 0, start = 0, end = 0; i < order.length; i++) {
      int rows = rowsOf(order[i]);
      if (i == 0 || end - start + rows > mostRows) {
        start = end;
        firstStretches.add(i);
        pageEnds.add(end);
      }
      end += rows;
      pageEnds.set(pageEnds.size() - 1, end);
    }
    firstStretches.add(order.length);
  }

  /** Shows the history the page that has this row. */
  void turnTo(int row, History history) {
    int index = Bisection.first(pageEnds.size(), it -> pageEnds.getInt(it) > row);
    int first = index == 0 ? 0 : pageEnds.getInt(index - 1);
    int[] stretches =
        Arrays.copyOfRange(order, firstStretches.getInt(index), firstStretches.getInt(index + 1));
    history.holdOwn(first, pageEnds.getInt(index));
    gather(stretches, history);
  }

  /** Reads stretches by rising id, as many at once as lie near, and puts each in its place. */
  private void gather(int[] stretches, History history) {
    int[] places = new int[stretches.length];
    for (int i = 1; i < stretches.length; i++) {
      places[i] = places[i - 1] + rowsOf(stretches[i - 1]);
    }
    IntArrays.radixSort(stretches, places);
    for (int from = 0, to = 0; from < stretches.length; from = to) {
      int start = starts.getInt(stretches[from]);
      while (to < stretches.length && starts.getInt(stretches[to] + 1) - start <= PAGE_ROWS) {
        to++;
      }
      read(afterIds.getLong(stretches[from]), starts.getInt(stretches[to - 1] + 1) - start);
      for (int i = from; i < to; i++) {
        history.copy(page, starts.getInt(stretches[i]) - start, places[i], rowsOf(stretches[i]));
      }
    }
  }

  private int rowsOf(int stretch) {
    return starts.getInt(stretch + 1) - starts.getInt(stretch);
  }

  private void read(long afterId, int rows) {
    LightCurves records = source.corePage(afterId, through, rows);
    page.startObject(0, through);
    page.add(records, 0);
  }
}
