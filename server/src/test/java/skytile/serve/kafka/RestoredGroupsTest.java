package skytile.serve.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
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
import skytile.publish.offsets.StandIns;
import skytile.publish.offsets.TopicOrigin;
import skytile.publish.topic.TopicDefinition;
import skytile.publish.topic.ValueFormat;
import skytile.save.consumers.GroupDoubt;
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
    "classic, latest, 3",
    "consumer, latest, 3",
    "classic, earliest, 1",
    "consumer, earliest, 1"
  })
  void aForgottenGroupGetsAllThatItsPolicyCanHaveOwedIt(String protocol, String policy, int from)
      throws Exception {
    expose(4);
    restore(2, 3);
    expose(2);
    try (var consumer =
        fronts.consumer(
            Map.of("group.id", "g", "group.protocol", protocol, "auto.offset.reset", policy))) {
      consumer.subscribe(List.of("alerts"));
      assertHasAllFrom(new ConsumedRecords().readAtLeast((6 - from) * 60, consumer), from);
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
    List<Long> atTheCopy;
    try (var consumer = fronts.consumer(settings)) {
      consumer.subscribe(List.of("alerts"));
      new ConsumedRecords().readToEnd(consumer);
      expose(3);
      atTheCopy = GroupDoubt.withGroupsOf(fronts.store().entries(), List.of());
    }
    restore(3, atTheCopy, 3);
    expose(1);
    try (var consumer = fronts.consumer(settings)) {
      consumer.subscribe(List.of("alerts"));
      assertHasAllFrom(new ConsumedRecords().readAtLeast(60, consumer).readToEnd(consumer), 1);
    }
  }

  @ParameterizedTest
  @CsvSource({
    "alerts, latest, librdkafka, 3",
    "alerts, earliest, librdkafka, 1",
    "made-since, latest, librdkafka, 3",
    "made-since, earliest, librdkafka, 1",
    "alerts, latest, an-unknown-client, 1"
  })
  void aForgottenGroupOfLibrdkafkaGetsItsDueAndCanCommitFromItsFirstAlert(
      String topic, String policy, String software, int from) throws Exception {
    expose(4);
    restore(2, 3);
    expose(2);
    var now = new TopicOrigin.Making(survey.ancestry().join(), 5, 1_800_009_000_000L, 1);
    TopicOrigin origin = TopicOrigin.of(now, 1, List.of(), Optional.empty());
    fronts.serve(
        TopicDefinition.ALERTS,
        new TopicDefinition("made-since", 8, origin, Optional.empty(), true, ValueFormat.AVRO));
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
      assertThat(Kcat.values(got, part)).isEqualTo(survey.values(part, ALL.size(), from));
    }
    assertThat(commits()).hasSize(ALL.size());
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

      restore(0, 2);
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
  @CsvSource({"latest, false", "earliest, false", "latest, true"})
  void aForgottenGroupThatAssignsItsOwnPartitionsGetsItsDue(String policy, boolean startsItself)
      throws Exception {
    expose(4);
    restore(2, 3);
    expose(2);
    try (var consumer = fronts.consumer(Map.of("group.id", "g", "auto.offset.reset", policy))) {
      consumer.assign(ALL);
      if (startsItself && consumer.committed(Set.copyOf(ALL)).containsValue(null)) {
        consumer.seekToBeginning(ALL);
      }
      assertHasAllFrom(new ConsumedRecords().readAtLeast(60, consumer).readToEnd(consumer), 1);
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aConsumerWhoseNodeDiesAfterTheRefusalSkipsNothing(boolean atAStandIn) throws Exception {
    refuseAFetch(atAStandIn);
    fronts.kill(0);

    assertAsksForTheEndAndGetsAllFrom(atAStandIn ? 3 : 1, fronts);
  }

  @Test
  @KnownBug(value = "forgotten-group-still-skips", fails = "alerts after the refusal")
  void norDoesOneWhoseNodesAllStartAgainJustThen() throws Exception {
    refuseAFetch(true);

    try (var restarted = new TestFronts(1, survey, survey, TestFronts::usualLimits)) {
      assertAsksForTheEndAndGetsAllFrom(3, restarted);
    }
  }

  /** The client's first half is played by hand, so that its node can fail at just that moment. */
  private void refuseAFetch(boolean atAStandIn) throws Exception {
    expose(4);
    survey.forkAfter(3);
    expose(2);
    StandIns standIns = StandIns.of(TopicOrigin.FOUNDING, survey.ancestry().join());
    long offset = atAStandIn ? standIns.after(2).orElseThrow() : standIns.rangeStart() + 9999;
    var topic =
        new FetchTopic()
            .setTopic("alerts")
            .setPartitions(List.of(new FetchPartition().setFetchOffset(offset)));
    try (var first = new RawKafkaClient(fronts.port(0))) {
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
  }

  private void assertAsksForTheEndAndGetsAllFrom(int exposureId, TestFronts nodes)
      throws Exception {
    try (var consumer = nodes.consumer(Map.of("client.id", "raw", "auto.offset.reset", "latest"))) {
      consumer.assign(List.of(ALL.getFirst()));
      consumer.position(ALL.getFirst());
      expose(1);
      assertThat(new ConsumedRecords().readAtLeast(1, consumer).readToEnd(consumer).values(0))
          .as("alerts after the refusal")
          .isEqualTo(survey.values(0, ALL.size(), exposureId));
    }
  }

  @Test
  void aToolSeesNoCommitAndWhoeverSeeksToTheEndGetsTheTrueOne() throws Exception {
    expose(4);
    restore(2, 4);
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
  void aStandInThatOutlivesItsTimelineLeadsToTheBeginning() throws Exception {
    expose(4);
    restore(2, 3);
    long standIn =
        StandIns.of(TopicOrigin.FOUNDING, survey.ancestry().join()).after(2).orElseThrow();
    expose(1);
    survey.forkAfter(4);
    try (var consumer = fronts.consumer(Map.of("auto.offset.reset", "latest"))) {
      consumer.assign(ALL);
      ALL.forEach(it -> consumer.seek(it, standIn));
      assertHasAllFrom(new ConsumedRecords().readAtLeast(4 * 60, consumer), 1);
    }
  }

  private void restore(long knownThrough, int forkedAfter) {
    restore(knownThrough, List.of(), forkedAfter);
  }

  private void restore(long knownThrough, List<Long> olderGroups, int forkedAfter) {
    var copy = new CommitCopy(0, knownThrough, olderGroups, List.of(), List.of());
    fronts.store().found(copy.toFound(forkedAfter, 0));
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
