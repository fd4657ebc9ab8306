package skytile.publish.kafka;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.apache.kafka.clients.consumer.CloseOptions;
import org.apache.kafka.clients.consumer.Consumer;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.common.TopicPartition;
import skytile.world.Unavailable;

/** Reads one partition at a time, and waits only while the node leads and the brokers answer. */
final class LogReader implements AutoCloseable {
  private static final Duration CALL = Duration.ofMillis(KafkaSettings.CALL_MILLIS);
  private static final Duration POLL = Duration.ofMillis(20);

  /** For one fetch of alerts, which may be a single record of many megabytes. */
  private static final Duration ALERT_LIMIT = Duration.ofSeconds(30);

  private final Duration stall;
  private final Runnable requireLead;
  private Consumer<byte[], byte[]> consumer;

  /**
   * Takes over the consumer, and closes it.
   *
   * @param stall how long it waits for records that are known to be there
   * @param requireLead runs throughout each wait, and ends it by throwing
   */
  LogReader(Consumer<byte[], byte[]> consumer, Duration stall, Runnable requireLead) {
    this.stall = stall;
    this.consumer = consumer;
    this.requireLead = requireLead;
  }

  static LogReader ofAlerts(KafkaSettings settings, Runnable requireLead) {
    return new LogReader(settings.alertConsumer(), ALERT_LIMIT, requireLead);
  }

  /** Goes on with another consumer, which is at no partition yet. */
  void reconnect(Consumer<byte[], byte[]> other) {
    close();
    consumer = other;
  }

  void seek(TopicPartition partition, long offset) {
    consumer.assign(List.of(partition));
    consumer.seek(partition, offset);
  }

  void seekToBeginning(TopicPartition partition) {
    consumer.assign(List.of(partition));
    consumer.seekToBeginning(List.of(partition));
  }

  /** The offset that is read next. */
  long position() {
    return consumer.position(partition(), CALL);
  }

  /** The partition's next offset, as the last fetch told it. */
  long end() {
    return position() + consumer.currentLag(partition()).orElse(0);
  }

  /** What has come already. */
  List<ConsumerRecord<byte[], byte[]>> poll() {
    return poll(Duration.ZERO);
  }

  /** The next records, of which some may lie past an offset. None once it has come that far. */
  List<ConsumerRecord<byte[], byte[]>> nextBefore(long end) {
    long deadline = System.nanoTime() + stall.toNanos();
    while (position() < end) {
      List<ConsumerRecord<byte[], byte[]>> records = poll(POLL);
      if (!records.isEmpty()) {
        return records;
      }
      requireLead.run();
      if (System.nanoTime() - deadline > 0) {
        throw new Unavailable("topic '" + partition().topic() + "' cannot be read to its end");
      }
    }
    return List.of();
  }

  /** The first alerts between two offsets, as one fetch gives them. None only if there is none. */
  List<HeldAlert> alerts(TopicPartition partition, long from, long end) {
    List<HeldAlert> alerts = new ArrayList<>();
    seek(partition, from);
    while (alerts.isEmpty() && position() < end) {
      nextBefore(end).stream()
          .filter(record -> record.offset() < end)
          .forEach(record -> HeldAlert.of(record).ifPresent(alerts::add));
    }
    return alerts;
  }

  /** Of a record that has been read before. */
  byte[] valueAt(TopicPartition partition, long offset) {
    seek(partition, offset);
    return nextBefore(offset + 1).getFirst().value();
  }

  /** It looks back ever further, since aborted records and transactions' markers may come last. */
  Optional<HeldAlert> lastAlert(TopicPartition partition, long start, long end) {
    HeldAlert last = null;
    for (long from = end, back = 1; last == null && from > start; back *= 4) {
      from = Math.max(start, end - back);
      for (List<HeldAlert> some = alerts(partition, from, end);
          !some.isEmpty();
          some = alerts(partition, last.offset() + 1, end)) {
        last = some.getLast();
      }
    }
    return Optional.ofNullable(last);
  }

  @Override
  public void close() {
    consumer.close(CloseOptions.timeout(Duration.ZERO));
  }

  private TopicPartition partition() {
    return consumer.assignment().iterator().next();
  }

  private List<ConsumerRecord<byte[], byte[]>> poll(Duration patience) {
    return consumer.poll(patience).records(partition());
  }
}
