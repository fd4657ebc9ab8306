package skytile.publish.kafka;

import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.function.Predicate;
import skytile.exposure.HistoryDigest;

/** What a {@link TopicWriter} needs to know of the cluster. */
interface SurveyView {
  /** Throws {@code Unavailable} unless this node has lately heard that it leads. */
  void requireLead();

  /** The same, but by a quorum read. Blocks. */
  void confirmLead() throws ExecutionException, InterruptedException;

  /** Whether a record's value is that of the survey's alert with this id. Blocks. */
  boolean hasAlert(long alertId, byte[] value) throws ExecutionException, InterruptedException;

  /** The object of one of the survey's alerts. Blocks. */
  long objectOf(long alertId) throws ExecutionException, InterruptedException;

  /**
   * Passes the place after each alert of these exposures that a topic's filter selects, and also
   * did under releases up to 4.0, and the place after each exposure, in order, until one is
   * answered with false. Blocks.
   */
  void replay(Topic topic, long from, long through, Predicate<Place> goesOn)
      throws ExecutionException, InterruptedException;

  /** Has the cluster keep a copy of a position that the brokers hold. It does not wait. */
  void keepCopy(TopicPosition position);

  /** The same for another writer's, unless the copy is further, as after the brokers' snapshot. */
  void offerCopy(TopicPosition position);

  /** Asks the other nodes for their copies. It completes once they have answered or are late. */
  CompletableFuture<?> askForCopies();

  /** The furthest copies that this node has heard of. */
  Map<PositionCopies.Key, TopicPosition> copies();

  /** As last heard, so it may be behind. */
  long lastDecided();

  /** Empty if the id is past the last decided exposure. Blocks for a quorum read. */
  Optional<HistoryDigest> digestAsOf(long exposureId)
      throws ExecutionException, InterruptedException;
}
