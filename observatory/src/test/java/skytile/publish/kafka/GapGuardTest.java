package skytile.publish.kafka;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import java.util.Map;
import org.apache.commons.lang3.function.FailableRunnable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import skytile.exposure.Ids;
import skytile.world.KnownBug;

/** Mostly the producer alone, with no watch that might see the loss first. */
@Timeout(120)
class GapGuardTest extends OneBroker {
  /** What the batch after the lost one is. */
  enum Batch {
    ON_ITS_WAY,
    SENT_LATER,
    /** A broker takes any sequence from a producer that it does not know. */
    A_PRODUCERS_FIRST
  }

  @ParameterizedTest
  @EnumSource
  void aBatchLandsOnlyOnceThePartitionHasAllBeforeIt(Batch third) throws Exception {
    String topic = third.name();
    provide(topic);
    try (AlertProducer first = producer(topic, 0);
        AlertProducer fresh = producer(topic, 2)) {
      send(first, topic, 1).flush();
      long synced = broker.size(topic);
      send(first, topic, 2).flush();
      AlertProducer late = third == Batch.A_PRODUCERS_FIRST ? fresh : first;
      if (third == Batch.ON_ITS_WAY) {
        holdAtTheRelay(() -> send(late, topic, 3));
      }
      broker.restartWith(topic, synced);
      broker.holdWrites(false);
      if (third != Batch.ON_ITS_WAY) {
        send(late, topic, 3);
      }
      int fetches = broker.fetches();
      while (broker.fetches() < fetches + 2 && broker.size(topic) == synced) {
        Thread.sleep(10);
      }
      assertThat(TopicReader.read(broker.access(), topic)).containsOnlyKeys(1L);

      try (AlertProducer mender = producer(topic, 1)) {
        send(mender, topic, 2).flush();
      }
      late.flush();
    }
    assertThat(TopicReader.read(broker.access(), topic))
        .containsOnlyKeys(1L, 2L, 3L)
        .allSatisfy((_, copies) -> assertThat(copies).hasSize(1));
  }

  @Test
  @KnownBug(value = "kafka-halts-for-an-operator", fails = "alerts after the gap")
  void norDoesOneThatAProxyCarriesThroughTheRestart() throws Exception {
    provide("proxied");
    try (AlertProducer producer = producer("proxied", 0)) {
      send(producer, "proxied", 1).flush();
      holdAtTheRelay(() -> send(producer, "proxied", 2));
      broker.restartWith("proxied", 0);
      broker.holdWrites(false);
      assertThat(TopicReader.read(broker.access(), "proxied")).isEmpty();
      broker.repeatLastWrite();
    }
    assertThat(TopicReader.read(broker.access(), "proxied")).as("alerts after the gap").isEmpty();
  }

  /**
   * The guard's fetch then lies before the partition's start, and fails as one past its end does.
   */
  @Test
  void aBatchThatExpiresBeforeItIsAcknowledgedEndsTheWriter() throws Exception {
    TestWriter first = new TestWriter(settings("brief")).begin();
    try (first) {
      first.publishNext();
      first.send(2, Ids.alertId(2, 0), TestWriter.SMALL);
      first.checkpoint();
      holdAtTheRelay(() -> first.send(3, Ids.alertId(2, 1), TestWriter.SMALL));
      broker.repeatLastWrite();
      FourAlertSurvey.expire("brief", 3);
      broker.restart();
      broker.holdWrites(false);
      assertThatThrownBy(first::checkpoint).isInstanceOf(InDoubt.class);
    }
    try (TestWriter next = first.next().begin()) {
      next.complete(2);
      next.publishNext();
    }
    assertThat(TopicReader.read(broker.access(), "brief")).containsOnlyKeys(3L);
  }

  private static void provide(String topic) throws Exception {
    try (Topics topics = new Topics(settings(topic))) {
      topics.provide(List.of(topic));
    }
  }

  private static void holdAtTheRelay(FailableRunnable<Exception> write) throws Exception {
    int writes = broker.writes();
    broker.holdWrites(true);
    write.run();
    while (broker.writes() == writes) {
      Thread.sleep(10);
    }
  }

  private static AlertProducer producer(String topic, long knownEnd) {
    KnownEnds ends = new KnownEnds();
    ends.begin(topic, PartitionEnd.at(List.of(knownEnd)), List.of(knownEnd));
    return new AlertProducer(
        settings(topic).alertProducer(1, ends, () -> {}), ends, () -> {}, _ -> {});
  }

  private static AlertProducer send(AlertProducer producer, String topic, long id)
      throws InterruptedException {
    long alertId = Ids.alertId(id, 0);
    byte[] value = TestWriter.value(id, alertId, TestWriter.SMALL);
    producer.send(
        new TopicSubscriber.Alert(topic, alertId, TestWriter.key(id), value),
        0,
        System.currentTimeMillis());
    return producer;
  }

  private static KafkaSettings settings(String topic) {
    KafkaSettings usual = TestWriter.settings(broker.address(), topic, 1);
    Map<String, String> patient = Map.of("max.block.ms", "100000");
    return new KafkaSettings(usual.cluster(), usual.brokers(), patient, usual.topics(), 1, 1);
  }
}
