package skytile.serve.kafka;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.math.BigDecimal;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.clients.consumer.OffsetOutOfRangeException;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.TopicAuthorizationException;
import org.apache.kafka.common.serialization.StringSerializer;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import skytile.publish.offsets.TopicOrigin;
import skytile.publish.topic.TopicDefinition;
import skytile.publish.topic.ValueFormat;
import skytile.world.Await;
import skytile.world.KnownBug;

/** Stock consumers read a made-up survey from three fronts, through forks and lost nodes. */
class KafkaConsumersTest {
  private static final List<TopicPartition> ALL = TestFronts.partitionsOf(TopicDefinition.ALERTS);
  private static final int PARTS = ALL.size();

  /** So that a reset would fail the test, and not quietly read on. */
  private static final Map<String, Object> NO_RESET =
      Map.of("auto.offset.reset", "none", "fetch.max.wait.ms", 100);

  private final MadeUpSurvey survey = new MadeUpSurvey();
  private final TestFronts fronts = new TestFronts(3, survey, survey, TestFronts::usualLimits);

  @AfterEach
  void close() throws InterruptedException {
    fronts.close();
    Await.until("every stream to be closed", () -> survey.openPulls() == 0);
  }

  @Test
  void offsetsAreDenseAndEachPartitionNeedsOneStreamHoweverSmallTheFetches() throws Exception {
    expose(20);
    IntStream.range(0, 1000).forEach(_ -> survey.expose(0, 0));
    try (var consumer = fronts.consumer(Map.of("fetch.max.bytes", 700, "fetch.max.wait.ms", 5))) {
      consumer.assign(ALL);
      ConsumedRecords got = new ConsumedRecords().readToEnd(consumer);
      expose(3);
      got.readToEnd(consumer);

      for (int part = 0; part < PARTS; part++) {
        List<ByteBuffer> expected = survey.values(part, PARTS, 1);
        assertThat(got.values(part)).isNotEmpty().isEqualTo(expected);
        assertThat(got.of(part).stream().map(ConsumerRecord::offset))
            .isEqualTo(LongStream.range(0, expected.size()).boxed().toList());
      }
      assertThat(survey.alertPulls()).isEqualTo(PARTS);
    }
  }

  @Test
  void aSeekByOffsetOrByTimeFindsItsAlert() throws Exception {
    expose(10);
    TopicPartition third = ALL.get(3);
    List<ByteBuffer> all = survey.values(3, PARTS, 1);
    try (var consumer = fronts.consumer(NO_RESET)) {
      consumer.assign(List.of(third));
      for (int offset : List.of(17, 2, all.size() - 1)) {
        consumer.seek(third, offset);
        assertThat(new ConsumedRecords().readToEnd(consumer).values(3))
            .isEqualTo(all.subList(offset, all.size()));
      }

      var found = consumer.offsetsForTimes(Map.of(third, MadeUpSurvey.millisOf(6) + 1)).get(third);
      consumer.seek(third, found.offset());
      ConsumedRecords got = new ConsumedRecords().readToEnd(consumer);
      assertThat(got.values(3)).isEqualTo(survey.values(3, PARTS, 7));
      assertThat(List.of(found.timestamp(), got.of(3).getFirst().timestamp()))
          .containsOnly(MadeUpSurvey.millisOf(7));
      assertThat(consumer.offsetsForTimes(Map.of(third, MadeUpSurvey.millisOf(11))).get(third))
          .isNull();
    }
  }

  @Test
  void aLiveConsumerGetsAllOfAHistoryThatWasLostTwice() throws Exception {
    expose(8);
    try (var consumer = fronts.consumer(NO_RESET)) {
      consumer.assign(ALL);
      consumer.seekToBeginning(ALL);
      new ConsumedRecords().readToEnd(consumer);

      for (int kept : List.of(5, 3)) {
        long timeline = survey.forkAfter(kept);
        // With nothing after the fork, only the marker can bring the lag to 0.
        assertThat(new ConsumedRecords().readToEnd(consumer).of(0)).isEmpty();
        expose(2);
        ConsumedRecords got = new ConsumedRecords().readToEnd(consumer);
        for (int part = 0; part < PARTS; part++) {
          assertThat(got.values(part)).isEqualTo(survey.values(part, PARTS, kept + 1));
        }
        byte[] named = got.of(0).getFirst().headers().lastHeader("skytile-timeline").value();
        assertThat(new String(named, US_ASCII)).isEqualTo(HexFormat.of().toHexDigits(timeline));
      }
    }
  }

