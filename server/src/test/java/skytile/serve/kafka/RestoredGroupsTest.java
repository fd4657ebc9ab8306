package skytile.serve.kafka;

import static java.util.stream.Collectors.toMap;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.time.Duration;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.clients.consumer.ConsumerRebalanceListener;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.clients.consumer.OffsetOutOfRangeException;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.message.FetchRequestData;
import org.apache.kafka.common.message.FetchRequestData.FetchPartition;
import org.apache.kafka.common.message.FetchRequestData.FetchTopic;
import org.apache.kafka.common.message.FetchResponseData;
import org.apache.kafka.common.protocol.Errors;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import skytile.publish.offsets.TopicOrigin;
import skytile.publish.topic.TopicDefinition;
import skytile.publish.topic.ValueFormat;
import skytile.serve.coordinator.CommitCopy;
import skytile.world.Await;
import skytile.world.KnownBug;

/** Stock clients whose group began after the copy from which the survey is restored. */
class RestoredGroupsTest {
  private static final List<TopicPartition> ALL = TestFronts.partitionsOf(TopicDefinition.ALERTS);

  private final MadeUpSurvey survey = new MadeUpSurvey();
  private final TestFronts fronts = new TestFronts(2, survey, survey, TestFronts::usualLimits);

  @AfterEach
  void close() {
    fronts.close();
  }

  @ParameterizedTest
  @CsvSource({
    "classic, latest",
    "consumer, latest",
    "classic, earliest",
    "consumer, earliest",
    "classic, none"
  })
  void aForgottenGroupGetsEveryAlertUnderAnyPolicy(String protocol, String policy)
      throws Exception {
    exposeAroundARestore();
    try (var consumer =
        fronts.consumer(
            Map.of("group.id", "g", "group.protocol", protocol, "auto.offset.reset", policy))) {
      consumer.subscribe(List.of("alerts"));
      assertHasAllFrom(new ConsumedRecords().readAtLeast(5 * 60, consumer), 1);
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"classic", "consumer"})
  void aGroupThatWasBehindWithNoCommitAtTheCopyGetsItsBacklog(String protocol) throws Exception {
    Map<String, Object> settings =
        Map.of(
            "group.id",
            "g",
            "group.protocol",
            protocol,
            "auto.offset.reset",
            "latest",
            "enable.auto.commit",
            false);
    try (var consumer = fronts.consumer(settings)) {
      consumer.subscribe(List.of("alerts"));
      new ConsumedRecords().readToEnd(consumer);
      expose(3);
    }
    restore(3);
    expose(1);
    try (var consumer = fronts.consumer(settings)) {
      consumer.subscribe(List.of("alerts"));
      assertHasAllFrom(new ConsumedRecords().readAtLeast(60, consumer).readToEnd(consumer), 1);
    }
  }

  @ParameterizedTest
  @CsvSource({
    "alerts, latest, librdkafka",
    "alerts, earliest, librdkafka",
    "made-since, latest, librdkafka",
    "made-since, earliest, librdkafka",
    "alerts, latest, an-unknown-client"
  })
  void aForgottenGroupOfLibrdkafkaGetsItsDueAndCanCommitFromItsFirstAlert(
      String topic, String policy, String software) throws Exception {
    exposeAroundARestore();
    serveATopicMadeSince();
    List<String> options =
        List.of(
            "-Xauto.offset.reset=" + policy,
            "-Xclient.software.name=" + software,
            "-Xclient.software.version=1",
            "-G",
            "g",
            topic);
    List<String> once = Stream.concat(Stream.of("-c1"), options.stream()).toList();

    List<Kcat.Read> got = Kcat.toEnd(fronts.addresses(), once.toArray(String[]::new));
    Kcat.Read first = got.getFirst();
    assertThat(commits().get(new TopicPartition(topic, first.partition())))
        .matches(it -> it != null && it.offset() == first.offset() + 1, "just past " + first);
    got.addAll(Kcat.toEnd(fronts.addresses(), options.toArray(String[]::new)));

    for (int part = 0; part < ALL.size(); part++) {
      assertThat(Kcat.values(got, part)).isEqualTo(survey.values(part, ALL.size(), 1));
    }
    assertThat(commits()).hasSize(ALL.size());
  }

  /** It has every alert, and does not begin at 0. */
  private void serveATopicMadeSince() {
    var now = new TopicOrigin.Making(survey.ancestry().join(), 5, 1_800_009_000_000L, 1);
    TopicOrigin origin = TopicOrigin.of(now, 1, List.of(), Optional.empty());
    fronts.serve(
        TopicDefinition.ALERTS,
        new TopicDefinition("made-since", 8, origin, Optional.empty(), true, ValueFormat.AVRO));
  }

