package skytile.publish.kafka;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import java.nio.file.Path;
import java.time.Duration;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.FutureTask;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.producer.Producer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.KafkaException;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import skytile.exposure.Ids;
import skytile.world.BadInput;
import skytile.world.KnownBug;
import skytile.world.Unavailable;

/** What befalls a topic under a running publisher, or between two. */
@Timeout(120)
class TopicWatchTest {
  @TempDir private static Path dir;
  private static StaleBroker broker;
  private static Admin admin;

  @BeforeAll
  static void start() throws Exception {
    broker = new StaleBroker(dir, Map.of());
    admin = Admin.create(broker.access());
  }

  @AfterEach
  void heal() {
    broker.setStale(false);
    broker.denyTopics(0);
  }

  @AfterAll
  static void stop() throws Exception {
    admin.close();
    broker.close();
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
    try (TestWriter next = new TestWriter(settings).begin()) {
      assertThat(next.position().completeThrough()).isEqualTo(1);
      assertThat(next.position().digestAsOf()).isEqualTo(3);
      next.publishNext();
      next.publishNext();
    }
    assertThat(TopicReader.read(broker.access(), "short"))
        .containsOnlyKeys(1L, 2L, 3L)
        .allSatisfy((_, copies) -> assertThat(copies).hasSize(1));
  }

  @Test
  void anAlertThatLandsAfterAGapHaltsEveryLaterPublisher() throws Exception {
    KafkaSettings settings = settings("gap");
    try (TestWriter writer = new TestWriter(settings).begin()) {
      writer.publishNext();
      long synced = broker.size("gap");
      writer.send(20, Ids.alertId(2, 0), TestWriter.SMALL);
      writer.checkpoint();
      broker.setStale(true); // so that the write comes before the watch has seen the loss
      broker.restartWith("gap", synced);
      writer.send(21, Ids.alertId(2, 1), TestWriter.SMALL);
      assertThatThrownBy(writer::checkpoint).hasMessageContaining("has lost");
    }
    broker.setStale(false);
    assertThat(TestWriter.refusal(new TestWriter(settings))).contains("'gap'", "after the gap");
  }

  /** A fence keeps the writer from storing the gap, as its death would. */
  @Test
  @KnownBug(value = "kafka-gap-unseen-on-an-unsynced-topic", fails = "actual not to be null")
  void aGapHaltsThePublisherAfterOneThatDiedAsItSawIt() throws Exception {
    KafkaSettings settings = settings("unsynced");
    try (TestWriter writer = new TestWriter(settings).begin()) {
      writer.publishNext();
      long synced = broker.size("unsynced");
      writer.send(20, Ids.alertId(2, 0), TestWriter.SMALL);
      writer.checkpoint();
      fence(settings);
      broker.setStale(true);
      broker.restartWith("unsynced", synced);
      writer.send(21, Ids.alertId(2, 1), TestWriter.SMALL);
      var _ = catchThrowable(writer::checkpoint);
    }
    broker.setStale(false);
    assertThat(TestWriter.refusal(new TestWriter(settings))).contains("after the gap");
  }

  @Test
  @KnownBug(value = "kafka-loss-before-the-upgrade-unseen", fails = "2L to be less than: 2L")
  void aTopicIsFilledAgainIfItLostAlertsUnderAnEarlierRelease() throws Exception {
    KafkaSettings settings = settings("endless");
    long synced;
    try (TestWriter writer = new TestWriter(settings).begin();
        Positions earlier =
            new Positions(settings, new BrokerTime(InstantSource.system()), () -> {})) {
      writer.publishNext();
      synced = broker.size("endless");
      writer.publishNext();
      earlier.fence();
      earlier.write(Map.of("endless", writer.position().withEnds(null)));
    }
    broker.restartWith("endless", synced);

    try (TestWriter next = new TestWriter(settings).begin()) {
      assertThat(next.position().completeThrough()).isLessThan(2);
    }
  }