  @Test
  void librdkafkaResumesALostOffsetAtTheForkAndFindsTheEnd() throws Exception {
    expose(8);
    long lost = survey.values(2, PARTS, 1).size() - 1L;
    survey.forkAfter(4);
    String[] resume = {"-C", "-t", "alerts", "-p", "2", "-o", String.valueOf(lost)};
    assertThat(Kcat.toEnd(fronts.addresses(), resume)).isEmpty();

    expose(6);
    assertThat(Kcat.values(Kcat.toEnd(fronts.addresses(), resume), 2))
        .isEqualTo(survey.values(2, PARTS, 5));
    List<Kcat.Read> whole = Kcat.toEnd(fronts.addresses(), "-C", "-t", "alerts");
    for (int part = 0; part < PARTS; part++) {
      assertThat(Kcat.values(whole, part)).isEqualTo(survey.values(part, PARTS, 1));
    }
  }

  @Test
  void anOffsetOfAnEarlierTopicResumesAtTheStartOfTheOneThatIsMadeAgain() throws Exception {
    expose(6);
    fronts.serve(madeAt(1_800_000_000_000L, 1));
    TopicPartition only = new TopicPartition("own", 0);
    long stoppedAt;
    try (var consumer = fronts.consumer(Map.of())) {
      consumer.assign(List.of(only));
      new ConsumedRecords().readToEnd(consumer);
      stoppedAt = consumer.position(only);
    }

    fronts.serve(madeAt(1_800_000_001_000L, 3));
    try (var consumer = fronts.consumer(NO_RESET)) {
      consumer.assign(List.of(only));
      consumer.seek(only, stoppedAt);
      assertThat(new ConsumedRecords().readToEnd(consumer).values(0))
          .isEqualTo(survey.values(0, 1, 3));
    }
  }

  @Test
  void aConsumerThatIsAheadOfTheNodeWaits() throws Exception {
    expose(1);
    int ahead = survey.values(0, PARTS, 1).size() + 3;
    int behind = ALL.size() - 2; // its partition has the same leader, so they share their fetches
    survey.othersHaveServed(5);
    try (var consumer = fronts.consumer(NO_RESET)) {
      consumer.assign(List.of(ALL.getFirst(), ALL.get(behind)));
      consumer.seek(ALL.getFirst(), ahead);
      consumer.seek(ALL.get(behind), 0);
      ConsumedRecords got = new ConsumedRecords().readAtLeast(1, consumer);
      expose(4);
      List<ByteBuffer> all = survey.values(0, PARTS, 1);
      assertThat(got.readToEnd(consumer).values(0)).isEqualTo(all.subList(ahead, all.size()));
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"latest", "earliest"})
  void aConsumerWhoseOffsetWasNeverGivenOutSkipsNothing(String reset) throws Exception {
    expose(3);
    List<ByteBuffer> all = survey.values(0, PARTS, 1);
    try (var consumer = fronts.consumer(Map.of("auto.offset.reset", reset))) {
      consumer.assign(List.of(ALL.getFirst()));
      consumer.seek(ALL.getFirst(), all.size() + 1L);
      var got = new ConsumedRecords().readAtLeast(all.size(), consumer).readToEnd(consumer);
      assertThat(got.values(0)).isEqualTo(all);
    }
    String[] resume = {
      "-C", "-t", "alerts", "-p", "0", "-o", "999", "-X", "auto.offset.reset=" + reset
    };
    assertThat(Kcat.values(Kcat.toEnd(fronts.addresses(), resume), 0)).isEqualTo(all);
  }

