package skytile.publish.kafka;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/** What a writer knows of each partition, from reading it and from acknowledgments. Thread-safe. */
final class KnownEnds {
  /**
   * @param passed the ends of the records that the writer has come to
   * @param next the offsets that its next records must get
   */
  private record Ends(List<PartitionEnd> passed, List<Long> next) {}

  private final Map<String, Ends> byTopic = new HashMap<>();

  synchronized void begin(String topic, List<PartitionEnd> passed, List<Long> next) {
    byTopic.put(topic, new Ends(new ArrayList<>(passed), new ArrayList<>(next)));
  }

  synchronized List<PartitionEnd> passed(String topic) {
    return List.copyOf(ends(topic).passed());
  }

  /** Of a topic that is not known, none. */
  synchronized List<Long> next(String topic) {
    return byTopic.containsKey(topic) ? List.copyOf(ends(topic).next()) : List.of();
  }

  /** The alert was there already. */
  synchronized void found(String topic, int partition, long offset, long alertId) {
    ends(topic).passed().set(partition, new PartitionEnd(offset + 1, alertId));
  }

  /** False if the brokers have lost records before this one, or have some of another writer's. */
  synchronized boolean acknowledge(String topic, int partition, long offset, long alertId) {
    List<Long> next = ends(topic).next();
    if (offset != next.get(partition)) {
      return false;
    }
    next.set(partition, offset + 1);
    found(topic, partition, offset, alertId);
    return true;
  }

  private Ends ends(String topic) {
    return Objects.requireNonNull(byTopic.get(topic));
  }
}
