package skytile.serve.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.IntStream;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.message.ConsumerGroupHeartbeatRequestData;
import org.apache.kafka.common.message.ConsumerGroupHeartbeatResponseData;
import org.apache.kafka.common.message.OffsetCommitRequestData;
import org.apache.kafka.common.message.OffsetCommitRequestData.OffsetCommitRequestPartition;
import org.apache.kafka.common.message.OffsetCommitRequestData.OffsetCommitRequestTopic;
import org.apache.kafka.common.message.OffsetCommitResponseData;
import org.apache.kafka.common.protocol.Errors;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import skytile.limit.MemoryShare;
import skytile.publish.topic.TopicDefinition;
import skytile.serve.coordinator.ConsumerGroups;
import skytile.world.Await;

/** Anonymous groups of the new protocol, whose short subscription comes to have many partitions. */
class WideAssignmentsTest {
  private static final TopicDefinition ALERTS = TopicDefinition.ALERTS;
  private static final int TOPICS = 64;
  private static final List<String> NAMES =
      IntStream.range(0, TOPICS).mapToObj(it -> "w" + it).toList();
  private static final int PARTITIONS = 256;
  private static final int GROUPS = 60;
  private static final int ANONYMOUS_BYTES = 8 << 20;
  private static final long HALF_OF_THE_SMALLEST_HEAP = 128 << 20;
  private static final short REFUSED = Errors.GROUP_AUTHORIZATION_FAILED.code();

  private final MadeUpSurvey survey = new MadeUpSurvey();

  /** The second has the least memory, and coordinates once the first is killed. */
  private final TestFronts fronts =
      new TestFronts(
          2,
          survey,
          survey,
          TestFronts::usualLimits,
          Optional.empty(),
          (_, _) -> Optional.empty(),
          ConsumerGroups.USUAL_MAX_BYTES,
          id -> id == 0 ? MemoryShare.DEFAULT_MIB : 512);

  private void serveWideTopics() {
    fronts.serve(
        NAMES.stream()
            .map(
                it ->
                    new TopicDefinition(
                        it, PARTITIONS, ALERTS.origin(), Optional.empty(), true, ALERTS.format()))
            .toArray(TopicDefinition[]::new));
  }

