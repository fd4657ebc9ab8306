package skytile.publish.kafka;

import java.time.Duration;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import org.apache.kafka.clients.producer.Producer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.clients.producer.RecordMetadata;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.utils.Utils;
import org.jspecify.annotations.Nullable;

/**
 * Sends alerts outside any transaction, and leaves no hole in a partition.
 *
 * <p>Kafka's producer goes on after a record that it gives up on. This one has a single batch in
 * flight for each partition, and closes itself in the callback of the first failure, which runs
 * before the next batch can leave. So each partition gets a prefix of what was sent to it.
 * Idempotence alone would not do: a broker that has no state for a producer takes any sequence.
 *
 * <p>A record that lands anywhere but at its partition's known end is a failure too.
 */
final class AlertProducer implements AutoCloseable {
  /** Half the producer's buffer, so that backpressure waits here and no send times out there. */
  private static final int MAX_UNACKNOWLEDGED_BYTES = KafkaSettings.MAX_RECORD_BYTES / 2;

  /** A wait for room lasts until there is this much, so that it serves many records. */
  private static final int LEAST_ROOM_BYTES = 1 << 20;

  private static final Duration LEAD_CHECK = Duration.ofMillis(200);

  /** The first alert that was not acknowledged. It may have been written all the same. */
  static final class SendFailed extends KafkaException {
    final String topic;
    final long alertId;

    SendFailed(String topic, long alertId, Exception why) {
      super("alert %s was not written to topic '%s'".formatted(alertId, topic), why);
      this.topic = topic;
      this.alertId = alertId;
    }
  }

  private final Producer<byte[], byte[]> producer;
  private final KnownEnds ends;
  private final Runnable requireLead;
  private final Consumer<String> onAcknowledged;
  private final Unacknowledged unacknowledged = new Unacknowledged();
  private final AtomicReference<RuntimeException> failure = new AtomicReference<>();

  /** The last that {@link #onAcknowledged} was told of. Only the producer's thread uses it. */
  private @Nullable RecordMetadata reported;

  /**
   * Takes over the producer, and closes it.
   *
   * @param requireLead runs throughout each wait, and ends it by throwing
   * @param onAcknowledged is given the topic of records that were sent together, on the producer's
   *     thread
   */
  AlertProducer(
      Producer<byte[], byte[]> producer,
      KnownEnds ends,
      Runnable requireLead,
      Consumer<String> onAcknowledged) {
    this.producer = producer;
    this.ends = ends;
    this.requireLead = requireLead;
    this.onAcknowledged = onAcknowledged;
  }

  /** Picks among the topic's first partitions as Kafka's Java client does. */
  static int partitionOf(TopicSubscriber.Alert alert, int partitions) {
    return partitionOf(alert.key(), partitions);
  }

  static int partitionOf(long objectId, int partitions) {
    return partitionOf(TopicSubscriber.key(objectId), partitions);
  }

  private static int partitionOf(byte[] key, int partitions) {
    return Utils.toPositive(Utils.murmur2(key)) % partitions;
  }

  /** It waits for room. */
  void send(TopicSubscriber.Alert alert, int partition, long millis) throws InterruptedException {
    int bytes = Math.min(alert.value().length, MAX_UNACKNOWLEDGED_BYTES);
    if (unacknowledged.bytes() + bytes > MAX_UNACKNOWLEDGED_BYTES) {
      awaitRoom(Math.max(bytes, LEAST_ROOM_BYTES));
    }
    requireNoFailure();
    unacknowledged.add(bytes);
    String topic = alert.topic();
    long alertId = alert.alertId();
    try {
      var _ =
          producer.send(
              new ProducerRecord<>(topic, partition, millis, alert.key(), alert.value()),
              (written, why) -> {
                if (why == null) {
                  acknowledge(written);
                } else {
                  fail(new SendFailed(topic, alertId, why));
                }
                unacknowledged.settle(bytes);
              });
    } catch (KafkaException | IllegalStateException closed) {
      requireNoFailure();
      throw closed;
    }
    ends.sent(topic, partition, alertId);
  }

  /** Returns once all that was sent is acknowledged. */
  void flush() throws InterruptedException {
    awaitRoom(MAX_UNACKNOWLEDGED_BYTES);
  }

  /** Whether all that these positions cover is acknowledged. It does not wait. */
  boolean hasWritten(Map<String, TopicPosition> positions) {
    boolean isReached =
        positions.entrySet().stream()
            .allMatch(
                each ->
                    ends.areReached(each.getKey(), Objects.requireNonNull(each.getValue().ends())));
    requireNoFailure(); // afterwards, so that it covers every acknowledgment that was counted
    return isReached;
  }

  /** Sends nothing more, and ends every call with the first such reason. Any thread may call. */
  void fail(RuntimeException why) {
    if (failure.compareAndSet(null, why)) {
      close();
    }
  }

  /** Drops what has not left yet. */
  @Override
  public void close() {
    producer.close(Duration.ZERO);
  }

  private void acknowledge(RecordMetadata written) {
    String topic = written.topic();
    if (!ends.acknowledge(topic, written.partition(), written.offset())) {
      fail(InDoubt.hasMoved(topic));
    } else if (reported == null || !wereSentTogether(reported, written)) {
      reported = written;
      onAcknowledged.accept(topic);
    }
  }

  private static boolean wereSentTogether(RecordMetadata one, RecordMetadata other) {
    return one.timestamp() == other.timestamp()
        && one.partition() == other.partition()
        && one.topic().equals(other.topic());
  }

  private void awaitRoom(int bytes) throws InterruptedException {
    while (!unacknowledged.awaitAtMost(MAX_UNACKNOWLEDGED_BYTES - bytes, LEAD_CHECK)) {
      requireNoFailure();
      requireLead.run();
    }
    requireNoFailure();
  }

  private void requireNoFailure() {
    RuntimeException first = failure.get();
    if (first != null) {
      throw first;
    }
  }
}
