package skytile.publish.sheet;

import it.unimi.dsi.fastutil.HashCommon;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.ArrayList;
import java.util.List;
import skytile.filter.Filter;
import skytile.owner.AlertKeys;
import skytile.owner.ListScope;
import skytile.owner.PagedHeads;
import skytile.publish.range.StreamPoint;
import skytile.sky.Cone;
import skytile.sky.Healpix;
import skytile.sky.Vector;
import skytile.world.Invariants;

/**
 * Where a span's alerts are cut into {@link Sheet sheets}. It is small, so a stream can keep it
 * however long it waits, and have any one sheet loaded again.
 */
public final class Outline {
  /** Anchors are taken by their cells of this order, which reach under four arcminutes. */
  private static final int CELL_ORDER = 10;

  private static final double CELL_REACH_ARCSEC = 240;

  /** A sheet with more is taken by larger cells, so that a wide field costs no more. */
  private static final int MOST_CELLS = 1024;

  private final Span.Key span;
  private final AlertKeys firsts;
  private final AlertKeys lasts;
  private final long[] digests;
  private final List<Cone> fields = new ArrayList<>();
  private final int rows;
  private final long listingNanos;

  public Outline(Span.Key span, AlertKeys listing, int sheetRows, long listingNanos) {
    rows = listing.size();
    this.listingNanos = listingNanos;
    this.span = span;
    int sheets = Math.ceilDiv(listing.size(), sheetRows);
    int[] firstRows = new int[sheets];
    int[] lastRows = new int[sheets];
    digests = new long[sheets];
    for (int sheet = 1, from = 0, to; sheet <= sheets; sheet++, from = to) {
      to = (int) ((long) listing.size() * sheet / sheets);
      firstRows[sheet - 1] = from;
      lastRows[sheet - 1] = to - 1;
      digests[sheet - 1] = digest(listing, from, to);
      fields.add(fieldOf(listing.objectIds(), from, to));
    }
    firsts = listing.select(firstRows);
    lasts = listing.select(lastRows);
  }

  public Span.Key span() {
    return span;
  }

  public Sheet.Key key(int sheet) {
    return new Sheet.Key(span, sheet, digests[sheet]);
  }

  public int rows() {
    return rows;
  }

  /** How long the replicas took. */
  long listingNanos() {
    return listingNanos;
  }

  public int sheets() {
    return firsts.size();
  }

  /** The first sheet with an alert that is still to come, or else the number of sheets. */
  public int sheetAt(StreamPoint position) {
    return position.rowIn(lasts);
  }

  /** Where a stream is once it has passed a sheet. */
  public StreamPoint endOf(int sheet) {
    return sheet + 1 < sheets()
        ? StreamPoint.at(firsts, sheet + 1)
        : StreamPoint.startOf(span.last() + 1);
  }

  /** A cone that holds a sheet's detections. */
  public Cone field(int sheet) {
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
    return listing.between(checkedStart(sheet, listing), endOf(sheet).rowIn(listing));
  }

  /** The same of heads. */
  PagedHeads cut(int sheet, PagedHeads heads) {
    return heads.between(checkedStart(sheet, heads.keys()), endOf(sheet).rowIn(heads.keys()));
  }

  private int checkedStart(int sheet, AlertKeys listing) {
    int from = StreamPoint.at(firsts, sheet).rowIn(listing);
    Invariants.check(
        digest(listing, from, endOf(sheet).rowIn(listing)) == digests[sheet],
        "a sheet has the same rows whenever it is listed");
    return from;
  }

  private static long digest(AlertKeys listing, int from, int to) {
    long digest = (long) to - from;
    for (int row = from; row < to; row++) {
      digest = HashCommon.mix(digest + listing.alertIds()[row]) + listing.objectIds()[row];
      digest = HashCommon.mix(digest);
    }
    return digest;
  }

  private static Cone fieldOf(long[] objects, int from, int to) {
    int order = CELL_ORDER;
    double reachArcsec = CELL_REACH_ARCSEC;
    LongSet cells = cellsOf(objects, from, to, order);
    for (; cells.size() > MOST_CELLS; reachArcsec *= 2) {
      cells = cellsOf(objects, from, to, --order);
    }
    Vector centre = Healpix.centreVector(objects[(from + to) / 2]);
    double radiusArcsec = 0;
    for (long cell : cells.toLongArray()) {
      radiusArcsec =
          Math.max(radiusArcsec, centre.separationArcsec(Healpix.centreVector(order, cell)));
    }
    return new Cone(centre, radiusArcsec + reachArcsec + Filter.ANCHOR_REACH_ARCSEC);
  }

  /** It stops once they are too many. */
  private static LongSet cellsOf(long[] objects, int from, int to, int order) {
    LongSet cells = new LongOpenHashSet();
    for (int row = from; row < to && cells.size() <= MOST_CELLS; row++) {
      cells.add(Healpix.parent(objects[row], order));
    }
    return cells;
  }
}
