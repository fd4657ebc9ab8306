package skytile.serve.kafka;

import static java.nio.charset.StandardCharsets.US_ASCII;

import io.netty.buffer.ByteBuf;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.apache.kafka.common.record.TimestampType;
import org.apache.kafka.common.record.internal.BaseRecords;
import org.apache.kafka.common.record.internal.CompressionType;
import org.apache.kafka.common.record.internal.DefaultRecordBatch;
import org.apache.kafka.common.record.internal.RecordBatch;
import org.apache.kafka.common.record.internal.RecordsSend;
import org.apache.kafka.common.utils.Utils;
import org.apache.kafka.common.utils.internals.ByteUtils;
import skytile.publish.offsets.OffsetPlace.InExposure;
import skytile.publish.topic.NumberedRecord;
import skytile.save.ledger.SurveyTimeline;

/**
 * One partition's records in an answer. Kafka's own builder wants each value in one buffer, and
 * would copy it twice more. A batch is never empty, since some clients stop at such a one.
 */
final class RecordBatches implements BaseRecords {
  static final String TIMELINE_HEADER = "skytile-timeline";

  static final int BATCH_BYTES = DefaultRecordBatch.RECORD_BATCH_OVERHEAD;

  /** At most, for a record's lengths, key and header. */
  static final int RECORD_BYTES = 72;

  /** A marker must name some producer. */
  private static final long PRODUCER = 1;

  /** Version 1 of the key of a commit. */
  private static final byte[] MARKER_KEY = {0, 1, 0, 1};

  private static final byte[] MARKER_VALUE = new byte[6];
  private static final byte[] NO_HEADERS = {0};

  /** What a record has beside its place. */
  private record Content(byte[] key, List<byte[]> value, byte[] headers) {
    int valueBytes() {
      int bytes = 0;
      for (byte[] piece : value) {
        bytes += piece.length;
      }
      return bytes;
    }

    /** After its own length. The two bytes are its attributes and its time, which are zero. */
    int bytesAt(int place) {
      return 2
          + ByteUtils.sizeOfVarint(place)
          + sized(key.length)
          + sized(valueBytes())
          + headers.length;
    }
  }

  private final KafkaAnswer answer;
  private final List<ByteBuf> batches = new ArrayList<>();
  private int bytes;

  RecordBatches(KafkaAnswer answer) {
    this.answer = answer;
  }

  /**
   * Adds consecutive records of one exposure, up to the first whose value is past the limit, and
   * says how many. It blocks while an alert that is not at hand is read.
   */
  int add(List<NumberedRecord> records, InExposure place, long limitBytes) {
    byte[] headers = headersOf(place.timeline());
    List<Content> contents = new ArrayList<>(records.size());
    for (NumberedRecord next : records) {
      Optional<List<byte[]>> value = next.valueWithin(limitBytes);
      if (value.isEmpty()) {
        break;
      }
      byte[] key = ByteBuffer.allocate(Long.BYTES).putLong(next.key()).array();
      contents.add(new Content(key, value.get(), headers));
    }
    if (!contents.isEmpty()) {
      write(records.getFirst().offset(), place.millis(), contents, /* isMarker= */ false);
    }
    return contents.size();
  }

  /**
   * Adds the end of a transaction that never was, which every client steps past without showing it.
   *
   * <p>Its key has a version that librdkafka does not know, and so drops on arrival. One that it
   * knows is queued, and closing the consumer commits its offset, past alerts that are unread.
   */
  void addMarker(long offset) {
    var commit = new Content(MARKER_KEY, List.of(MARKER_VALUE), NO_HEADERS);
    write(offset, 0, List.of(commit), /* isMarker= */ true);
  }

  List<ByteBuf> batches() {
    return batches;
  }

  @Override
  public int sizeInBytes() {
    return bytes;
  }

  @Override
  public RecordsSend<RecordBatches> toSend() {
    throw new UnsupportedOperationException("the answer sends them");
  }

  private void write(long firstOffset, long millis, List<Content> contents, boolean isMarker) {
    int size = BATCH_BYTES;
    for (int place = 0; place < contents.size(); place++) {
      size += sized(contents.get(place).bytesAt(place));
    }
    ByteBuf batch = answer.allocate(size);
    ByteBuffer out = batch.nioBuffer().position(BATCH_BYTES);
    for (int place = 0; place < contents.size(); place++) {
      Content next = contents.get(place);
      ByteUtils.writeVarint(next.bytesAt(place), out);
      ByteUtils.writeVarint(place, out.putShort((short) 0));
      putSized(next.key, out);
      ByteUtils.writeVarint(next.valueBytes(), out);
      next.value.forEach(out::put);
      out.put(next.headers);
    }
    DefaultRecordBatch.writeHeader(
        out.position(0),
        firstOffset,
        contents.size() - 1,
        size,
        RecordBatch.MAGIC_VALUE_V2,
        CompressionType.NONE,
        TimestampType.CREATE_TIME,
        millis,
        millis,
        isMarker ? PRODUCER : RecordBatch.NO_PRODUCER_ID,
        isMarker ? 0 : RecordBatch.NO_PRODUCER_EPOCH,
        RecordBatch.NO_SEQUENCE,
        /* isTransactional= */ isMarker,
        /* isControlBatch= */ isMarker,
        /* isDeleteHorizonSet= */ false,
        RecordBatch.NO_PARTITION_LEADER_EPOCH,
        contents.size());
    batches.add(batch);
    bytes += size;
  }

  private static byte[] headersOf(long timeline) {
    ByteBuffer out = ByteBuffer.allocate(RECORD_BYTES);
    ByteUtils.writeVarint(1, out);
    putSized(TIMELINE_HEADER.getBytes(US_ASCII), out);
    putSized(SurveyTimeline.text(timeline).getBytes(US_ASCII), out);
    return Utils.toArray(out.flip());
  }

  private static void putSized(byte[] bytes, ByteBuffer out) {
    ByteUtils.writeVarint(bytes.length, out);
    out.put(bytes);
  }

  private static int sized(int length) {
    return ByteUtils.sizeOfVarint(length) + length;
  }
}
