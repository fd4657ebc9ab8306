package skytile.publish.kafka;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.file.Path;
import java.time.InstantSource;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ExecutionException;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewPartitions;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.admin.RecordsToDelete;
import org.apache.kafka.clients.producer.Producer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.TopicPartition;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.NullSource;
import org.junit.jupiter.params.provider.ValueSource;
import skytile.exposure.Ids;
import skytile.world.BadInput;
import skytile.world.Unavailable;

/** What befalls a topic under a running publisher, or between two. */
@Timeout(120)
class TopicWatchTest extends OneBroker {

  @AfterEach
  void heal() {
    broker.setStale(false);
    broker.denyTopics(0);
    broker.holdWrites(false);
  }

  @Test
  void aTopicThatLosesItsLastAlertsGetsNoLaterOneBeforeItIsFilledAgain() throws Exception {
    KafkaSettings settings = settings("short");
    try (TestWriter writer = new TestWriter(settings).begin()) {
      writer.publishNext();
      long synced = broker.size("short");
      writer.publishNext();
      writer.publishNext();
      broker.restartWith("short", synced);
      assertThatThrownBy(writer::publishNext).hasMessageContaining("has lost");
    }
    try (TestWriter next = TestWriter.believing(settings).begin()) {
      assertThat(next.position().completeThrough()).isEqualTo(1);
      assertThat(next.position().digestAsOf()).isEqualTo(3);
      next.publishNext();
      next.publishNext();
    }
    assertThat(TopicReader.read(broker.access(), "short"))
        .containsOnlyKeys(1L, 2L, 3L)
        .allSatisfy((_, copies) -> assertThat(copies).hasSize(1));
  }

  /** Its writer has died before it could see that. */
  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void anAlertThatLandsAfterAGapHaltsEveryLaterPublisher(boolean wasCheckpointed) throws Exception {
    String topic = "gap-" + wasCheckpointed;
    KafkaSettings settings = settings(topic);
    long synced;
    try (TestWriter writer = new TestWriter(settings).begin()) {
      writer.publishNext();
      synced = broker.size(topic);
      writer.send(2, Ids.alertId(2, 0), TestWriter.SMALL);
      if (wasCheckpointed) {
        writer.checkpoint();
      }
      while (broker.size(topic) == synced) {
        Thread.sleep(10);
      }
    }
    broker.restartWith(topic, synced);
    sendAlert(topic, 3, Ids.alertId(2, 1));

    try (TestWriter next = new TestWriter(settings).begin()) {
      assertThat(next.position().exposureId()).isEqualTo(1);
      assertThatThrownBy(next::publishNext).isInstanceOf(Tail.Gap.class);
    }
    assertThat(TestWriter.refusal(new TestWriter(settings)))
        .contains("'" + topic + "'", "after the gap");
  }

  @Test
  void aRecordThatLandsAtAnotherOffsetEndsTheWriterAndAStrangersIsPassedOver() throws Exception {
    TestWriter first = new TestWriter(settings("strange")).begin();
    try (first) {
      first.publishNext();
      send(new ProducerRecord<>("strange", null, new byte[1]));
      assertThatThrownBy(first::publishNext).isInstanceOf(InDoubt.class);
    }
    try (TestWriter next = first.next().begin()) {
      next.publishNext();
      next.publishNext();
      assertThat(next.position().ends()).containsExactly(new PartitionEnd(4, Ids.alertId(3, 0)));
    }
  }

  @Test
  void aTopicIsFilledAgainIfItLostAlertsUnderAnEarlierRelease() throws Exception {
    KafkaSettings settings = settings("endless");
    long synced;
    try (TestWriter writer = new TestWriter(settings).begin();
        OlderPublisher earlier = new OlderPublisher(settings, "")) {
      writer.publishNext();
      synced = broker.size("endless");
      writer.publishNext();
      earlier.store("endless", writer.position().withEnds(null));
    }
    broker.restartWith("endless", synced);

    try (TestWriter next = new TestWriter(settings).begin()) {
      next.publishThrough(2);
    }
    assertHasOnce("endless", 1L, 2L);
  }

  @Test
  void aTombstoneHasTheWholeTopicComparedWhichFindsAnOldHole() throws Exception {
    KafkaSettings settings = settings("holed");
    try (TestWriter writer = new TestWriter(settings).begin()) {
      writer.publishNext();
      writer.complete(2);
      writer.publishNext();
    }
    removePosition("holed", null);
    try (TestWriter next = new TestWriter(settings).begin()) {
      assertThatThrownBy(() -> next.publishThrough(3)).hasMessageContaining("after the gap");
    }
  }

