package skytile.export;

import java.io.ByteArrayOutputStream;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import skytile.exposure.DetectionCodec;
import skytile.exposure.ExtrasBuffer;
import skytile.exposure.Ids;
import skytile.exposure.LightCurves;
import skytile.exposure.Matches;
import skytile.exposure.PagedCurve;
import skytile.store.CurvePosition;
import skytile.store.Region;
import skytile.store.replica.ShardCopy;
import skytile.store.replica.ShardPages;

/** A light curve that is too long for one page of its source, of which it keeps the last. */
final class CutCurve implements PagedCurve {
  private final ShardCopy.Source source;
  private final int shard;
  private final Region region;
  private ShardPages.@Nullable CurvePage held;
  private long heldAfter;

  CutCurve(ShardCopy.Source source, int shard, long objectId, long asOf) {
    this.source = source;
    this.shard = shard;
    region = new Region(objectId, objectId + 1, 0, asOf);
  }

  long objectId() {
    return region.fromKey();
  }

  /** The rows have no shifts, on which no value of an object depends. */
  @Override
  public LightCurves page(long afterId, long throughExposure, int detections) {
    ByteArrayOutputStream records = new ByteArrayOutputStream();
    ByteArrayOutputStream confidences = new ByteArrayOutputStream();
    ExtrasBuffer extras = new ExtrasBuffer();
    long lastId = Ids.lastOf(throughExposure);
    for (long after = afterId; after < lastId && confidences.size() < detections; ) {
      ShardPages.CurvePage page = pageAfter(after);
      LightCurves curve = page.curves();
      var at = new DetectionCodec.Reader(curve.bytes(), 0, curve.start(curve.objectIds().length));
      for (int row = 0; confidences.size() < detections && at.next() && at.id() <= lastId; row++) {
        if (at.id() > after) {
          records.write(curve.bytes(), at.start(), at.end() - at.start());
          extras.add(confidences.size(), curve.extras(), row);
          confidences.write(curve.matches().confidences()[row]);
        }
      }
      after = end(page);
    }
    return new LightCurves(
        new long[] {objectId()},
        records.toByteArray(),
        new int[] {records.size()},
        new int[] {confidences.size()},
        new Matches(confidences.toByteArray(), new int[0]),
        extras.build().ifAny());
  }

  private ShardPages.CurvePage pageAfter(long afterId) {
    if (held == null || afterId < heldAfter || afterId >= end(held)) {
      CurvePosition from = new CurvePosition(objectId(), afterId);
      held = source.curves(new ShardPages.CopyCurves(shard, region, from, 1)).join();
      heldAfter = afterId;
    }
    return held;
  }

  private static long end(ShardPages.CurvePage page) {
    return page.next().equals(CurvePosition.END) ? Long.MAX_VALUE : page.next().afterId();
  }

  @Override
  public <T> T remembered(Record key, Supplier<T> reading) {
    return reading.get();
  }
}
