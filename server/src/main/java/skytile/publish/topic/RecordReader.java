package skytile.publish.topic;

import static java.util.concurrent.CompletableFuture.completedFuture;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import skytile.publish.offsets.OffsetPlace.InExposure;
import skytile.publish.offsets.PartitionOffsets;

/**
 * Reads one partition for one client. One thread at a time may use it, and no call waits for a
 * record. Close it after a failure.
 */
public interface RecordReader extends AutoCloseable {
  /**
   * The records from an offset on that are ready, up to the end of its exposure. They stay next
   * until {@link #pass} is called.
   *
   * @param place where these offsets have that offset
   */
  List<NumberedRecord> peek(PartitionOffsets offsets, InExposure place, long offset);

  /** Moves past so many of the records that {@link #peek} gave. */
  default void pass(int records) {}

  /** Ends once {@link #peek} may have more, after it gave nothing. Never cancel it. */
  default CompletableFuture<?> ready() {
    return completedFuture(null);
  }

  /** It may be used again. */
  @Override
  default void close() {}
}
