package skytile.serve.kafka;

import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import skytile.limit.Holder;
import skytile.publish.topic.RecordReader;
import skytile.publish.topic.ServedTopic;

/** The readers that one connection keeps from one fetch to the next. */
final class OpenPartitions implements AutoCloseable {
  /** A client leaves a partition out of its fetches while it works through what it has got. */
  static final Duration KEPT = Duration.ofSeconds(30);

  private record Key(ServedTopic topic, int partition) {}

  private record Kept(RecordReader reader, long usedNanos) {}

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
