package skytile.publish.kafka;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.time.InstantSource;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.UUID;
import org.apache.kafka.clients.admin.RecordsToDelete;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import skytile.exposure.HistoryDigest;
import skytile.exposure.Ids;

/** Take-overs at which the positions know less than the partitions, or only the last is left. */
@Timeout(120)
class ResumptionTest extends OneBroker {
  private static final UUID CLUSTER = UUID.randomUUID();

  @Test
  void alertsThatNoDigestCoversMustBeTheSurveysOwn() throws Exception {
    KafkaSettings settings = settings("uncovered: snr > 1");
    TopicPosition early;
    try (TestWriter writer = new TestWriter(settings).begin()) {
      writer.publishNext();
      early = writer.position();
      writer.publishNext();
    }
    leaveOnly(settings, early);

    TestWriter forked = new TestWriter(settings);
    forked.hasEveryAlert = false;
    assertThat(TestWriter.refusal(forked)).contains("does not end with this survey's alerts");
    try (TestWriter same = new TestWriter(settings).begin()) {
      assertThat(same.position().digestAsOf()).isEqualTo(2);
      same.publishThrough(3);
    }
    assertHasOnce("uncovered", 1L, 2L, 3L);
  }

  /** By then kafka-from may say anything. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aPartitionThatLosesTheTopicsFirstAlertGetsItAgain(boolean wasRelease3s) throws Exception {
    String topic = "emptied-" + wasRelease3s;
    KafkaSettings settings = TestWriter.settings(broker.address(), topic, 2);
    try (TestWriter writer = new TestWriter(settings).begin();
        OlderPublisher earlier = new OlderPublisher(settings, "")) {
      publishOneToEachPartition(writer);
      if (wasRelease3s) {
        earlier.store(topic, writer.position());
      }
    }
    leaveOnlyTheLastPosition(settings);
    broker.restartWith(topic, 0);

    KafkaSettings raised =
        new KafkaSettings(settings.cluster(), broker.address(), Map.of(), settings.topics(), 2, 9);
    try (TestWriter next = TestWriter.believing(raised).begin()) {
      assertThat(next.position().completeThrough()).isZero();
      publishOneToEachPartition(next);
    }
    assertHasOnce(topic, objectIn(0), objectIn(1));
  }

  @Test
  void whatANarrowerFilterLeftOutIsNoGapWhenTheWholeTopicIsCompared() throws Exception {
    KafkaSettings wide = widenedAfterThree("widened");
    long synced = broker.size("widened");
    try (TestWriter writer = new TestWriter(wide).begin()) {
      writer.publishNext();
    }
    leaveOnlyTheLastPosition(wide);
    broker.restartWith("widened", synced);

    try (TestWriter next = TestWriter.believing(wide).begin()) {
      next.selects = ResumptionTest::selects;
      next.publishThrough(4);
    }
    assertHasOnce("widened", 1L, 3L, 4L);
  }

  @Test
  void aTombstoneLeavesTheExposureAtWhichAFilterWasWidened() throws Exception {
    KafkaSettings wide = widenedAfterThree("asked");
    try (TestWriter writer = new TestWriter(wide).begin()) {
      writer.publishNext();
    }
    removePosition(wide);

    try (TestWriter next = new TestWriter(wide).begin()) {
      assertThat(next.position().completeThrough()).isZero();
      next.selects = ResumptionTest::selects;
      next.publishThrough(5);
    }
    assertHasOnce("asked", 1L, 3L, 4L, 5L);
  }

  /** The partition is just what a loss would have left under the wide filter. */
  @Test
  void withNoTraceOfAPositionWhatANarrowerFilterLeftOutHaltsTheTopic() throws Exception {
    KafkaSettings wide = settings("traceless: snr > 1");
    provide(wide);
    sendAlert(wide, 0, 1);
    sendAlert(wide, 0, 3);

    try (TestWriter next = new TestWriter(wide).begin()) {
      next.send(objectIn(0), Ids.alertId(1, 0), TestWriter.SMALL);
      assertThatThrownBy(() -> next.send(objectIn(0), Ids.alertId(2, 0), TestWriter.SMALL))
          .isInstanceOf(Tail.Gap.class);
    }
    assertThat(TestWriter.refusal(new TestWriter(wide))).contains("after the gap");
  }

  /** The first writer after the tombstone dies before it has compared anything. */
  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void anEmptiedPartitionIsSentNothingAgainIfAPositionOfThisHistoryShowsIt(boolean isOurs)
      throws Exception {
    String topic = "expired-" + isOurs;
    KafkaSettings settings = TestWriter.settings(broker.address(), topic, 2);
    TestWriter first = new TestWriter(settings);
    if (!isOurs) {
      first.history = id -> Optional.of(new HistoryDigest(1, id));
    }
    try (first) {
      publishOneToEachPartition(first.begin());
    }
    expireOneRecord(topic, 1);
    removePosition(settings);
    new TestWriter(settings).begin().close();

    try (TestWriter next = new TestWriter(settings).begin()) {
      assertThat(next.position().completeThrough()).isZero();
      publishOneToEachPartition(next);
      next.send(objectIn(1), Ids.alertId(3, 0), TestWriter.SMALL);
      next.complete(3);
    }
    assertThat(TopicReader.read(broker.access(), topic).get(objectIn(1))).hasSize(isOurs ? 1 : 2);
  }

