package skytile.serve.kafka;

import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.consumer.Consumer;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.DisconnectException;
import skytile.world.Await;

/** What consumers have got, in order. */
public final class ConsumedRecords {
  private static final Duration HANG = Duration.ofMinutes(2);

  private final List<ConsumerRecord<Long, ByteBuffer>> all = new ArrayList<>();

  /** Polls until the consumer has partitions, and no lag in any. */
  public ConsumedRecords readToEnd(Consumer<Long, ByteBuffer> consumer)
      throws InterruptedException {
    Await.until(
        "the end of every partition",
        HANG,
        () -> {
          while (poll(consumer) > 0) {}
          return hasNoLag(consumer);
        });
    return this;
  }

  public ConsumedRecords readAtLeast(int records, Consumer<Long, ByteBuffer> consumer)
      throws InterruptedException {
    int wanted = all.size() + records;
    Await.until(records + " records", HANG, () -> poll(consumer) >= 0 && all.size() >= wanted);
    return this;
  }

  public int poll(Consumer<Long, ByteBuffer> consumer) {
    int before = all.size();
    consumer.poll(Duration.ofMillis(50)).forEach(all::add);
    return all.size() - before;
  }

  public List<ConsumerRecord<Long, ByteBuffer>> of(int partition) {
    return all.stream().filter(it -> it.partition() == partition).toList();
  }

  public List<ByteBuffer> values(int partition) {
    return of(partition).stream().map(ConsumerRecord::value).toList();
  }

  private static boolean hasNoLag(Consumer<Long, ByteBuffer> consumer) {
    try {
      Map<TopicPartition, Long> ends = consumer.endOffsets(consumer.assignment());
      return !ends.isEmpty()
          && ends.keySet().stream().allMatch(it -> consumer.position(it) == ends.get(it));
    } catch (DisconnectException askedADeadNode) {
      return false; // with the newer group protocol, the client does not ask again by itself
    }
  }
}
