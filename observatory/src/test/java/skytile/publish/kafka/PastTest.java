package skytile.publish.kafka;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.node.ObjectNode;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BiPredicate;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.admin.RecordsToDelete;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.RecordTooLargeException;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;
import skytile.exposure.Ids;

/**
 * Topics that have had other filters, or earlier releases. Exposure 2 has alerts of the objects 20
 * to 23, and so on, and an alert's {@code snr} is that last digit.
 */
@Timeout(120)
class PastTest extends OneBroker {
  private static final UUID CLUSTER = UUID.randomUUID();

  enum Release {
    R3_0,
    R3_1,
    R4_0
  }

  @Test
  void alertsThatAreLostAcrossChangesOfFilterAreSentAgainAsTheyWereChosen() throws Exception {
    long synced;
    try (TestWriter writer = begin("across: snr >= 2")) {
      writer.streamThrough(1);
      synced = broker.size("across");
      writer.streamThrough(2);
    }
    try (TestWriter writer = begin("across: snr >= 0")) {
      send(writer, 30, 31);
    }
    try (TestWriter writer = begin("across: snr >= 3")) {
      writer.streamThrough(4);
    }
    broker.restartWith("across", synced);

    try (TestWriter next = ofSurvey(TestWriter.believing(settings("across: snr >= 1"))).begin()) {
      next.streamThrough(5);
    }
    assertHolds("across", 12L, 13L, 22L, 23L, 30L, 31L, 33L, 43L, 51L, 52L, 53L);
  }

  @Test
  void filtersThatASnapshotOfTheBrokersLacksComeFromTheCopy(@TempDir Path snapshot)
      throws Exception {
    try (TestWriter writer = begin("restored: snr >= 2")) {
      writer.streamThrough(1);
    }
    broker.snapshot(snapshot);
    Map<String, TopicPosition> copies = new HashMap<>();
    for (String least : List.of("2", "1", "2")) {
      try (TestWriter writer = begin("restored: snr >= " + least)) {
        writer.streamThrough(writer.position().completeThrough() + 1);
        copies.putAll(writer.copies);
      }
    }
    broker.restore(snapshot);

    try (TestWriter next = ofSurvey(new TestWriter(settings("restored: snr >= 3")))) {
      next.copies = copies;
      next.begin().streamThrough(5);
    }
    assertHolds("restored", 12L, 13L, 22L, 23L, 31L, 32L, 33L, 42L, 43L, 53L);
  }

  /** The snapshot's position names an earlier process, which the leader first stands by for. */
  @Test
  void aStandbyKeepsItsCopyThroughASnapshot(@TempDir Path snapshot) throws Exception {
    try (TestWriter writer = begin("followed: snr >= 2")) {
      writer.streamThrough(1);
    }
    broker.snapshot(snapshot);
    try (TestWriter writer = begin("followed: snr >= 2")) {
      writer.streamThrough(2);
    }
    KafkaSettings narrow = settings("followed: snr >= 3");
    AtomicLong nanos = new AtomicLong();
    TestWriter leader = ofSurvey(new TestWriter(narrow, TestWriter.tenure(narrow, nanos::get)));
    leader.lastDecided = 3;
    try (leader) {
      leader.begin().streamThrough(3);
    }
    broker.restore(snapshot);

    try (TestWriter standby = leader.next().begin()) {
      assertThat(standby.writer.writes("followed")).isFalse();
    }
    nanos.set(Rivals.SILENCE.toNanos());
    try (TestWriter next = leader.next().begin()) {
      next.streamThrough(3);
    }
    assertHolds("followed", 12L, 13L, 22L, 23L, 33L);
  }

  @Test
  void theEpochsOfAPositionThatLandsAfterASnapshotMakeNoEndOld() throws Exception {
    TopicPosition early;
    try (TestWriter writer = begin("early: snr >= 3")) {
      writer.streamThrough(1);
      early = writer.position().completed(2).withEnds(List.of(new PartitionEnd(2, alertOf(23))));
    }
    ObjectNode json = Positions.JSON.valueToTree(early.withEpochs(List.of(1000)));
    storeJson("early", json.put("seen", 1_000_000).toString());

    try (TestWriter next = ofSurvey(TestWriter.believing(settings("early: snr >= 3"))).begin()) {
      next.streamThrough(2);
    }
    assertHolds("early", 13L, 23L);
  }

