package skytile.publish.kafka;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.mapping;
import static java.util.stream.Collectors.toList;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.time.Duration;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.concurrent.Callable;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.function.LongUnaryOperator;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.config.TopicConfig;
import org.apache.kafka.common.errors.RecordTooLargeException;
import org.apache.kafka.common.serialization.ByteArraySerializer;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import skytile.exposure.HistoryDigest;
import skytile.exposure.Ids;
import skytile.world.Unavailable;

/** One publisher after another, on a broker whose first topics take no time over an hour off. */
class TakeOverTest {
  private static final String HOUR = String.valueOf(Duration.ofHours(1).toMillis());

  @TempDir private static Path dir;
  private static StaleBroker broker;

  @BeforeAll
  static void start() throws Exception {
    broker = new StaleBroker(dir, Map.of());
    Map<String, String> strict =
        Map.of(
            TopicConfig.MESSAGE_TIMESTAMP_AFTER_MAX_MS_CONFIG, HOUR,
            TopicConfig.MESSAGE_TIMESTAMP_BEFORE_MAX_MS_CONFIG, HOUR);
    List<NewTopic> topics =
        Stream.of(Positions.TOPIC, "stale", "off2", "off-2")
            .map(name -> new NewTopic(name, 1, (short) 1).configs(new HashMap<>(strict)))
            .toList();
    topics.getFirst().configs().put(TopicConfig.CLEANUP_POLICY_CONFIG, "compact");
    try (Admin admin = Admin.create(broker.access())) {
      admin.createTopics(topics).all().get();
      while (admin.listTopics().names().get().size() < topics.size()) {
        Thread.sleep(10);
      }
    }
  }

  @AfterEach
  void heal() {
    broker.setStale(false);
  }

  @AfterAll
  static void stop() throws Exception {
    broker.close();
  }

  @Test
  void itGoesOnFromTheLastCommitThoughABrokerTellsAnOldEnd() throws Exception {
    KafkaSettings settings = settings("stale");
    publishNext(settings, InstantSource.system());
    broker.setStale(true);
    publishNext(settings, InstantSource.system());
    broker.setStale(false);
    assertHasTwoExposuresOnce("stale");
  }

  @Test
  void aBrokerThatAlsoLacksTheRecordsIsNeverBelievedAndNothingRepeats() throws Exception {
    KafkaSettings settings = settings("believed");
    publishNext(settings, InstantSource.system());
    broker.setStale(true);
    broker.lackRecordsOf("believed");
    TestWriter misled = TestWriter.believing(settings);
    try (misled) {
      assertThatThrownBy(misled::begin).isInstanceOf(InDoubt.class);
    }
    broker.setStale(false);
    try (TestWriter next = misled.next().begin()) {
      next.publishNext();
    }
    assertHasTwoExposuresOnce("believed");
  }

  @ParameterizedTest
  @ValueSource(ints = {2, -2})
  void itPublishesThoughItsClockIsHoursOff(int hours) throws Exception {
    KafkaSettings settings = settings("off" + hours);
    InstantSource wrong = InstantSource.offset(InstantSource.system(), Duration.ofHours(hours));
    publishNext(settings, wrong);
    publishNext(settings, wrong);
    assertHasTwoExposuresOnce("off" + hours);
  }

  @Test
  void batchesAreSizedByTheTopicsOwnPartitionsAndNotByTheSetting() throws Exception {
    KafkaSettings made = TestWriter.settings(settings("wide").brokers(), "wide", 40);
    new TestWriter(made).begin().close();
    KafkaSettings later =
        new KafkaSettings(
            made.cluster(), made.brokers(), BatchSizes.PROPERTIES, made.topics(), 1, 1);
    new TestWriter(later).begin().close();
    // Each partition may hold two batches of the producer's buffer at once.
    assertThat(2 * 40 * BatchSizes.latest).isBetween(1, KafkaSettings.MAX_RECORD_BYTES);
  }

