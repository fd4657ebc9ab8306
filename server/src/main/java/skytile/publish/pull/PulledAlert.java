package skytile.publish.pull;

import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import skytile.alert.AlertSchema;
import skytile.exposure.Ids;
import skytile.publish.chunk.LongHistories;

/** One alert as Avro, which belongs to whoever took it. */
public sealed interface PulledAlert {
  /** What an alert takes of the heap beside its bytes. */
  int OBJECT_BYTES = 64;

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

  /**
   * An alert for which its pull had no memory. Nothing follows until its bytes have been asked for,
   * and those are the asker's to count.
   */
  record Withheld(
      long objectId,
      long alertId,
      AlertSchema schema,
      long length,
      Supplier<CompletableFuture<byte[]>> bytes)
      implements PulledAlert {}

  /** An alert with a very long history, whose bytes are read only as they are asked for. */
  record InParts(
      long objectId, long alertId, AlertSchema schema, long length, LongHistories.Parts parts)
      implements PulledAlert {}
}
