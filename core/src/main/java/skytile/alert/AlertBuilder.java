package skytile.alert;

import it.unimi.dsi.fastutil.ints.IntArrays;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import org.apache.commons.lang3.ArrayUtils;
import skytile.alert.Assessor.Assessment;
import skytile.exposure.Curve;
import skytile.exposure.CurveSource;
import skytile.exposure.DetectionCodec;
import skytile.exposure.DetectionLayout;
import skytile.exposure.Ids;
import skytile.exposure.PagedCurve;
import skytile.sky.Healpix;
import skytile.sky.Vector;
import skytile.world.Bisection;
import skytile.world.Invariants;

/** Encodes the alerts of one recipe, reading an object's light curve once for all its alerts. */
final class AlertBuilder {
  private record Measured(Recipe recipe, long objectId, long exposureId) {}

  private final Recipe recipe;
  private final long[] objectIds;
  private final long[] alertIds;
  private final boolean withHistory;
  private final CurveSource curves;
  private final Assessor assessor;
  private final Curve curve;

  /** The rows by object, and then in their own order. Heads are first written so. */
  private final int[] order;

  /** Whether that is the order of the rows, as it is within one exposure. */
  private final boolean isByObject;

  private final HeadWriter heads;
  private final HistoryWriter histories;
  private final int[] headStarts;
  private final int[] headEnds;
  private final int[] historyStarts;
  private final int[] historyEnds;
  private final byte[] previous;
  private final List<Alerts.LeftOut> longHistories = new ArrayList<>();

  // The object at hand.
  private long objectId;
  private Vector anchor = Healpix.centreVector(0);

  AlertBuilder(
      Recipe recipe,
      long[] objectIds,
      long[] alertIds,
      CurveSource curves,
      Assessor assessor,
      boolean withHistory) {
    this.recipe = recipe;
    this.curves = curves;
    this.assessor = assessor;
    this.objectIds = objectIds;
    this.alertIds = alertIds;
    this.withHistory = withHistory;
    DetectionLayout entries = withHistory ? recipe.schema().history() : DetectionLayout.CORE;
    boolean keepsRecords = withHistory && entries.isCore();
    curve = new Curve(keepsRecords, keepsRecords ? curves.recordBytes() : 0, assessor.withdrawals);
    order = new int[alertIds.length];
    Arrays.setAll(order, row -> row);
    isByObject = ArrayUtils.isSorted(objectIds);
    if (!isByObject) {
      IntArrays.mergeSort(order, (a, b) -> Long.compare(objectIds[a], objectIds[b]));
    }
    heads = new HeadWriter(recipe, alertIds.length);
    histories = new HistoryWriter(entries, curve, curves);
    headStarts = new int[alertIds.length];
    headEnds = new int[alertIds.length];
    historyStarts = new int[alertIds.length];
    historyEnds = new int[alertIds.length];
    previous = new byte[withHistory ? 0 : alertIds.length * PreviousDetections.ROW_BYTES];
  }

  Alerts build() {
    for (int next = 0, object = 0; next < alertIds.length; object++) {
      next = addObject(next, object);
    }
    return finish();
  }

  private Alerts finish() {
    byte[] all = isByObject ? heads.bytes() : headsByRow();
    longHistories.sort(Comparator.comparingInt(Alerts.LeftOut::row));
    return new Alerts(
            all, headEnds, histories.bytes(), historyStarts, historyEnds, longHistories, previous)
        .compact();
  }

  private byte[] headsByRow() {
    byte[] inOrder = new byte[heads.length()];
    for (int row = 0, end = 0; row < order.length; row++) {
      int length = headEnds[row] - headStarts[row];
      System.arraycopy(heads.bytes(), headStarts[row], inOrder, end, length);
      end += length;
      headEnds[row] = end;
    }
    return inOrder;
  }