  @Test
  void aConsumerThatResetsNothingIsToldOfAnOffsetThatWasNeverGivenOut() {
    expose(1);
    try (var consumer = fronts.consumer(NO_RESET)) {
      consumer.assign(List.of(ALL.getFirst()));
      consumer.seek(ALL.getFirst(), 999);
      assertThatThrownBy(() -> new ConsumedRecords().readAtLeast(1, consumer))
          .isInstanceOf(OffsetOutOfRangeException.class);
    }
  }

  /** JavaScript's clients commit {@code Number(offset) + 1}, as it is or in its shortest digits. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aGroupThatRoundsTheHighOffsetsOfReleaseFiveSkipsNothing(boolean asText) throws Exception {
    fronts.serve(madeAt(1_800_000_000_000L, 1));
    TopicPartition only = new TopicPartition("own", 0);
    Set<ByteBuffer> all = new HashSet<>();
    for (int restarts = 0; restarts < 8; restarts++) {
      survey.expose(29, 20);
      try (var consumer = fronts.consumer(Map.of("group.id", "g", "enable.auto.commit", false))) {
        consumer.assign(List.of(only));
        ConsumedRecords got = new ConsumedRecords().readToEnd(consumer);
        all.addAll(got.values(0));
        double next = (double) got.of(0).getLast().offset() + 1;
        long rounded = asText ? BigDecimal.valueOf(next).longValue() : (long) next;
        consumer.commitSync(Map.of(only, new OffsetAndMetadata(rounded)));
      }
    }
    assertThat(all).hasSameElementsAs(survey.values(0, 1, 1));
  }

  @Test
  void aJobThatReadsSixteenHighOffsetsInEachRunGetsOn() throws Exception {
    fronts.serve(madeAt(1_800_000_000_000L, 1));
    survey.expose(200, 20);
    Map<String, Object> settings =
        Map.of("group.id", "g", "auto.offset.reset", "earliest", "max.poll.records", 1);
    Set<ByteBuffer> all = new HashSet<>();
    for (int runs = 0; runs < 4; runs++) {
      try (var consumer = fronts.consumer(settings)) {
        consumer.subscribe(List.of("own"));
        ConsumedRecords got = new ConsumedRecords();
        Await.until(
            "16 alerts",
            () -> {
              while (got.of(0).size() < 16 && got.poll(consumer) > 0) {}
              return got.of(0).size() == 16;
            });
        all.addAll(got.values(0));
      }
    }
    assertThat(all).containsAll(survey.values(0, 1, 1).subList(0, 49));
  }

  @Test
  @KnownBug(value = "javascript-client-commits-past-the-end", fails = "alerts after it has resumed")
  void aProgramThatKeepsAHighOffsetAsADoubleSkipsNothing() throws Exception {
    fronts.serve(madeAt(1_800_000_000_000L, 1));
    TopicPartition only = new TopicPartition("own", 0);
    survey.expose(29, 20);
    double kept;
    try (var consumer = fronts.consumer(Map.of())) {
      consumer.assign(List.of(only));
      kept = (double) new ConsumedRecords().readToEnd(consumer).of(0).getLast().offset() + 1;
    }
    survey.expose(29, 20);
    try (var consumer = fronts.consumer(Map.of())) {
      consumer.assign(List.of(only));
      consumer.seek(only, (long) kept);
      assertThat(new ConsumedRecords().readToEnd(consumer).values(0))
          .as("alerts after it has resumed")
          .containsAll(survey.values(0, 1, 2));
    }
  }

  /**
   * That client is librdkafka under another name. It ends at a double, and so fetches there too.
   */
  @ParameterizedTest
  @CsvSource({"latest, 32, 16", "earliest, 32, 16", "latest, 30, 16", "earliest, 33, 33"})
  void javaScriptsClientGetsAllThatTheOffsetOfItsSeekCanHaveMeant(String policy, int rank, int from)
      throws Exception {
    fronts.serve(madeAt(1_800_000_000_000L, 1));
    survey.expose(96, 20);
    long start =
        fronts
            .front(0)
            .require("own", 0)
            .offsetsThrough(1, System.nanoTime() + Duration.ofMinutes(1).toNanos())
            .start();

    List<Kcat.Read> got =
        Kcat.toEnd(
            fronts.addresses(),
            "-C",
            "-town",
            "-o" + (start + rank),
            "-Xauto.offset.reset=" + policy,
            "-Xclient.software.name=confluent-kafka-javascript",
            "-Xclient.software.version=1");

    assertThat(Kcat.values(got, 0)).isEqualTo(survey.values(0, 1, 1).subList(from, 96));
  }