  @ParameterizedTest
  @NullSource
  @ValueSource(strings = {"oops", "{}"})
  void aSoundTopicGoesOnWithoutItsPosition(@Nullable String junk) throws Exception {
    String topic = "removed-" + Objects.toString(junk).length() + (junk == null);
    KafkaSettings settings = TestWriter.settings(broker.address(), topic, 2);
    try (TestWriter writer = new TestWriter(settings).begin()) {
      writer.publishThrough(12);
    }
    admin.createPartitions(Map.of(topic, NewPartitions.increaseTo(4))).all().get();
    admin
        .deleteRecords(Map.of(new TopicPartition(topic, 0), RecordsToDelete.beforeOffset(2)))
        .all()
        .get();
    int kept = TopicReader.read(broker.access(), topic).size();
    removePosition(topic, junk);

    TestWriter stranger = new TestWriter(settings);
    stranger.hasEveryAlert = false;
    assertThat(TestWriter.refusal(stranger)).contains("another cluster's");
    try (TestWriter next = new TestWriter(settings).begin()) {
      assertThat(next.position().partitions()).isEqualTo(2);
      next.publishThrough(13);
    }
    assertThat(TopicReader.read(broker.access(), topic))
        .hasSize(kept + 1)
        .allSatisfy((_, copies) -> assertThat(copies).hasSize(1));
  }

  @Test
  void brokersThatReturnFromASnapshotAreNotCalledCompleteAndAreFilledAgain(@TempDir Path other)
      throws Exception {
    try (StaleBroker restored = new StaleBroker(other.resolve("live"), Map.of())) {
      TestWriter first =
          new TestWriter(TestWriter.settings(restored.address(), "restored", 1)).begin();
      try (first) {
        first.publishNext();
        restored.snapshot(other.resolve("snapshot"));
        first.publishNext();
        restored.restore(other.resolve("snapshot"));
        first.health.failed(first.awaitFailure());
        assertThat(first.health.status().topics()).isEmpty();
      }
      try (TestWriter next = first.next().begin()) {
        next.publishThrough(2);
      }
      assertThat(TopicReader.read(restored.access(), "restored"))
          .containsOnlyKeys(1L, 2L)
          .allSatisfy((_, copies) -> assertThat(copies).hasSize(1));
    }
  }

  /** Compaction would otherwise keep the loser's, and an earlier release would go on from it. */
  @Test
  void aPositionThatDoesNotCountIsCoveredByOneThatDoes() throws Exception {
    KafkaSettings settings = settings("buried");
    try (TestWriter writer = new TestWriter(settings).begin();
        Positions late = positions(settings);
        Positions reader = positions(settings)) {
      TopicPosition early = writer.position();
      late.read(_ -> {});
      writer.publishNext();
      assertThatThrownBy(() -> late.write(Map.of("buried", early)))
          .isInstanceOf(Positions.Displaced.class);
      reader.read(_ -> {});
      assertThat(reader.isBuried("buried")).isTrue();
      while (reader.isBuried("buried")) {
        assertThat(writer.writer.findsAnotherSilent()).isFalse();
        reader.follow();
      }
      assertThat(reader.newestFirst("buried").getFirst()).isEqualTo(writer.position());
      writer.publishNext();
    }
  }

  @Test
  void theTrialOfALeaderFailsIfOnlyTheBrokerWithThePositionsIsAway(@TempDir Path other)
      throws Exception {
    try (StaleBroker sound = new StaleBroker(other.resolve("sound"), Map.of());
        Admin operator = Admin.create(sound.access());
        Topics topics = new Topics(TestWriter.settings(sound.address(), "near", 1))) {
      try (var _ = sound.new Second(other.resolve("away"))) {
        operator
            .createTopics(
                List.of(
                    new NewTopic("near", Map.of(0, List.of(0))),
                    new NewTopic(Positions.TOPIC, Map.of(0, List.of(1)))))
            .all()
            .get();
        while (operator.listTopics().names().get().size() < 2) {
          Thread.sleep(10);
        }
        topics.reachLeaders();
      }
      assertThatThrownBy(topics::reachLeaders).isInstanceOf(ExecutionException.class);
    }
  }

  private static Positions positions(KafkaSettings settings) {
    return new Positions(settings, new BrokerTime(InstantSource.system()), () -> {}, (_, _) -> {});
  }

  private static void removePosition(String topic, @Nullable String junk) throws Exception {
    send(
        new ProducerRecord<>(
            Positions.TOPIC, topic.getBytes(UTF_8), junk == null ? null : junk.getBytes(UTF_8)));
  }

