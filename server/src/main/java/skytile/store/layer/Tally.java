package skytile.store.layer;

import skytile.exposure.DetectionCodec;
import skytile.wire.ByteSink;

/** Counts detections, and their length as Avro records. */
public final class Tally implements ByteSink {
  public int detections;
  public long bytes;

  public void clear() {
    detections = 0;
    bytes = 0;
  }

  void add(int moreDetections, int moreBytes) {
    detections = Math.addExact(detections, moreDetections);
    bytes += moreBytes;
  }

  @Override
  public void append(byte[] records, int from, int to) {
    add(DetectionCodec.count(records, from, to), to - from);
  }
}
