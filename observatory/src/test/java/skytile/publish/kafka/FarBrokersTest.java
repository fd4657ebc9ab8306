package skytile.publish.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.time.Duration;
import java.time.InstantSource;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import skytile.exposure.Ids;
import skytile.world.KnownBug;

/** Each fetch of a take-over is a round trip that new alerts wait for. */
@Timeout(120)
class FarBrokersTest extends FourAlertSurvey {
  private static final int TOPICS = 16;
  private static final int PARTITIONS = 2;

  /** What a leader that lasts 6 s has time for, with brokers 150 ms away. */
  private static final int ROUND_TRIPS_OF_A_SHORT_LEAD = 40;

  enum Predecessor {
    STOPPED,
    KILLED,
    OF_RELEASE_4,
    WITH_A_REFUSED_TOPIC
  }

  @ParameterizedTest
  @EnumSource
  void aTakeOverNeedsFewerFetchesThanItHasTopics(Predecessor last) throws Exception {
    List<Topic> topics =
        IntStream.range(0, TOPICS).mapToObj(i -> Topic.unfiltered(last + "-" + i)).toList();
    var settings = new KafkaSettings(CLUSTER, broker.address(), Map.of(), topics, PARTITIONS, 1);
    try (TestWriter first = new TestWriter(settings).begin();
        var unchecked = settings.positionProducer()) {
      first.lastDecided = 2;
      publish(first, topics, 1);
      for (Topic topic : topics) {
        if (last == Predecessor.KILLED) {
          for (var alert : alerts(topic, 2)) {
            unchecked.send(new ProducerRecord<>(topic.name(), alert.key(), alert.value())).get();
          }
        } else if (last == Predecessor.OF_RELEASE_4) {
          storeAsRelease4(topic.name(), first.writer.position(topic.name()));
        }
      }
    }
    List<Topic> sound = topics.subList(1, TOPICS);
    if (last == Predecessor.WITH_A_REFUSED_TOPIC) {
      TopicConfigs.setPolicy(admin, topics.getFirst().name(), "compact");
    }

    int before = broker.fetchesOfAlerts();
    try (TestWriter next = new TestWriter(settings).begin()) {
      publish(next, sound, 2);
      assertThat(sound)
          .flatMap(topic -> next.writer.position(topic.name()).ends())
          .allMatch(end -> end.offset() == 2);
    }
    assertThat(broker.fetchesOfAlerts() - before).isBetween(1, sound.size() - 1);
  }

  /** Most of them wait for the one before. A slow machine can only add some. */
  @Test
  @KnownBug(value = "kafka-far-take-over-outlasts-leaders", fails = "requests of a new leader")
  void aShortLivedLeaderPublishesAnExposure() throws Exception {
    List<Topic> topics = List.of(Topic.unfiltered("brief-0"), Topic.unfiltered("brief-1"));
    var settings = new KafkaSettings(CLUSTER, broker.address(), Map.of(), topics, PARTITIONS, 1);
    try (TestWriter first = new TestWriter(settings).begin()) {
      publish(first, topics, 1);
    }

    int before = broker.requests();
    try (TestWriter next = new TestWriter(settings).begin()) {
      publish(next, topics, 2);
      assertThat(next.position().completeThrough()).isEqualTo(2);
      assertThat(broker.requests() - before)
          .as("requests of a new leader")
          .isLessThanOrEqualTo(ROUND_TRIPS_OF_A_SHORT_LEAD);
    }
  }

  /** A stock broker's buffer lets a connection carry about 100 KB in each round trip. */
  @Test
  @KnownBug(value = "kafka-far-take-over-outlasts-leaders", fails = "time for a large exposure")
  void aShortLivedLeaderPublishesALargeExposure() throws Exception {
    try (TestWriter writer =
        new TestWriter(TestWriter.settings(broker.address(), "bulky", 3)).begin()) {
      broker.setNanosPerByte(Duration.ofMillis(150).toNanos() / 100_000);
      long began = System.nanoTime();
      for (int row = 0; row < 5000; row++) {
        writer.send(row + 1, Ids.alertId(1, row), 1000);
      }
      writer.complete(1);
      assertThat(Duration.ofNanos(System.nanoTime() - began))
          .as("time for a large exposure")
          .isLessThan(Duration.ofSeconds(6));
    } finally {
      broker.setNanosPerByte(0);
    }
  }

