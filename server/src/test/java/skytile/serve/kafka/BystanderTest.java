package skytile.serve.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.apache.kafka.clients.consumer.ConsumerPartitionAssignor.Assignment;
import org.apache.kafka.clients.consumer.ConsumerPartitionAssignor.Subscription;
import org.apache.kafka.clients.consumer.internals.ConsumerProtocol;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.message.FetchRequestData;
import org.apache.kafka.common.message.FetchRequestData.FetchPartition;
import org.apache.kafka.common.message.FetchResponseData;
import org.apache.kafka.common.message.JoinGroupRequestData;
import org.apache.kafka.common.message.JoinGroupRequestData.JoinGroupRequestProtocol;
import org.apache.kafka.common.message.JoinGroupResponseData;
import org.apache.kafka.common.message.SyncGroupRequestData;
import org.apache.kafka.common.message.SyncGroupRequestData.SyncGroupRequestAssignment;
import org.apache.kafka.common.message.SyncGroupResponseData;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.utils.Utils;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import skytile.serve.kafka.MemberShares.Part;
import skytile.serve.kafka.MemberShares.TellShare;
import skytile.world.Await;
import skytile.world.KnownBug;

/** Node 0 coordinates, node 1 is fetched from, and node 2 leaves. No client asks for versions. */
class BystanderTest {
  private final MadeUpSurvey survey = new MadeUpSurvey();
  private final TestFronts fronts = new TestFronts(3, survey, survey, TestFronts::usualLimits);
  private final int[] here = partitionsAt(1);
  private final int elsewhere = partitionsAt(0)[0];
  private final int lost = partitionsAt(2)[0];
  private long nanos;

  /** A node that has yet to count would give the same error as a refusal. */
  @BeforeEach
  void count() {
    survey.expose(100, 10);
    long deadline = System.nanoTime() + Duration.ofMinutes(2).toNanos();
    fronts.front(1).require("alerts", 0).offsetsThrough(1, deadline);
  }

  @AfterEach
  void close() {
    fronts.close();
  }

  @Test
  void aMemberIsLeftAloneUntilItHasAPartitionThatHasMoved() throws Exception {
    join("narrow", here[0], elsewhere);
    join("wide", here[0], here[1], lost);
    fronts.leaveOut(2);

    try (var narrow = new RawKafkaClient(fronts.port(1));
        var wide = new RawKafkaClient(fronts.port(1))) {
      assertThat(fetch(narrow, here[0])).isEqualTo(Errors.NONE);
      assertThat(fetch(wide, here[0], here[1])).isEqualTo(Errors.NOT_LEADER_OR_FOLLOWER);
      join("alike", here[0], lost);
      assertThat(fetch(narrow, here[0])).isEqualTo(Errors.NOT_LEADER_OR_FOLLOWER);
    }
  }

  @Test
  @KnownBug(value = "refused-fetch-sends-kafka-python-to-the-frozen-node", fails = "its fetch")
  void oneThatAssignsItselfPartitionsOfLivingNodesIsLeftAlone() throws IOException {
    fronts.leaveOut(2);
    try (var client = new RawKafkaClient(fronts.port(1))) {
      assertThat(fetch(client, here[0])).as("its fetch").isEqualTo(Errors.NONE);
    }
  }

  @Test
  void aShareLastsWhileItsMemberBeatsAndTheOldestGiveWay() {
    var other = new MemberShares(() -> nanos, _ -> {});
    var coordinator = new MemberShares(() -> nanos, other::hear);
    List<Part> parts = List.of(new Part("alerts", 0));
    coordinator.tell(new TellShare(-1, 0, parts));
    coordinator.tell(new TellShare(-2, 0, parts));
    while (nanos < MemberShares.LIFE.toNanos()) {
      nanos += MemberShares.RETELL.toNanos();
      coordinator.renew(-1);
    }
    assertThat(other.hasNone(-1, _ -> false)).isTrue();
    assertThat(other.hasNone(-1, parts::contains)).isFalse();
    assertThat(other.hasNone(-2, _ -> false)).isFalse();

    for (int member = 0; member < MemberShares.MAX_SIZE / 2; member++) {
      coordinator.tell(new TellShare(member, 0, parts));
    }
    assertThat(other.hasNone(-1, _ -> false)).isFalse();
    assertThat(other.hasNone(0, _ -> false)).isTrue();
  }

  private int[] partitionsAt(int node) {
    KafkaFront any = fronts.front(0);
    var topic = any.require("alerts", 0);
    return IntStream.range(0, topic.partitions())
        .filter(it -> any.view().get().leaderOf(topic, it) == node)
        .toArray();
  }

  private void join(String group, int... partitions) throws Exception {
    var join =
        new JoinGroupRequestData()
            .setGroupId(group)
            .setProtocolType("consumer")
            .setSessionTimeoutMs(60_000)
            .setRebalanceTimeoutMs(60_000);
    var subscription = ConsumerProtocol.serializeSubscription(new Subscription(List.of("alerts")));
    join.protocols()
        .add(
            new JoinGroupRequestProtocol().setName("own").setMetadata(Utils.toArray(subscription)));
    var own = Arrays.stream(partitions).mapToObj(it -> new TopicPartition("alerts", it)).toList();
    try (var client = new RawKafkaClient(fronts.port(0))) {
      List<JoinGroupResponseData> answers = new ArrayList<>();
      Await.until(
          "the coordinator to have loaded",
          () -> {
            answers.add(client.ask(join, 2, JoinGroupResponseData.class));
            return answers.getLast().errorCode() == 0;
          });
      JoinGroupResponseData joined = answers.getLast();
      var share =
          new SyncGroupRequestAssignment()
              .setMemberId(joined.memberId())
              .setAssignment(
                  Utils.toArray(ConsumerProtocol.serializeAssignment(new Assignment(own))));
      var sync =
          new SyncGroupRequestData()
              .setGroupId(group)
              .setMemberId(joined.memberId())
              .setGenerationId(joined.generationId())
              .setAssignments(List.of(share));
      assertThat(client.ask(sync, 1, SyncGroupResponseData.class).errorCode()).isZero();
    }
  }

  private static Errors fetch(RawKafkaClient client, int... partitions) throws IOException {
    FetchRequestData fetch = KafkaServerTest.fetch(0);
    var wanted = Arrays.stream(partitions).mapToObj(new FetchPartition()::setPartition);
    fetch.topics().getFirst().setPartitions(wanted.map(FetchPartition::duplicate).toList());
    var answer = client.ask(fetch, 10, FetchResponseData.class).responses().getFirst();
    return Errors.forCode(answer.partitions().getFirst().errorCode());
  }
}
