package skytile.publish.kafka;

import static skytile.publish.kafka.OwnHistory.BEGIN_AGAIN;

import java.util.List;
import skytile.exposure.Ids;

/**
 * The exposures that earlier releases published to a topic, and that the {@link TopicAudit} has yet
 * to find there. Its fields are a stored format.
 *
 * @param condition that is taken to have chosen their alerts; empty for all
 * @param offsets of each partition, before which those alerts do not lie
 * @param lacking the alert that was not found; or 0
 */
record Unchecked(long from, long through, String condition, List<Long> offsets, long lacking) {
  boolean hasEnded() {
    return from > through;
  }

  Unchecked restFrom(long exposureId, List<Long> reached) {
    long stillLacking = Ids.exposureOf(lacking) < exposureId ? 0 : lacking;
    return new Unchecked(exposureId, through, condition, List.copyOf(reached), stillLacking);
  }

  Unchecked without(long alertId) {
    return new Unchecked(from, through, condition, offsets, alertId);
  }

  /**
   * @param knownFrom the first exposure that the filter is known to have chosen
   */
  void requireNoneLacking(String topic, long knownFrom) {
    if (lacking != 0) {
      long exposureId = Ids.exposureOf(lacking);
      String hint = knownFrom > exposureId ? ", which is at most " + knownFrom : "";
      throw new TopicRefused(
          topic,
          ("topic '%s' lacks alert %s, of exposure %s, which its filter selects. If it had another"
                  + " filter then, set kafka-from to the first exposure that this one chose%s."
                  + " Otherwise the brokers lost alerts: warn its consumers, and %s")
              .formatted(topic, lacking, exposureId, hint, BEGIN_AGAIN));
    }
  }
}