  private static void sendAlert(String topic, long objectId, long alertId) throws Exception {
    send(
        new ProducerRecord<>(
            topic,
            TestWriter.key(objectId),
            TestWriter.value(objectId, alertId, TestWriter.SMALL)));
  }

  private static void send(ProducerRecord<byte[], byte[]> record) throws Exception {
    try (Producer<byte[], byte[]> producer = settings(record.topic()).positionProducer()) {
      producer.send(record).get();
    }
  }

  private static void assertHasOnce(String topic, Long... objects) {
    assertThat(TopicReader.read(broker.access(), topic))
        .containsOnlyKeys(objects)
        .allSatisfy((_, copies) -> assertThat(copies).hasSize(1));
  }

  @Test
  void aTopicThatIsMadeCompactedStopsThePublisher() throws Exception {
    try (TestWriter writer = new TestWriter(settings("changed")).begin()) {
      writer.publishNext();
      TopicConfigs.setPolicy(admin, "changed", "compact");
      assertThat(writer.awaitFailure())
          .isInstanceOf(BadInput.class)
          .hasMessageContaining("is compacted");
    }
  }

  @Test
  void aBrokerThatDeniesATopicIsNotTakenForItsDeletion() throws Exception {
    try (TestWriter writer = new TestWriter(settings("denied")).begin()) {
      broker.denyTopics(8);
      writer.publishNext();
      writer.publishNext();
    }
    assertThat(TopicReader.read(broker.access(), "denied")).containsOnlyKeys(1L, 2L);
  }

