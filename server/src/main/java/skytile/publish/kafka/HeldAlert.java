package skytile.publish.kafka;

import static skytile.publish.kafka.TopicSubscriber.FRAME_BYTES;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Optional;
import org.apache.avro.io.Decoder;
import org.apache.avro.io.DecoderFactory;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import skytile.exposure.Ids;
import skytile.publish.chunk.LongAlert;
import skytile.publish.lookup.Lookups;
import skytile.wire.Checksum;

/** An alert as a partition holds it. Its bytes are not kept, since each partition's may be huge. */
record HeldAlert(long offset, long objectId, long alertId, int length, int checksum) {
  static HeldAlert of(long offset, long objectId, long alertId, byte[] value) {
    return new HeldAlert(
        offset, objectId, alertId, value.length, Checksum.of(value, 0, value.length));
  }

  /** Empty for a record that is laid out as no alert is. */
  static Optional<HeldAlert> of(ConsumerRecord<byte[], byte[]> record) {
    byte[] value = record.value();
    if (record.serializedKeySize() != Long.BYTES
        || record.serializedValueSize() <= FRAME_BYTES
        || value[0] != 0) {
      return Optional.empty();
    }
    try {
      // Every recipe begins with these two fields. Other programs' Avro has the same frame.
      Decoder fields =
          DecoderFactory.get().binaryDecoder(value, FRAME_BYTES, value.length - FRAME_BYTES, null);
      long alertId = fields.readLong();
      long objectId = fields.readLong();
      if (objectId != ByteBuffer.wrap(record.key()).getLong()) {
        return Optional.empty();
      }
      return Optional.of(of(record.offset(), objectId, alertId, value));
    } catch (IOException _) {
      return Optional.empty();
    }
  }

  /** A long history is not read, and is compared by its length. */
  static boolean isRecordOf(Lookups.Alert alert, byte[] value) {
    byte[] bytes = alert.bytes();
    long length = alert.unread().map(LongAlert::length).orElse((long) bytes.length);
    int shared = alert.unread().map(LongAlert::head).orElse(bytes).length;
    return value.length == FRAME_BYTES + length
        && Arrays.equals(value, FRAME_BYTES, FRAME_BYTES + shared, bytes, 0, shared);
  }

  boolean hasValue(byte[] value) {
    return equals(of(offset, objectId, alertId, value));
  }

  Place after() {
    return Place.after(objectId, alertId);
  }

  long exposureId() {
    return Ids.exposureOf(alertId());
  }
}
