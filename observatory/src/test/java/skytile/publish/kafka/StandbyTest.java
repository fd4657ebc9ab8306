package skytile.publish.kafka;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.file.Path;
import java.time.InstantSource;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.clients.producer.Producer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.KafkaException;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import skytile.exposure.HistoryDigest;
import skytile.exposure.Ids;
import skytile.publish.kafka.KafkaStatus.State;
import skytile.world.Unavailable;

/** Two publishers of one survey on the same broker. Each test's first topic is the shared one. */
@Timeout(90)
class StandbyTest {
  @TempDir private static Path dir;
  private static StaleBroker broker;

  private final AtomicLong nanos = new AtomicLong();
  private final Rivals rivals = new Rivals(nanos::get);

  @BeforeAll
  static void start() throws Exception {
    broker = new StaleBroker(dir, Map.of());
  }

  @AfterAll
  static void stop() throws Exception {
    broker.close();
  }

  @Test
  void aStandbyTakesOverOnlyFromOneThatOwesAlertsAndIsSilent() throws Exception {
    KafkaSettings old = displaced("silent");
    try (TestWriter standby = writer(old, 1).begin()) {
      assertThat(isSilentAfterALongWait(standby)).as("an idle one").isFalse();
      assertThat(state(standby)).isEqualTo(State.PUBLISHING);

      standby.lastDecided = 3;
      assertThat(standby.writer.findsAnotherSilent()).isFalse();
      try (TestWriter live = new TestWriter(settings("silent")).begin()) {
        live.publishNext();
      }
      awaitThrough(standby, 2);
      nanos.addAndGet(Rivals.SILENCE.toNanos() - 1);
      assertThat(standby.writer.findsAnotherSilent()).isFalse();
      nanos.incrementAndGet();
      assertThat(standby.writer.findsAnotherSilent()).isTrue();
    }
    try (TestWriter heir = writer(old, 3).begin()) {
      heir.publishNext();
    }
    assertHasOnce("silent", 3);
  }

  @Test
  void oneThatSpeaksAtTheLastMomentKeepsItsTopic() throws Exception {
    KafkaSettings old = displaced("late");
    try (TestWriter live = new TestWriter(settings("late")).begin();
        TestWriter standby = writer(old, 3).begin()) {
      assertThat(isSilentAfterALongWait(standby)).isTrue();
      live.publishNext();
    }
    try (TestWriter next = writer(old, 3).begin()) {
      assertThat(next.writer.writes("late")).isFalse();
    }
  }

  @Test
  void oneThatDiedInATransactionHoldsNobodyUntilThatExpires() throws Exception {
    KafkaSettings old = settings("open");
    KafkaSettings dead = settings("open");
    new TestWriter(old).begin().close();
    new TestWriter(dead).begin().close();
    try (TestWriter standby = writer(old, 1).begin();
        var producer = dead.positionProducer(KafkaSettings.transactionalId(dead.cluster(), 0))) {
      producer.initTransactions();
      producer.beginTransaction();
      producer.send(new ProducerRecord<>(Positions.TOPIC, new byte[1], new byte[1])).get();
      assertThat(isSilentAfterALongWait(standby)).isTrue();
      try (TestWriter heir = writer(old, 1).begin()) {
        heir.publishNext();
      }
    }
    assertHasOnce("open", 1);
  }

  @Test
  void aThirdThatDiedInATransactionCostsALivePublisherNothing() throws Exception {
    KafkaSettings old = displaced("hidden");
    try (TestWriter live = new TestWriter(settings("hidden")).begin();
        TestWriter standby = writer(old, 2).begin();
        var _ = openTransaction(settings("hidden-third"))) {
      live.publishNext();
      assertThat(isSilentAfterALongWait(standby)).as("as far as it can read").isTrue();
      try (TestWriter next = beginPastAStall(old, 2)) {
        assertThat(next.writer.writes("hidden")).isFalse();
        live.publishNext();
      }
    }
    assertHasOnce("hidden", 3);
  }

  @Test
  void aNewWriterEndsTheTransactionOfADeadPublisherThatItNeverMet() throws Exception {
    KafkaSettings survivor = settings("survivor");
    try (TestWriter first = new TestWriter(survivor).begin()) {
      first.publishNext();
    }
    try (var dead = openTransaction(settings("unmet"));
        TestWriter next = beginPastAStall(survivor, 2)) {
      next.publishNext();
      assertThatThrownBy(dead::commitTransaction).isInstanceOf(KafkaException.class);
    }
    assertHasOnce("survivor", 2);
  }