  @Test
  void aTransactionThatTheBrokersHaveForgottenHoldsNoPublisherForGood(@TempDir Path other)
      throws Exception {
    try (StaleBroker cut = new StaleBroker(other, Map.of())) {
      KafkaSettings settings = TestWriter.settings(cut.address(), "forgotten", 1);
      try (TestWriter writer = new TestWriter(settings).begin()) {
        writer.publishNext();
      }
      leaveOpen(settings);
      cut.restartWith("__transaction_state", 0);

      assertThat(failuresBeforePublishing(settings)).anyMatch(it -> it.contains("to its end"));
      assertThat(TopicReader.read(cut.access(), "forgotten"))
          .containsOnlyKeys(1L, 2L)
          .allSatisfy((_, copies) -> assertThat(copies).hasSize(1));
    }
  }

  /** The coordinator's log goes back into a transaction, whose marker the partition refuses. */
  @Test
  void aTransactionThatTheBrokersCannotEndHoldsNoPublisherForGood(@TempDir Path other)
      throws Exception {
    try (StaleBroker cut = new StaleBroker(other, Map.of())) {
      KafkaSettings settings = TestWriter.settings(cut.address(), "unended", 1);
      stickFirstId(cut, settings);
      try (Admin operator = settings.admin()) {
        assertThat(operator.listTransactions().all().get())
            .anyMatch(it -> it.transactionalId().equals("skytile-" + settings.cluster() + "-1"));
      }
      try (TestWriter same = new TestWriter(settings).begin();
          TestWriter restored = new TestWriter(TestWriter.settings(cut.address(), "unended", 1))) {
        restored.begin().publishNext();
        assertThatThrownBy(same::publishNext).isInstanceOf(KafkaException.class);
      }
      assertThat(TopicReader.read(cut.access(), "unended"))
          .containsOnlyKeys(1L, 2L, 3L)
          .allSatisfy((_, copies) -> assertThat(copies).hasSize(1));
    }
  }

  @Test
  void aStuckIdIsWaitedForOnceAndUsedAgainWhenItComesFree(@TempDir Path other) throws Exception {
    try (StaleBroker cut = new StaleBroker(other, Map.of())) {
      KafkaSettings settings = TestWriter.settings(cut.address(), "again", 1);
      stickFirstId(cut, settings);
      StuckIds stuck = new StuckIds();
      try (TestWriter first = new TestWriter(settings).begin(stuck);
          TestWriter next = new TestWriter(settings).begin(stuck)) {
        assertThat(next.confirmations).as("one for each wait").isEqualTo(first.confirmations - 1);
        assertThatThrownBy(first::publishNext).isInstanceOf(KafkaException.class);
      }

      cut.restartWith("__transaction_state", 0);
      var _ = failuresBeforePublishing(settings);
      try (TestWriter unaware = new TestWriter(settings).begin();
          TestWriter aware = new TestWriter(settings).begin(stuck)) {
        assertThatThrownBy(unaware::publishNext).isInstanceOf(KafkaException.class);
        aware.publishNext();
      }
    }
  }

  /** Publishes two exposures, the second under the next id. */
  private static void stickFirstId(StaleBroker cut, KafkaSettings settings) throws Exception {
    new TestWriter(settings).begin().close();
    leaveOpen(settings);
    long synced = cut.size("__transaction_state");
    try (TestWriter writer = new TestWriter(settings).begin()) {
      writer.publishNext();
    }
    leaveOpen(settings);
    cut.restartWith("__transaction_state", synced);

    var _ = failuresBeforePublishing(settings);
  }

  private static void leaveOpen(KafkaSettings settings) throws Exception {
    Producer<byte[], byte[]> open =
        settings.positionProducer(KafkaSettings.transactionalId(settings.cluster(), 0));
    open.initTransactions();
    open.beginTransaction();
    open.send(new ProducerRecord<>(Positions.TOPIC, new byte[1], new byte[1])).get();
    open.close(Duration.ZERO);
  }

