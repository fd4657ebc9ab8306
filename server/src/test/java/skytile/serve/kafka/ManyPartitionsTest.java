package skytile.serve.kafka;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.message.MetadataRequestData;
import org.apache.kafka.common.message.MetadataResponseData;
import org.apache.kafka.common.message.OffsetFetchRequestData;
import org.apache.kafka.common.message.OffsetFetchResponseData;
import org.apache.kafka.common.requests.MetadataRequest;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import skytile.limit.Holder;
import skytile.limit.Limiter;
import skytile.publish.offsets.SafeEnds;
import skytile.publish.offsets.TopicOrigin;
import skytile.publish.topic.ServedTopic;
import skytile.publish.topic.TopicDefinition;
import skytile.publish.topic.ValueFormat;
import skytile.world.Allocation;
import skytile.world.Await;
import skytile.world.Unavailable;

/** What a request of a few bytes can have a node make is counted first. */
class ManyPartitionsTest {
  private static final int TOPICS = 40;
  private static final int PARTITIONS = 256;

  private final KafkaLimits limits = TestFronts.usualLimits();
  private final MadeUpSurvey survey = new MadeUpSurvey();
  private final TestFronts fronts = new TestFronts(1, survey, survey, () -> limits);

  ManyPartitionsTest() {
    fronts.serve(
        IntStream.range(0, TOPICS)
            .mapToObj(
                it ->
                    new TopicDefinition(
                        "t" + it,
                        PARTITIONS,
                        TopicOrigin.FOUNDING,
                        Optional.empty(),
                        true,
                        ValueFormat.AVRO))
            .toArray(TopicDefinition[]::new));
  }

  @AfterEach
  void close() {
    fronts.close();
  }

  @Test
  void aListingWaitsForRoomAndIsThenWholeInEveryVersion() throws Exception {
    var all = new MetadataRequestData().setTopics(null);
    try (var client = new RawKafkaClient(fronts.port(0))) {
      for (int version = 1; version <= 12; version++) {
        try (var _ = limits.unsent().take(Holder.NODE, Long.MAX_VALUE)) {
          client.send(RawKafkaClient.bytesOf(all, version));
          Await.until("the request to be decoded", () -> limits.input().used() > 500);
        }
        assertThat(client.receive(all, version, MetadataResponseData.class).topics())
            .hasSize(TOPICS)
            .allSatisfy(
                topic ->
                    assertThat(topic.partitions().stream().map(it -> it.partitionIndex()))
                        .containsExactlyElementsOf(
                            IntStream.range(0, PARTITIONS).boxed().toList()));
        Await.until("the answer to be sent", () -> limits.unsent().used() == 0);
      }
    }
  }

  @Test
  void aListingTakesNoMoreHeapThanItHasRoomFor() {
    KafkaFront front = fronts.front(0);
    var all = new MetadataRequest(new MetadataRequestData().setTopics(null), (short) 12);
    var answers = new MetadataAnswers(front, front.view().get());
    try (var first = new KafkaAnswer(limits.unsent(), Holder.NODE);
        var second = new KafkaAnswer(limits.unsent(), Holder.NODE)) {
      var _ = answers.metadata(all, first);

      long made = Allocation.of(() -> answers.metadata(all, second));

      assertThat(made).isLessThan(second.reserved());
    }
  }

  @Test
  void listingsOfGroupsTakeTurnsAndAConsumersOwnRequestsDoNot() throws Exception {
    var group = new OffsetFetchRequestData.OffsetFetchRequestGroup().setGroupId("g");
    var allCommits =
        new OffsetFetchRequestData().setGroups(List.of(group.duplicate().setTopics(null)));
    var topic =
        new OffsetFetchRequestData.OffsetFetchRequestTopics()
            .setName("t0")
            .setPartitionIndexes(List.of(0));
    var oneCommit =
        new OffsetFetchRequestData().setGroups(List.of(group.setTopics(List.of(topic))));
    try (var lister = new RawKafkaClient(fronts.port(0));
        var consumer = new RawKafkaClient(fronts.port(0))) {
      try (var _ = GroupListings.awaitTurn(Holder.NODE);
          var _ = GroupListings.awaitTurn(Holder.NODE)) {
        lister.send(RawKafkaClient.bytesOf(allCommits, 8));
        Await.until("the request to be decoded", () -> limits.input().used() > 500);
        assertThat(consumer.ask(oneCommit, 8, OffsetFetchResponseData.class).groups()).hasSize(1);
        assertThat(lister.hasAnswer()).isFalse();
      }
      assertThat(lister.receive(allCommits, 8, OffsetFetchResponseData.class).groups()).hasSize(1);
    }
  }

  @Test
  void whatIsKeptForPartitionsCountsAndIsGivenBack() {
    Limiter input = new Limiter("input", 64 << 10);
    ServedTopic topic = fronts.front(0).topics().find("t0").orElseThrow();
    try (var open = new OpenPartitions(Holder.NODE, input, fronts.front(0).refusals())) {
      IntStream.range(0, PARTITIONS).forEach(it -> open.keep(topic, it));
      assertThat(input.used()).isZero();

      assertThatThrownBy(() -> IntStream.range(0, PARTITIONS).forEach(it -> open.reader(topic, it)))
          .isInstanceOf(Unavailable.class);
      open.closeReaders();
      assertThat(input.used()).isZero();

      assertThatThrownBy(
              () ->
                  IntStream.range(0, PARTITIONS)
                      .forEach(
                          it ->
                              open.refusals()
                                  .refused(
                                      new TopicPartition(topic.name(), it), new SafeEnds(0, 0))))
          .isInstanceOf(Unavailable.class);
    }
    assertThat(input.used()).isZero();
  }
}
