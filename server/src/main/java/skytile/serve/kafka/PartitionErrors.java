package skytile.serve.kafka;

import org.apache.kafka.common.errors.ApiException;
import org.apache.kafka.common.errors.RecordTooLargeException;
import org.apache.kafka.common.protocol.Errors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import skytile.limit.BytePace;
import skytile.world.Futures;
import skytile.world.Unavailable;

/** Turns a failure into the code that one partition is answered with. */
final class PartitionErrors {
  private static final Logger LOG = LoggerFactory.getLogger(PartitionErrors.class);

  /** One a minute, since the consumer asks again at once. */
  private static final BytePace WARNINGS = new BytePace(1.0 / 60, 0);

  private PartitionErrors() {}

  /**
   * Whatever goes wrong on this node is told as a change of leader. Every client then keeps its
   * offset, reads the view again and retries.
   */
  static short codeOf(RuntimeException failure) {
    Throwable cause = Futures.cause(failure);
    if (cause instanceof RecordTooLargeException && WARNINGS.waitNanos() == 0) {
      WARNINGS.charge(1);
      LOG.warn("a Kafka consumer cannot go on: {}", cause.getMessage());
    }
    if (cause instanceof ApiException) {
      return Errors.forException(cause).code();
    }
    if (!(cause instanceof Unavailable)) {
      LOG.error("a Kafka consumer's partition cannot be read", cause);
    }
    return Errors.NOT_LEADER_OR_FOLLOWER.code();
  }
}
