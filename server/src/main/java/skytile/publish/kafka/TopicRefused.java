package skytile.publish.kafka;

import skytile.world.BadInput;

/** A reason to halt one topic, which every take-over finds again for as long as it holds. */
class TopicRefused extends BadInput {
  final String topic;

  TopicRefused(String topic, String message) {
    super(message);
    this.topic = topic;
  }

  static void unless(boolean holds, String topic, String message) {
    if (!holds) {
      throw new TopicRefused(topic, message);
    }
  }
}
