package skytile.alert;

import java.nio.ByteBuffer;
import org.apache.avro.io.BinaryData;
import skytile.exposure.DetectionCodec;

/** An encoded alert whose history is empty, as a range of bytes. */
public record LightAlert(AlertSchema schema, byte[] bytes, int from, int to) {
  private static final int IDS = 3;
  private static final int MAX_COUNT_BYTES = 5;

  /**
   * Whether its whole form differs by its history's records alone. It does not if that history is
   * {@linkplain LongHistory long}, or has withdrawn detections to list.
   */
  public boolean isJoinable() {
    // Their count comes before two empty arrays, and only the varint of 0 ends in a zero byte.
    boolean hasWithdrawn = schema.listsWithdrawn() && bytes[to - 3] != 0;
    return !hasWithdrawn && historyLength() <= LongHistory.mostShort(schema.history());
  }

  public int historyLength() {
    return (int) DetectionCodec.Reader.varint(bytes, startOfCount());
  }

  /** At least the length of its whole form. */
  public int mostWholeBytes() {
    return to - from + MAX_COUNT_BYTES + historyLength() * schema.history().maxBytes();
  }

  /** Appends its whole form, with a step that appends its history's records. */
  public void writeWith(Runnable records, ByteBuffer out) {
    int count = startOfCount();
    out.put(bytes, from, to - 1 - from);
    if (bytes[count] != 0) {
      out.put(bytes, count, BinaryData.skipLong(bytes, count) - count);
      records.run();
    }
    out.put((byte) 0);
  }

  /** Of {@code nHistory}, which follows the ids, the detection and {@code isPrimary}. */
  private int startOfCount() {
    int at = from;
    for (int id = 0; id < IDS; id++) {
      at = BinaryData.skipLong(bytes, at);
    }
    var detection = new DetectionCodec.Reader(bytes, at, to);
    detection.next();
    return schema.detection().skip(bytes, detection.end()) + 1;
  }
}