  @Test
  void aFilterThatIsChangedDuringAResendAppliesOnlyAfterIt() throws Exception {
    try (TestWriter writer = begin("resent: snr >= 2")) {
      writer.streamThrough(2);
    }
    broker.restartWith("resent", 0);
    try (TestWriter next = ofSurvey(TestWriter.believing(settings("resent: snr >= 2"))).begin()) {
      next.streamThrough(1);
    }

    try (TestWriter changed = begin("resent: snr >= 3")) {
      changed.streamThrough(3);
    }
    assertHolds("resent", 12L, 13L, 22L, 23L, 33L);
  }

  @Test
  void whatRelease4WroteIsSentAgainByItsReading() throws Exception {
    String setting = "inherited: snr >= 2";
    store(Release.R4_0, "inherited", writeWithout22(setting, 3));
    begin(setting).close();
    broker.restartWith("inherited", 0);

    try (TestWriter next = ofSurvey(TestWriter.believing(settings(setting))).begin()) {
      next.selectedEarlier = without(22).and(without(42));
      next.streamThrough(4);
    }
    assertHolds("inherited", 12L, 13L, 23L, 32L, 33L, 42L, 43L);
  }

  @Test
  void aGapInTheExposureInWhichTheFilterChangesIsSeen() throws Exception {
    try (TestWriter writer = begin("within: snr >= 1")) {
      send(writer, 11);
    }
    begin("within: snr >= 0").close();
    append("within", 13);

    try (TestWriter next = begin("within: snr >= 0")) {
      assertThatThrownBy(() -> next.streamThrough(1)).isInstanceOf(Tail.Gap.class);
    }
  }

  @ParameterizedTest
  @CsvSource({"0,false", "2,false", "0,true"})
  void aChangedFilterLeavesOutARefusedAlertThoughAnotherPartitionHasALaterOne(
      int vainChanges, boolean hasTombstone) throws Exception {
    String topic = "held-" + vainChanges + hasTombstone;
    long later =
        LongStream.rangeClosed(11, 13)
            .filter(id -> AlertProducer.partitionOf(id, 2) != AlertProducer.partitionOf(10, 2))
            .findFirst()
            .orElseThrow();
    Map<String, String> small = Map.of("max.message.bytes", "1000");
    admin.createTopics(List.of(new NewTopic(topic, 2, (short) 1).configs(small))).all().get();
    try (TestWriter writer = begin(topic + ": snr >= 0")) {
      writer.health.failed(
          new AlertProducer.SendFailed(topic, alertOf(10), new RecordTooLargeException()));
      writer.send(10, alertOf(10), 2000);
      assertThat(writer.writer.writes(topic)).isFalse();
    }
    append(topic, later);
    if (hasTombstone) {
      storeJson(topic, null);
    }
    for (int change = 1; change <= vainChanges; change++) {
      begin(topic + ": snr >= -" + change).close();
    }

    try (TestWriter next = begin(topic + ": snr >= 1")) {
      next.streamThrough(1);
    }
    assertHolds(topic, 11L, 12L, 13L);
  }

  @Test
  void aTombstoneSendsNothingFromBeforeAFilterThatRelease4Widened() throws Exception {
    try (TestWriter narrow = begin("quiet: snr >= 0")) {
      send(narrow, 10);
      narrow.complete(2);
      store(Release.R4_0, "quiet", narrow.position().withFilter(narrow.position().filter(), 3));
    }
    storeJson("quiet", null);

    try (TestWriter next = begin("quiet: snr >= 0")) {
      next.streamThrough(3);
    }
    assertHolds("quiet", 10L, 30L, 31L, 32L, 33L);
  }

