package skytile.publish.kafka;

import java.util.concurrent.ExecutionException;
import skytile.exposure.HistoryDigest;
import skytile.world.BadInput;

/** Refuses a topic whose alerts may not have come from this survey's exposures. */
record OwnHistory(SurveyView survey) {
  static final String BEGIN_AGAIN = "delete the topic to begin it again";

  /** The brokers serve another history, so this publisher is to write to none of their topics. */
  static final class Foreign extends BadInput {
    Foreign(String message) {
      super(message);
    }
  }

  /** The survey's digest as of an exposure that the topic has reached. */
  HistoryDigest requireReached(String topic, long exposureId)
      throws ExecutionException, InterruptedException {
    return survey
        .digestAsOf(exposureId)
        .orElseThrow(
            () ->
                new Foreign(
                    ("topic '%s' has reached exposure %s, which this survey has not. After a"
                         + " restore or go-on, send the lost exposures again and it goes on. If it"
                         + " is another survey's, %s")
                        .formatted(topic, exposureId, BEGIN_AGAIN)));
  }

  /** A position without a digest passes. */
  void requireSame(String topic, TopicPosition position)
      throws ExecutionException, InterruptedException {
    if (position.digest() != null
        && !requireReached(topic, position.digestAsOf()).toString().equals(position.digest())) {
      throw new Foreign(
          ("topic '%s' is another survey's, or from history that was given up: its exposures up to"
                  + " %s are not this survey's. Warn its consumers, and %s")
              .formatted(topic, position.digestAsOf(), BEGIN_AGAIN));
    }
  }
}
