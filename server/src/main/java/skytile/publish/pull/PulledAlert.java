package skytile.publish.pull;

import skytile.alert.AlertSchema;
import skytile.exposure.Ids;
import skytile.publish.chunk.LongHistories;

/** One alert as Avro, which belongs to whoever took it. */
public sealed interface PulledAlert {
  long objectId();

  long alertId();

  AlertSchema schema();

  long length();

  default long exposureId() {
    return Ids.exposureOf(alertId());
  }

  /** An alert of the usual size. */
  record InMemory(long objectId, long alertId, AlertSchema schema, byte[] bytes)
      implements PulledAlert {
    @Override
    public long length() {
      return bytes.length;
    }
  }

  /** An alert with a very long history, whose bytes are read only as they are asked for. */
  record InParts(
      long objectId, long alertId, AlertSchema schema, long length, LongHistories.Parts parts)
      implements PulledAlert {}
}
