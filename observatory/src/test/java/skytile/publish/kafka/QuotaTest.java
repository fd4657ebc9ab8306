package skytile.publish.kafka;

import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The watch alone is enough to use up the brokers' quota. */
@Timeout(60)
class QuotaTest extends FourAlertSurvey {
  /** The first fetch is the guard's, or in a new exposure that of its stored digest. */
  @ParameterizedTest
  @ValueSource(longs = {11, 20})
  void theWatchGivesWayToTheWritersFetches(long objectId) throws Exception {
    String topic = "rationed-" + objectId;
    try (TestWriter writer = begin(topic)) {
      send(writer, 10);
      broker.setQuota(true);
      send(writer, objectId);
    } finally {
      broker.setQuota(false);
    }
    assertHolds(topic, 10L, objectId);
  }
}
