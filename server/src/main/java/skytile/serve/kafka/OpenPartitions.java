package skytile.serve.kafka;

import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import skytile.limit.Holder;
import skytile.publish.topic.CountedTopic;
import skytile.publish.topic.PartitionReader;

/** The readers that one connection keeps from one fetch to the next. */
final class OpenPartitions implements AutoCloseable {
  /** A client leaves a partition out of its fetches while it works through what it has got. */
  private static final Duration KEPT = Duration.ofSeconds(30);

  private record Key(CountedTopic topic, int partition) {}

  private record Kept(PartitionReader reader, long usedNanos) {}

  private final Holder client;
  private final Map<Key, Kept> readers = new HashMap<>();

  OpenPartitions(Holder client) {
    this.client = client;
  }

  PartitionReader reader(CountedTopic topic, int partition) {
    Key key = new Key(topic, partition);
    Kept kept = readers.get(key);
    PartitionReader reader = kept == null ? topic.reader(partition, client) : kept.reader;
    readers.put(key, new Kept(reader, System.nanoTime()));
    return reader;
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