  @AfterEach
  void close() {
    fronts.close();
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void assignmentsStopAtTheLoginsLimitAndThoseThatWereMadeStillRebalance(boolean byPattern)
      throws Exception {
    try (var client = new RawKafkaClient(fronts.port(0))) {
      List<Member> members = fill(client, byPattern);

      assertThat(members.getLast().error).isEqualTo(REFUSED);
      Member first = members.getFirst();
      Member second = new Member(client, first.group, "second", byPattern);
      first.leave();
      second.settle();
      assertThat(second.partitions).isEqualTo(TOPICS * PARTITIONS);
      assertThat(
              fronts.store().claim().join().entries().stream()
                  .mapToInt(it -> it.key().length + it.value().orElseThrow().length)
                  .sum())
          .isBetween(ANONYMOUS_BYTES * 9 / 10, ANONYMOUS_BYTES * 101 / 100);
    }
  }

  /** A histogram of a node's heap gave the 300 bytes. The smallest heap has 256 MiB. */
  @Test
  void strangersAssignmentsLeaveHalfOfTheSmallestHeap() throws Exception {
    fronts.kill(0);
    try (var client = new RawKafkaClient(fronts.port(1))) {
      assertLeaveHalfOfTheSmallestHeap(fill(client, true));
    }
  }

  @Test
  void aSmallNodeThatTakesOverLoadsOnlyWhatFitsAndKeepsEveryCommit() throws Exception {
    List<Member> members;
    try (var client = new RawKafkaClient(fronts.port(0))) {
      members = fill(client, true).stream().filter(it -> it.partitions > 0).toList();
      for (Member each : members) {
        each.commit();
      }
    }
    assertThat(heapOf(members)).as("before the takeover").isGreaterThan(HALF_OF_THE_SMALLEST_HEAP);
    fronts.kill(0);

    try (var client = new RawKafkaClient(fronts.port(1));
        var admin = fronts.admin(Map.of())) {
      for (Member each : members) {
        each.client = client;
        Await.until(
            "a coordinator",
            () ->
                each.beat() != Errors.NOT_COORDINATOR.code()
                    && each.error != Errors.COORDINATOR_LOAD_IN_PROGRESS.code());
        each.settle();
        assertThat(
                admin
                    .listConsumerGroupOffsets(each.group)
                    .partitionsToOffsetAndMetadata()
                    .get()
                    .values())
            .map(OffsetAndMetadata::offset)
            .containsExactly(each.offset());
      }
      assertLeaveHalfOfTheSmallestHeap(members);
    }
  }

  private static void assertLeaveHalfOfTheSmallestHeap(List<Member> members) {
    assertThat(heapOf(members))
        .as("heap of the assignments")
        .isPositive()
        .isLessThan(HALF_OF_THE_SMALLEST_HEAP);
  }

  private static long heapOf(List<Member> members) {
    return 300 * members.stream().mapToLong(it -> it.partitions).sum();
  }

  /**
   * All join while their login is nearly empty, since a pattern is matched only afterwards, and the
   * named topics are made only then.
   */
  private List<Member> fill(RawKafkaClient client, boolean byPattern) throws Exception {
    if (byPattern) {
      serveWideTopics();
    }
    List<Member> members = new ArrayList<>();
    while (members.size() < GROUPS) {
      Member next = new Member(client, "g" + members.size(), "first", byPattern);
      Await.until("a join", () -> next.beat() == Errors.NONE.code());
      members.add(next);
    }
    if (!byPattern) {
      serveWideTopics();
    }
    for (Member next : members) {
      next.settle();
    }
    return members;
  }

  private static final class Member {
    RawKafkaClient client;
    final String group;
    final String id;
    final boolean byPattern;
    int epoch;
    int partitions;
    short error;

    Member(RawKafkaClient client, String group, String id, boolean byPattern) {
      this.byPattern = byPattern;
      this.client = client;
      this.group = group;
      this.id = id;
    }

    void settle() throws Exception {
      Await.until(
          "an assignment or a refusal",
          () -> beat() == REFUSED || partitions == TOPICS * PARTITIONS);
    }

    /** Each group has its own. */
    long offset() {
      return 1 + Long.parseLong(group.substring(1));
    }

    void commit() throws Exception {
      var topic =
          new OffsetCommitRequestTopic()
              .setName(NAMES.getFirst())
              .setPartitions(
                  List.of(new OffsetCommitRequestPartition().setCommittedOffset(offset())));
      var commit =
          new OffsetCommitRequestData()
              .setGroupId(group)
              .setMemberId(id)
              .setGenerationIdOrMemberEpoch(epoch)
              .setTopics(List.of(topic));
      var answer = client.ask(commit, 9, OffsetCommitResponseData.class);
      assertThat(answer.topics().getFirst().partitions().getFirst().errorCode()).isZero();
    }

    void leave() throws Exception {
      epoch = -1;
      var _ = beat();
    }

    short beat() throws Exception {
      var beat =
          new ConsumerGroupHeartbeatRequestData()
              .setGroupId(group)
              .setMemberId(id)
              .setMemberEpoch(epoch);
      if (epoch == 0) {
        beat.setRebalanceTimeoutMs(600_000)
            .setSubscribedTopicRegex(byPattern ? "w.*" : null)
            .setSubscribedTopicNames(byPattern ? null : NAMES)
            .setTopicPartitions(List.of());
      }
      var answer = client.ask(beat, 1, ConsumerGroupHeartbeatResponseData.class);
      error = answer.errorCode();
      if (error == Errors.UNKNOWN_MEMBER_ID.code()) {
        epoch = 0;
        partitions = 0;
      } else if (error == Errors.NONE.code()) {
        epoch = answer.memberEpoch();
      }
      if (answer.assignment() != null) {
        partitions =
            answer.assignment().topicPartitions().stream()
                .mapToInt(it -> it.partitions().size())
                .sum();
      }
      return error;
    }
  }
}