  /** Adds one object's alerts, from a place in the {@link #order}, and returns the next place. */
  private int addObject(int first, int object) {
    int end = first + 1;
    while (end < order.length && objectIds[order[end]] == objectIds[order[first]]) {
      end++;
    }
    objectId = objectIds[order[first]];
    anchor = assessor.startObject(objectId);
    curve.startObject(exposureAt(first), exposureAt(end - 1));
    histories.startObject();
    Optional<PagedCurve> paged = curves.read(object, curve);
    if (paged.isEmpty()) {
      histories.add(object, exposureAt(end - 1) - 1);
    }
    for (int next = first; next < end; ) {
      next = paged.isEmpty() ? addTwins(next, end) : addTwins(next, end, paged.get());
    }
    assessor.endObject();
    return end;
  }

  private long exposureAt(int place) {
    return Ids.exposureOf(alertIds[order[place]]);
  }

  /** Adds the alerts of one object and exposure, whose whole curve is at hand. */
  private int addTwins(int first, int end) {
    int own = curve.firstRowOf(exposureAt(first));
    Invariants.check(own < curve.size, "an alert's detection is in its object's light curve");

    boolean isLong = withHistory && own > LongHistory.mostShort(recipe.schema().history());
    Optional<LongHistory> leftOut = isLong ? Optional.of(histories.measure(own)) : Optional.empty();
    Assessment shared = assessor.of(curve, own, leftOut);
    return write(first, end, own, shared, shared.leftOut());
  }

  /** The same for a page of them, from a curve that is too long to hold. */
  private int addTwins(int first, int end, PagedCurve paged) {
    long exposureId = exposureAt(first);
    Assessment shared = assessor.of(paged, exposureId);
    curve.startObject(exposureId, exposureId);
    histories.startObject();
    if (withHistory && shared.leftOut().isEmpty() && shared.detections() > 0) {
      histories.add(paged.page(0, exposureId - 1, shared.detections()));
    }
    int own = curve.size;
    curve.add(paged.page(alertIds[order[first]] - 1, exposureId, end - first), 0);
    Invariants.check(own < curve.size, "an alert's detection is in its object's light curve");
    long lastId = curve.id(curve.size - 1);
    int inPage = Bisection.first(end - first, it -> alertIds[order[first + it]] > lastId);
    Optional<LongHistory> leftOut = shared.leftOut().map(it -> asEntries(it, paged, exposureId));
    return write(first, first + inPage, own, shared, leftOut);
  }

  private LongHistory asEntries(LongHistory core, PagedCurve paged, long exposureId) {
    DetectionLayout entries = recipe.schema().history();
    return !withHistory || entries.isCore()
        ? core
        : paged.remembered(
            new Measured(recipe, objectId, exposureId),
            () -> core.as(entries, paged, exposureId - 1));
  }

  /** Writes the twins from a place in the {@link #order}, and returns the next place. */
  private int write(int first, int end, int own, Assessment shared, Optional<LongHistory> leftOut) {
    boolean hasHistory = withHistory && leftOut.isEmpty();
    int historyEnd = hasHistory ? histories.endBefore(own) : histories.start();
    int records = hasHistory ? shared.detections() : 0;
    DetectionCodec.Reader detection = curve.reader(own);
    int twin = own - 1;
    int next = first;
    do {
      int row = order[next++];
      twin += seek(detection, alertIds[row]);
      headStarts[row] = heads.length();
      heads.write(objectId, anchor, detection, curve, twin, shared, records);
      headEnds[row] = heads.length();
      historyStarts[row] = histories.start();
      historyEnds[row] = historyEnd;
      if (!withHistory) {
        int size = PreviousDetections.ROW_BYTES;
        System.arraycopy(shared.previous(), 0, previous, row * size, size);
      } else if (!hasHistory) {
        longHistories.add(new Alerts.LeftOut(row, leftOut.get()));
      }
    } while (next < end && exposureAt(next) == exposureAt(first));
    return next;
  }

  /** Returns how many records it moved on. */
  private static int seek(DetectionCodec.Reader detection, long id) {
    int moves = 0;
    for (; detection.id() != id; moves++) {
      Invariants.check(detection.next(), "an alert's detection is in its object's light curve");
    }
    return moves;
  }
}
