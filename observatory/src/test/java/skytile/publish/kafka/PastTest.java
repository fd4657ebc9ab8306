package skytile.publish.kafka;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.node.ObjectNode;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;
import skytile.exposure.Ids;

/** Topics that have had other filters, or earlier releases. */
@Timeout(120)
class PastTest extends FourAlertSurvey {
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
    publish(begin("across: snr >= 3"), 4);
    broker.restartWith("across", synced);

    publish(beginBelieving("across: snr >= 1"), 5);
    assertHolds("across", 12L, 13L, 22L, 23L, 30L, 31L, 33L, 43L, 51L, 52L, 53L);
  }

  @Test
  void filtersThatASnapshotOfTheBrokersLacksComeFromTheCopy(@TempDir Path snapshot)
      throws Exception {
    publish(begin("restored: snr >= 2"), 1);
    broker.snapshot(snapshot);
    Map<PositionCopies.Key, TopicPosition> copies = new HashMap<>();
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

  @Test
  void aSnapshotThatLacksAlertsOfAForgottenFilterHaltsThatTopic(@TempDir Path snapshot)
      throws Exception {
    List<String> topics = List.of("changed", "unchanged", "whole");
    for (String topic : topics) {
      publishAsRelease4(topic, topic.equals("whole") ? 2 : 1);
    }
    broker.snapshot(snapshot);
    Map<PositionCopies.Key, TopicPosition> copies = new HashMap<>();
    UnaryOperator<String> upgraded =
        topic -> topic + ": snr >= " + (topic.equals("unchanged") ? 2 : 3);
    for (String topic : topics) {
      publishAsRelease4(topic, 2);
      try (TestWriter writer = begin(upgraded.apply(topic))) {
        writer.streamThrough(3);
        copies.putAll(writer.copies);
      }
    }
    broker.restore(snapshot);

    for (String topic : topics) {
      TestWriter next = ofSurvey(new TestWriter(settings(upgraded.apply(topic))));
      next.copies = copies;
      if (topic.equals("changed")) {
        assertThat(TestWriter.refusal(next)).contains("up to exposure 2");
      } else {
        try (next) {
          next.begin().streamThrough(3);
        }
      }
    }
    assertHolds("unchanged", 12L, 13L, 22L, 23L, 32L, 33L);
    assertHolds("whole", 12L, 13L, 22L, 23L, 33L);
  }

  @Test
  void aKafkaFromThatIsRaisedForAnotherTopicForgetsNoSoundFilter(@TempDir Path snapshot)
      throws Exception {
    publishAsRelease4("raised", 1);
    broker.snapshot(snapshot);
    publishAsRelease4("raised", 2);
    KafkaSettings raised = settings("raised: snr >= 2", 3);
    ofSurvey(new TestWriter(raised)).begin().close();
    TestWriter upgraded = ofSurvey(new TestWriter(raised));
    try (upgraded) {
      upgraded.begin().streamThrough(3);
      upgraded.awaitAudit();
    }
    broker.restore(snapshot);

    try (TestWriter next = ofSurvey(new TestWriter(raised))) {
      next.copies = upgraded.copies;
      next.begin().streamThrough(3);
    }
    assertHolds("raised", 12L, 13L, 22L, 23L, 32L, 33L);
  }

  @Test
  void aHoleThatKafkaFromExcusesInAdvanceNeverHaltsTheTopic() throws Exception {
    String setting = "forgiven: snr >= 2";
    store(Release.R4_0, "forgiven", writeWithout22(setting, 3));
    try (TestWriter next = beginFrom(setting, 3)) {
      next.awaitAudit();
      next.streamThrough(4);
    }
    storeJson("forgiven", null);
    publish(begin(setting), 5);
    assertHolds("forgiven", 12L, 13L, 23L, 32L, 33L, 42L, 43L, 52L, 53L);
  }

  private static void publishAsRelease4(String topic, long through) throws Exception {
    try (TestWriter old = begin(topic + ": snr >= 2")) {
      old.streamThrough(through);
      store(Release.R4_0, topic, old.position());
    }
  }

  /** The snapshot's position names an earlier process, which the leader first stands by for. */
  @Test
  void aStandbyKeepsItsCopyThroughASnapshot(@TempDir Path snapshot) throws Exception {
    publish(begin("followed: snr >= 2"), 1);
    broker.snapshot(snapshot);
    publish(begin("followed: snr >= 2"), 2);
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
    publish(leader.next().begin(), 3);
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

    publish(beginBelieving("early: snr >= 3"), 2);
    assertHolds("early", 13L, 23L);
  }

  @Test
  void aFilterThatIsChangedDuringAResendAppliesOnlyAfterIt() throws Exception {
    publish(begin("resent: snr >= 2"), 2);
    broker.restartWith("resent", 0);
    publish(beginBelieving("resent: snr >= 2"), 1);

    publish(begin("resent: snr >= 3"), 3);
    assertHolds("resent", 12L, 13L, 22L, 23L, 33L);
  }

  @Test
  void norDoesItApplySoonerIfTheBrokersRefuseTheResend() throws Exception {
    makeForSmallAlerts("refused", 1);
    publish(begin("refused: snr >= 2"), 2);
    broker.restartWith("refused", 0);
    try (TestWriter next = beginBelieving("refused: snr >= 2")) {
      refuse(next, "refused", 12);
    }

    publish(begin("refused: snr >= 3"), 3);
    assertHolds("refused", 12L, 13L, 22L, 23L, 33L);
  }

  @Test
  void norIfThePositionsGoBackOnceMore() throws Exception {
    TestWriter first = begin("twice: snr >= 2");
    TopicPosition ofSnapshot = first.position();
    try (first) {
      first.streamThrough(2);
    }
    broker.restartWith("twice", 0);
    storeJson("twice", Positions.JSON.writeValueAsString(ofSnapshot));
    first.next().begin().close();
    storeJson("twice", Positions.JSON.writeValueAsString(ofSnapshot));

    try (TestWriter changed = ofSurvey(new TestWriter(settings("twice: snr >= 3")))) {
      changed.copies = first.copies;
      changed.begin().streamThrough(3);
    }
    assertHolds("twice", 12L, 13L, 22L, 23L, 33L);
  }

  @Test
  void aFilterThatWasChangedBeforeTheRefusalLeavesOutThatAlertToo() throws Exception {
    makeForSmallAlerts("foreseen", 2);
    begin("foreseen: snr >= 0").close();
    append("foreseen", inAnotherPartitionThan10());
    try (TestWriter changed = begin("foreseen: snr >= 1")) {
      refuse(changed, "foreseen", 10);
      changed.writer.retryRefused();
      changed.streamThrough(1);
    }
    assertHolds("foreseen", 11L, 12L, 13L);
  }

  @Test
  void whatRelease4WroteIsSentAgainByItsReading() throws Exception {
    String setting = "inherited: snr >= 2";
    store(Release.R4_0, "inherited", writeWithout22(setting, 3));
    begin(setting).close();
    broker.restartWith("inherited", 0);

    try (TestWriter next = beginBelieving(setting)) {
      next.selectedEarlier = without(22).and(without(42));
      next.streamThrough(4);
    }
    assertHolds("inherited", 12L, 13L, 23L, 32L, 33L, 42L, 43L);
  }

  @Test
  void whatTwoReleasesWroteIsSentAgainByEitherReading() throws Exception {
    try (TestWriter first = begin("either: snr >= 2")) {
      first.streamThrough(2);
      storeAsOfMixedCluster("either", first.position());
    }
    broker.restartWith("either", 0);

    try (TestWriter next = beginBelieving("either: snr >= 2")) {
      next.selectedEarlier = without(12);
      next.selectedToday = without(22).and(without(32));
      next.streamThrough(3);
    }
    assertHolds("either", 12L, 13L, 22L, 23L, 33L);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void andWhatAStandbySawRelease4SendAfterTheSnapshot(boolean wasUpgraded, @TempDir Path snapshot)
      throws Exception {
    String topic = "seen-" + wasUpgraded;
    String setting = topic + ": snr >= 2";
    publishAsRelease4(topic, 1);
    if (wasUpgraded) {
      begin(setting).close();
    }
    broker.snapshot(snapshot);
    TestWriter old = begin(setting);
    publish(old, 2);
    old.copies.replaceAll((_, last) -> last.withFilter(last.filter(), last.filterFrom()));
    broker.restore(snapshot);

    try (TestWriter next = ofSurvey(new TestWriter(settings(setting)))) {
      next.copies = old.copies;
      next.selectedToday = without(22).and(without(32));
      next.begin().streamThrough(3);
    }
    assertHolds(topic, 12L, 13L, 22L, 23L, 33L);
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
    makeForSmallAlerts(topic, 2);
    try (TestWriter writer = begin(topic + ": snr >= 0")) {
      refuse(writer, topic, 10);
    }
    append(topic, inAnotherPartitionThan10());
    if (hasTombstone) {
      storeJson(topic, null);
    }
    for (int change = 1; change <= vainChanges; change++) {
      begin(topic + ": snr >= -" + change).close();
    }

    publish(begin(topic + ": snr >= 1"), 1);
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

    publish(begin("quiet: snr >= 0"), 3);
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

    try (TestWriter excused = beginFrom(setting, 3)) {
      excused.awaitAudit();
    }
    storeJson(topic, null);
    publish(begin(setting), 4);
    assertHolds(topic, 12L, 13L, 23L, 32L, 33L, 42L, 43L);
  }

  @ParameterizedTest
  @CsvSource({
    "R3_0,''",
    "R3_1,''",
    "R4_0,''",
    "R3_0,: snr >= 0",
    "R3_1,: snr >= 0",
    "R4_0,: snr >= 0"
  })
  void aLostStartHaltsTheTopicUntilKafkaFromSaysThatItBeganLater(Release release, String filter)
      throws Exception {
    String topic = "headless-" + release + filter.length();
    try (TestWriter old = beginFrom(topic + filter, 3)) {
      old.streamThrough(3);
      store(release, topic, old.position());
    }
    try (TestWriter next = begin(topic + filter)) {
      next.streamThrough(3);
      assertThatThrownBy(next::awaitAudit).hasMessageContaining("lacks alert " + alertOf(10));
    }
    try (TestWriter next = beginFrom(topic + filter, 2)) {
      assertThatThrownBy(next::awaitAudit).hasMessageContaining("lacks alert " + alertOf(20));
    }
    try (TestWriter excused = beginFrom(topic + filter, 3)) {
      excused.awaitAudit();
      excused.streamThrough(4);
    }
    assertHolds(topic, 30L, 31L, 32L, 33L, 40L, 41L, 42L, 43L);
  }

  @ParameterizedTest
  @EnumSource
  void repeatsAndExpiredRecordsAreNoHoleAndTheCheckIsNotMadeTwice(Release release)
      throws Exception {
    String topic = "sound-" + release;
    String setting = topic + ": snr >= 1";
    publish(begin(setting), 2);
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
    try (TestWriter excused = beginFrom(narrow, 4)) {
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
      first.selects = first.selects.and(without(22));
      first.streamThrough(3);
      if (isMixed) {
        storeAsOfMixedCluster(topic, first.position());
      }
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
    publish(begin("widened: snr >= 3"), 1);
    TestWriter wide = begin("widened: snr >= 2");
    TestWriter emptied = begin("emptied: snr >= 3");
    try (wide;
        emptied) {
      wide.streamThrough(2);
      emptied.streamThrough(2);
    }
    expire("emptied", 2);
    delete(Positions.TOPIC);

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

  /** Closes the writer afterwards. */
  private static void publish(TestWriter writer, long through) throws Exception {
    try (writer) {
      writer.streamThrough(through);
    }
  }

  /** As release 4.1 stored it beside a node of 4.0. */
  private static void storeAsOfMixedCluster(String topic, TopicPosition position) throws Exception {
    storeJson(
        topic,
        Positions.JSON.writeValueAsString(position.withEarlierThrough(position.digestAsOf())));
  }

  private static TestWriter beginBelieving(String setting) throws Exception {
    return ofSurvey(TestWriter.believing(settings(setting))).begin();
  }

  private static TestWriter beginFrom(String setting, long kafkaFrom) throws Exception {
    return ofSurvey(new TestWriter(settings(setting, kafkaFrom))).begin();
  }

  private static void assertFindsGap(TestWriter writer, boolean isExpected) throws Exception {
    if (isExpected) {
      assertThatThrownBy(() -> writer.streamThrough(4)).isInstanceOf(Tail.Gap.class);
    } else {
      writer.streamThrough(4);
      writer.awaitAudit();
    }
  }
}
