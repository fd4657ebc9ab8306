package skytile.publish.kafka;

import skytile.world.Unavailable;

/** A topic may not hold what its position says, so nothing is claimed of it until it is read. */
sealed class InDoubt extends Unavailable {
  /** It concerns just one topic of alerts. */
  static final class OfOneTopic extends InDoubt {
    final String topic;

    private OfOneTopic(String topic, String message) {
      super(message);
      this.topic = topic;
    }
  }

  private InDoubt(String message) {
    super(message);
  }

  static InDoubt isShort(String topic) {
    return new OfOneTopic(
        topic,
        "topic '%s' has lost its last alerts, or a broker tells an old end of it".formatted(topic));
  }

  static InDoubt hasOldEnd(String topic, int partition) {
    return new OfOneTopic(
        topic,
        ("a broker tells an old end of partition %s of topic '%s', as one does that is cut off from"
                + " its controller. If that lasts, restart it")
            .formatted(partition, topic));
  }

  static InDoubt isUnserved(String topic) {
    return new OfOneTopic(
        topic, "a partition of topic '%s' has too few brokers in sync".formatted(topic));
  }

  static InDoubt hasMoved(String topic) {
    return new InDoubt(
        "topic '%s' has lost alerts, or has another writer's, and is being read".formatted(topic));
  }
}
