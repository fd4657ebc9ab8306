package skytile.store.shard;

import skytile.exposure.DetectionCodec;
import skytile.wire.ByteSink;

/** Counts detections, and their length as Avro records. */
final class Tally implements ByteSink {
  int detections;
  long bytes;

  void clear() {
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
