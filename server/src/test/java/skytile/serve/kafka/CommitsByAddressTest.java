package skytile.serve.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.apache.kafka.common.message.OffsetCommitRequestData;
import org.apache.kafka.common.message.OffsetCommitRequestData.OffsetCommitRequestPartition;
import org.apache.kafka.common.message.OffsetCommitRequestData.OffsetCommitRequestTopic;
import org.apache.kafka.common.message.OffsetCommitResponseData;
import org.apache.kafka.common.message.OffsetFetchRequestData;
import org.apache.kafka.common.message.OffsetFetchRequestData.OffsetFetchRequestTopic;
import org.apache.kafka.common.message.OffsetFetchResponseData;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import skytile.world.Await;

class CommitsByAddressTest {
  private final MadeUpSurvey survey = new MadeUpSurvey();
  private final TestFronts fronts = new TestFronts(1, survey, survey, TestFronts::usualLimits);

  @AfterEach
  void close() {
    fronts.close();
  }

  /** The first machine commits 10, and then another 90. A third asks where to go on. */
  @ParameterizedTest(name = "{0}")
  @CsvSource({
    "a stranger elsewhere, 2, 1, 10",
    "a stranger behind the same router, 1, 1, 10",
    "a stranger and then an owner with a new address, 2, 3, 10",
    "a member that takes a partition back from its partner, 2, 1, 90",
    "a group that its owner resets from a laptop, 2, 1, 90"
  })
  void theOwnerGoesOnWhereItShould(String story, int other, int asker, long wanted)
      throws Exception {
    survey.expose(2000, 20);
    commit(1, 10);
    commit(other, 90);

    var topic = new OffsetFetchRequestTopic().setName("alerts").setPartitionIndexes(List.of(0));
    var request = new OffsetFetchRequestData().setGroupId("mine").setTopics(List.of(topic));
    try (var client = new RawKafkaClient("127.0.0." + asker, "127.0.0.1", fronts.port(0))) {
      var answer = client.ask(request, 7, OffsetFetchResponseData.class);
      assertThat(answer.topics().getFirst().partitions().getFirst().committedOffset())
          .as(story)
          .isEqualTo(wanted);
    }
  }

  private void commit(int machine, long offset) throws Exception {
    var topic =
        new OffsetCommitRequestTopic()
            .setName("alerts")
            .setPartitions(List.of(new OffsetCommitRequestPartition().setCommittedOffset(offset)));
    var request = new OffsetCommitRequestData().setGroupId("mine").setTopics(List.of(topic));
    try (var client = new RawKafkaClient("127.0.0." + machine, "127.0.0.1", fronts.port(0))) {
      Await.until(
          "a commit",
          () ->
              client
                      .ask(request, 9, OffsetCommitResponseData.class)
                      .topics()
                      .getFirst()
                      .partitions()
                      .getFirst()
                      .errorCode()
                  == 0);
    }
  }
}
