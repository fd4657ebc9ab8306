package skytile.serve.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.stream.IntStream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.GroupListing;
import org.apache.kafka.clients.consumer.CloseOptions;
import org.apache.kafka.clients.consumer.CloseOptions.GroupMembershipOperation;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.message.OffsetCommitRequestData;
import org.apache.kafka.common.message.OffsetCommitResponseData;
import org.apache.kafka.common.message.OffsetFetchRequestData;
import org.apache.kafka.common.message.OffsetFetchResponseData;
import org.apache.kafka.common.protocol.Errors;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import skytile.publish.offsets.TopicOrigin;
import skytile.publish.topic.TopicDefinition;
import skytile.publish.topic.ValueFormat;
import skytile.world.Await;

/** Consumer groups of stock clients, on three fronts that share one store. */
class KafkaGroupsTest {
  private static final List<TopicPartition> ALL = TestFronts.partitionsOf(TopicDefinition.ALERTS);
  private static final Duration HANG = Duration.ofMinutes(1);

  private final MadeUpSurvey survey = new MadeUpSurvey();
  private final TestFronts fronts = new TestFronts(3, survey, survey, TestFronts::usualLimits);

  @AfterEach
  void close() {
    fronts.close();
  }

  @ParameterizedTest
  @ValueSource(strings = {"classic", "consumer"})
  void aGroupKeepsItsMemberAndItsOffsetsThroughTheLossOfItsCoordinator(String protocol)
      throws Exception {
    ConsumedRecords got = new ConsumedRecords();
    expose(3);
    try (var consumer = member("alerts", protocol)) {
      got.readToEnd(consumer);
      consumer.commitSync();
      var before = consumer.groupMetadata();

      fronts.kill(0);
      expose(3);
      got.readToEnd(consumer);
      consumer.commitSync();
      assertThat(consumer.groupMetadata()).isEqualTo(before);
    }
    fronts.kill(1);
    expose(3);
    try (var consumer = member("alerts", protocol);
        Admin admin = fronts.admin(Map.of())) {
      got.readToEnd(consumer);
      consumer.commitSync();

      var committed = admin.listConsumerGroupOffsets("g").partitionsToOffsetAndMetadata().get();
      for (TopicPartition partition : ALL) {
        List<ByteBuffer> expected = survey.values(partition.partition(), ALL.size(), 1);
        assertThat(got.values(partition.partition())).isEqualTo(expected);
        assertThat(committed.get(partition).offset()).isEqualTo(expected.size());
      }
      assertThat(admin.describeConsumerGroups(List.of("g")).all().get().get("g").members())
          .singleElement()
          .satisfies(it -> assertThat(it.assignment().topicPartitions()).hasSameElementsAs(ALL));
    }
  }

  /** A client that has been cut off for its whole session comes back as another member. */
  @Test
  void aNewCoordinatorDoesNotWaitOutTheSessionOfAMemberThatNeverCallsIt() throws Exception {
    int halfAnHour = (int) Duration.ofMinutes(30).toMillis();
    Map<String, Object> settings =
        Map.of(
            "group.id", "g", "session.timeout.ms", halfAnHour, "max.poll.interval.ms", halfAnHour);
    ConsumedRecords got = new ConsumedRecords();
    expose(3);
    var gone = fronts.consumer(settings);
    gone.subscribe(List.of("alerts"));
    got.readToEnd(gone);
    gone.commitSync();
    gone.close(CloseOptions.groupMembershipOperation(GroupMembershipOperation.REMAIN_IN_GROUP));

    fronts.kill(0);
    expose(3);
    try (var next = fronts.consumer(settings)) {
      next.subscribe(List.of("alerts"));
      Await.until("its partitions", () -> got.poll(next) > 0);
      got.readToEnd(next);
    }

    for (int part = 0; part < ALL.size(); part++) {
      assertThat(got.values(part)).isEqualTo(survey.values(part, ALL.size(), 1));
    }
  }