  @Test
  void aDisplacedPublisherSendsNoNewExposureAndStoresNoPosition() throws Exception {
    KafkaSettings settings = settings("fenced");
    try (TestWriter old = new TestWriter(settings).begin()) {
      old.publishNext();
      try (TestWriter successor = new TestWriter(settings).begin()) {
        assertThatThrownBy(old::publishNext).isInstanceOf(Positions.Displaced.class);
        assertThat(successor.position().completeThrough()).isEqualTo(1);
      }
    }
    assertThat(TopicReader.read(broker.access(), "fenced")).containsOnlyKeys(1L);
  }

  @Test
  void aDeposedLeaderDoesNotDisplaceItsSuccessor() throws Exception {
    KafkaSettings settings = settings("deposed");
    try (TestWriter successor = new TestWriter(settings).begin();
        TestWriter old = new TestWriter(settings)) {
      old.isDeposed = true;
      assertThatThrownBy(old::begin).isInstanceOf(Unavailable.class);
      successor.publishNext();
      successor.publishNext();
    }
    assertHasTwoExposuresOnce("deposed");
  }

  /** Both have read the positions before either stores one. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void ofTwoClustersThatTakeOverAtOnceOnlyOneWrites(boolean areRestored) throws Exception {
    String topic = "contended-" + areRestored;
    try (Topics topics = new Topics(settings(topic))) {
      topics.providePositions();
      topics.provide(List.of(topic));
    }
    if (areRestored) {
      new TestWriter(settings(topic)).begin().close();
    }
    CountDownLatch haveRead = new CountDownLatch(2);
    try (TestWriter one = new TestWriter(settings(topic));
        TestWriter other = new TestWriter(settings(topic));
        ExecutorService threads = Executors.newCachedThreadPool()) {
      List<Callable<TestWriter>> starts = new ArrayList<>();
      for (TestWriter writer : List.of(one, other)) {
        writer.history =
            id -> {
              haveRead.countDown();
              assertThatCode(haveRead::await).doesNotThrowAnyException();
              return Optional.of(new HistoryDigest(0, id));
            };
        starts.add(writer::begin);
      }
      List<Future<TestWriter>> begun = threads.invokeAll(starts);
      assertThat(begun)
          .map(Future::state)
          .containsExactlyInAnyOrder(Future.State.SUCCESS, Future.State.FAILED);
      TestWriter winner = begun.getFirst().state() == Future.State.SUCCESS ? one : other;
      winner.publishNext();
      winner.publishNext();
    }
    assertHasTwoExposuresOnce(topic);
  }

  @Test
  void aRestoredClusterTakesATopicThatHadNotBegun() throws Exception {
    try (TestWriter ancestor = new TestWriter(settings("unbegun"))) {
      ancestor.history = _ -> Optional.empty();
      assertThat(ancestor.begin().position().digest()).isNull();
    }
    publishNext(settings("unbegun"), InstantSource.system());
    assertThat(TopicReader.read(broker.access(), "unbegun")).containsOnlyKeys(1L);
  }

  @Test
  void aTopicOfATransactionalReleaseGoesOnWithNoGapAndGainsADigest() throws Exception {
    KafkaSettings settings = settings("older");
    String topicId;
    try (Topics topics = new Topics(settings)) {
      topicId = topics.provide(List.of("older")).values().iterator().next().topicId().toString();
    }
    String position =
        """
        {"cluster":"%s","topicId":"%s","partitions":1,"completeThrough":1,"lastAlert":0}\
        """
            .formatted(settings.cluster(), topicId);
    Map<String, Object> access = new HashMap<>(broker.access());
    access.put("transactional.id", "skytile-" + settings.cluster());
    try (var old =
        new KafkaProducer<>(access, new ByteArraySerializer(), new ByteArraySerializer())) {
      old.initTransactions();
      old.beginTransaction();
      old.send(olderAlert(1)).get();
      old.send(new ProducerRecord<>(Positions.TOPIC, bytes("older"), bytes(position))).get();
      old.commitTransaction();
      old.beginTransaction();
      old.send(olderAlert(2)).get();

      TestWriter stranger = new TestWriter(settings("older"));
      stranger.hasEveryAlert = false;
      assertThat(TestWriter.refusal(stranger)).contains("another cluster's");
      try (TestWriter upgraded = new TestWriter(settings).begin()) {
        upgraded.publishNext();
      }
      assertThatThrownBy(old::commitTransaction).isInstanceOf(KafkaException.class);
    }
    publishNext(settings("older"), InstantSource.system()); // as a restored cluster

    Map<Long, List<ByteBuffer>> all = TopicReader.read(broker.access(), "older");
    assertThat(all.get(2L)).as("with the aborted copy").hasSize(2);
    access.put("isolation.level", "read_committed");
    assertThat(TopicReader.read(access, "older"))
        .containsOnlyKeys(1L, 2L)
        .isEqualTo(TopicReader.firsts(all));
  }

  @Test
  void aRestoredClusterGoesOnOnceItHasTheSameExposuresAndDisplacesItsAncestor() throws Exception {
    try (TestWriter ancestor = new TestWriter(settings("restored")).begin()) {
      ancestor.publishNext();
      TestWriter behind = new TestWriter(settings("restored"));
      behind.history = id -> id < 1 ? Optional.of(new HistoryDigest(0, id)) : Optional.empty();
      assertThat(TestWriter.refusal(behind)).contains("exposure 1", "send the lost exposures");

      publishNext(settings("restored"), InstantSource.system());
      assertThatThrownBy(ancestor::publishNext).isInstanceOf(Positions.Displaced.class);
    }
    assertHasTwoExposuresOnce("restored");
  }

  @Test
  void anAncestorThatStillRunsDoesNotTakeItsTopicBack() throws Exception {
    KafkaSettings ancestor = settings("retaken");
    publishNext(ancestor, InstantSource.system());
    try (TestWriter restored = new TestWriter(settings("retaken")).begin();
        TestWriter again = new TestWriter(ancestor).begin()) {
      assertThat(again.writer.writes("retaken")).isFalse();
      restored.publishNext();
    }
    assertHasTwoExposuresOnce("retaken");
  }

  @Test
  void anotherHistoryIsRefusedEvenForAHalfSentExposureAndADeletedTopicBeginsAgain()
      throws Exception {
    KafkaSettings settings = settings("forked");
    try (TestWriter crashed = new TestWriter(settings).begin()) {
      crashed.publishNext();
      crashed.send(2, Ids.alertId(2, 0), TestWriter.SMALL);
    }
    for (KafkaSettings cluster : List.of(settings, settings("forked"))) {
      TestWriter forked = new TestWriter(cluster);
      forked.history = id -> Optional.of(new HistoryDigest(id < 2 ? 0 : 1, id));
      assertThat(TestWriter.refusal(forked)).contains("'forked'", "given up", "up to 2");
    }

    try (Admin admin = settings.admin()) {
      admin.deleteTopics(List.of("forked")).all().get();
      while (admin.listTopics().names().get().contains("forked")) {
        Thread.sleep(10);
      }
    }
    try (TestWriter again = new TestWriter(settings).begin()) {
      assertThat(again.position().completeThrough()).isZero();
    }
  }

  /** A broker takes any sequence from a producer that it has not met, so try the first row too. */
  @ParameterizedTest
  @ValueSource(ints = {0, 7})
  void nothingLandsInAPartitionAfterARefusedRecord(int refused) throws Exception {
    String topic = "hole" + refused;
    KafkaSettings settings = settings(topic);
    try (Admin admin = settings.admin()) {
      Map<String, String> limit = Map.of(TopicConfig.MAX_MESSAGE_BYTES_CONFIG, "1100000");
      admin.createTopics(List.of(new NewTopic(topic, 1, (short) 1).configs(limit))).all().get();
    }
    try (TestWriter writer = new TestWriter(settings).begin()) {
      assertThatThrownBy(
              () -> {
                for (int row = 0; row < 20; row++) {
                  writer.send(row, Ids.alertId(1, row), row == refused ? 2_000_000 : 600_000);
                }
                writer.complete(1);
              })
          .hasCauseInstanceOf(RecordTooLargeException.class);
    }
    try (TestWriter next = new TestWriter(settings).begin()) {
      assertThat(next.position().exposureId()).isZero();
    }
    assertThat(TopicReader.read(broker.access(), topic).keySet())
        .containsExactlyElementsOf(LongStream.range(0, refused).boxed().toList());
  }