  @Test
  void anExactProgramThatResetsNothingResumesAtEveryHighOffset() throws Exception {
    fronts.serve(madeAt(1_800_000_000_000L, 1));
    TopicPartition only = new TopicPartition("own", 0);
    survey.expose(70, 20);
    List<Integer> stopped = new ArrayList<>();
    for (int rank = 0; rank < 70; rank++) {
      try (var consumer =
          fronts.consumer(Map.of("auto.offset.reset", "none", "fetch.max.wait.ms", 1))) {
        consumer.assign(List.of(only));
        long offset = consumer.beginningOffsets(List.of(only)).get(only) + rank;
        consumer.seek(only, offset);
        assertThat(new ConsumedRecords().readAtLeast(1, consumer).of(0).getFirst().offset())
            .isEqualTo(offset);
      } catch (OffsetOutOfRangeException refused) {
        stopped.add(rank);
      }
    }
    assertThat(stopped).as("the ranks at which it stops").isEmpty();
  }

  @Test
  void aTopicFromATimeThatIsYetToComeBeginsWithTheExposureThatReachesIt() throws Exception {
    var origin = madeAt(1_800_000_000_000L, 1).origin().notBefore(MadeUpSurvey.millisOf(4));
    fronts.serve(new TopicDefinition("own", 1, origin, Optional.empty(), true, ValueFormat.AVRO));
    expose(6);
    try (var consumer = fronts.consumer(Map.of())) {
      consumer.assign(List.of(new TopicPartition("own", 0)));
      assertThat(new ConsumedRecords().readToEnd(consumer).values(0))
          .isEqualTo(survey.values(0, 1, 4));
    }
  }

  @Test
  void theLossOfANodeNeitherLosesNorRepeatsAnAlert() throws Exception {
    expose(30);
    try (var consumer = fronts.consumer(Map.of("fetch.max.bytes", 5000, "max.poll.records", 9))) {
      consumer.assign(ALL);
      assertThat(consumer.partitionsFor("alerts").stream().map(it -> it.leader().id()).distinct())
          .hasSize(3);
      ConsumedRecords got = new ConsumedRecords().readAtLeast(50, consumer);
      fronts.kill(1);
      expose(5);
      got.readToEnd(consumer);
      for (int part = 0; part < PARTS; part++) {
        assertThat(got.values(part)).isEqualTo(survey.values(part, PARTS, 1));
      }
    }
  }

  @Test
  void aProducerIsRefusedAndMakesNoTopic() {
    Map<String, Object> settings =
        Map.of("bootstrap.servers", fronts.addresses(), "enable.idempotence", false);
    try (var producer =
            new KafkaProducer<>(settings, new StringSerializer(), new StringSerializer());
        var consumer = fronts.consumer(Map.of())) {
      assertThatThrownBy(producer.send(new ProducerRecord<>("alerts", "forged"))::get)
          .hasCauseInstanceOf(TopicAuthorizationException.class);
      assertThat(consumer.partitionsFor("other")).isEmpty();
      assertThat(consumer.listTopics()).containsOnlyKeys("alerts");
    }
  }

  private static TopicDefinition madeAt(long millis, long from) {
    var origin = new TopicOrigin(from, millis, OptionalLong.empty());
    return new TopicDefinition("own", 1, origin, Optional.empty(), true, ValueFormat.AVRO);
  }

  private void expose(int exposures) {
    IntStream.range(0, exposures).forEach(_ -> survey.expose(60, 200));
  }
}
