package skytile.publish.kafka;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiPredicate;
import org.apache.kafka.clients.consumer.CloseOptions;
import org.apache.kafka.clients.consumer.Consumer;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.ConsumerRecords;
import org.apache.kafka.common.TopicPartition;
import skytile.world.Unavailable;

/** Reads partitions, and waits only while the node leads and the brokers answer. */
final class LogReader implements AutoCloseable {
  private static final Duration CALL = Duration.ofMillis(KafkaSettings.CALL_MILLIS);
  private static final Duration POLL = Duration.ofMillis(20);

  /** The records of a partition from one offset up to another. */
  record Span(TopicPartition partition, long from, long end) {}

  private final Duration stall;
  private final Runnable requireLead;
  private Consumer<byte[], byte[]> consumer;

  /** Until it is done, the consumer is another thread's. */
  private CompletableFuture<?> connecting = CompletableFuture.completedFuture(null);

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

  /** Goes on with another consumer, which is at no partition yet. */
  void reconnect(Consumer<byte[], byte[]> other) {
    close();
    consumer = other;
  }

  /** Connects to a partition's leader from another thread. Its next use waits for that. */
  void connectAhead(TopicPartition partition) {
    Consumer<byte[], byte[]> unused = consumer();
    connecting =
        CompletableFuture.runAsync(
                () -> unused.beginningOffsets(List.of(partition), CALL),
                Thread.ofVirtual().name("kafka-connect")::start)
            .exceptionally(_ -> null); // a reading meets the same trouble, if that lasts
  }

  void seek(TopicPartition partition, long offset) {
    consumer().assign(List.of(partition));
    consumer().seek(partition, offset);
  }

  void seekToBeginning(TopicPartition partition) {
    consumer().assign(List.of(partition));
    consumer().seekToBeginning(List.of(partition));
  }

  /** The offset that is read next. */
  long position() {
    return consumer().position(partition(), CALL);
  }

  /** The partition's next offset, as the last fetch told it. */
  long end() {
    return position() + consumer().currentLag(partition()).orElse(0);
  }

  /** Whether a quota has emptied one of its fetches in the last few seconds. */
  boolean isThrottled() {
    return consumer.metrics().values().stream()
        .filter(metric -> metric.metricName().name().equals("fetch-throttle-time-max"))
        .anyMatch(metric -> (double) metric.metricValue() > 0);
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
      requirePatience(deadline, partition());
    }
    return List.of();
  }

  /** Reads spans of different partitions together, each until it ends or has given enough. */
  void readEach(
      Collection<Span> spans, BiPredicate<Span, List<ConsumerRecord<byte[], byte[]>>> isEnough) {
    List<Span> left = new ArrayList<>(spans);
    left.removeIf(span -> span.from() >= span.end());
    assign(left);
    left.forEach(span -> consumer().seek(span.partition(), span.from()));
    long deadline = System.nanoTime() + stall.toNanos();
    while (!left.isEmpty()) {
      ConsumerRecords<byte[], byte[]> records = consumer().poll(POLL);
      if (left.removeIf(
          span ->
              isEnough.test(span, records.records(span.partition()))
                  || consumer().position(span.partition(), CALL) >= span.end())) {
        assign(left);
      } else if (records.isEmpty()) {
        requirePatience(deadline, left.getFirst().partition());
        continue;
      }
      deadline = System.nanoTime() + stall.toNanos();
    }
  }

  @Override
  public void close() {
    if (!connecting.isDone()) {
      consumer.wakeup();
    }
    consumer().close(CloseOptions.timeout(Duration.ZERO));
  }

  private Consumer<byte[], byte[]> consumer() {
    connecting.join();
    return consumer;
  }

  private void assign(List<Span> spans) {
    if (!spans.isEmpty()) {
      consumer().assign(spans.stream().map(Span::partition).toList());
    }
  }

  private void requirePatience(long deadline, TopicPartition awaited) {
    requireLead.run();
    if (System.nanoTime() - deadline > 0 && !isThrottled()) {
      throw new Unavailable("topic '" + awaited.topic() + "' cannot be read to its end");
    }
  }

  private TopicPartition partition() {
    return consumer().assignment().iterator().next();
  }

  private List<ConsumerRecord<byte[], byte[]>> poll(Duration patience) {
    return consumer().poll(patience).records(partition());
  }
}
