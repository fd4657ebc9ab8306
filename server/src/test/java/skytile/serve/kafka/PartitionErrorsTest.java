package skytile.serve.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletionException;
import java.util.stream.Stream;
import org.apache.kafka.common.message.FetchResponseData;
import org.apache.kafka.common.protocol.Errors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import skytile.world.Unavailable;

/**
 * A node that cannot serve a partition must have the consumer keep its offset and ask elsewhere.
 * Told that its offset is out of range, a stock consumer would skip to the end.
 */
class PartitionErrorsTest {
  @Test
  void theNodesThatDoNotLeadAPartitionSayJustThat() throws IOException {
    MadeUpSurvey survey = new MadeUpSurvey();
    List<Errors> answers = new ArrayList<>();
    try (TestFronts fronts = new TestFronts(3, survey, survey, TestFronts::usualLimits)) {
      for (int node = 0; node < 3; node++) {
        long deadline = System.nanoTime() + Duration.ofMinutes(2).toNanos();
        fronts.front(node).topics().find("alerts").orElseThrow().offsetsThrough(0, deadline);
        try (var client = new RawKafkaClient(fronts.port(node))) {
          var fetch = KafkaServerTest.fetch(1).setMaxWaitMs(1000);
          var topic = client.ask(fetch, 12, FetchResponseData.class).responses().getFirst();
          answers.add(Errors.forCode(topic.partitions().getFirst().errorCode()));
        }
      }
    }

    assertThat(answers)
        .containsExactlyInAnyOrder(
            Errors.NONE, Errors.NOT_LEADER_OR_FOLLOWER, Errors.NOT_LEADER_OR_FOLLOWER);
  }

  static Stream<RuntimeException> failures() {
    return Stream.of(
        new Unavailable("no replica answers"),
        new CompletionException(new Unavailable("no leader is known")),
        new UncheckedIOException(new IOException("the disk has failed")));
  }

  @ParameterizedTest
  @MethodSource("failures")
  void soDoesOneThatFailsToReadIt(RuntimeException failure) {
    assertThat(Errors.forCode(PartitionErrors.codeOf(failure)))
        .isEqualTo(Errors.NOT_LEADER_OR_FOLLOWER);
  }
}