  @Test
  void aLossBehindAChangeOfFilterUnderRelease4HaltsThatTopicAndNoOther() throws Exception {
    long synced;
    try (TestWriter old = begin("forgotten: snr >= 0")) {
      old.streamThrough(1);
      synced = broker.size("forgotten");
      old.streamThrough(3);
      store(Release.R4_0, "forgotten", old.position().withFilter(old.position().filter(), 3));
    }
    broker.restartWith("forgotten", synced);

    List<Topic> topics = List.of(Topic.unfiltered("beside"), Topic.parse("forgotten: snr >= 0"));
    var both = new KafkaSettings(CLUSTER, broker.address(), Map.of(), topics, 1, 1);
    AtomicLong nanos = new AtomicLong();
    TestWriter doubting = new TestWriter(both, TestWriter.tenure(both, nanos::get));
    try (doubting) {
      assertThat(doubting.begin().writer.writes("forgotten")).isFalse();
      assertThat(doubting.health.status().state()).isEqualTo(KafkaStatus.State.WAITING);
    }
    nanos.set(Tenure.DOUBT.toNanos());
    try (TestWriter next = doubting.next().begin()) {
      next.writer.retryRefused();
      next.publishNext();
      assertThat(next.health.status().problem()).contains("'forgotten'", "up to exposure 2");
    }
    assertHolds("beside", 1L);
  }

  @ParameterizedTest
  @EnumSource(names = {"R3_1", "R4_0"})
  void anOldHoleHoldsUpNoNewAlertUntilItIsFoundAndThenHaltsTheTopic(Release release)
      throws Exception {
    String topic = "holed-" + release;
    store(release, topic, writeWithout22(topic, 3));
    try (TestWriter next = begin(topic)) {
      assertThat(next.position().completeThrough()).isEqualTo(3);
      next.streamThrough(4);
    }
    try (TestWriter next = begin(topic)) {
      assertThatThrownBy(next::awaitAudit).isInstanceOf(Tail.Gap.class);
    }
    assertThat(TestWriter.refusal(new TestWriter(settings(topic, 9)))).contains("after the gap");
  }

  @ParameterizedTest
  @EnumSource
  void anOldHoleInAFilteredTopicHaltsItUntilKafkaFromExcusesIt(Release release) throws Exception {
    String topic = "sifted-" + release;
    String setting = topic + ": snr >= 2";
    store(release, topic, writeWithout22(setting, 3));
    try (TestWriter next = begin(setting)) {
      next.streamThrough(3);
      assertThatThrownBy(next::awaitAudit).hasMessageContaining("lacks alert " + Ids.alertId(2, 2));
    }
    assertThat(TestWriter.refusal(new TestWriter(settings(setting, 2)))).contains("kafka-from");

    try (TestWriter excused = ofSurvey(new TestWriter(settings(setting, 3))).begin()) {
      excused.awaitAudit();
    }
    storeJson(topic, null);
    try (TestWriter compared = begin(setting)) {
      compared.streamThrough(4);
    }
    assertHolds(topic, 12L, 13L, 23L, 32L, 33L, 42L, 43L);
  }

  @ParameterizedTest
  @EnumSource
  void repeatsAndExpiredRecordsAreNoHoleAndTheCheckIsNotMadeTwice(Release release)
      throws Exception {
    String topic = "sound-" + release;
    String setting = topic + ": snr >= 1";
    try (TestWriter old = begin(setting)) {
      old.streamThrough(2);
    }
    append(topic, 22);
    try (TestWriter old = begin(setting)) {
      old.streamThrough(3);
      store(release, topic, old.position());
    }
    expire(topic, 2);

    try (TestWriter next = begin(setting)) {
      assertThat(next.position().unchecked()).isNotNull();
      next.streamThrough(4);
      next.awaitAudit();
      storeAsRelease4(topic, next.position());
    }
    try (TestWriter next = begin(setting)) {
      assertThat(next.position().unchecked()).isNull();
    }
  }

  /** The filter is narrowed under release 4.0, or in the upgrade from it. */
  @ParameterizedTest
  @CsvSource({"true,0", "false,0", "true,3"})
  void aHoleFromBeforeAChangeOfFilterHaltsTheTopicUntilKafkaFromExcusesIt(
      boolean isUnderRelease4, int expired) throws Exception {
    String topic = "before-" + isUnderRelease4 + expired;
    String narrow = topic + ": snr >= 2";
    try (TestWriter old = begin(topic + ": snr >= 1")) {
      old.selects = old.selects.and(without(22));
      old.streamThrough(3);
      TopicPosition last = old.position();
      String id = Topic.parse(narrow).filterId();
      store(Release.R4_0, topic, isUnderRelease4 ? last.withFilter(id, 4) : last);
    }
    expire(topic, expired);

    try (TestWriter next = begin(narrow)) {
      assertThatThrownBy(next::awaitAudit).hasMessageContaining("lacks alert " + alertOf(22));
    }
    assertThat(TestWriter.refusal(new TestWriter(settings(narrow)))).contains("at most 4");
    try (TestWriter excused = ofSurvey(new TestWriter(settings(narrow, 4))).begin()) {
      excused.awaitAudit();
      excused.streamThrough(4);
    }
  }

