package skytile.publish.kafka;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import java.util.Map;
import java.util.UUID;
import org.apache.kafka.clients.producer.MockProducer;
import org.apache.kafka.common.serialization.ByteArraySerializer;
import org.junit.jupiter.api.Test;
import skytile.world.Unavailable;

/** The partition is empty, whatever the writer believes of it. */
class AlertProducerTest {
  private static final String TOPIC = "alerts";

  private final MockProducer<byte[], byte[]> brokers =
      new MockProducer<>(false, null, new ByteArraySerializer(), new ByteArraySerializer());
  private final KnownEnds ends = new KnownEnds();
  private final AlertProducer producer = new AlertProducer(brokers, ends, () -> {}, _ -> {});

  @Test
  void aPositionIsWrittenOnceItsLastAlertIsAcknowledged() throws InterruptedException {
    Map<String, TopicPosition> position = sendTwoFrom(0);
    brokers.completeNext();
    assertThat(producer.hasWritten(position)).isFalse();
    brokers.completeNext();
    assertThat(producer.hasWritten(position)).isTrue();
  }

  /** The brokers have lost one record, so each alert gets the offset of the one before it. */
  @Test
  void laterAlertsDoNotMakeUpForOneThatLandedAfterALoss() throws InterruptedException {
    Map<String, TopicPosition> position = sendTwoFrom(1);
    send(53);
    for (int alert = 0; alert < 3; alert++) {
      assertThat(brokers.completeNext()).isTrue();
    }
    assertThatThrownBy(() -> producer.hasWritten(position)).isInstanceOf(InDoubt.class);
    assertThatThrownBy(producer::flush).isInstanceOf(InDoubt.class);
    assertThatThrownBy(() -> send(54)).isInstanceOf(InDoubt.class);
    assertThat(brokers.closed()).isTrue();
  }

  /** Brokers that answer late take only what is on its way in each round trip. */
  @Test
  void brokersThatHaveNotAnsweredYetAreSentManyMegabytes() {
    AlertProducer brief =
        new AlertProducer(
            brokers,
            ends,
            () -> {
              throw new Unavailable("its lead has ended");
            },
            _ -> {});
    ends.begin(TOPIC, List.of(new PartitionEnd(0, 0)), List.of(0L));
    byte[] value = new byte[1 << 20];
    assertThatThrownBy(
            () -> {
              for (long alertId = 1; ; alertId++) {
                brief.send(new TopicSubscriber.Alert(TOPIC, alertId, new byte[1], value), 0, 0);
              }
            })
        .hasMessage("its lead has ended");
    assertThat(brokers.history().size()).isEqualTo(32);
  }

  private Map<String, TopicPosition> sendTwoFrom(long knownEnd) throws InterruptedException {
    ends.begin(TOPIC, List.of(new PartitionEnd(knownEnd, 50)), List.of(knownEnd));
    send(51);
    send(52);
    TopicPosition first = TopicPosition.first(new UUID(0, 0), "id", 1, 1);
    return Map.of(TOPIC, first.withEnds(ends.passed(TOPIC)));
  }

  private void send(long alertId) throws InterruptedException {
    producer.send(new TopicSubscriber.Alert(TOPIC, alertId, new byte[1], new byte[1]), 0, 0);
  }
}
