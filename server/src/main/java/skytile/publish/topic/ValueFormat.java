package skytile.publish.topic;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import skytile.alert.AlertJson;
import skytile.publish.pull.PulledAlert;

/** How an alert becomes a record's value. */
public enum ValueFormat {
  /** A zero byte, the schema's id and the alert's Avro, as Confluent's deserializers expect. */
  AVRO,
  /** The alert's line in a stream of JSON, without the line's end. */
  JSON;

  private static final int FRAME_BYTES = 5;

  NumberedRecord recordOf(long offset, PulledAlert alert) {
    return this == AVRO
        ? new NumberedRecord(
            offset, alert.objectId(), FRAME_BYTES + alert.length(), () -> framed(alert))
        : new NumberedRecord(
            offset, alert.objectId(), AlertJson.GROWTH * alert.length(), () -> rendered(alert));
  }

  private static List<byte[]> framed(PulledAlert alert) {
    byte[] frame = ByteBuffer.allocate(FRAME_BYTES).putInt(1, alert.schema().id()).array();
    return List.of(frame, bytesOf(alert));
  }

  private static List<byte[]> rendered(PulledAlert alert) {
    byte[] avro = bytesOf(alert);
    byte[] line = AlertJson.lines(alert.schema(), avro, avro.length);
    return List.of(Arrays.copyOf(line, line.length - 1));
  }

  private static byte[] bytesOf(PulledAlert alert) {
    return switch (alert) {
      case PulledAlert.InMemory whole -> whole.bytes();
      case PulledAlert.InParts unread -> {
        ByteBuffer all = ByteBuffer.allocate(Math.toIntExact(unread.length()));
        while (all.hasRemaining()) {
          all.put(unread.parts().next().join().orElseThrow());
        }
        yield all.array();
      }
    };
  }
}
