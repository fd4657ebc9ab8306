package skytile.serve.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.CompletableFuture;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.network.ClientInformation;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.requests.RequestHeader;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import skytile.publish.offsets.SafeEnds;

class RefusalsTest {
  private static final TopicPartition PARTITION = new TopicPartition("alerts", 0);

  private long nanos;
  private final SharedRefusals shared =
      new SharedRefusals(() -> nanos, _ -> CompletableFuture.completedFuture(true));
  private final Refusals refusals = connectionOf("host", "client");

  private Refusals connectionOf(String address, String clientId) {
    return connectionOf(shared, address, clientId, "unknown", 1);
  }

  private Refusals connectionOf(
      SharedRefusals node, String address, String clientId, String software, int request) {
    var connection = new Refusals(() -> nanos, node, () -> {});
    connection.begin(
        address,
        new RequestHeader(ApiKeys.FETCH, (short) 12, clientId, request),
        new ClientInformation(software, "1"));
    return connection;
  }

  private void refuseOnAConnectionThatBreaks(long end) {
    Refusals broken = connectionOf("host", "client");
    broken.refused(PARTITION, new SafeEnds(end, end));
    broken.share();
    broken.clear();
  }

  @Test
  void clientsThatLookAlikeAreEachToldAnEndThatIsSafeForAllWhoAreLeft() {
    refuseOnAConnectionThatBreaks(300);
    refuseOnAConnectionThatBreaks(100);

    for (int each = 0; each < 2; each++) {
      Refusals next = connectionOf("host", "client");
      assertThat(next.endOf(PARTITION)).contains(100L);
      next.fetched(PARTITION, 100, 0);
      next.share();
    }

    assertThat(refusals.endOf(PARTITION)).isEmpty();
  }

  @Test
  void neitherAnotherClientNorOneThatOnlyLooksIsMisledOrSettlesIt() {
    refuseOnAConnectionThatBreaks(100);

    assertThat(connectionOf("other", "client").endOf(PARTITION)).isEmpty();
    assertThat(connectionOf("host", "other").endOf(PARTITION)).isEmpty();
    assertThat(refusals.endOf(new TopicPartition("alerts", 1))).isEmpty();
    refusals.askedForStart(PARTITION);
    assertThat(refusals.endOf(PARTITION)).isEmpty();
    refusals.fetched(PARTITION, 100, 0);
    refusals.share();

    assertThat(refusals.endOf(PARTITION)).contains(100L);
    nanos += SharedRefusals.LIFE.toNanos();
    assertThat(refusals.endOf(PARTITION)).isEmpty();
  }

  @ParameterizedTest
  @CsvSource({
    "librdkafka, true",
    "confluent-kafka-python, true",
    "apache-kafka-java, true",
    "kafka-python, false"
  })
  void aNodeTellsAnotherProgramFromTheRefusedOneOnlyIfThatOneCountsItsRequestsOn(
      String software, boolean countsOn) {
    var refusing = new SharedRefusals(() -> nanos, shared::tell);
    Refusals broken = connectionOf(refusing, "host", "client", software, 5);
    broken.refused(PARTITION, new SafeEnds(100, 100));
    broken.share();

    assertThat(connectionOf(refusing, "host", "client", software, 5).endOf(PARTITION).isEmpty())
        .isEqualTo(countsOn);
    assertThat(connectionOf(refusing, "host", "client", software, 6).endOf(PARTITION))
        .contains(100L);
    assertThat(connectionOf(shared, "host", "client", software, 1).endOf(PARTITION))
        .as("at another node, where librdkafka counts anew")
        .contains(100L);
  }

  @Test
  void oneThatGoesToTheStartOnAnotherConnectionIsLedPastNothing() {
    refuseOnAConnectionThatBreaks(100);

    refusals.askedForStart(PARTITION);
    assertThat(refusals.fetched(PARTITION, 0, 0)).isZero();
    refusals.share();

    assertThat(refusals.endOf(PARTITION)).isEmpty();
  }

  @Test
  void theOldestOfTooManyGivesWay() {
    for (int end = 0; end <= SharedRefusals.MAX_OPEN; end++) {
      refuseOnAConnectionThatBreaks(end);
    }

    assertThat(refusals.endOf(PARTITION)).contains(1L);
  }

  @Test
  void theTrueEndIsToldAgainOnceTheConsumerHasGoneToTheSafeOne() {
    refusals.refused(PARTITION, new SafeEnds(0, 100));
    assertThat(refusals.awaitsQuestion()).isTrue();
    nanos += 100 * Refusals.ASKS_AGAIN_WITHIN.toNanos();
    assertThat(refusals.awaitsQuestion()).isFalse();
    assertThat(refusals.endOf(PARTITION)).contains(100L);

    refusals.fetched(PARTITION, 100, 0);

    assertThat(refusals.endOf(PARTITION)).isEmpty();
  }

  @Test
  void oneThatARebalanceHasSentToItsCommitIsToldThatIfItAsksAgain() {
    refusals.refused(PARTITION, new SafeEnds(0, 100));
    refusals.fetched(PARTITION, 250, 0);
    refusals.fetched(PARTITION, 300, 0);
    assertThat(refusals.endOf(PARTITION)).contains(250L);

    nanos += Refusals.ASKS_AGAIN_WITHIN.toNanos();

    assertThat(refusals.endOf(PARTITION)).isEmpty();
  }
}