  /** Writers crash, or live on beside their successors, at random points of a made-up stream. */
  @ParameterizedTest
  @ValueSource(longs = {1, 2})
  void crashesAndDeposedWritersLoseNothingAndKeepFirstOrder(long seed) throws Exception {
    Random random = new Random(seed);
    List<Long> stream =
        LongStream.range(0, 2000).mapToObj(i -> Ids.alertId(1 + i / 500, (int) i)).toList();
    LongUnaryOperator objectOf =
        alertId -> (alertId - Ids.alertId(Ids.exposureOf(alertId), 0)) % 500 / 10;
    KafkaSettings settings = TestWriter.settings(broker.address(), "random" + seed, 3);
    Map<TestWriter, Integer> next = new LinkedHashMap<>();
    int writers = 0;
    try {
      while (!next.containsValue(stream.size())) {
        if (next.isEmpty() || random.nextInt(300) == 0) {
          TestWriter successor = new TestWriter(settings).begin();
          writers++;
          next.put(successor, stream.indexOf(successor.position().lastAlert()) + 1);
        }
        TestWriter writer = List.copyOf(next.keySet()).get(random.nextInt(next.size()));
        long alertId = stream.get(next.merge(writer, 1, Integer::sum) - 1);
        boolean dies = random.nextInt(500) == 0;
        try {
          writer.send(objectOf.applyAsLong(alertId), alertId, 1000);
          if (random.nextInt(60) == 0 || alertId == stream.getLast()) {
            writer.checkpoint();
          }
        } catch (Unavailable displaced) {
          dies = true;
        }
        if (dies) {
          writer.close();
          next.remove(writer);
        }
      }
    } finally {
      next.keySet().forEach(TestWriter::close);
    }
    Map<Long, List<ByteBuffer>> all = TopicReader.read(broker.access(), "random" + seed);
    assertThat(writers).isGreaterThan(3);
    assertThat(TopicReader.firsts(all))
        .isEqualTo(
            stream.stream()
                .collect(
                    groupingBy(
                        objectOf::applyAsLong,
                        mapping(
                            id ->
                                ByteBuffer.wrap(
                                    TestWriter.value(objectOf.applyAsLong(id), id, 1000), 5, 995),
                            toList()))));
  }