  /** The next try waits for that. A slow machine can only make it longer. */
  @Test
  @KnownBug(value = "kafka-silent-broker-outlasts-take-over", fails = "time to end a try")
  void aTryThatMeetsASilentBrokerEndsAtOnce() throws Exception {
    try (ServerSocket silent = new ServerSocket(0, 0, InetAddress.getLoopbackAddress())) {
      var settings = TestWriter.settings("127.0.0.1:" + silent.getLocalPort(), "unheard", 1);
      Positions positions =
          new Positions(settings, new BrokerTime(InstantSource.system()), () -> {}, (_, _) -> {});
      try (Socket _ = silent.accept()) {
        long began = System.nanoTime();
        positions.close();
        assertThat(Duration.ofNanos(System.nanoTime() - began))
            .as("time to end a try")
            .isLessThan(Duration.ofMillis(500));
      }
    }
  }

  /** Each of its first five clients has a connection to find the brokers, and one to use. */
  @Test
  void theOtherClientsConnectWhileThePositionsAreRead() throws Exception {
    begin("early").close();
    int before = broker.connections();
    try (TestWriter next = new TestWriter(settings("early"));
        ExecutorService leader = Executors.newSingleThreadExecutor()) {
      broker.holdFetches(true);
      Future<TestWriter> begun = leader.submit(next::begin);
      while (broker.connections() - before < 10 && !begun.isDone()) {
        Thread.sleep(10);
      }
      broker.holdFetches(false);
      assertThat(begun.get().writer.writes("early")).isTrue();
    }
  }

  @Test
  void aTailIsReadBackOnce() throws Exception {
    int alertBytes = 200_000;
    try (TestWriter first = begin("tailed")) {
      send(first, 10);
    }
    for (long id : List.of(11L, 12L, 13L)) {
      byte[] value = TestWriter.value(id, alertOf(id), alertBytes);
      produce(new ProducerRecord<>("tailed", TestWriter.key(id), value));
    }

    long before = broker.answeredBytes();
    try (TestWriter next = begin("tailed")) {
      for (long id : List.of(11L, 12L, 13L)) {
        next.send(id, alertOf(id), alertBytes);
      }
      next.complete(1);
    }
    assertThat(broker.answeredBytes() - before).isBetween(3L * alertBytes, 5L * alertBytes);
    assertHolds("tailed", 10L, 11L, 12L, 13L);
  }

  @Test
  void whatIsReadForManyPartitionsFitsInOneBudget() throws Exception {
    try (TestWriter writer = begin("many")) {
      writer.streamThrough(2);
    }
    TopicPartition partition = new TopicPartition("many", 0);
    try (AlertReader reader = new AlertReader(settings("many"), () -> {})) {
      reader.shareAmong(AlertReader.MAX_HELD / 2);
      assertThat(reader.alerts(partition, 3, 8)).map(HeldAlert::objectId).containsExactly(13L, 20L);
    }
  }

  private static void publish(TestWriter by, List<Topic> topics, long exposureId) throws Exception {
    for (Topic topic : topics) {
      for (var alert : alerts(topic, exposureId)) {
        by.writer.add(alert);
      }
      by.writer.add(new TopicSubscriber.Completed(topic.name(), exposureId));
    }
    by.checkpoint();
  }

  /** One for each partition. */
  private static List<TopicSubscriber.Alert> alerts(Topic topic, long exposureId) {
    Set<Integer> used = new HashSet<>();
    return LongStream.iterate(1, id -> id + 1)
        .filter(id -> used.add(AlertProducer.partitionOf(id, PARTITIONS)))
        .limit(PARTITIONS)
        .mapToObj(
            id -> {
              long alertId = Ids.alertId(exposureId, (int) id);
              byte[] value = TestWriter.value(id, alertId, TestWriter.SMALL);
              return new TopicSubscriber.Alert(topic.name(), alertId, TestWriter.key(id), value);
            })
        .toList();
  }
}
