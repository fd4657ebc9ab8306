package skytile.publish.stream;

import java.util.Arrays;
import java.util.List;
import java.util.PriorityQueue;
import java.util.concurrent.atomic.AtomicReferenceArray;
import java.util.function.IntPredicate;
import skytile.filter.Filter;
import skytile.owner.AlertKeys;
import skytile.sky.Cone;
import skytile.sky.Healpix;
import skytile.sky.Vector;

/**
 * A span's alerts in the stream's order, cut into chunks. Where the cuts fall depends on the
 * replicas that answered, but an alert's <em>position</em>, its number in the span, does not.
 */
final class SpanPlan {
  static final int ROW_BYTES = 20;

  /** Anchors are taken by their cells of this order, which reach under an arcminute. */
  private static final int CELL_ORDER = 12;

  private static final double CELL_REACH_ARCSEC = 60;

  private final List<AlertKeys> chunks;
  private final int[] starts;
  private final AtomicReferenceArray<Cone> fields;

  private SpanPlan(List<AlertKeys> chunks) {
    this.chunks = chunks;
    fields = new AtomicReferenceArray<>(chunks.size());
    starts = new int[chunks.size() + 1];
    for (int i = 0; i < chunks.size(); i++) {
      starts[i + 1] = starts[i] + chunks.get(i).size();
    }
  }

  /** Merges lists that are each in order. Tiles are ranges of ids, so whole runs move at once. */
  static SpanPlan merge(List<AlertKeys> lists, int chunkBytes) {
    AlertKeys.Builder merged =
        new AlertKeys.Builder(lists.stream().mapToInt(AlertKeys::size).sum());
    PriorityQueue<Head> heads = new PriorityQueue<>();
    lists.stream().filter(rows -> rows.size() > 0).forEach(rows -> heads.add(new Head(rows, 0)));
    while (!heads.isEmpty()) {
      Head head = heads.remove();
      Head rival = heads.peek();
      int end = head.row + 1;
      while (end < head.rows.size() && (rival == null || rival.isAfter(head.rows, end))) {
        end++;
      }
      merged.add(head.rows, head.row, end);
      if (end < head.rows.size()) {
        heads.add(new Head(head.rows, end));
      }
    }
    return new SpanPlan(merged.take().cut(chunkBytes));
  }

  int size() {
    return starts[chunks.size()];
  }

  /** A cone that holds a chunk's detections. */
  Cone field(int index) {
    return fields.updateAndGet(index, known -> known != null ? known : fieldOf(keys(index)));
  }

  private static Cone fieldOf(AlertKeys rows) {
    long[] objects = rows.objectIds();
    Vector centre = Healpix.centreVector(objects[objects.length / 2]);
    double radiusArcsec = 0;
    long last = -1;
    for (long object : objects) {
      long cell = Healpix.parent(object, CELL_ORDER);
      if (cell != last) {
        radiusArcsec =
            Math.max(radiusArcsec, centre.separationArcsec(Healpix.centreVector(CELL_ORDER, cell)));
        last = cell;
      }
    }
    return new Cone(centre, radiusArcsec + CELL_REACH_ARCSEC + Filter.ANCHOR_REACH_ARCSEC);
  }

  AlertKeys keys(int index) {
    return chunks.get(index);
  }

  int startOf(int index) {
    return starts[index];
  }

  /** The index of the chunk that holds a position. */
  int indexOf(int position) {
    int found = Arrays.binarySearch(starts, position);
    return found >= 0 ? found : -found - 2;
  }

  /** The position of the first alert that comes after this one. */
  int positionAfter(long objectId, long alertId) {
    return firstWhere(objectId, alertId, order -> order > 0);
  }

  /** The position of this alert, or of the next if it is not listed. */
  int positionFrom(long objectId, long alertId) {
    return firstWhere(objectId, alertId, order -> order >= 0);
  }

  private int firstWhere(long objectId, long alertId, IntPredicate order) {
    for (int index = 0; index < chunks.size(); index++) {
      AlertKeys rows = chunks.get(index);
      for (int row = 0; row < rows.size(); row++) {
        if (order.test(rows.compare(row, objectId, alertId))) {
          return starts[index] + row;
        }
      }
    }
    return size();
  }

  long heapBytes() {
    return 1024 + (long) size() * ROW_BYTES + chunks.size() * 256L;
  }

  private record Head(AlertKeys rows, int row) implements Comparable<Head> {
    boolean isAfter(AlertKeys other, int otherRow) {
      return rows.compare(row, other.objectIds()[otherRow], other.alertIds()[otherRow]) > 0;
    }

    @Override
    public int compareTo(Head other) {
      return rows.compare(row, other.rows.objectIds()[other.row], other.rows.alertIds()[other.row]);
    }
  }
}