  @Test
  void aCrashRepeatsNothingThatThePartitionsHold() throws Exception {
    KafkaSettings settings = TestWriter.settings(broker.address(), "crashed", 3);
    try (TestWriter crashed = new TestWriter(settings).begin()) {
      sendRows(crashed, 0, 10);
      crashed.checkpoint();
      sendRows(crashed, 10, 20);
      while (TopicReader.read(broker.access(), "crashed").size() < 20) {
        Thread.sleep(10);
      }
    }
    try (TestWriter next = new TestWriter(settings).begin()) {
      assertThat(next.position().lastAlert()).isEqualTo(Ids.alertId(1, 9));
      sendRows(next, 10, 30);
      next.complete(1);
    }
    assertThat(TopicReader.read(broker.access(), "crashed"))
        .hasSize(30)
        .allSatisfy((_, copies) -> assertThat(copies).hasSize(1));
  }

  @Test
  void aFilterThatChangesAfterACrashIsNotTakenForAGap() throws Exception {
    KafkaSettings narrow = settings("widened");
    try (TestWriter crashed = new TestWriter(narrow).begin()) {
      sendRows(crashed, 1, 2);
      while (TopicReader.read(broker.access(), "widened").isEmpty()) {
        Thread.sleep(10);
      }
    }
    List<Topic> topics = List.of(Topic.parse("widened: snr > 1"));
    try (TestWriter wide =
        new TestWriter(
                new KafkaSettings(narrow.cluster(), narrow.brokers(), Map.of(), topics, 1, 1))
            .begin()) {
      wide.selects = (condition, alertId) -> !condition.isEmpty() || alertId != Ids.alertId(1, 0);
      sendRows(wide, 0, 3);
      wide.complete(1);
      assertThat(wide.position().filter()).isEqualTo(topics.getFirst().filterId());
    }
    assertThat(TopicReader.read(broker.access(), "widened")).containsOnlyKeys(1L, 2L);
  }

