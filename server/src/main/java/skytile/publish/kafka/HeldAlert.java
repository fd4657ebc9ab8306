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
import skytile.publish.lookup.Lookups;
import skytile.publish.stream.LongAlert;

/** An alert as a partition holds it. */
record HeldAlert(long offset, TopicSubscriber.Alert alert) {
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
      return Optional.of(
          new HeldAlert(
              record.offset(),
              new TopicSubscriber.Alert(record.topic(), alertId, record.key(), value)));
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

  long alertId() {
    return alert.alertId();
  }

  long exposureId() {
    return Ids.exposureOf(alertId());
  }
}
