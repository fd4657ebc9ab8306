package skytile.publish.kafka;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.apache.kafka.clients.admin.Admin;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import skytile.exposure.HistoryDigest;
import skytile.exposure.Ids;
import skytile.publish.kafka.KafkaStatus.State;

/** Two publishers of one survey on the same broker. Each test's first topic is the shared one. */
@Timeout(90)
class StandbyTest extends OneBroker {

  private final AtomicLong nanos = new AtomicLong();
  private final Map<UUID, Tenure> tenures = new HashMap<>();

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
  void aTransactionThatAnEarlierReleaseLeftOpenHidesNothingAndDelaysNobody() throws Exception {
    KafkaSettings old = displaced("hidden");
    try (OlderPublisher dead = new OlderPublisher(settings("unmet"), "")) {
      dead.leaveOpen();
      try (TestWriter live = new TestWriter(settings("hidden")).begin();
          TestWriter standby = writer(old, 2).begin()) {
        live.publishNext();
        awaitThrough(standby, 2);
        assertThat(isSilentAfterALongWait(standby)).isFalse();
        live.publishNext();
      }
    }
    assertHasOnce("hidden", 3);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void ofTwoCopiesOfOneFolderOnlyOneWrites(boolean isHalfway) throws Exception {
    String topic = "copied-" + isHalfway;
    KafkaSettings settings = settings(topic);
    try (TestWriter first = ofNodeZero(settings).begin();
        TestWriter copy = ofNodeZero(settings)) {
      first.lastDecided = 0; // so that each digest covers one exposure
      first.publishNext();
      if (isHalfway) {
        first.send(2, Ids.alertId(2, 0), TestWriter.SMALL);
        assertThat(copy.begin().writer.writes(topic)).isFalse();
        first.complete(2);
        awaitThrough(copy, 2);
        assertThat(isSilentAfter(copy, Rivals.SILENCE_OF_SAME_FOLDER)).isFalse();
        first.publishNext();
      } else {
        copy.begin().publishNext();
        assertThatThrownBy(first::publishNext).isInstanceOf(Positions.Displaced.class);
        try (TestWriter again = first.next().begin()) {
          assertThat(again.writer.writes(topic)).isFalse();
          copy.publishNext();
        }
      }
    }
    assertHasOnce(topic, 3);
  }

  @Test
  void aNodeThatDiedHalfwayWaitsOnlyBrieflyForItsFormerSelf() throws Exception {
    KafkaSettings settings = settings("reborn");
    try (TestWriter dead = ofNodeZero(settings).begin()) {
      dead.send(1, Ids.alertId(1, 0), TestWriter.SMALL);
      dead.checkpoint();
    }
    try (TestWriter reborn = ofNodeZero(settings).begin()) {
      assertThat(reborn.health.status().problem())
          .contains("an earlier process of this node", "after 2 s");
      assertThat(isSilentAfter(reborn, Rivals.SILENCE_OF_SAME_FOLDER)).isTrue();
      try (TestWriter next = reborn.next().begin()) {
        assertThat(next.position().lastAlert()).isEqualTo(Ids.alertId(1, 0));
      }
    }
  }

  @Test
  void aFormerSelfThatShowsLifeIsCalledAnotherPublisher() throws Exception {
    KafkaSettings settings = settings("undead");
    try (TestWriter first = ofNodeZero(settings).begin();
        TestWriter copy = ofNodeZero(settings)) {
      first.send(1, Ids.alertId(1, 0), TestWriter.SMALL);
      copy.lastDecided = 0; // so that it cannot count the other's progress as its own
      copy.begin();
      first.checkpoint();
      while (copy.health.status().problem().contains("an earlier process")) {
        assertThat(copy.writer.findsAnotherSilent()).isFalse();
      }
      assertThat(copy.health.status().problem()).contains("another cluster", "after 20 s");
    }
  }

  @Test
  void twoPublishersDoNotTakeATopicThatHasNotBegunFromEachOther() throws Exception {
    try (TestWriter first = lagging(settings("unbegun"), -1).begin();
        TestWriter second = lagging(settings("unbegun"), -1).begin();
        TestWriter again = first.next().begin()) {
      assertThat(second.position().digest()).isNull();
      assertThat(again.writer.writes("unbegun")).isFalse();
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void anotherNodeOfTheClusterIsARivalOnlyIfThisOneHasLedThroughout(boolean hasLed)
      throws Exception {
    KafkaSettings settings = settings("led-" + hasLed);
    writer(settings, 0).begin().close();
    new TestWriter(settings).begin().close();
    if (!hasLed) {
      tenures.get(settings.cluster()).interrupt();
    }
    try (TestWriter again = writer(settings, 0).begin()) {
      assertThat(again.writer.writes("led-" + hasLed)).isEqualTo(!hasLed);
    }
  }

  @Test
  void aStandbySeesALossAndMendsItIfThePublisherIsGone() throws Exception {
    KafkaSettings old = displaced("lossy");
    long synced = broker.size("lossy");
    try (TestWriter gone = new TestWriter(settings("lossy")).begin()) {
      gone.publishNext();
    }
    try (TestWriter standby = writer(old, 2).begin()) {
      assertThat(state(standby)).isEqualTo(State.PUBLISHING);
      broker.restartWith("lossy", synced);
      assertThat(standby.awaitFailure()).isInstanceOf(InDoubt.class);
    }
    try (TestWriter heir = TestWriter.believing(old).begin()) {
      heir.publishNext();
    }
    assertHasOnce("lossy", 2);
  }

  @Test
  void aStandbyHaltsAtAGapThatRelease3HasStored() throws Exception {
    KafkaSettings old = displaced("gapped");
    KafkaSettings theirs = settings("gapped");
    try (TestWriter live = new TestWriter(theirs).begin();
        TestWriter standby = writer(old, 1).begin();
        OlderPublisher seer = new OlderPublisher(theirs, "")) {
      seer.storeGap("gapped", live.position());
      assertThatThrownBy(() -> awaitThrough(standby, 2)).hasMessageContaining("after the gap");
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
    try (TestWriter first = writer(one, 1).begin();
        TestWriter other = new TestWriter(settings("both", "others")).begin();
        TestWriter next = writer(one, 1)) {
      assertThatThrownBy(first::publishNext).isInstanceOf(Positions.Displaced.class);
      next.begin();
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
      assertThatThrownBy(next::begin).isInstanceOf(TopicWatch.Replaced.class);
      assertThat(admin.listTopics().names().get()).doesNotContain("deleted");
    }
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
    Tenure tenure =
        tenures.computeIfAbsent(settings.cluster(), _ -> TestWriter.tenure(settings, nanos::get));
    TestWriter writer = new TestWriter(settings, tenure);
    writer.lastDecided = lastDecided;
    return writer;
  }

  private TestWriter ofNodeZero(KafkaSettings settings) {
    TestWriter writer = new TestWriter(settings, new Tenure(settings.cluster(), 0, nanos::get));
    writer.lastDecided = 3;
    return writer;
  }

  private TestWriter lagging(KafkaSettings settings, long lastDecided) {
    TestWriter writer = writer(settings, lastDecided);
    writer.history = id -> Optional.of(new HistoryDigest(0, id)).filter(_ -> id <= lastDecided);
    return writer;
  }

  private boolean isSilentAfterALongWait(TestWriter standby) throws Exception {
    return isSilentAfter(standby, Rivals.SILENCE);
  }

  private boolean isSilentAfter(TestWriter standby, Duration wait) throws Exception {
    nanos.addAndGet(wait.toNanos());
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
    byte[] value = TestWriter.value(exposureId, alertId, TestWriter.SMALL);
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
    List<Topic> topics = Stream.of(names).map(name -> Topic.unfiltered(name)).toList();
    return new KafkaSettings(cluster, broker.address(), Map.of(), topics, 1, 1);
  }
}