  /** It must be fenced under its spare id too, and its open transaction must hold nobody up. */
  @Test
  void aPublisherOfRelease3IsStoppedUnderAnyOfItsIds() throws Exception {
    KafkaSettings ancestor = settings("spare");
    try (TestWriter first = new TestWriter(ancestor).begin();
        OlderPublisher old = new OlderPublisher(ancestor, "-1")) {
      first.publishNext();
      old.store("spare", first.position());
      old.leaveOpen();
      publishNext(settings("spare"), InstantSource.system());
      assertThatThrownBy(old::commit).isInstanceOf(KafkaException.class);
    }
    assertHasTwoExposuresOnce("spare");
  }

  @Test
  void aPublisherGivesWayToOneOfRelease3AndLaterGoesOnFromItsPosition() throws Exception {
    KafkaSettings settings = settings("mixed");
    try (TestWriter first = new TestWriter(settings).begin();
        OlderPublisher old = new OlderPublisher(settings, "")) {
      first.publishNext();
      old.store("mixed", first.position());
      assertThatThrownBy(first::publishNext).isInstanceOf(Positions.Displaced.class);
      try (TestWriter next = first.next().begin()) {
        next.publishNext();
      }
    }
    assertHasTwoExposuresOnce("mixed");
  }

  @Test
  void aDeposedPublisherOfRelease3ThatWritesOnLeavesNoGap() throws Exception {
    KafkaSettings settings = settings("overlap");
    try (TestWriter first = new TestWriter(settings).begin();
        OlderPublisher old = new OlderPublisher(settings, "");
        var itsAlerts = settings.positionProducer()) {
      first.publishNext();
      old.store("overlap", first.position());
      itsAlerts.send(row("overlap", 2, 0)).get();
      TestWriter next = new TestWriter(settings).begin();
      try (next) {
        itsAlerts.send(row("overlap", 2, 1)).get();
      }
      try (TestWriter last = next.next().begin()) {
        for (int row = 0; row < 3; row++) {
          last.send(10 + row, Ids.alertId(2, row), TestWriter.SMALL);
        }
        last.complete(2);
      }
    }
    assertThat(TopicReader.read(broker.access(), "overlap"))
        .containsOnlyKeys(1L, 10L, 11L, 12L)
        .allSatisfy((_, copies) -> assertThat(copies).hasSize(1));
  }

  private static ProducerRecord<byte[], byte[]> row(String topic, long exposureId, int row) {
    byte[] value = TestWriter.value(10 + row, Ids.alertId(exposureId, row), TestWriter.SMALL);
    return new ProducerRecord<>(topic, TestWriter.key(10 + row), value);
  }

  private static void sendRows(TestWriter writer, int from, int to) throws Exception {
    for (int row = from; row < to; row++) {
      writer.send(row, Ids.alertId(1, row), TestWriter.SMALL);
    }
  }

  private static ProducerRecord<byte[], byte[]> olderAlert(long exposureId) {
    byte[] value = TestWriter.value(exposureId, Ids.alertId(exposureId, 0), TestWriter.SMALL);
    return new ProducerRecord<>("older", TestWriter.key(exposureId), value);
  }

  private static byte[] bytes(String text) {
    return text.getBytes(UTF_8);
  }

  private static void assertHasTwoExposuresOnce(String topic) {
    assertThat(TopicReader.read(broker.access(), topic))
        .containsOnlyKeys(1L, 2L)
        .allSatisfy((_, copies) -> assertThat(copies).hasSize(1));
  }

  private static void publishNext(KafkaSettings settings, InstantSource clock) throws Exception {
    try (TestWriter writer = new TestWriter(settings, clock).begin()) {
      writer.publishNext();
    }
  }

  private static KafkaSettings settings(String topic) {
    return TestWriter.settings(broker.address(), topic, 1);
  }
}
