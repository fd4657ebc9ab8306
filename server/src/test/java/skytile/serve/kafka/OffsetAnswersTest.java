package skytile.serve.kafka;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.List;
import org.apache.kafka.common.message.ListOffsetsRequestData;
import org.apache.kafka.common.message.ListOffsetsRequestData.ListOffsetsPartition;
import org.apache.kafka.common.message.ListOffsetsRequestData.ListOffsetsTopic;
import org.apache.kafka.common.message.ListOffsetsResponseData;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.ListOffsetsRequest;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A program that asks librdkafka for an offset once must get it. */
class OffsetAnswersTest {
  private static final int NODES = 3;

  private final MadeUpSurvey survey = new MadeUpSurvey();
  private final TestFronts fronts = new TestFronts(NODES, survey, survey, TestFronts::usualLimits);

  @BeforeEach
  void expose() {
    survey.expose(60, 10);
  }

  @AfterEach
  void close() {
    fronts.close();
  }

  @ParameterizedTest
  @ValueSource(
      longs = {ListOffsetsRequest.EARLIEST_TIMESTAMP, ListOffsetsRequest.LATEST_TIMESTAMP, 1})
  void everyNodeAnswersForAPartitionWhereverThatHasMoved(long time) throws IOException {
    var asked = new ListOffsetsPartition().setTimestamp(time);
    var topic = new ListOffsetsTopic().setName("alerts").setPartitions(List.of(asked));
    var request = new ListOffsetsRequestData().setTopics(List.of(topic));
    for (int node = 0; node < NODES; node++) {
      try (var client = new RawKafkaClient(fronts.port(node))) {
        var answer = client.ask(request, 4, ListOffsetsResponseData.class);

        var found = answer.topics().getFirst().partitions().getFirst();
        assertThat(Errors.forCode(found.errorCode())).isEqualTo(Errors.NONE);
        assertThat(found.offset())
            .isEqualTo(time == ListOffsetsRequest.LATEST_TIMESTAMP ? firstEnd() : 0);
      }
    }
  }

  @Test
  void librdkafkaGetsItsAnswerThoughTheNodeCannotTellAtFirst() throws Exception {
    survey.failNextReads(4);

    Process kcat =
        new ProcessBuilder("kcat", "-b", fronts.addresses(), "-m", "60", "-Q", "-t", "alerts:0:-1")
            .redirectErrorStream(true)
            .start();

    assertThat(new String(kcat.getInputStream().readAllBytes(), UTF_8))
        .contains("alerts [0] offset " + firstEnd());
  }

  private int firstEnd() {
    return survey.values(0, 8, 1).size();
  }
}