  @Test
  void librdkafkaResumesItsGroupAtAForkAndTheGroupCanBeDeleted() throws Exception {
    String[] inGroup = {"-X", "auto.offset.reset=earliest", "-G", "g", "alerts"};
    expose(6);
    assertThat(Kcat.toEnd(fronts.addresses(), inGroup)).hasSize(6 * 60);

    survey.forkAfter(4);
    expose(3);
    List<Kcat.Read> rest = Kcat.toEnd(fronts.addresses(), inGroup);

    for (int part = 0; part < ALL.size(); part++) {
      assertThat(Kcat.values(rest, part)).isEqualTo(survey.values(part, ALL.size(), 5));
    }
    try (Admin admin = fronts.admin(Map.of())) {
      assertThat(admin.listGroups().all().get()).map(GroupListing::groupId).containsExactly("g");
      admin.deleteConsumerGroups(List.of("g")).all().get();
      assertThat(admin.listGroups().all().get()).isEmpty();
    }
  }

  /** When it closes, librdkafka commits past any marker of a transaction that it has prefetched. */
  @Test
  void librdkafkaLosesNothingIfItStopsBeforeAForkThatItHasPrefetched() throws Exception {
    expose(6);
    survey.forkAfter(6);
    String earliest = "auto.offset.reset=earliest";

    List<Kcat.Read> got =
        new ArrayList<>(
            Kcat.toEnd(fronts.addresses(), "-c", "5", "-X", earliest, "-G", "g", "alerts"));
    got.addAll(Kcat.toEnd(fronts.addresses(), "-X", earliest, "-G", "g", "alerts"));

    for (int part = 0; part < ALL.size(); part++) {
      assertThat(Kcat.values(got, part)).isEqualTo(survey.values(part, ALL.size(), 1));
    }
    try (var consumer = fronts.consumer(Map.of("group.id", "g"))) {
      Map<TopicPartition, Long> ends = consumer.endOffsets(ALL);
      assertThat(consumer.committed(Set.copyOf(ALL)))
          .as("no lag")
          .allSatisfy((partition, it) -> assertThat(it.offset()).isEqualTo(ends.get(partition)));
    }
  }

  @Test
  void aGroupStartsAtTheBeginningOfATopicThatIsMadeAgain() throws Exception {
    expose(4);
    for (long from : List.of(1L, 3L)) {
      var origin = new TopicOrigin(from, 1_800_000_000_000L + from * 1000, OptionalLong.empty());
      fronts.serve();
      fronts.serve(new TopicDefinition("own", 1, origin, Optional.empty(), true, ValueFormat.AVRO));
      String reset = from == 1 ? "earliest" : "none";
      try (var consumer = fronts.consumer(Map.of("group.id", "g", "auto.offset.reset", reset))) {
        consumer.subscribe(List.of("own"));
        assertThat(new ConsumedRecords().readToEnd(consumer).values(0))
            .isEqualTo(survey.values(0, 1, (int) from));
      }
    }
  }

  @Test
  void twoMembersDivideThePartitions() throws Exception {
    Map<String, Object> settings = Map.of("group.id", "g", "heartbeat.interval.ms", 100);
    try (var one = fronts.consumer(settings);
        var other = fronts.consumer(settings)) {
      ConsumedRecords got = new ConsumedRecords();
      one.subscribe(List.of("alerts"));
      other.subscribe(List.of("alerts"));
      Await.until(
          "four partitions each",
          HANG,
          () ->
              got.poll(one) + got.poll(other) == 0
                  && one.assignment().size() == 4
                  && other.assignment().size() == 4);
      expose(2);
      got.readToEnd(one).readToEnd(other);

      for (int part = 0; part < ALL.size(); part++) {
        assertThat(got.values(part)).isEqualTo(survey.values(part, ALL.size(), 1));
      }
    }
  }

