package skytile.serve.kafka;

import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import org.apache.kafka.common.TopicPartition;
import skytile.limit.Holder;
import skytile.publish.topic.RecordReader;
import skytile.publish.topic.ServedTopic;

/** The readers that one connection keeps from one fetch to the next. */
final class OpenPartitions implements AutoCloseable {
  /** A client leaves a partition out of its fetches while it works through what it has got. */
  static final Duration KEPT = Duration.ofSeconds(30);

  private record Key(ServedTopic topic, int partition) {}

  private record Kept(RecordReader reader, long usedNanos) {}

  /** Where a partition's reader skips nothing, after its offset was out of range. */
  private final Map<TopicPartition, Long> resets = new HashMap<>();

  private final Holder client;
  private final Map<Key, Kept> readers = new HashMap<>();

  OpenPartitions(Holder client) {
    this.client = client;
  }

  RecordReader reader(ServedTopic topic, int partition) {
    Key key = new Key(topic, partition);
    Kept kept = readers.get(key);
    RecordReader reader = kept == null ? topic.reader(partition, client) : kept.reader;
    readers.put(key, new Kept(reader, System.nanoTime()));
    return reader;
  }

  /** Hears that a fetch was out of range, or with nothing, that it was not. */
  void resetTo(ServedTopic topic, int partition, Optional<Long> offset) {
    resets.compute(new TopicPartition(topic.name(), partition), (_, _) -> offset.orElse(null));
  }

  /**
   * A stock consumer whose offset is out of range asks for the end, and would skip all before it.
   * So until it has fetched again, this is the end that it is told.
   */
  Optional<Long> reset(ServedTopic topic, int partition) {
    return Optional.ofNullable(resets.get(new TopicPartition(topic.name(), partition)));
  }

  /** Closes those that no recent fetch has named. */
  void closeUnused() {
    long now = System.nanoTime();
    for (var kept = readers.values().iterator(); kept.hasNext(); ) {
      Kept next = kept.next();
      if (now - next.usedNanos > KEPT.toNanos()) {
        next.reader.close();
        kept.remove();
      }
    }
  }

  @Override
  public void close() {
    readers.values().forEach(kept -> kept.reader.close());
    readers.clear();
  }
}
