package skytile.serve.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import java.net.InetAddress;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.IntStream;
import org.apache.kafka.clients.admin.GroupListing;
import org.apache.kafka.clients.consumer.ConsumerPartitionAssignor;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.clients.consumer.SubscriptionPattern;
import org.apache.kafka.clients.consumer.internals.ConsumerProtocol;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.config.ConfigResource;
import org.apache.kafka.common.config.TopicConfig;
import org.apache.kafka.common.message.ApiVersionsRequestData;
import org.apache.kafka.common.message.ApiVersionsResponseData;
import org.apache.kafka.common.message.DescribeGroupsRequestData;
import org.apache.kafka.common.message.HeartbeatRequestData;
import org.apache.kafka.common.message.HeartbeatResponseData;
import org.apache.kafka.common.message.JoinGroupRequestData;
import org.apache.kafka.common.message.JoinGroupResponseData;
import org.apache.kafka.common.message.OffsetFetchRequestData;
import org.apache.kafka.common.message.OffsetFetchResponseData;
import org.apache.kafka.common.message.SyncGroupRequestData;
import org.apache.kafka.common.message.SyncGroupResponseData;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.utils.Utils;
import org.apache.kafka.coordinator.group.GroupCoordinator;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import skytile.limit.MemoryShare;
import skytile.publish.topic.TopicDefinition;
import skytile.serve.coordinator.ConsumerGroups;
import skytile.world.Await;
import skytile.world.KnownBug;

/** Consumer groups with many partitions, many members or changing topics. */
class WideGroupsTest {
  private static final TopicDefinition ALERTS = TopicDefinition.ALERTS;
  private static final int VERSION = 3;
  private static final Duration HANG = Duration.ofMinutes(2);

  private final MadeUpSurvey survey = new MadeUpSurvey();
  private final TestFronts fronts =
      new TestFronts(
          2,
          survey,
          survey,
          TestFronts::usualLimits,
          Optional.empty(),
          (_, _) -> Optional.empty(),
          ConsumerGroups.USUAL_MAX_BYTES,
          _ -> MemoryShare.DEFAULT_MIB);

  @AfterEach
  void close() {
    fronts.close();
  }

  @Test
  void aCommitThatNoEntryOfTheLogHoldsIsStoredAndCanBeDeleted() throws Exception {
    List<TopicDefinition> topics =
        IntStream.range(0, 16).mapToObj(it -> topic("wide-" + it, 256)).toList();
    fronts.serve(topics.toArray(TopicDefinition[]::new));
    Map<TopicPartition, OffsetAndMetadata> offsets = new HashMap<>();
    topics.stream()
        .flatMap(it -> TestFronts.partitionsOf(it).stream())
        .forEach(it -> offsets.put(it, new OffsetAndMetadata(0)));
    String group = "g".repeat(250);

    try (var admin = fronts.admin(Map.of())) {
      admin.alterConsumerGroupOffsets(group, offsets).all().get();
      assertThat(admin.listConsumerGroupOffsets(group).partitionsToOffsetAndMetadata().get())
          .hasSameSizeAs(offsets);
      admin.deleteConsumerGroups(List.of(group)).all().get();
    }

    assertThat(fronts.store().claim().join().entries()).isEmpty();
  }

  /** Together they pass a 64th of the node's limit on requests. */
  @Test
  void joinsThatWaitForTheRestOfTheirGroupLeaveRoomForIt() throws Exception {
    List<RawKafkaClient> clients = new ArrayList<>(List.of(new RawKafkaClient(fronts.port(0))));
    String first = joinAlone(clients.getFirst(), new byte[20_000]).memberId();
    while (clients.size() < 40) {
      clients.add(new RawKafkaClient(fronts.port(0)));
      clients.getLast().send(RawKafkaClient.bytesOf(joinOf("", new byte[20_000]), VERSION));
    }
    GroupCoordinator groups = fronts.front(0).groups().coordinator().orElseThrow().service();
    var context =
        ConsumerGroups.contextOf(
            RawKafkaClient.header(new DescribeGroupsRequestData(), 0),
            InetAddress.getLoopbackAddress());
    Await.until(
        "40 members",
        () ->
            groups.describeGroups(context, List.of("/g")).join().getFirst().members().size() == 40);

    clients.getFirst().send(RawKafkaClient.bytesOf(joinOf(first, new byte[20_000]), VERSION));

    for (RawKafkaClient client : clients) {
      try (client) {
        var answer =
            client.receive(new JoinGroupRequestData(), VERSION, JoinGroupResponseData.class);
        assertThat(answer.errorCode()).isEqualTo(Errors.NONE.code());
      }
    }
  }

  /** It speaks as kafka-python does, which asks no later connection for its versions. */
  @ParameterizedTest
  @CsvSource({"false, false, REBALANCE_IN_PROGRESS", "false, true, NONE", "true, false, NONE"})
  void aMemberThatIgnoresNewPartitionsIsToldOnceToJoinAgain(
      boolean asksForVersions, boolean asksForOffsets, Errors second) throws Exception {
    try (var client = new RawKafkaClient(fronts.port(0))) {
      if (asksForVersions) {
        var _ = client.ask(new ApiVersionsRequestData(), 0, ApiVersionsResponseData.class);
      }
      JoinGroupResponseData joined = joinAlone(client, new byte[0]);
      var all = new ConsumerPartitionAssignor.Assignment(TestFronts.partitionsOf(ALERTS));
      var assignment =
          new SyncGroupRequestData.SyncGroupRequestAssignment()
              .setMemberId(joined.memberId())
              .setAssignment(Utils.toArray(ConsumerProtocol.serializeAssignment(all)));
      var sync =
          new SyncGroupRequestData()
              .setGroupId("g")
              .setMemberId(joined.memberId())
              .setGenerationId(joined.generationId())
              .setAssignments(List.of(assignment));
      assertThat(client.ask(sync, VERSION, SyncGroupResponseData.class).errorCode()).isZero();
      if (asksForOffsets) {
        var fetch = new OffsetFetchRequestData().setGroupId("g");
        var _ = client.ask(fetch, VERSION, OffsetFetchResponseData.class);
      }

      var beat =
          new HeartbeatRequestData()
              .setGroupId("g")
              .setMemberId(joined.memberId())
              .setGenerationId(joined.generationId());
      for (Errors due : List.of(Errors.NONE, second, Errors.NONE, Errors.NONE)) {
        assertThat(client.ask(beat, VERSION, HeartbeatResponseData.class).errorCode())
            .isEqualTo(due.code());
      }
    }
  }

