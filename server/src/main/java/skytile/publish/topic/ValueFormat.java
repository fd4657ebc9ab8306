package skytile.publish.topic;

import java.nio.ByteBuffer;
import java.util.List;
import java.util.Optional;
import skytile.alert.AlertJson;
import skytile.publish.pull.PulledAlert;

/** How an alert becomes a record's value. */
public enum ValueFormat {
  /** A zero byte, the schema's id and the alert's Avro, as Confluent's deserializers expect. */
  AVRO,
  /** The alert's line in a stream of JSON, without the line's end. */
  JSON;

  private static final int FRAME_BYTES = 5;

  /** The Avro is read whole in either format. */
  static long leastBytes(PulledAlert alert) {
    return FRAME_BYTES + alert.length();
  }

  /** No value of this alert is longer. */
  long mostBytes(PulledAlert alert) {
    return this == AVRO ? leastBytes(alert) : AlertJson.mostBytes(alert.schema(), alert.length());
  }

  /** Empty if it is a line that is longer than the limit. */
  Optional<List<byte[]>> valueOf(PulledAlert alert, long limitBytes) {
    return this == AVRO
        ? Optional.of(framed(alert))
        : LinePieces.of(alert.schema(), bytesOf(alert), limitBytes);
  }

  private static List<byte[]> framed(PulledAlert alert) {
    byte[] frame = ByteBuffer.allocate(FRAME_BYTES).putInt(1, alert.schema().id()).array();
    return List.of(frame, bytesOf(alert));
  }

  private static byte[] bytesOf(PulledAlert alert) {
    return switch (alert) {
      case PulledAlert.InMemory whole -> whole.bytes();
      case PulledAlert.Withheld withheld -> withheld.bytes().get().join();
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
