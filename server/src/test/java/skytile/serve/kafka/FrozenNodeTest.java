package skytile.serve.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.apache.kafka.common.TopicPartition;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import skytile.publish.topic.TopicDefinition;
import skytile.world.Await;
import skytile.world.KnownBug;

/** The node of a consumer's first partition stops answering it. */
class FrozenNodeTest {
  private static final List<TopicPartition> ALL = TestFronts.partitionsOf(TopicDefinition.ALERTS);
  private static final Duration HOUR = Duration.ofHours(1);

  private final MadeUpSurvey survey = new MadeUpSurvey();
  private final TestFronts fronts = new TestFronts(3, survey, survey, TestFronts::usualLimits);

  @AfterEach
  void close() {
    fronts.close();
  }

  @ParameterizedTest
  @ValueSource(ints = {2, 8})
  void oneWithNeighbouringPartitionsGoesOnBeforeItsTimeout(int partitions) throws Exception {
    goesOn(partitions, HOUR, true, Duration.ofMinutes(2));
  }

  @Test
  @KnownBug(value = "stock-consumer-waits-for-a-frozen-node", fails = "the alerts of partition 0")
  void oneThatFetchesFromThatNodeAloneGoesOnBeforeItsTimeout() throws Exception {
    goesOn(1, HOUR, true, Duration.ofSeconds(5));
  }

  @Test
  @KnownBug(value = "consumer-cut-from-a-live-node-waits", fails = "the alerts of partition 0")
  void oneGoesOnAfterItsTimeoutIfTheOtherNodesStillHearThatNode() throws Exception {
    goesOn(8, Duration.ofSeconds(3), false, Duration.ofSeconds(8));
  }

  private void goesOn(int partitions, Duration timeout, boolean isLeftOut, Duration within)
      throws InterruptedException {
    survey.expose(200, 10);
    try (var consumer = fronts.consumer(Map.of("request.timeout.ms", (int) timeout.toMillis()))) {
      consumer.assign(ALL.subList(0, partitions));
      ConsumedRecords got = new ConsumedRecords().readToEnd(consumer);
      KafkaFront any = fronts.front(0);
      int frozen = any.view().get().leaderOf(any.require("alerts", 0), 0);

      fronts.freeze(frozen);
      Await.until("a fetch to be held", () -> got.poll(consumer) >= 0 && fronts.holdsRequest());
      if (isLeftOut) {
        fronts.leaveOut(frozen);
      }
      survey.expose(200, 10);

      try {
        Await.passing(
            within,
            () -> {
              got.poll(consumer);
              for (int part = 0; part < partitions; part++) {
                assertThat(got.values(part))
                    .as("the alerts of partition %s", part)
                    .isEqualTo(survey.values(part, ALL.size(), 1));
              }
            });
      } finally {
        fronts.thaw();
      }
    }
  }
}
