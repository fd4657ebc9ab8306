package skytile.publish.kafka;

import com.fasterxml.jackson.annotation.JsonValue;
import java.util.List;
import java.util.Locale;
import skytile.cluster.Request;

/**
 * How the publisher fares.
 *
 * @param problem why it is not publishing, in words; or empty
 * @param topics as of its last checkpoint; none before its first
 */
public record KafkaStatus(State state, String problem, List<TopicStatus> topics) {
  /** Asks the node that publishes. */
  public record GetKafkaStatus() implements Request<KafkaStatus> {}

  /** The topic is known to have had all its alerts of these exposures. */
  public record TopicStatus(String name, long completeFrom, long completeThrough) {
    public TopicStatus {
      if (completeFrom == 0) { // as from release 4.0, which does not know
        completeFrom = completeThrough + 1;
      }
    }
  }

  public enum State {
    /** Every topic is up to date, or has just advanced. */
    PUBLISHING,
    /** For a broker, or for the cluster. It needs no operator. */
    WAITING,
    /** Something is refused. It tries again, but only an operator can cure that. */
    HALTED;

    @JsonValue
    @Override
    public String toString() {
      return name().toLowerCase(Locale.ROOT);
    }
  }

  static KafkaStatus waiting(String problem) {
    return new KafkaStatus(State.WAITING, problem, List.of());
  }
}
