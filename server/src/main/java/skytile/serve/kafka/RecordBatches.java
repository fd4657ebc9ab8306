package skytile.serve.kafka;

import static java.nio.charset.StandardCharsets.US_ASCII;

import java.nio.ByteBuffer;
import java.util.HexFormat;
import java.util.List;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.header.Header;
import org.apache.kafka.common.header.internals.RecordHeader;
import org.apache.kafka.common.record.TimestampType;
import org.apache.kafka.common.record.internal.ControlRecordType;
import org.apache.kafka.common.record.internal.DefaultRecordBatch;
import org.apache.kafka.common.record.internal.EndTransactionMarker;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.MemoryRecordsBuilder;
import org.apache.kafka.common.record.internal.RecordBatch;
import org.apache.kafka.common.record.internal.SimpleRecord;
import skytile.publish.pull.PulledAlert;
import skytile.publish.topic.NumberedAlert;

/**
 * Writes alerts as Kafka's records. The key is the object's id, and the value is a zero byte, the
 * schema's id and the alert's Avro. A batch is never empty, since some clients stop at such a one.
 */
final class RecordBatches {
  static final String TIMELINE_HEADER = "skytile-timeline";
  static final int BATCH_BYTES = DefaultRecordBatch.RECORD_BATCH_OVERHEAD;

  private static final int FRAME_BYTES = 5;

  /** At most, for a record's lengths, key, frame and header. */
  private static final int RECORD_BYTES = 72;

  /** A marker must name some producer. */
  private static final long PRODUCER = 1;

  private static final short MARKER_VERSION = 1;

  private RecordBatches() {}

  /** The most that it adds to a batch. */
  static long bytesOf(NumberedAlert numbered) {
    return RECORD_BYTES + numbered.alert().length();
  }

  /** Of consecutive alerts of one exposure. It blocks while a very long history is read. */
  static MemoryRecords of(List<NumberedAlert> alerts, int epoch) {
    NumberedAlert first = alerts.getFirst();
    long bytes = BATCH_BYTES + alerts.stream().mapToLong(RecordBatches::bytesOf).sum();
    byte[] timeline = HexFormat.of().toHexDigits(first.place().timeline()).getBytes(US_ASCII);
    Header[] headers = {new RecordHeader(TIMELINE_HEADER, timeline)};
    MemoryRecordsBuilder batch =
        MemoryRecords.builder(
            ByteBuffer.allocate(Math.toIntExact(bytes)),
            RecordBatch.MAGIC_VALUE_V2,
            Compression.NONE,
            TimestampType.CREATE_TIME,
            first.offset(),
            RecordBatch.NO_TIMESTAMP,
            epoch);
    for (NumberedAlert next : alerts) {
      ByteBuffer key = ByteBuffer.allocate(Long.BYTES).putLong(0, next.alert().objectId());
      batch.appendWithOffset(
          next.offset(), next.place().millis(), key, valueOf(next.alert()), headers);
    }
    return batch.build();
  }

  /**
   * The end of a transaction that never was, which every client steps past without showing it.
   *
   * <p>Its key has a version that librdkafka does not know, and so drops on arrival. One that it
   * knows is queued, and closing the consumer commits its offset, past alerts that are unread.
   */
  static MemoryRecords marker(long offset, int epoch) {
    MemoryRecordsBuilder batch =
        MemoryRecords.builder(
            ByteBuffer.allocate(BATCH_BYTES + RECORD_BYTES),
            RecordBatch.MAGIC_VALUE_V2,
            Compression.NONE,
            TimestampType.CREATE_TIME,
            offset,
            RecordBatch.NO_TIMESTAMP,
            PRODUCER,
            (short) 0,
            RecordBatch.NO_SEQUENCE,
            /* isTransactional= */ true,
            /* isControlBatch= */ true,
            epoch);
    ControlRecordType commit = ControlRecordType.COMMIT;
    ByteBuffer key = ByteBuffer.allocate(4).putShort(MARKER_VERSION).putShort(commit.type()).flip();
    ByteBuffer value = new EndTransactionMarker(commit, 0).serializeValue();
    batch.appendControlRecordWithOffset(offset, new SimpleRecord(0, key, value));
    return batch.build();
  }

  static MemoryRecords joined(List<MemoryRecords> batches) {
    if (batches.size() == 1) {
      return batches.getFirst();
    }
    ByteBuffer all =
        ByteBuffer.allocate(batches.stream().mapToInt(MemoryRecords::sizeInBytes).sum());
    batches.forEach(batch -> all.put(batch.buffer()));
    return MemoryRecords.readableRecords(all.flip());
  }

  private static ByteBuffer valueOf(PulledAlert alert) {
    ByteBuffer value = ByteBuffer.allocate(Math.toIntExact(FRAME_BYTES + alert.length()));
    value.put((byte) 0).putInt(alert.schema().id());
    switch (alert) {
      case PulledAlert.InMemory whole -> value.put(whole.bytes());
      case PulledAlert.InParts unread -> {
        while (value.hasRemaining()) {
          value.put(unread.parts().next().join().orElseThrow());
        }
      }
    }
    return value.flip();
  }
}
