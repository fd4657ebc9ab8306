package skytile.serve.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import org.apache.kafka.common.TopicPartition;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import skytile.exposure.Ids;
import skytile.publish.topic.TopicDefinition;
import skytile.save.consumers.GroupDoubt;
import skytile.serve.coordinator.CommitCopy;
import skytile.world.Await;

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

  @Test
  void aForgottenGroupOfLibrdkafkaSkipsNothingWithNoSettingAndCanCommit() throws Exception {
    expose(4);
    restore(2, 3);
    expose(2);

    List<Kcat.Read> got = Kcat.toEnd(fronts.addresses(), "-G", "g", "alerts");

    for (int part = 0; part < ALL.size(); part++) {
      assertThat(Kcat.values(got, part)).isEqualTo(survey.values(part, ALL.size(), 1));
    }
    try (var admin = fronts.admin(Map.of())) {
      assertThat(admin.listConsumerGroupOffsets("g").partitionsToOffsetAndMetadata().get())
          .hasSize(ALL.size());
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

  @Test
  void whoeverOnlyLooksSeesNoCommitAndTheTrueEnd() {
    expose(4);
    restore(2, 4);
    try (var consumer = fronts.consumer(Map.of("group.id", "g"))) {
      assertThat(consumer.committed(Set.copyOf(ALL)).values()).containsOnlyNulls();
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

  @ParameterizedTest
  @ValueSource(longs = {0, 1, 8120, Ids.MAX_EXPOSURE})
  void aStandInThatIsRoundedToADoubleStaysOneAndKeepsItsPlace(long exposureId) {
    long rounded = (long) (double) StandIns.after(exposureId);

    assertThat(StandIns.include(rounded)).isTrue();
    assertThat(StandIns.exposureOf(rounded)).isEqualTo(exposureId);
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
