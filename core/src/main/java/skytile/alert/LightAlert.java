package skytile.alert;

import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.function.LongPredicate;
import org.apache.avro.io.BinaryData;
import skytile.exposure.DetectionCodec;
import skytile.exposure.DetectionLayout;
import skytile.world.Invariants;

/** An encoded alert whose history is empty, as a range of bytes. */
public record LightAlert(AlertSchema schema, byte[] bytes, int from, int to) {
  /** Of the count before the elements of an array. */
  public static final int MAX_COUNT_BYTES = 5;

  private static final int IDS = 3;
  private static final int COUNT_FIELD = AlertField.ALL.indexOf(AlertField.N_HISTORY);
  private static final int MAX_ID_BYTES = 10;

  /**
   * Whether its whole form follows from its history's records. It does not if that history is
   * {@linkplain LongHistory long}.
   */
  public boolean isJoinable() {
    return historyLength() <= LongHistory.mostShort(schema.history());
  }

  public int historyLength() {
    return (int) DetectionCodec.Reader.varint(bytes, startOfCount());
  }

  public int nWithdrawn() {
    // It comes before two empty arrays, and only the varint of 0 ends in a zero byte.
    if (!schema.listsWithdrawn() || bytes[to - 3] == 0) {
      return 0;
    }
    return (int) DetectionCodec.Reader.varint(bytes, startOf(AlertField.N_WITHDRAWN));
  }

  public double mjd() {
    return detection().mjd();
  }

  public float outburst() {
    return ByteBuffer.wrap(bytes)
        .order(ByteOrder.LITTLE_ENDIAN)
        .getFloat(startOf(AlertField.OUTBURST));
  }

  public double daysSincePrevious() {
    return ByteBuffer.wrap(bytes)
        .order(ByteOrder.LITTLE_ENDIAN)
        .getDouble(startOf(AlertField.DAYS_SINCE_PREVIOUS));
  }

  /** Where the records begin in a whole alert that has some, and that starts at this offset. */
  public static int startOfHistory(AlertSchema schema, byte[] whole, int from) {
    int at = new LightAlert(schema, whole, from, whole.length).startOf(schema.fields().size());
    long withdrawn = schema.listsWithdrawn() ? DetectionCodec.Reader.varint(whole, at) : 0;
    // The list's count and ids, unless it is empty; its end; and the history's count.
    long varints = (withdrawn > 0 ? withdrawn + 1 : 0) + (schema.listsWithdrawn() ? 2 : 1);
    for (; varints > 0; varints--) {
      at = BinaryData.skipLong(whole, at);
    }
    return at;
  }

  private int startOf(AlertField wanted) {
    return startOf(AlertField.ALL.indexOf(wanted));
  }

  /** Of a field that follows {@code nHistory}, by its index. */
  private int startOf(int wanted) {
    int at = startOfCount();
    for (int index = COUNT_FIELD; index < wanted; index++) {
      AlertField field = AlertField.ALL.get(index);
      if (!field.isOptional() || bytes[at++] != 0) {
        at =
            switch (field.type()) {
              case FLOAT -> at + Float.BYTES;
              case DOUBLE -> at + Double.BYTES;
              default -> BinaryData.skipLong(bytes, at);
            };
      }
    }
    return at;
  }

  /** At least the length of its {@link #listWithdrawn list}. */
  public long mostListBytes() {
    int count = nWithdrawn();
    return count == 0 ? 0 : MAX_COUNT_BYTES + (long) count * MAX_ID_BYTES;
  }

  /** The Avro block of its whole form's {@code withdrawnIds}, from its history's records. */
  public byte[] listWithdrawn(byte[] records, int length, LongPredicate isWithdrawn) {
    byte[] list = new byte[Math.toIntExact(mostListBytes())];
    int left = nWithdrawn();
    int at = left == 0 ? 0 : BinaryData.encodeInt(left, list, 0);
    for (var record = schema.history().reader(records, 0, length); left > 0; ) {
      Invariants.check(
          record.next(), "a history has the withdrawn detections that its head counts");
      if (isWithdrawn.test(record.id())) {
        at += BinaryData.encodeLong(record.id(), list, at);
        left--;
      }
    }
    return Arrays.copyOf(list, at);
  }

  /**
   * Whether the list of another alert of its object is its own. Lists only grow, so the count
   * tells.
   */
  public boolean hasList(byte[] list) {
    return (list.length == 0 ? 0 : DetectionCodec.Reader.varint(list, 0)) == nWithdrawn();
  }

  /** At least the length of its whole form. */
  public int mostWholeBytes() {
    return to
        - from
        + Math.toIntExact(mostListBytes())
        + MAX_COUNT_BYTES
        + historyLength() * schema.history().maxBytes();
  }

  /** Appends its whole form, with its list and a step that appends its history's records. */
  public void writeWith(byte[] withdrawn, Runnable records, ByteBuffer out) {
    if (writeUpToRecords(withdrawn, out)) {
      records.run();
    }
    out.put((byte) 0);
  }

  /** Begins the same, and says whether any records follow. A zero byte ends it. */
  public boolean writeUpToRecords(byte[] withdrawn, ByteBuffer out) {
    int count = startOfCount();
    out.put(bytes, from, to - 2 - from).put(withdrawn).put(bytes[to - 2]);
    if (bytes[count] != 0) {
      out.put(bytes, count, BinaryData.skipLong(bytes, count) - count);
    }
    return bytes[count] != 0;
  }

  /** The list in its whole form, which fills the buffer. */
  public byte[] listIn(ByteBuffer whole) {
    int start = to - 2 - from;
    int end = start;
    for (int varints = nWithdrawn() == 0 ? 0 : nWithdrawn() + 1; varints > 0; ) {
      varints -= whole.get(end++) >= 0 ? 1 : 0;
    }
    byte[] list = new byte[end - start];
    whole.get(start, list);
    return list;
  }

  /** The history's records in the same, which has this list. */
  public ByteBuffer recordsIn(ByteBuffer whole, byte[] list) {
    int count = startOfCount();
    int start = to - 1 - from + list.length + BinaryData.skipLong(bytes, count) - count;
    return whole.slice(start, whole.limit() - 1 - start);
  }

  /** Its own detection, as the histories of later alerts with the same columns have it. */
  public byte[] entry() {
    DetectionLayout columns = schema.detection();
    DetectionCodec.Reader core = detection();
    byte[] entry = new byte[core.end() - core.start() + schema.history().maxAddedBytes()];
    int length = core.copyTo(entry, 0);
    for (int index = 0, at = core.end(), end; index < columns.size(); index++, at = end) {
      end = columns.skip(index, bytes, at);
      if (columns.column(index).history()) {
        System.arraycopy(bytes, at, entry, length, end - at);
        length += end - at;
      }
    }
    return length == entry.length ? entry : Arrays.copyOf(entry, length);
  }

  /** Of {@code nHistory}, which follows the ids, the detection and {@code isPrimary}. */
  private int startOfCount() {
    int end = DetectionCodec.Reader.endOfRecord(bytes, startOfDetection());
    return schema.detection().skip(bytes, end) + schema.historyTypeBytes() + 1;
  }

  private int startOfDetection() {
    int at = from;
    for (int id = 0; id < IDS; id++) {
      at = DetectionCodec.Reader.endOfVarint(bytes, at);
    }
    return at;
  }

  private DetectionCodec.Reader detection() {
    var detection = new DetectionCodec.Reader(bytes, startOfDetection(), to);
    detection.next();
    return detection;
  }
}
