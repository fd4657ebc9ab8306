package skytile.publish.stream;

import java.util.ArrayList;
import java.util.List;
import java.util.PriorityQueue;
import skytile.filter.Filter;
import skytile.owner.AlertKeys;
import skytile.owner.ListScope;
import skytile.sky.Cone;
import skytile.sky.Healpix;
import skytile.sky.Vector;

/**
 * Where a span's alerts are cut into {@link Sheet sheets}. It is small, so a stream can keep it
 * however long it waits, and have any one sheet listed again.
 */
final class Outline {
  /** Anchors are taken by their cells of this order, which reach under four arcminutes. */
  private static final int CELL_ORDER = 10;

  private static final double CELL_REACH_ARCSEC = 240;

  private final Span.Key span;
  private final AlertKeys firsts;
  private final AlertKeys lasts;
  private final List<Cone> fields = new ArrayList<>();
  private final boolean paysForHeads;
private final boolean isDeep;
  private final int rows;
  private final long listingNanos;

  Outline(
      Span.Key span, AlertKeys listing, int sheetRows, boolean paysForHeads, boolean isDeep, long listingNanos) {
    rows = listing.size();
    this.listingNanos = listingNanos;
    this.span = span;
    int sheets = Math.ceilDiv(listing.size(), sheetRows);
    var firstKeys = new AlertKeys.Builder(sheets);
    var lastKeys = new AlertKeys.Builder(sheets);
    for (int sheet = 1, from = 0, to; sheet <= sheets; sheet++, from = to) {
      to = (int) ((long) listing.size() * sheet / sheets);
      firstKeys.add(listing, from, from + 1);
      lastKeys.add(listing, to - 1, to);
      fields.add(fieldOf(listing.objectIds(), from, to));
    }
    firsts = firstKeys.take();
    lasts = lastKeys.take();
    this.paysForHeads = paysForHeads;
this.isDeep = isDeep;
  }

  /** Merges lists that are each in order. Tiles are ranges of ids, so whole runs move at once. */
  static AlertKeys merge(List<AlertKeys> lists) {
    var merged = new AlertKeys.Builder(lists.stream().mapToInt(AlertKeys::size).sum());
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
    return merged.take();
  }

  Span.Key span() {
    return span;
  }

  int rows() {
    return rows;
  }

  /** How long the replicas took. */
  long listingNanos() {
    return listingNanos;
  }

  int sheets() {
    return firsts.size();
  }

  /** Whether live streams with no filter should have the heads all the same. */
  boolean paysForHeads() {
    return paysForHeads;
  }

  /** Whether any stream should, since each of its chunks would otherwise ask for a few. */
  boolean isDeep() {
    return isDeep;
  }

  /** The first sheet with an alert that is still to come, or else the number of sheets. */
  int sheetAt(StreamPoint position) {
    return position.rowIn(lasts);
  }

  /** Where a stream is once it has passed a sheet. */
  StreamPoint endOf(int sheet) {
    return sheet + 1 < sheets()
        ? StreamPoint.at(firsts, sheet + 1)
        : StreamPoint.startOf(span.last() + 1);
  }

  /** A cone that holds a sheet's detections. */
  Cone field(int sheet) {
    return fields.get(sheet);
  }

  /** The least that can be listed to get all of a sheet. */
  Span.Key around(int sheet) {
    long first = firsts.exposureId(sheet);
    long last = lasts.exposureId(sheet);
    ListScope scope = span.scope();
    if (first == last && scope.patch().isEmpty() && sheets() > 1) {
      List<Long> ids = List.of(firsts.objectIds()[sheet], lasts.objectIds()[sheet] + 1);
      scope = new ListScope(scope.part(), ids);
    }
    return new Span.Key(first, last, span.recipe(), scope, span.screening());
  }

  /** A sheet's keys, from any listing that has them. */
  AlertKeys cut(int sheet, AlertKeys listing) {
    int from = StreamPoint.at(firsts, sheet).rowIn(listing);
    int to = endOf(sheet).rowIn(listing);
    if (to - from == listing.size()) {
      return listing;
    }
    var keys = new AlertKeys.Builder(to - from);
    keys.add(listing, from, to);
    return keys.take();
  }

  private static Cone fieldOf(long[] objects, int from, int to) {
    Vector centre = Healpix.centreVector(objects[(from + to) / 2]);
    double radiusArcsec = 0;
    long last = -1;
    for (int row = from; row < to; row++) {
      long cell = Healpix.parent(objects[row], CELL_ORDER);
      if (cell != last) {
        radiusArcsec =
            Math.max(radiusArcsec, centre.separationArcsec(Healpix.centreVector(CELL_ORDER, cell)));
        last = cell;
      }
    }
    return new Cone(centre, radiusArcsec + CELL_REACH_ARCSEC + Filter.ANCHOR_REACH_ARCSEC);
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