  /** Tries as a leader does, until one more exposure is published. */
  private static List<String> failuresBeforePublishing(KafkaSettings settings) {
    long endNanos = System.nanoTime() + Duration.ofSeconds(90).toNanos();
    List<String> failures = new ArrayList<>();
    while (true) {
      try (TestWriter next = new TestWriter(settings)) {
        Throwable failure = catchThrowable(() -> next.begin().publishNext());
        if (failure == null) {
          return failures;
        }
        failures.add(failure.toString());
        assertThat(System.nanoTime() - endNanos).as("after %s", failures).isNegative();
      }
    }
  }

  private static void fence(KafkaSettings settings) throws Exception {
    admin.fenceProducers(List.of(KafkaSettings.transactionalId(settings.cluster(), 0))).all().get();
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
        try (TestWriter writer = new TestWriter(settings).begin()) {
          writer.send(1, Ids.alertId(1, 0), TestWriter.SMALL);
          writer.checkpoint();
          doomed.cutOff();
          while (leaderOf(operator, "cut") != 0) {
            Thread.sleep(50);
          }
          writer.send(2, Ids.alertId(1, 1), TestWriter.SMALL);
          writer.complete(1);
        }
      }
      assertThat(TopicReader.read(sound.access(), "cut"))
          .containsOnlyKeys(1L, 2L)
          .allSatisfy((_, copies) -> assertThat(copies).hasSize(1));
    }
  }

  /** Only new clients get past it, so the writer must end, within a request's 15 s or so. */
  @Test
  void aCommitThatIsStuckIsNotWaitedForUntilItsTransactionExpires() throws Exception {
    try (TestWriter writer = new TestWriter(settings("stuck")).begin()) {
      broker.stallCommits(true);
      Thread publisher =
          Thread.startVirtualThread(new FutureTask<>(() -> catchThrowable(writer::publishNext)));
      try {
        assertThat(publisher.join(Duration.ofSeconds(20))).as("the writer has ended").isTrue();
      } finally {
        broker.stallCommits(false);
        publisher.join();
      }
    }
  }

  /** A fence fails the commit, as a coordinator does that has lost its controller. */
  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aCommitThatFailsRepeatsNothingUnderTheSameLeader(boolean isOfADigest) throws Exception {
    String topic = "uncommitted-" + isOfADigest;
    KafkaSettings settings = settings(topic);
    TestWriter first = new TestWriter(settings).begin();
    try (first) {
      first.send(1, Ids.alertId(1, 0), TestWriter.SMALL);
      fence(settings);
      assertThatThrownBy(
          isOfADigest
              ? () -> first.send(2, Ids.alertId(2, 0), TestWriter.SMALL)
              : first::checkpoint);
    }

    try (TestWriter next = new TestWriter(settings).beginAfter(first)) {
      assertThat(next.position().lastAlert()).isEqualTo(Ids.alertId(1, 0));
    }
    assertThat(TopicReader.read(broker.access(), topic)).containsOnlyKeys(1L);
  }

  @Test
  void whatALeaderRemembersGivesWayToAPositionThatWasStoredSince() throws Exception {
    KafkaSettings settings = settings("overtaken");
    TestWriter first = new TestWriter(settings).begin();
    try (first;
        TestWriter other = new TestWriter(settings)) {
      first.send(1, Ids.alertId(1, 0), TestWriter.SMALL);
      first.send(2, Ids.alertId(1, 1), TestWriter.SMALL);
      other.begin().send(1, Ids.alertId(1, 0), TestWriter.SMALL);
      other.checkpoint();
      assertThatThrownBy(first::checkpoint);
    }

    try (TestWriter next = new TestWriter(settings).beginAfter(first)) {
      assertThat(next.position().lastAlert()).isEqualTo(Ids.alertId(1, 0));
    }
  }

  private static int leaderOf(Admin operator, String topic) throws Exception {
    var described = operator.describeTopics(List.of(topic)).allTopicNames().get().values();
    return described.iterator().next().partitions().getFirst().leader().id();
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
    try (TestWriter next = new TestWriter(settings).beginAfter(first)) {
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