  @Test
  void aTransactionIsLeftAloneIfAnEarlierOneHoldsUpTheReading() throws Exception {
    KafkaSettings live = settings("spared");
    try (Topics topics = new Topics(live);
        Admin admin = live.admin()) {
      topics.provide();
      try (var dead = openTransaction(settings("spared"))) {
        long end =
            admin
                .listOffsets(Map.of(Positions.PARTITION, OffsetSpec.latest()))
                .partitionResult(Positions.PARTITION)
                .get()
                .offset();
        try (var sound = openTransaction(live)) {
          topics.fenceIfInTheWay(Set.of(live.cluster()));
          topics.endTransactionsBefore(end);
          sound.commitTransaction();
        }
        assertThatThrownBy(dead::commitTransaction).isInstanceOf(KafkaException.class);
      }
    }
  }

  @Test
  void aNewcomerLeavesATopicThatIsHalfwayThroughAnExposure() throws Exception {
    try (TestWriter live = new TestWriter(settings("busy")).begin()) {
      live.send(1, Ids.alertId(1, 0), TestWriter.SMALL);
      try (TestWriter newcomer = writer(settings("busy", "busy-new"), 1).begin()) {
        assertThat(newcomer.writer.writes("busy")).isFalse();
        publish(newcomer, "busy-new", 1);
        newcomer.health.idle(1);
        assertThat(newcomer.health.status().problem()).contains("another", "'busy'");
        live.complete(1);
        awaitThrough(newcomer, 1);
        assertThat(state(newcomer)).isEqualTo(State.PUBLISHING);
      }
    }
    assertHasOnce("busy", 1);
    assertHasOnce("busy-new", 1);
  }

  @Test
  void eachOfTwoPublishersFillsTheTopicThatOnlyItHas() throws Exception {
    KafkaSettings one = settings("both", "ones");
    try (TestWriter fenced = writer(one, 1).begin();
        TestWriter other = new TestWriter(settings("both", "others")).begin();
        TestWriter next = writer(one, 1)) {
      assertThatThrownBy(fenced::publishNext).isInstanceOf(KafkaException.class);
      next.beginAfter(fenced);
      for (int exposure = 1; exposure <= 3; exposure++) {
        other.publishNext();
        publish(other, "others", exposure);
        publish(next, "ones", exposure);
      }
    }
    Stream.of("both", "ones", "others").forEach(topic -> assertHasOnce(topic, 3));
  }

  @Test
  void aStandbyFillsATopicThatIsAddedToItsSettings() throws Exception {
    KafkaSettings old = displaced("grown");
    try (TestWriter live = new TestWriter(settings("grown")).begin();
        TestWriter standby = writer(settings(old.cluster(), "grown", "added"), 1).begin()) {
      publish(standby, "added", 1);
      live.publishNext();
    }
    assertHasOnce("added", 1);
    assertHasOnce("grown", 2);
  }

  @Test
  void aNewcomerThatAlwaysLagsIsRefusedOnlyUntilItKnowsTheTopicForItsSurveys() throws Exception {
    KafkaSettings far = settings("ahead", "ahead-far");
    try (TestWriter live = new TestWriter(settings("ahead")).begin()) {
      live.publishNext();
      assertThat(TestWriter.refusal(lagging(far, 0))).contains("has reached exposure 1");
      live.publishNext();
      try (TestWriter next = lagging(far, 1).begin()) {
        publish(next, "ahead-far", 1);
        assertThat(state(next)).isEqualTo(State.PUBLISHING);
      }
      live.publishNext();
    }
    assertHasOnce("ahead", 3);
  }

  @Test
  void aStandbyHaltsOnceTheTopicHasExposuresThatAreNotItsOwn() throws Exception {
    KafkaSettings old = displaced("forked");
    try (TestWriter live = new TestWriter(settings("forked")).begin();
        TestWriter standby = writer(old, 2).begin()) {
      standby.history = id -> Optional.of(new HistoryDigest(id < 2 ? 0 : 1, id));
      live.publishNext();
      assertThatThrownBy(() -> awaitThrough(standby, 2)).hasMessageContaining("another survey's");
      TestWriter next = writer(old, 2);
      next.history = standby.history;
      assertThat(TestWriter.refusal(next)).contains("another survey's");
    }
  }

  @Test
  void aStandbyDoesNotMakeADeletedTopicAnew() throws Exception {
    KafkaSettings old = displaced("deleted");
    try (TestWriter standby = writer(old, 1).begin();
        TestWriter next = writer(old, 1);
        Admin admin = old.admin()) {
      admin.deleteTopics(List.of("deleted")).all().get();
      assertThat(standby.awaitFailure()).isInstanceOf(TopicWatch.Replaced.class);
      assertThatThrownBy(() -> next.beginAfter(standby)).isInstanceOf(TopicWatch.Replaced.class);
      assertThat(admin.listTopics().names().get()).doesNotContain("deleted");
    }
  }

