package skytile.alert;

import it.unimi.dsi.fastutil.bytes.ByteArrays;
import it.unimi.dsi.fastutil.ints.IntArrays;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import org.apache.avro.io.BinaryData;
import org.jspecify.annotations.Nullable;
import skytile.alert.Assessor.Assessment;
import skytile.coverage.UpperLimit;
import skytile.exposure.Curve;
import skytile.exposure.CurveSource;
import skytile.exposure.DetectionCodec;
import skytile.exposure.Exposure;
import skytile.exposure.Ids;
import skytile.exposure.PagedCurve;
import skytile.sky.Healpix;
import skytile.sky.Vector;
import skytile.world.Bisection;
import skytile.world.Invariants;

/** Encodes the alerts of one recipe, reading an object's light curve once for all its alerts. */
final class AlertBuilder {
  private static final int NULL_BRANCH = 0;
  private static final int VALUE_BRANCH = 1;
  private static final int LIMIT_FIELDS = 3;
  private static final int MAX_LONG_BYTES = 10;

  private final Recipe recipe;
  private final long[] objectIds;
  private final long[] alertIds;
  private final boolean withHistory;
  private final CurveSource curves;
  private final Assessor assessor;
  private final Curve curve;
  private final Score score;

  /** The rows by object, and then in their own order. Heads are first written so. */
  private final int[] order;

