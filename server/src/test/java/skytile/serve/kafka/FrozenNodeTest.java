package skytile.serve.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.apache.kafka.common.TopicPartition;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import skytile.publish.topic.TopicDefinition;
import skytile.world.Await;

/** A consumer that would wait an hour for an answer is led away from a node that gives none. */
class FrozenNodeTest {
  private static final List<TopicPartition> ALL = TestFronts.partitionsOf(TopicDefinition.ALERTS);
  private static final int HOUR_MILLIS = 3_600_000;

  private final MadeUpSurvey survey = new MadeUpSurvey();
  private final TestFronts fronts = new TestFronts(3, survey, survey, TestFronts::usualLimits);

  @AfterEach
  void close() {
    fronts.close();
  }

  @ParameterizedTest
  @ValueSource(ints = {2, 8})
  void oneThatHasNeighbouringPartitionsGoesOn(int count) throws Exception {
    List<TopicPartition> own = ALL.subList(0, count);
    survey.expose(200, 10);
    try (var consumer =
        fronts.consumer(
            Map.of("request.timeout.ms", HOUR_MILLIS, "metadata.max.age.ms", HOUR_MILLIS))) {
      consumer.assign(own);
      ConsumedRecords got = new ConsumedRecords().readToEnd(consumer);
      int frozen =
          consumer.partitionsFor("alerts").stream()
              .filter(it -> it.partition() == 0)
              .findAny()
              .orElseThrow()
              .leader()
              .id();

      fronts.freeze(frozen);
      Await.until("a fetch to be held", () -> got.poll(consumer) >= 0 && fronts.holdsRequest());
      fronts.leaveOut(frozen);
      survey.expose(200, 10);

      Await.passing(
          Duration.ofMinutes(2),
          () -> {
            got.poll(consumer);
            for (int part = 0; part < count; part++) {
              assertThat(got.values(part)).isEqualTo(survey.values(part, ALL.size(), 1));
            }
          });
      fronts.thaw();
    }
  }
}
