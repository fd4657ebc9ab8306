package skytile.publish.kafka;

import java.util.Optional;
import java.util.concurrent.ExecutionException;
import skytile.exposure.HistoryDigest;

/** What a {@link TopicWriter} needs to know of the cluster. */
interface SurveyView {
  /** Throws {@code Unavailable} unless this node has lately heard that it leads. */
  void requireLead();

  /** The same, but by a quorum read. Blocks. */
  void confirmLead() throws ExecutionException, InterruptedException;

  /** Whether a record's value is that of the survey's alert with this id. Blocks. */
  boolean hasAlert(long alertId, byte[] value) throws ExecutionException, InterruptedException;

  /** As last heard, so it may be behind. */
  long lastDecided();

  /** Empty if the id is past the last decided exposure. Blocks for a quorum read. */
  Optional<HistoryDigest> digestAsOf(long exposureId)
      throws ExecutionException, InterruptedException;
}