  private Map<TopicPartition, OffsetAndMetadata> commits() throws Exception {
    try (var admin = fronts.admin(Map.of())) {
      return admin.listConsumerGroupOffsets("g").partitionsToOffsetAndMetadata().get();
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"classic", "consumer"})
  void aRunningMemberJoinsAgainAndCommits(String protocol) throws Exception {
    expose(2);
    try (var consumer = fronts.consumer(Map.of("group.id", "g", "group.protocol", protocol))) {
      consumer.subscribe(List.of("alerts"));
      ConsumedRecords got = new ConsumedRecords().readToEnd(consumer);

      restore(2);
      expose(1);

      try (var admin = fronts.admin(Map.of())) {
        Await.until(
            "its commits",
            Duration.ofMinutes(2),
            () ->
                got.poll(consumer) == 0
                    && admin
                        .listConsumerGroupOffsets("g")
                        .all()
                        .toCompletionStage()
                        .thenApply(it -> it.get("g").size() == ALL.size())
                        .toCompletableFuture()
                        .join());
      }
      got.readToEnd(consumer);
      for (int part = 0; part < ALL.size(); part++) {
        assertThat(got.values(part)).containsAll(survey.values(part, ALL.size(), 1));
      }
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"latest", "earliest"})
  void aForgottenGroupThatAssignsItsOwnPartitionsGetsEveryAlert(String policy) throws Exception {
    exposeAroundARestore();
    try (var consumer = fronts.consumer(Map.of("group.id", "g", "auto.offset.reset", policy))) {
      consumer.assign(ALL);
      assertHasAllFrom(new ConsumedRecords().readAtLeast(60, consumer).readToEnd(consumer), 1);
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aProgramThatSeeksToTheBeginningIfItHasNoCommitGetsEveryAlert(boolean isMember)
      throws Exception {
    exposeAroundARestore();
    try (var consumer = fronts.consumer(Map.of("group.id", "g", "auto.offset.reset", "latest"))) {
      Runnable startItself =
          () -> {
            if (consumer.committed(Set.copyOf(ALL)).containsValue(null)) {
              consumer.seekToBeginning(ALL);
            }
          };
      if (isMember) {
        consumer.subscribe(List.of("alerts"), onAssignment(startItself));
      } else {
        consumer.assign(ALL);
        startItself.run();
      }
      assertHasAllFrom(new ConsumedRecords().readAtLeast(60, consumer).readToEnd(consumer), 1);
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"latest", "earliest"})
  void aNewMemberIsToldTheTrueEndsAfterEveryPoll(String policy) throws Exception {
    exposeAroundARestore();
    Map<TopicPartition, Long> ends;
    try (var other = fronts.consumer(Map.of("client.id", "other"))) {
      ends = other.endOffsets(ALL);
    }
    try (var consumer = fronts.consumer(Map.of("group.id", "g", "auto.offset.reset", policy))) {
      consumer.subscribe(List.of("alerts"));
      AtomicInteger read = new AtomicInteger();
      Await.until(
          "its first alert",
          Duration.ofMinutes(2),
          () -> {
            // A poll that does not wait sends one request, and leaves its answer for the next.
            read.addAndGet(consumer.poll(Duration.ZERO).count());
            assertThat(consumer.endOffsets(ALL)).isEqualTo(ends);
            return read.get() > 0;
          });
    }
  }

  private static ConsumerRebalanceListener onAssignment(Runnable step) {
    return new ConsumerRebalanceListener() {
      @Override
      public void onPartitionsAssigned(Collection<TopicPartition> assigned) {
        step.run();
      }

      @Override
      public void onPartitionsRevoked(Collection<TopicPartition> revoked) {}
    };
  }

  @Test
  void aGroupForWhichTheEndsWereCommittedStartsThere() throws Exception {
    survey.drawOffsets();
    exposeAroundARestore();
    try (var admin = fronts.admin(Map.of())) {
      var ends =
          admin
              .listOffsets(ALL.stream().collect(toMap(it -> it, _ -> OffsetSpec.latest())))
              .all()
              .get();
      admin
          .alterConsumerGroupOffsets(
              "g",
              ALL.stream()
                  .collect(toMap(it -> it, it -> new OffsetAndMetadata(ends.get(it).offset()))))
          .all()
          .get();
    }
    expose(1);
    try (var consumer = fronts.consumer(Map.of("group.id", "g"))) {
      consumer.subscribe(List.of("alerts"));
      assertHasAllFrom(new ConsumedRecords().readAtLeast(60, consumer).readToEnd(consumer), 6);
    }
  }

  @Test
  void aConsumerWhoseNodeDiesAfterTheRefusalSkipsNothing() throws Exception {
    fronts.kill(refuseAFetch());

    assertAsksForTheEndAndGetsAll(fronts);
  }

  @Test
  void aRefusedConsumerThatHasEndedMisleadsNoOtherOfItsMachineAndId() throws Exception {
    expose(2);
    TopicPartition first = ALL.getFirst();
    long end = survey.values(0, ALL.size(), 1).size();
    Map<String, Object> settings = Map.of("client.id", "rdkafka", "auto.offset.reset", "none");
    try (var strict = fronts.consumer(settings)) {
      strict.assign(List.of(first));
      strict.seek(first, end + 1000);
      assertThatThrownBy(() -> strict.poll(Duration.ofMinutes(2)))
          .isInstanceOf(OffsetOutOfRangeException.class);
    }

    assertThat(Kcat.toEnd(fronts.addresses(), "-C", "-talerts", "-p0", "-oend")).isEmpty();
  }

  @Test
  @KnownBug(value = "refused-consumer-is-told-a-wrong-end", fails = "alerts after the refusal")
  void norDoesOneWhoseNodesAllStartAgainJustThen() throws Exception {
    refuseAFetch();

    try (var restarted = new TestFronts(1, survey, survey, TestFronts::usualLimits)) {
      assertAsksForTheEndAndGetsAll(restarted);
    }
  }

  @Test
  @KnownBug(value = "refused-consumer-is-told-a-wrong-end", fails = "the end after the refusal")
  void aProgramThatAsksForTheEndJustThenGetsTheTrueOne() throws Exception {
    refuseAFetch();

    try (var refused = fronts.consumer(Map.of("client.id", "raw"));
        var other = fronts.consumer(Map.of("client.id", "other"))) {
      assertThat(refused.endOffsets(ALL))
          .as("the end after the refusal")
          .isEqualTo(other.endOffsets(ALL));
    }
  }

  /**
   * The client's first half is played by hand, so that its node, which this gives, can fail at just
   * that moment.
   */
  private int refuseAFetch() throws Exception {
    expose(4);
    survey.forkAfter(3);
    expose(2);
    long offset = Collections.max(survey.ancestry().join().firstOffsets().values()) + 9999;
    var topic =
        new FetchTopic()
            .setTopic("alerts")
            .setPartitions(List.of(new FetchPartition().setFetchOffset(offset)));
    int node;
    try (var admin = fronts.admin(Map.of())) {
      var described = admin.describeTopics(List.of("alerts")).allTopicNames().get();
      node = described.get("alerts").partitions().getFirst().leader().id();
    }
    try (var first = new RawKafkaClient(fronts.port(node))) {
      var fetch = new FetchRequestData().setTopics(List.of(topic));
      Await.until(
          "the refusal",
          () ->
              first
                      .ask(fetch, 12, FetchResponseData.class)
                      .responses()
                      .getFirst()
                      .partitions()
                      .getFirst()
                      .errorCode()
                  == Errors.OFFSET_OUT_OF_RANGE.code());
    }
    return node;
  }

  private void assertAsksForTheEndAndGetsAll(TestFronts nodes) throws Exception {
    try (var consumer = nodes.consumer(Map.of("client.id", "raw", "auto.offset.reset", "latest"))) {
      consumer.assign(List.of(ALL.getFirst()));
      consumer.position(ALL.getFirst());
      expose(1);
      assertThat(new ConsumedRecords().readAtLeast(1, consumer).readToEnd(consumer).values(0))
          .as("alerts after the refusal")
          .isEqualTo(survey.values(0, ALL.size(), 1));
    }
  }

  @Test
  void aToolSeesNoCommitAndWhoeverSeeksToTheEndGetsTheTrueOne() throws Exception {
    expose(4);
    restore(4);
    assertThat(commits()).isEmpty();
    try (var consumer = fronts.consumer(Map.of("group.id", "g"))) {
      consumer.assign(ALL);
      consumer.seekToEnd(ALL);
      assertThat(consumer.endOffsets(ALL))
          .allSatisfy(
              (partition, end) ->
                  assertThat(end)
                      .isEqualTo(consumer.position(partition))
                      .isGreaterThanOrEqualTo(survey.values(partition.partition(), 8, 1).size()));
    }
  }

  @Test
  void whoeverNamesAPartitionIsToldAnOffsetInRangeAndNothingIsStored() throws Exception {
    exposeAroundARestore();
    serveATopicMadeSince();
    var named = new TopicPartition("made-since", 0);
    try (var consumer = fronts.consumer(Map.of("group.id", "g", "enable.auto.commit", false))) {
      long start = consumer.beginningOffsets(Set.of(named)).get(named);
      assertThat(start).isPositive();
      Await.passing(
          Duration.ofMinutes(1),
          () ->
              assertThat(consumer.committed(Set.of(named)))
                  .containsEntry(named, new OffsetAndMetadata(start)));
      consumer.subscribe(List.of("made-since"));
      new ConsumedRecords().readAtLeast(1, consumer);
      assertThat(commits()).isEmpty();
    }
  }

  /** Exposures 1 to 3 are kept, and 4 and 5 are of the new timeline. */
  private void exposeAroundARestore() {
    expose(4);
    restore(3);
    expose(2);
  }

  private void restore(int forkedAfter) {
    fronts.store().found(CommitCopy.NONE.toFound(0));
    fronts.kill(0);
    survey.forkAfter(forkedAfter);
  }

  private void assertHasAllFrom(ConsumedRecords got, int exposureId) {
    for (int part = 0; part < ALL.size(); part++) {
      assertThat(got.values(part)).isEqualTo(survey.values(part, ALL.size(), exposureId));
    }
  }

  private void expose(int exposures) {
    IntStream.range(0, exposures).forEach(_ -> survey.expose(60, 200));
  }
}