  /** Each answer would carry the commit's text, of up to 4 KiB, for four bytes of the request. */
  @Test
  void anOffsetThatIsAskedForManyTimesIsNotAnswered() throws Exception {
    Await.until("a coordinator", HANG, () -> commit("g", 5) == Errors.NONE);
    var topic =
        new OffsetFetchRequestData.OffsetFetchRequestTopics()
            .setName("alerts")
            .setPartitionIndexes(List.of(0));
    var group = new OffsetFetchRequestData.OffsetFetchRequestGroup().setGroupId("g");
    var request =
        new OffsetFetchRequestData().setGroups(List.of(group.setTopics(List.of(topic, topic))));
    try (var client = new RawKafkaClient(fronts.port(0))) {
      assertThat(client.ask(request, 8, OffsetFetchResponseData.class).groups())
          .singleElement()
          .matches(it -> it.errorCode() == Errors.INVALID_REQUEST.code());
    }
  }

  @Test
  void aDeposedCoordinatorCannotCommit() throws Exception {
    Await.until("a coordinator", HANG, () -> commit("g", 5) == Errors.NONE);
    var claimed = fronts.store().claim().join();

    assertThat(commit("g", 6)).isEqualTo(Errors.NOT_COORDINATOR);

    assertThat(fronts.store().claim().join().entries()).isNotEmpty().isEqualTo(claimed.entries());
  }

  @Test
  void aCommitWhoseWriteIsLostIsNeitherAcknowledgedNorShown() throws Exception {
    Await.until("a coordinator", HANG, () -> commit("g", 5) == Errors.NONE);
    fronts.store().loseNextWrite();

    assertThat(commit("g", 6)).isEqualTo(Errors.NOT_COORDINATOR);

    try (var consumer = fronts.consumer(Map.of("group.id", "g"))) {
      assertThat(consumer.committed(Set.of(ALL.getFirst())).values())
          .map(OffsetAndMetadata::offset)
          .containsExactly(5L);
    }
  }

  @Test
  void aCrowdSharesItsWritesAndAFullStoreRefusesOnlyWhatWouldGrowIt() throws Exception {
    Await.until("a coordinator", HANG, () -> commit("first", 1) == Errors.NONE);
    List<RawKafkaClient> crowd = new ArrayList<>();
    while (crowd.size() < 100) {
      crowd.add(new RawKafkaClient(fronts.port(0)));
    }
    int stored = 0;
    for (int round = 0; round < 5; round++) {
      for (int at = 0; at < crowd.size(); at++) {
        crowd.get(at).send(RawKafkaClient.bytesOf(commitOf(round + "-" + at, 1), 8));
      }
      for (RawKafkaClient client : crowd) {
        var answer = client.receive(commitOf("", 0), 8, OffsetCommitResponseData.class);
        stored += errorOf(answer) == Errors.NONE ? 1 : 0;
      }
    }
    for (RawKafkaClient client : crowd) {
      client.close();
    }

    assertThat(stored).isBetween(200, TestFronts.MAX_GROUP_BYTES / 128 - 100);
    assertThat(fronts.store().writes()).isLessThan(stored / 2);
    assertThat(commit("first", 2)).isEqualTo(Errors.NONE);
  }

  private KafkaConsumer<Long, ByteBuffer> member(String topic, String protocol) {
    var consumer =
        fronts.consumer(
            Map.of("group.id", "g", "group.protocol", protocol, "fetch.max.wait.ms", 100));
    consumer.subscribe(List.of(topic));
    return consumer;
  }

  private Errors commit(String group, long offset) throws IOException {
    try (var client = new RawKafkaClient(fronts.port(0))) {
      return errorOf(client.ask(commitOf(group, offset), 8, OffsetCommitResponseData.class));
    }
  }

  private static OffsetCommitRequestData commitOf(String group, long offset) {
    var partition =
        new OffsetCommitRequestData.OffsetCommitRequestPartition().setCommittedOffset(offset);
    var topic = new OffsetCommitRequestData.OffsetCommitRequestTopic().setName("alerts");
    return new OffsetCommitRequestData()
        .setGroupId(group)
        .setTopics(List.of(topic.setPartitions(List.of(partition))));
  }

  private static Errors errorOf(OffsetCommitResponseData answer) {
    return Errors.forCode(answer.topics().getFirst().partitions().getFirst().errorCode());
  }

  private void expose(int exposures) {
    IntStream.range(0, exposures).forEach(_ -> survey.expose(60, 200));
  }
}
