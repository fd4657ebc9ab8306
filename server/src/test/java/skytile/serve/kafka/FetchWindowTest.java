package skytile.serve.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.apache.kafka.common.message.FetchRequestData;
import org.junit.jupiter.api.Test;

class FetchWindowTest {
  /** That of Java's client, which is the shortest. */
  private static final double TIMEOUT_SECONDS = 30;

  private double seconds;
  private double linkSeconds;

  @Test
  void aConsumerThatIsBehindFillsMostOfAnyLinkAndNeverTimesOut() {
    for (int seed = 0; seed < 1000; seed++) {
      var random = new Random(seed);
      double rate = Math.pow(10, random.nextDouble(3.5, 7));
      double roundTrip = random.nextDouble(0.001, 0.3);
      double burst = rate * random.nextDouble(2);
      FetchWindow window = window();
      double start = seconds;
      long got = 0;
      for (int fetch = 0; fetch < 100; fetch++) {
        long bytes = window.open();
        window.sent(bytes);
        double taken = roundTrip + Math.max(0, bytes - burst) / rate;
        burst = Math.max(0, burst - bytes);
        assertThat(taken).as("seed %s", seed).isLessThan(TIMEOUT_SECONDS / 2);
        carry(taken);
        got += bytes;
      }
      assertThat(got / (seconds - start)).as("seed %s", seed).isGreaterThan(0.7 * rate);
    }
  }

  @Test
  void aProgramThatWorksLongBetweenPollsStillGetsLargeAnswers() {
    for (double work : List.of(2.5, 5.0, 60.0)) {
      FetchWindow window = window();
      for (int fetch = 0; fetch < 10; fetch++) {
        long bytes = window.open();
        window.sent(bytes);
        carry(0.01);
        // Each poll takes a megabyte at most, and the next fetch waits for the last.
        seconds += work * Math.ceilDiv(bytes, 1 << 20);
      }
      assertThat(window.open()).isEqualTo(KafkaLimits.MAX_FETCH_BYTES);
    }
  }

  @Test
  void itReachesTheLimitInFourFetchesAndKeepsItWhileThereIsLittleToSend() {
    FetchWindow window = window();
    for (int fetch = 0; fetch < 4; fetch++) {
      window.sent(window.open());
      carry(0.1);
    }
    assertThat(window.open()).isEqualTo(KafkaLimits.MAX_FETCH_BYTES);
    window.sent(500);
    carry(0.3);
    window.open();
    window.sent(0);
    seconds += 60;
    assertThat(window.open()).isEqualTo(KafkaLimits.MAX_FETCH_BYTES);

    window.sent(KafkaLimits.MAX_FETCH_BYTES);
    carry(16);
    assertThat(window.open()).as("on a link that has slowed").isBetween(1_000_000L, 1_100_000L);
  }

  /** As a stock client does, it hangs up on an answer that is too long, and asks the same again. */
  @Test
  void aConsumerWhoseLinkCarriesLittleWithinItsTimeoutGetsAnAnswerEachTime() throws IOException {
    int carriedBytes = 200_000;
    var survey = new MadeUpSurvey();
    survey.expose(2000, 4000);
    FetchRequestData fetch = KafkaServerTest.fetch(1);
    fetch.topics().getFirst().partitions().getFirst().setPartitionMaxBytes(1 << 20);
    List<Integer> sizes = new ArrayList<>();

    try (var fronts = new TestFronts(1, survey, survey, TestFronts::usualLimits)) {
      long deadline = System.nanoTime() + Duration.ofMinutes(2).toNanos();
      fronts.front(0).topics().find("alerts").orElseThrow().offsetsThrough(1, deadline);
      for (int attempt = 0; attempt < 8; attempt++) {
        try (var client = new RawKafkaClient(fronts.port(0))) {
          client.send(RawKafkaClient.bytesOf(fetch, 12));
          sizes.add(client.receiveSize());
        }
      }
    }

    assertThat(sizes).allMatch(it -> it > 4000 && it <= carriedBytes);
  }

  private void carry(double taken) {
    seconds += taken;
    linkSeconds += taken;
  }

  private FetchWindow window() {
    return new FetchWindow(
        KafkaLimits.FIRST_FETCH_BYTES,
        () -> (long) (seconds * 1e9),
        () -> (long) (linkSeconds * 1e9));
  }
}
