package skytile.bench;

import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.ByteBufferDeserializer;
import skytile.world.Unavailable;

/**
 * Kafka's own consumer, with stock settings. It counts new alerts, each once, on its own thread.
 */
final class CountingConsumer implements AutoCloseable {
  private static final Duration PATIENCE = Duration.ofMinutes(2);

  private final KafkaConsumer<?, ?> consumer;
  private final Map<TopicPartition, Long> next;
  private final CompletableFuture<Void> polling;
  private volatile boolean isClosed;
  private long count;
  private long countedNanos;

  CountingConsumer(String brokers, Map<String, Object> settings, boolean isInGroup) {
    Map<String, Object> all = new HashMap<>(settings);
    all.put("bootstrap.servers", brokers);
    if (isInGroup) {
      all.put("group.id", "bench-" + UUID.randomUUID());
    }
    consumer = new KafkaConsumer<>(all, new ByteBufferDeserializer(), new ByteBufferDeserializer());
    List<TopicPartition> partitions =
        consumer.partitionsFor("alerts").stream()
            .map(it -> new TopicPartition(it.topic(), it.partition()))
            .toList();
    next = new HashMap<>(consumer.endOffsets(partitions));
    if (isInGroup) {
      Map<TopicPartition, OffsetAndMetadata> ends = new HashMap<>();
      next.forEach((partition, end) -> ends.put(partition, new OffsetAndMetadata(end)));
      consumer.commitSync(ends);
      consumer.subscribe(List.of("alerts"));
    } else {
      consumer.assign(partitions);
      next.forEach(consumer::seek);
    }
    polling = CompletableFuture.runAsync(this::poll, Thread.ofPlatform().daemon()::start);
  }

  /** Gives the {@link System#nanoTime} at which it had them. */
  synchronized long awaitCount(long alerts) throws InterruptedException {
    long deadlineNanos = System.nanoTime() + PATIENCE.toNanos();
    while (count != alerts) {
      if (polling.isDone()) {
        polling.join();
      }
      if (System.nanoTime() - deadlineNanos > 0) {
        throw new Unavailable("a consumer has %s alerts of %s".formatted(count, alerts));
      }
      TimeUnit.SECONDS.timedWait(this, 1);
    }
    return countedNanos;
  }

  @Override
  public void close() {
    isClosed = true;
  }

  private void poll() {
    try (consumer) {
      while (!isClosed) {
        for (var record : consumer.poll(Duration.ofMillis(100))) {
          note(new TopicPartition(record.topic(), record.partition()), record.offset());
        }
      }
    }
  }

  private synchronized void note(TopicPartition partition, long offset) {
    if (offset >= next.getOrDefault(partition, 0L)) {
      next.put(partition, offset + 1);
      count++;
      countedNanos = System.nanoTime();
      notifyAll();
    }
  }
}