  /** After a tombstone no end in the position has passed the earlier filter's records. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aFilterThatRelease4NarrowedLeavesNoHole(boolean hasTombstone) throws Exception {
    String topic = "narrowed-" + hasTombstone;
    String narrow = topic + ": snr >= 3";
    try (TestWriter old = begin(topic + ": snr >= 2")) {
      old.streamThrough(2);
      store(Release.R4_0, topic, old.position().withFilter(Topic.parse(narrow).filterId(), 3));
    }
    if (hasTombstone) {
      storeJson(topic, null);
    }

    try (TestWriter next = begin(narrow)) {
      next.streamThrough(2);
      assertThat(next.position().unchecked()).isNotNull();
      next.awaitAudit();
      next.streamThrough(3);
    }
    assertHolds(topic, 12L, 13L, 22L, 23L, 33L);
  }

  /** It lies before the position, or in what a killed leader has left past it. */
  @ParameterizedTest
  @ValueSource(ints = {1, 3})
  void anAlertThatOnlyThisReleaseSelectsIsNoGapInWhatRelease4Wrote(int storedThrough)
      throws Exception {
    String topic = "reread-" + storedThrough;
    String setting = topic + ": snr >= 2";
    store(Release.R4_0, topic, writeWithout22(setting, storedThrough));

    for (long through = 4; through <= 5; through++) {
      try (TestWriter next = begin(setting)) {
        next.selectedEarlier = without(22);
        next.streamThrough(through);
        next.awaitAudit();
      }
      storeJson(topic, null);
    }
    assertHolds(topic, 12L, 13L, 23L, 32L, 33L, 42L, 43L, 52L, 53L);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void inThisReleasesRecordsSuchAnAlertIsOwedUnlessANodeOfRelease4HadAPart(boolean isMixed)
      throws Exception {
    String topic = "mixed-" + isMixed;
    try (TestWriter first = begin(topic + ": snr >= 2")) {
      first.hasEarlierNodes = isMixed;
      first.selects = first.selects.and(without(22));
      first.streamThrough(3);
    }
    storeJson(topic, null);

    try (TestWriter next = begin(topic + ": snr >= 2")) {
      next.selectedEarlier = without(22);
      assertFindsGap(next, !isMixed);
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aGapThatRelease4NotedInAFilteredTopicIsJudgedAgain(boolean isTrue) throws Exception {
    String topic = "noted-" + isTrue;
    store(Release.R4_0, topic, writeWithout22(topic + ": snr >= 2", 1).withGap(true));

    try (TestWriter next = begin(topic + ": snr >= 2")) {
      if (!isTrue) {
        next.selects = next.selects.and(without(22));
      }
      assertFindsGap(next, isTrue);
    }
  }

  @Test
  void theClustersCopyStandsInForPositionsThatAreLostWithoutATrace() throws Exception {
    try (TestWriter narrow = begin("widened: snr >= 3")) {
      narrow.streamThrough(1);
    }
    TestWriter wide = begin("widened: snr >= 2");
    TestWriter emptied = begin("emptied: snr >= 3");
    try (wide;
        emptied) {
      wide.streamThrough(2);
      emptied.streamThrough(2);
    }
    expire("emptied", 2);
    admin.deleteTopics(List.of(Positions.TOPIC)).all().get();
    while (admin.listTopics().names().get().contains(Positions.TOPIC)) {
      Thread.sleep(10);
    }

    for (String setting : List.of("widened: snr >= 2", "emptied: snr >= 3")) {
      try (TestWriter otherNode = ofSurvey(new TestWriter(settings(setting)))) {
        otherNode.copies.putAll(wide.copies);
        otherNode.copies.putAll(emptied.copies);
        otherNode.begin().streamThrough(3);
      }
    }
    assertHolds("widened", 13L, 22L, 23L, 32L, 33L);
    assertHolds("emptied", 33L);
  }

  private static void assertFindsGap(TestWriter writer, boolean isExpected) throws Exception {
    if (isExpected) {
      assertThatThrownBy(() -> writer.streamThrough(4)).isInstanceOf(Tail.Gap.class);
    } else {
      writer.streamThrough(4);
      writer.awaitAudit();
    }
  }

  /** Writes three exposures, and returns the position after one of them. */
  private static TopicPosition writeWithout22(String setting, long exposureId) throws Exception {
    try (TestWriter old = begin(setting)) {
      old.selects = old.selects.and(without(22));
      old.streamThrough(exposureId);
      TopicPosition position = old.position();
      old.streamThrough(3);
      return position;
    }
  }

  /** As the only position that the topic has had. */
  private static void store(Release release, String topic, TopicPosition position)
      throws Exception {
    storeJson(topic, null);
    if (release == Release.R4_0) {
      storeAsRelease4(topic, position);
    } else {
      try (OlderPublisher old = new OlderPublisher(settings(topic), "")) {
        old.store(topic, release == Release.R3_0 ? position.withEnds(null) : position);
      }
    }
  }

  private static void storeAsRelease4(String topic, TopicPosition position) throws Exception {
    ObjectNode json = Positions.JSON.valueToTree(position);
    storeJson(
        topic,
        json.remove(List.of("epochs", "filters", "unchecked", "isHeld", "earlierThrough"))
            .toString());
  }

  private static void storeJson(String topic, @Nullable String json) throws Exception {
    byte[] value = json == null ? null : json.getBytes(UTF_8);
    produce(new ProducerRecord<>(Positions.TOPIC, topic.getBytes(UTF_8), value));
  }

  private static void append(String topic, long objectId) throws Exception {
    byte[] value = TestWriter.value(objectId, alertOf(objectId), TestWriter.SMALL);
    produce(new ProducerRecord<>(topic, TestWriter.key(objectId), value));
  }

  private static void produce(ProducerRecord<byte[], byte[]> record) throws Exception {
    try (var producer = settings(record.topic()).positionProducer()) {
      producer.send(record).get();
    }
  }

  private static void expire(String topic, long records) throws Exception {
    var first = Map.of(new TopicPartition(topic, 0), RecordsToDelete.beforeOffset(records));
    admin.deleteRecords(first).all().get();
  }

  private static void send(TestWriter writer, long... objects) throws Exception {
    for (long objectId : objects) {
      writer.send(objectId, alertOf(objectId), TestWriter.SMALL);
    }
    writer.checkpoint();
  }

  private static BiPredicate<String, Long> without(long objectId) {
    return (_, alertId) -> alertId != alertOf(objectId);
  }

  private static long alertOf(long objectId) {
    return Ids.alertId(objectId / 10, (int) (objectId % 10));
  }

  private static void assertHolds(String topic, Long... objects) {
    assertThat(TopicReader.read(broker.access(), topic))
        .containsOnlyKeys(objects)
        .allSatisfy((_, copies) -> assertThat(copies).hasSize(1));
  }

  private static TestWriter begin(String setting) throws Exception {
    return ofSurvey(new TestWriter(settings(setting))).begin();
  }

  private static TestWriter ofSurvey(TestWriter writer) {
    writer.alertsOf =
        id ->
            IntStream.range(0, 4)
                .mapToObj(i -> Place.after(10 * id + i, Ids.alertId(id, i)))
                .toList();
    writer.selects =
        (condition, alertId) ->
            condition.isEmpty()
                || alertId - Ids.alertId(Ids.exposureOf(alertId), 0)
                    >= Long.parseLong(condition.substring("snr >= ".length()));
    return writer;
  }

  private static KafkaSettings settings(String setting) {
    return settings(setting, 1);
  }

  private static KafkaSettings settings(String setting, long from) {
    Topic topic = setting.contains(":") ? Topic.parse(setting) : Topic.unfiltered(setting);
    return new KafkaSettings(CLUSTER, broker.address(), Map.of(), List.of(topic), 1, from);
  }
}