  /** The partitions are just what a crash would have left before the alert of 3 had arrived. */
  @Test
  void withNoTraceOfAPositionAnEmptiedPartitionIsSentWhatItMayLack() throws Exception {
    KafkaSettings settings = TestWriter.settings(broker.address(), "unknown", 2);
    provide(settings);
    sendAlert(settings, 1, 1);
    sendAlert(settings, 0, 2);
    expireOneRecord("unknown", 1);

    try (TestWriter next = new TestWriter(settings).begin()) {
      next.send(objectIn(0), Ids.alertId(2, 0), TestWriter.SMALL);
      next.send(objectIn(1), Ids.alertId(3, 0), TestWriter.SMALL);
      next.complete(3);
    }
    assertHasOnce("unknown", objectIn(0), objectIn(1));
  }

  /** No alert of the new filter comes to the partition in which the old one's last alert lies. */
  @Test
  void aGapIsSeenAfterAChangeOfFilterThoughAPartitionStaysQuiet() throws Exception {
    KafkaSettings narrow = settings("quiet: snr > 1", 2);
    new TestWriter(narrow).begin().close();
    sendAlert(narrow, 1, 1);
    KafkaSettings changed = settings("quiet: snr > 5", 2);
    try (TestWriter writer = new TestWriter(changed).begin()) {
      writer.complete(1);
      writer.complete(2);
    }
    sendAlert(changed, 0, 4); // that of exposure 3 was lost

    try (TestWriter next = new TestWriter(changed).begin()) {
      assertThatThrownBy(() -> next.send(objectIn(0), Ids.alertId(3, 0), TestWriter.SMALL))
          .isInstanceOf(Tail.Gap.class);
    }
  }

  /** As a stock serializer writes it, with a long for its key and a time for its first field. */
  @Test
  void anotherProgramsAvroRecordIsNotTakenForALaterAlert() throws Exception {
    KafkaSettings settings = settings("shared: snr > 1");
    try (TestWriter writer = new TestWriter(settings).begin()) {
      writer.publishNext();
    }
    byte[] value = TestWriter.value(0, 1_800_000_000_000L, TestWriter.SMALL);
    send(settings, new ProducerRecord<>("shared", TestWriter.key(77), value));

    try (TestWriter next = new TestWriter(settings).begin()) {
      next.publishNext();
      assertThat(next.position().ends()).containsExactly(new PartitionEnd(3, Ids.alertId(2, 0)));
    }
  }

  /** The narrow filter has left out the alert of exposure 2. */
  private static KafkaSettings widenedAfterThree(String topic) throws Exception {
    try (TestWriter narrow = new TestWriter(settings(topic + ": snr > 5")).begin()) {
      narrow.publishNext();
      narrow.complete(2);
      narrow.publishNext();
    }
    return settings(topic + ": snr > 1");
  }

  private static boolean selects(String condition, long alertId) {
    return !condition.equals("snr > 5") || Ids.exposureOf(alertId) != 2;
  }

  private static void provide(KafkaSettings settings) throws Exception {
    try (Topics topics = new Topics(settings)) {
      topics.provide(List.of(topicOf(settings)));
    }
  }

  private static void expireOneRecord(String topic, int partition) throws Exception {
    var first = Map.of(new TopicPartition(topic, partition), RecordsToDelete.beforeOffset(1));
    admin.deleteRecords(first).all().get();
  }

  private static void removePosition(KafkaSettings settings) throws Exception {
    send(settings, new ProducerRecord<>(Positions.TOPIC, topicOf(settings).getBytes(UTF_8), null));
  }

  private static void publishOneToEachPartition(TestWriter writer) throws Exception {
    for (int partition = 0; partition < 2; partition++) {
      writer.send(objectIn(partition), Ids.alertId(partition + 1, 0), TestWriter.SMALL);
      writer.complete(partition + 1);
    }
  }

  /** Of two. */
  private static long objectIn(int partition) {
    for (long id = 0; ; id++) {
      var alert = new TopicSubscriber.Alert("", 0, TestWriter.key(id), new byte[0]);
      if (AlertProducer.partitionOf(alert, 2) == partition) {
        return id;
      }
    }
  }

  /** As compaction does. */
  private static void leaveOnlyTheLastPosition(KafkaSettings settings) throws Exception {
    try (TestWriter last = new TestWriter(settings).begin()) {
      leaveOnly(settings, last.position());
    }
  }

  private static void leaveOnly(KafkaSettings settings, TopicPosition position) throws Exception {
    removePosition(settings);
    try (Positions positions =
        new Positions(settings, new BrokerTime(InstantSource.system()), () -> {}, (_, _) -> {})) {
      positions.read(_ -> {});
      positions.write(Map.of(topicOf(settings), position));
    }
  }

  private static void sendAlert(KafkaSettings settings, int partition, long exposureId)
      throws Exception {
    byte[] value =
        TestWriter.value(objectIn(partition), Ids.alertId(exposureId, 0), TestWriter.SMALL);
    send(
        settings,
        new ProducerRecord<>(topicOf(settings), TestWriter.key(objectIn(partition)), value));
  }

  private static void send(KafkaSettings settings, ProducerRecord<byte[], byte[]> record)
      throws Exception {
    try (var producer = settings.positionProducer()) {
      producer.send(record).get();
    }
  }

  private static void assertHasOnce(String topic, Long... objects) {
    assertThat(TopicReader.read(broker.access(), topic))
        .containsOnlyKeys(objects)
        .allSatisfy((_, copies) -> assertThat(copies).hasSize(1));
  }

  private static String topicOf(KafkaSettings settings) {
    return settings.topics().getFirst().name();
  }

  private static KafkaSettings settings(String topic) {
    return settings(topic, 1);
  }

  private static KafkaSettings settings(String topic, int partitions) {
    return new KafkaSettings(
        CLUSTER, broker.address(), Map.of(), List.of(Topic.parse(topic)), partitions, 1);
  }
}