  private byte[] heads;
  private final int[] headStarts;
  private final int[] headEnds;
  private final int[] historyStarts;
  private final int[] historyEnds;
  private final List<Alerts.LeftOut> longHistories = new ArrayList<>();
  private int at;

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
    score = recipe.isFirst() ? Score.RECIPE_1 : Score.RECIPE_2;
    this.objectIds = objectIds;
    this.alertIds = alertIds;
    this.withHistory = withHistory;
    curve = new Curve(withHistory, withHistory ? curves.recordBytes() : 0);
    order = new int[alertIds.length];
    Arrays.setAll(order, row -> row);
    IntArrays.mergeSort(order, (a, b) -> Long.compare(objectIds[a], objectIds[b]));
    heads = new byte[alertIds.length * Recipe.MAX_HEAD_BYTES];
    headStarts = new int[alertIds.length];
    headEnds = new int[alertIds.length];
    historyStarts = new int[alertIds.length];
    historyEnds = new int[alertIds.length];
  }

  Alerts build() {
    for (int next = 0, object = 0; next < alertIds.length; object++) {
      next = addObject(next, object);
    }
    return finish();
  }

  private Alerts finish() {
    byte[] inOrder = new byte[at];
    for (int row = 0, end = 0; row < order.length; row++) {
      int length = headEnds[row] - headStarts[row];
      System.arraycopy(heads, headStarts[row], inOrder, end, length);
      end += length;
      headEnds[row] = end;
    }
    longHistories.sort(Comparator.comparingInt(Alerts.LeftOut::row));
    return new Alerts(inOrder, headEnds, curve.records, historyStarts, historyEnds, longHistories)
        .compact();
  }

  /** Adds one object's alerts, from a place in the {@link #order}, and returns the next place. */
  private int addObject(int first, int object) {
    int end = first + 1;
    while (end < order.length && objectIds[order[end]] == objectIds[order[first]]) {
      end++;
    }
    objectId = objectIds[order[first]];
    anchor = assessor.startObject(object, objectId, exposureAt(end - 1));
    curve.startObject(exposureAt(first), exposureAt(end - 1));
    int curveStart = curve.recordsEnd;
    Optional<PagedCurve> paged = curves.read(object, curve);
    for (int next = first; next < end; ) {
      next = paged.isEmpty() ? addTwins(next, end, curveStart) : addTwins(next, end, paged.get());
    }
    return end;
  }

  private long exposureAt(int place) {
    return Ids.exposureOf(alertIds[order[place]]);
  }

  /** Adds the alerts of one object and exposure, whose whole curve is at hand. */
  private int addTwins(int first, int end, int curveStart) {
    int own = curve.firstRowOf(exposureAt(first));
    Invariants.check(own < curve.size, "an alert's detection is in its object's light curve");
    int bytes = curve.recordStart(own) - curveStart;
    boolean isLong = withHistory && own > LongHistory.MOST_SHORT;
    Optional<LongHistory> leftOut =
        isLong ? Optional.of(LongHistory.NONE.plus(curve, own, bytes)) : Optional.empty();
    return write(first, end, own, assessor.of(curve, own, leftOut), curveStart);
  }

  /** The same for a page of them, from a curve that is too long to hold. */
  private int addTwins(int first, int end, PagedCurve paged) {
    long exposureId = exposureAt(first);
    Assessment shared = assessor.of(paged, exposureId);
    curve.startObject(exposureId, exposureId);
    int curveStart = curve.recordsEnd;
    if (withHistory && shared.leftOut().isEmpty() && shared.detections() > 0) {
      curve.add(paged.page(0, exposureId - 1, shared.detections()), 0);
    }
    int own = curve.size;
    curve.add(paged.page(alertIds[order[first]] - 1, exposureId, end - first), 0);
    Invariants.check(own < curve.size, "an alert's detection is in its object's light curve");
    long lastId = curve.id(curve.size - 1);
    int inPage = Bisection.first(end - first, it -> alertIds[order[first + it]] > lastId);
    return write(first, first + inPage, own, shared, curveStart);
  }

  /** Writes the twins from a place in the {@link #order}, and returns the next place. */
  private int write(int first, int end, int own, Assessment shared, int curveStart) {
    boolean hasHistory = withHistory && shared.leftOut().isEmpty();
    DetectionCodec.Reader detection = curve.reader(own);
    int twin = own - 1;
    int next = first;
    do {
      int row = order[next++];
      twin += seek(detection, alertIds[row]);
      headStarts[row] = at;
      float flux = recipe.countsPrimaries() ? shared.primaryFlux() : detection.flux();
      writeCommonFields(detection, flux, shared);
      if (!recipe.isFirst()) {
        writeAddedFields(shared.rate().to(flux), curve.confidence(twin));
        writeLimit(shared.lastLimit());
      }
      if (recipe.schema().listsWithdrawn()) {
        writeWithdrawn(shared.withdrawnIds(), order.length - next + 1);
      }
      writeLong(hasHistory ? shared.detections() : 0);
      headEnds[row] = at;
      historyStarts[row] = curveStart;
      historyEnds[row] = hasHistory ? curve.recordStart(own) : curveStart;
      if (withHistory && !hasHistory) {
        longHistories.add(new Alerts.LeftOut(row, shared.leftOut().get()));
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

  /** The flux is the one that stands for the new exposure in the summary. */
  private void writeCommonFields(DetectionCodec.Reader detection, float flux, Assessment shared) {
    Summary summary = shared.summary();
    float separationArcsec =
        (float) anchor.separationArcsec(Vector.of(detection.ra(), detection.dec()));
    double snr = Exposure.strength(detection.flux(), detection.fluxErr());
    writeLong(detection.id());
    writeLong(objectId);
    writeLong(Ids.exposureOf(detection.id()));
    System.arraycopy(
        curve.records, detection.start(), heads, at, detection.end() - detection.start());
    at += detection.end() - detection.start();
    at += BinaryData.encodeBoolean(detection.id() == shared.primaryId(), heads, at);
    writeLong(shared.detections());
    writeFloat(score.of(snr, detection.flags(), separationArcsec, shared.flaggedShare(), summary));
    writeFloat(shared.outburst());
    writeLong(summary.nNights());
    writeDouble(summary.firstMjd());
    writeDouble(summary.daysSincePrevious());
    writeFloat(separationArcsec);
    writeFloat(summary.baselineFlux());
    writeFloat(summary.peakFlux(flux));
    writeFloat(flux - summary.flux30DaysAgo());
    writeFloat(flux - summary.flux180DaysAgo());
  }

  private void writeAddedFields(float riseRate, int confidence) {
    writeOptional(riseRate);
    writeOptional(confidence / 255f);
  }

  private void writeLimit(@Nullable UpperLimit limit) {
    if (limit == null) {
      for (int field = 0; field < LIMIT_FIELDS; field++) {
        writeLong(NULL_BRANCH);
      }
      return;
    }
    writeLong(VALUE_BRANCH);
    writeDouble(limit.mjd());
    writeLong(VALUE_BRANCH);
    writeLong(limit.band().code());
    writeOptional(limit.limitFlux());
  }

  /** Leaves room for so many heads, this one included, that list no ids. */
  private void writeWithdrawn(long[] ids, int headsToCome) {
    writeLong(ids.length);
    if (withHistory && ids.length > 0) {
      long room = (ids.length + 1L) * MAX_LONG_BYTES + (long) headsToCome * Recipe.MAX_HEAD_BYTES;
      heads = ByteArrays.grow(heads, Math.toIntExact(at + room));
      writeLong(ids.length);
      for (long id : ids) {
        writeLong(id);
      }
    }
    writeLong(0);
  }

  private void writeOptional(float value) {
    writeLong(Float.isNaN(value) ? NULL_BRANCH : VALUE_BRANCH);
    if (!Float.isNaN(value)) {
      writeFloat(value);
    }
  }

  private void writeLong(long value) {
    at += BinaryData.encodeLong(value, heads, at);
  }

  // Processors differ in the bits of the NaN that arithmetic gives, so one is written for all.
  private void writeFloat(float value) {
    at += BinaryData.encodeFloat(Float.isNaN(value) ? Float.NaN : value, heads, at);
  }

  private void writeDouble(double value) {
    at += BinaryData.encodeDouble(Double.isNaN(value) ? Double.NaN : value, heads, at);
  }
}