  /** Inside an exposure, so that only the producer can find the new leader. */
  @Test
  void aRunningPublisherLeavesABrokerThatHasLostItsController(@TempDir Path other)
      throws Exception {
    try (StaleBroker sound = new StaleBroker(other.resolve("sound"), Map.of());
        Admin operator = Admin.create(sound.access())) {
      KafkaSettings settings = TestWriter.settings(sound.address(), "cut", 1);
      new TestWriter(TestWriter.settings(sound.address(), "other", 1)).begin().close();
      try (StaleBroker.Second doomed = sound.new Second(other.resolve("doomed"))) {
        operator.createTopics(List.of(new NewTopic("cut", Map.of(0, List.of(1, 0))))).all().get();
        KafkaSettings misled;
        try (TestWriter writer = new TestWriter(settings).begin()) {
          writer.send(1, Ids.alertId(1, 0), TestWriter.SMALL);
          writer.checkpoint();
          misled = impatient(settings).through(leaderOf(operator, "cut"));
          doomed.cutOff();
          while (leaderOf(operator, "cut").id() != 0) {
            Thread.sleep(50);
          }
          writer.send(2, Ids.alertId(1, 1), TestWriter.SMALL);
          writer.complete(1);
        }
        assertThat(afterTheMark(misled).brokers()).isEqualTo(sound.address());
      }
      assertThat(TopicReader.read(sound.access(), "cut"))
          .containsOnlyKeys(1L, 2L)
          .allSatisfy((_, copies) -> assertThat(copies).hasSize(1));
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aPositionThatIsNotStoredRepeatsNothing(boolean isOfADigest) throws Exception {
    String topic = "unstored-" + isOfADigest;
    KafkaSettings settings = settings(topic);
    TestWriter first = new TestWriter(settings).begin();
    try (first) {
      first.send(1, Ids.alertId(1, 0), TestWriter.SMALL);
      try (Positions other = positions(settings)) {
        other.read(_ -> {});
        other.write(Map.of(topic, first.position()));
      }
      assertThatThrownBy(
              isOfADigest
                  ? () -> first.send(2, Ids.alertId(2, 0), TestWriter.SMALL)
                  : first::checkpoint)
          .isInstanceOf(Positions.Displaced.class);
    }

    try (TestWriter next = first.next().begin()) {
      next.publishThrough(2);
    }
    assertHasOnce(topic, 1L, 2L);
  }

  @Test
  @Timeout(60) // the producer alone would try for two minutes
  void aPositionThatIsNotAnsweredEndsTheWriterAfterOneRequest() throws Exception {
    KafkaSettings settings = impatient(settings("held"));
    TestWriter first = new TestWriter(settings).begin();
    try (first) {
      first.publishNext();
      broker.holdWrites(true);
      assertThatThrownBy(first::publishNext).hasMessageContaining("take no record");
    }
    try (TestWriter second = first.next()) {
      assertThatThrownBy(second::begin).hasMessageContaining("take no record");
    }
    broker.holdWrites(false);
    try (TestWriter third = first.next().begin()) {
      third.publishThrough(2);
    }
    assertHasOnce("held", 1L, 2L);
  }

  /** As a publisher does, it tries new clients until a mark is taken. */
  private static KafkaSettings afterTheMark(KafkaSettings settings) throws Exception {
    while (true) {
      try (Positions positions = positions(settings)) {
        return positions.read(_ -> {});
      } catch (Unavailable failure) {
        assertThat(failure).hasMessageContaining("take no record");
      }
    }
  }

  @Test
  void aCheckpointThatAlertsOvertakeKeepsItsOwnEndsAndTheLaterDigest() throws Exception {
    TestWriter first = new TestWriter(settings("overtaken")).begin();
    try (first) {
      first.send(1, Ids.alertId(1, 0), TestWriter.SMALL);
      first.beginCheckpoint();
      first.send(2, Ids.alertId(2, 0), TestWriter.SMALL);
      while (TopicReader.read(broker.access(), "overtaken").size() < 2) {
        Thread.sleep(10);
      }
      first.writer.checkpointIfDue(true);
    }
    try (TestWriter second = first.next().begin()) {
      assertThat(second.position().lastAlert()).isEqualTo(Ids.alertId(1, 0));
      assertThat(second.position().ends()).containsExactly(new PartitionEnd(1, Ids.alertId(1, 0)));
      assertThat(first.position().digestAsOf()).isEqualTo(2);
      second.send(2, Ids.alertId(2, 0), TestWriter.SMALL);
      second.complete(2);
      second.publishNext();
    }
    assertHasOnce("overtaken", 1L, 2L, 3L);
  }

  @Test
  void aCheckpointThatHasBegunHoldsUpNoAlertAndCoversNoneThatIsUnacknowledged() throws Exception {
    try (TestWriter writer = new TestWriter(settings("begun")).begin()) {
      writer.send(1, Ids.alertId(1, 0), TestWriter.SMALL);
      broker.holdWrites(true);
      writer.send(2, Ids.alertId(1, 1), TestWriter.SMALL);
      writer.beginCheckpoint();
      writer.send(3, Ids.alertId(1, 2), TestWriter.SMALL);
      writer.writer.checkpointIfDue(true);
      assertThat(writer.position().lastAlert()).isZero();
      broker.holdWrites(false);
      writer.checkpoint();
      assertThat(writer.position().ends()).containsExactly(new PartitionEnd(3, Ids.alertId(1, 2)));
    }
  }

  private static KafkaSettings impatient(KafkaSettings usual) {
    Map<String, String> client = Map.of("request.timeout.ms", "6000");
    return new KafkaSettings(usual.cluster(), usual.brokers(), client, usual.topics(), 1, 1);
  }

  private static Node leaderOf(Admin operator, String topic) throws Exception {
    var described = operator.describeTopics(List.of(topic)).allTopicNames().get().values();
    return described.iterator().next().partitions().getFirst().leader();
  }

  @Test
  void aDeletionEndsASendAndATopicThatTheBrokersRemakeIsRefused() throws Exception {
    KafkaSettings settings = settings("remade");
    try (TestWriter writer = new TestWriter(settings).begin()) {
      writer.send(0, Ids.alertId(1, 0), TestWriter.SMALL);
      writer.checkpoint();
      admin.deleteTopics(List.of("remade")).all().get();
      assertThatThrownBy(
              () -> {
                for (int row = 1; ; row++) {
                  writer.send(row, Ids.alertId(1, row), 100_000);
                }
              })
          .isInstanceOf(TopicWatch.Replaced.class);
    }
    admin.createTopics(List.of(new NewTopic("remade", 1, (short) 1))).all().get();
    assertThat(TestWriter.refusal(new TestWriter(settings)))
        .contains("one replica and no settings");
  }

  @Test
  void deletedPositionsAreStoredAgainButNotInATopicThatForgetsThem() throws Exception {
    KafkaSettings settings = settings("orphan");
    TestWriter first = new TestWriter(settings).begin();
    try (first) {
      first.publishNext();
      admin.deleteTopics(List.of(Positions.TOPIC)).all().get();
      assertThat(first.awaitFailure()).isInstanceOf(Unavailable.class);
    }
    try (TestWriter next = first.next().begin()) {
      next.publishNext();
      TopicConfigs.setPolicy(admin, Positions.TOPIC, "delete");
      assertThat(next.awaitFailure()).hasMessageContaining("cleanup.policy=compact");
    } finally {
      TopicConfigs.setPolicy(admin, Positions.TOPIC, "compact");
    }
    assertThat(TopicReader.read(broker.access(), "orphan")).containsOnlyKeys(1L, 2L);
  }

  private static KafkaSettings settings(String topic) {
    return TestWriter.settings(broker.address(), topic, 1);
  }
}