  /** The loser's claim lies between the winner's first record and that of their common topic. */
  @Test
  void aClaimGivesWayOnlyToOneThatNamesATopicOfItsOwn() throws Exception {
    KafkaSettings settings = settings("claimed", "unclaimed");
    try (TestWriter writer = new TestWriter(settings).begin();
        Topics topics = new Topics(settings);
        Positions ours = new Positions(settings, new BrokerTime(InstantSource.system()), () -> {});
        var theirs = settings.positionProducer("theirs")) {
      ours.fence();
      Positions.Reading basis = ours.read(topics);
      theirs.initTransactions();
      theirs.beginTransaction();
      theirs
          .send(
              new ProducerRecord<>(Positions.TOPIC, bytes("_claim"), bytes("[\"x\",\"claimed\"]")))
          .get();
      theirs.commitTransaction();
      assertThatThrownBy(() -> ours.claim(Map.of("claimed", writer.position()), basis))
          .isInstanceOf(Unavailable.class);
      ours.claim(Map.of("unclaimed", writer.writer.position("unclaimed")), basis);
    }
  }

  private static Producer<byte[], byte[]> openTransaction(KafkaSettings of) throws Exception {
    var producer = of.positionProducer(KafkaSettings.transactionalId(of.cluster(), 0));
    producer.initTransactions();
    producer.beginTransaction();
    producer.send(new ProducerRecord<>(Positions.TOPIC, new byte[1], new byte[1])).get();
    return producer;
  }

  /** The first attempt waits in vain, and the second must not. */
  private TestWriter beginPastAStall(KafkaSettings settings, long lastDecided) throws Exception {
    try (TestWriter stalled = writer(settings, lastDecided)) {
      assertThatThrownBy(stalled::begin).hasMessageContaining("cannot be read to its end");
    }
    return writer(settings, lastDecided).begin();
  }

  private static byte[] bytes(String text) {
    return text.getBytes(UTF_8);
  }

  /** A cluster that published one exposure, before another took the topic. */
  private static KafkaSettings displaced(String topic) throws Exception {
    KafkaSettings old = settings(topic);
    try (TestWriter writer = new TestWriter(old).begin()) {
      writer.publishNext();
    }
    new TestWriter(settings(topic)).begin().close();
    return old;
  }

  private TestWriter writer(KafkaSettings settings, long lastDecided) {
    TestWriter writer = new TestWriter(settings, rivals, InstantSource.system());
    writer.lastDecided = lastDecided;
    return writer;
  }

  private TestWriter lagging(KafkaSettings settings, long lastDecided) {
    TestWriter writer = writer(settings, lastDecided);
    writer.history = id -> Optional.of(new HistoryDigest(0, id)).filter(_ -> id <= lastDecided);
    return writer;
  }

  private boolean isSilentAfterALongWait(TestWriter standby) throws Exception {
    nanos.addAndGet(Rivals.SILENCE.toNanos());
    return standby.writer.findsAnotherSilent();
  }

  private static State state(TestWriter writer) {
    writer.health.idle(writer.lastDecided);
    return writer.health.status().state();
  }

  private static void awaitThrough(TestWriter standby, long exposureId) throws Exception {
    while (standby.health.status().topics().getFirst().completeThrough() < exposureId) {
      assertThat(standby.writer.findsAnotherSilent()).isFalse();
      Thread.sleep(10);
    }
  }

  private static void publish(TestWriter through, String topic, long exposureId) throws Exception {
    long alertId = Ids.alertId(exposureId, 0);
    byte[] value = TestWriter.value(alertId, TestWriter.SMALL);
    through.writer.add(
        new TopicSubscriber.Alert(topic, alertId, TestWriter.key(exposureId), value));
    through.writer.add(new TopicSubscriber.Completed(topic, exposureId));
    through.checkpoint();
  }

  private static void assertHasOnce(String topic, long exposures) {
    assertThat(TopicReader.read(broker.access(), topic))
        .containsOnlyKeys(LongStream.rangeClosed(1, exposures).boxed().toList())
        .allSatisfy((_, copies) -> assertThat(copies).hasSize(1));
  }

  private static KafkaSettings settings(String... topics) {
    return settings(UUID.randomUUID(), topics);
  }

  private static KafkaSettings settings(UUID cluster, String... names) {
    List<Topic> topics = Stream.of(names).map(name -> new Topic(name, Optional.empty())).toList();
    return new KafkaSettings(cluster, broker.address(), Map.of(), topics, 1, 1);
  }
}