  @Test
  void aPatternFollowsTopicsThatComeAndGoAlsoUnderTheNextCoordinator() throws Exception {
    fronts.serve(topic("ours-a", 1));
    try (var consumer = fronts.consumer(Map.of("group.id", "g", "group.protocol", "consumer"))) {
      consumer.subscribe(new SubscriptionPattern("ours-.*"));
      ConsumedRecords got = new ConsumedRecords();
      List<TopicDefinition> topics = new ArrayList<>(List.of(topic("ours-a", 1)));
      for (String next : List.of("", "ours-b", "ours-c")) {
        if (next.equals("ours-c")) {
          fronts.kill(0);
        }
        if (!next.isEmpty()) {
          topics.add(topic(next, 1));
          fronts.serve(topics.toArray(TopicDefinition[]::new));
        }
        Await.until(
            topics.size() + " topics",
            HANG,
            () -> got.poll(consumer) == 0 && consumer.assignment().size() == topics.size());
      }

      fronts.serve(topics.getFirst());

      Await.until(
          "one topic", HANG, () -> got.poll(consumer) == 0 && consumer.assignment().size() == 1);
    }
  }

  @Test
  void mirrorMakerIsToldOfASizeThatHoldsEveryAlert() throws Exception {
    var alerts = new ConfigResource(ConfigResource.Type.TOPIC, "alerts");
    try (var admin = fronts.admin(Map.of())) {
      var size =
          admin
              .describeConfigs(List.of(alerts))
              .all()
              .get()
              .get(alerts)
              .get(TopicConfig.MAX_MESSAGE_BYTES_CONFIG);

      assertThat(size).isNotNull().matches(it -> !it.isDefault());
      assertThat(Integer.parseInt(size.value()))
          .isGreaterThan(TestFronts.usualLimits().maxAlertBytes());
    }
  }

  @Test
  @KnownBug(value = "stranger-moves-an-anonymous-group", fails = "alerts that its group gets")
  void aStrangerCannotMakeAnAnonymousGroupSkipAlerts() throws Exception {
    survey.expose(60, 200);
    ConsumedRecords got = new ConsumedRecords();
    List<TopicPartition> all = TestFronts.partitionsOf(ALERTS);
    try (var owner = fronts.consumer(Map.of("group.id", "mine"))) {
      owner.assign(all);
      got.readToEnd(owner);
    }
    survey.expose(60, 200);
    try (var stranger = fronts.consumer(Map.of("group.id", "mine", "client.id", "other"))) {
      stranger.assign(all);
      new ConsumedRecords().readToEnd(stranger);
    }

    try (var owner = fronts.consumer(Map.of("group.id", "mine"))) {
      owner.assign(all);
      got.readToEnd(owner);
    }

    assertThat(all.stream().mapToInt(it -> got.of(it.partition()).size()).sum())
        .as("alerts that its group gets")
        .isEqualTo(120);
  }

  @Test
  void anAnonymousGroupWithASecretIdIsListedToNobody() throws Exception {
    survey.expose(60, 200);
    List<TopicPartition> all = TestFronts.partitionsOf(ALERTS);
    for (String id : List.of("open", "secret-7f3a")) {
      try (var owner = fronts.consumer(Map.of("group.id", id))) {
        owner.assign(all);
        new ConsumedRecords().readToEnd(owner);
      }
    }

    try (var admin = fronts.admin(Map.of())) {
      assertThat(admin.listGroups().all().get()).map(GroupListing::groupId).containsExactly("open");
      assertThat(
              admin.listConsumerGroupOffsets("secret-7f3a").partitionsToOffsetAndMetadata().get())
          .as("what its owner's tools see")
          .hasSameSizeAs(all);
    }
  }

  private static JoinGroupResponseData joinAlone(RawKafkaClient client, byte[] subscription)
      throws Exception {
    List<JoinGroupResponseData> answers = new ArrayList<>();
    Await.until(
        "a coordinator",
        HANG,
        () ->
            answers.add(client.ask(joinOf("", subscription), VERSION, JoinGroupResponseData.class))
                && answers.getLast().errorCode() == Errors.NONE.code());
    return answers.getLast();
  }

  private static JoinGroupRequestData joinOf(String member, byte[] subscription) {
    var join =
        new JoinGroupRequestData()
            .setGroupId("g")
            .setMemberId(member)
            .setProtocolType("raw")
            .setSessionTimeoutMs(600_000)
            .setRebalanceTimeoutMs(600_000);
    var protocol = new JoinGroupRequestData.JoinGroupRequestProtocol().setName("range");
    join.protocols().add(protocol.setMetadata(subscription));
    return join;
  }

  private static TopicDefinition topic(String name, int partitions) {
    return new TopicDefinition(
        name, partitions, ALERTS.origin(), Optional.empty(), true, ALERTS.format());
  }
}
