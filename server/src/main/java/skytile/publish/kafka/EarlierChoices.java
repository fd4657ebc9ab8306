package skytile.publish.kafka;

import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.ExecutionException;
import skytile.exposure.Ids;

/**
 * Tells whether releases up to 4.0 also chose an alert that a topic's filter now selects. It keeps
 * the answers of one exposure for each topic.
 */
final class EarlierChoices {
  private record Chosen(Topic by, long exposureId, LongSet alertIds) {}

  private final SurveyView survey;
  private final Map<String, Chosen> byTopic = new HashMap<>();

  EarlierChoices(SurveyView survey) {
    this.survey = survey;
  }

  /** Blocks. */
  boolean has(Topic topic, long alertId) throws ExecutionException, InterruptedException {
    if (topic.condition().isEmpty()) {
      return true;
    }
    long exposureId = Ids.exposureOf(alertId);
    Chosen chosen = byTopic.get(topic.name());
    if (chosen == null || chosen.exposureId() != exposureId || !chosen.by().equals(topic)) {
      LongSet alertIds = new LongOpenHashSet();
      survey.replay(
          topic,
          exposureId,
          exposureId,
          place -> {
            alertIds.add(place.alertId());
            return true;
          });
      chosen = new Chosen(topic, exposureId, alertIds);
      byTopic.put(topic.name(), chosen);
    }
    return chosen.alertIds().contains(alertId);
  }
}
