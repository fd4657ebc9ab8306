package skytile.serve.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.apache.kafka.common.message.ApiVersionsRequestData;
import org.apache.kafka.common.message.ApiVersionsResponseData;
import org.apache.kafka.common.message.FetchRequestData;
import org.apache.kafka.common.message.FetchRequestData.FetchPartition;
import org.apache.kafka.common.message.FetchResponseData;
import org.apache.kafka.common.message.MetadataRequestData;
import org.apache.kafka.common.message.MetadataResponseData;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.FetchResponse;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import skytile.limit.Limiter;
import skytile.publish.topic.TopicDefinition;
import skytile.world.Await;

/** The protocol's corners and the limits, on one front. */
class KafkaServerTest {
  private static final int UNSENT_BYTES = 8 << 20;

  private final KafkaLimits limits =
      new KafkaLimits(
          new Limiter("connections", 20),
          new Limiter("input", 1 << 20),
          new Limiter("unsent", UNSENT_BYTES),
          1 << 20,
          KafkaLimits.MAX_FETCH_BYTES,
          Duration.ofMillis(500),
          Duration.ofMinutes(10));
  private final MadeUpSurvey survey = new MadeUpSurvey();
  private final TestFronts fronts = new TestFronts(1, survey, survey, () -> limits);
  private final List<RawKafkaClient> clients = new ArrayList<>();

  @BeforeEach
  void wakeTheCounter() {
    awaitCounted(0);
  }

  @AfterEach
  void allThatClientsHeldIsFreedOnceTheyHaveGone() throws Exception {
    for (RawKafkaClient client : clients) {
      client.close();
    }
    Await.passing(
        Duration.ofSeconds(20), // less than the longest poll
        () -> {
          assertThat(List.of(limits.connections(), limits.input(), limits.unsent()))
              .allMatch(it -> it.used() == 0);
          assertThat(survey.openPulls()).as("only the counts' stream").isEqualTo(1);
        });
    fronts.close();
  }

  @ParameterizedTest
  @ValueSource(ints = {-1, KafkaLimits.MAX_REQUEST_BYTES + 1, Integer.MAX_VALUE, 0, 0x47455420})
  void anImpossibleSizeClosesTheConnectionBeforeAnyBodyIsSent(int size) throws IOException {
    RawKafkaClient client = connect();
    client.ask(new MetadataRequestData(), 12, MetadataResponseData.class);
    client.write(ByteBuffer.allocate(4).putInt(size).array());
    assertThat(client.isClosedUnanswered()).isTrue();
  }

  @Test
  void aClientFromTheFutureIsToldTheVersionsInTheOldestForm() throws IOException {
    byte[] request = RawKafkaClient.bytesOf(new ApiVersionsRequestData(), 4);
    ByteBuffer.wrap(request).putShort(2, (short) 99);
    RawKafkaClient client = connect();
    client.send(request);

    var answer = client.receive(new ApiVersionsRequestData(), 0, ApiVersionsResponseData.class);

    assertThat(answer.errorCode()).isEqualTo(Errors.UNSUPPORTED_VERSION.code());
    assertThat(answer.apiKeys().find(ApiKeys.PRODUCE.id)).isNotNull();
  }

  @Test
  void aLongPollEndsWithTheNextExposureAndRequestsBehindItKeepTheirOrder() throws Exception {
    RawKafkaClient client = connect();
    FetchRequestData fetch = fetch(1);
    for (byte single : framed(RawKafkaClient.bytesOf(fetch, 12))) {
      client.write(new byte[] {single});
    }
    client.send(RawKafkaClient.bytesOf(new MetadataRequestData(), 12));
    Await.until("the fetch to be decoded", () -> limits.input().used() > 4000);

    survey.expose(100, 10);

    assertThat(FetchResponse.recordsSize(first(client.receive(fetch, 12, FetchResponseData.class))))
        .isPositive();
    assertThat(client.receive(new MetadataRequestData(), 12, MetadataResponseData.class).brokers())
        .hasSize(1);
  }

  @Test
  void aClientThatLeavesInALongPollFreesItAtOnce() throws Exception {
    connect().send(RawKafkaClient.bytesOf(fetch(8), 12));
    Await.until("the fetch to be decoded", () -> limits.input().used() > 4000);
  }

  @Test
  void anAlertThatNoAnswerCanHoldIsAnErrorAndIsNotSkipped() {
    survey.expose(30, limits.maxAlertBytes() + 1);
    awaitCounted(1);
    assertThat(errorOf(fetch(1))).isEqualTo(Errors.MESSAGE_TOO_LARGE);
  }

  @Test
  void aTopicThatIsNamedManyTimesIsDescribedOnceAndALongerArrayIsRefused() throws IOException {
    var topic = new MetadataRequestData.MetadataRequestTopic().setName("alerts");
    var request = new MetadataRequestData().setTopics(Collections.nCopies(2048, topic));
    assertThat(connect().ask(request, 4, MetadataResponseData.class).topics()).hasSize(1);

    RawKafkaClient client = connect();
    client.send(RawKafkaClient.bytesOf(request.setTopics(Collections.nCopies(2049, topic)), 4));
    assertThat(client.isClosedUnanswered()).isTrue();
  }

  @Test
  void clientsThatStallInARequestOrAnAnswerGiveWayToOneThatReads() throws Exception {
    IntStream.range(0, 40).forEach(_ -> survey.expose(40, 10_000));
    awaitCounted(40);
    // Alone, so that its answer is larger than what the kernel takes for a socket.
    connect().send(RawKafkaClient.bytesOf(fetch(8), 12));
    Await.until("an answer to fill the share", () -> limits.unsent().used() > 7 << 20);
    for (int stalled = 0; stalled < 4; stalled++) {
      connect().send(RawKafkaClient.bytesOf(fetch(8), 12));
      connect().write(ByteBuffer.allocate(100_000).putInt(KafkaLimits.MAX_REQUEST_BYTES).array());
    }
    while (clients.size() < 30) {
      connect();
    }

    try (var consumer = fronts.consumer(Map.of())) {
      consumer.assign(TestFronts.partitionsOf(TopicDefinition.ALERTS));
      assertThat(new ConsumedRecords().readToEnd(consumer).values(5))
          .isEqualTo(survey.values(5, 8, 1));
    }
  }

  private void awaitCounted(long exposureId) {
    long deadline = System.nanoTime() + Duration.ofMinutes(2).toNanos();
    fronts.front(0).topics().find("alerts").orElseThrow().offsetsThrough(exposureId, deadline);
  }

  private Errors errorOf(FetchRequestData fetch) {
    try {
      return Errors.forCode(first(connect().ask(fetch, 12, FetchResponseData.class)).errorCode());
    } catch (IOException e) {
      throw new AssertionError(e);
    }
  }

  private static FetchResponseData.PartitionData first(FetchResponseData answer) {
    return answer.responses().getFirst().partitions().getFirst();
  }

  private static byte[] framed(byte[] request) {
    return ByteBuffer.allocate(4 + request.length).putInt(request.length).put(request).array();
  }

  static FetchRequestData fetch(int partitions) {
    List<FetchPartition> wanted =
        IntStream.range(0, partitions)
            .mapToObj(it -> new FetchPartition().setPartition(it))
            .toList();
    var topic = new FetchRequestData.FetchTopic().setTopic("alerts").setPartitions(wanted);
    return new FetchRequestData().setMaxWaitMs(Integer.MAX_VALUE).setTopics(List.of(topic));
  }

  private RawKafkaClient connect() throws IOException {
    clients.add(new RawKafkaClient(fronts.port(0)));
    return clients.getLast();
  }
}
