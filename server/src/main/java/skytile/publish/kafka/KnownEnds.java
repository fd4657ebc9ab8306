package skytile.publish.kafka;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;

/** Each partition's end, as far as the brokers have acknowledged. Thread-safe. */
final class KnownEnds {
  private final Map<String, List<PartitionEnd>> byTopic = new HashMap<>();
  private final Set<String> withGaps = new HashSet<>();

  synchronized void begin(String topic, List<PartitionEnd> ends) {
    byTopic.put(topic, new ArrayList<>(ends));
  }

  synchronized boolean has(String topic) {
    return byTopic.containsKey(topic);
  }

  synchronized List<PartitionEnd> of(String topic) {
    return List.copyOf(ends(topic));
  }

  /** False if the record has taken the place of an acknowledged one, and so follows a gap. */
  synchronized boolean acknowledge(String topic, int partition, long offset) {
    PartitionEnd known = ends(topic).get(partition);
    if (offset < known.offset()) {
      withGaps.add(topic);
      return false;
    }
    ends(topic).set(partition, new PartitionEnd(offset + 1, known.epoch()));
    return true;
  }

  synchronized boolean hasGap(String topic) {
    return withGaps.contains(topic);
  }

  /** Takes only the epochs, since an end may count records whose acknowledgment is on its way. */
  synchronized void hear(String topic, List<PartitionEnd> told) {
    List<PartitionEnd> ends = ends(topic);
    for (int partition = 0; partition < ends.size(); partition++) {
      PartitionEnd known = ends.get(partition);
      PartitionEnd answer = told.get(partition);
      if (answer.offset() >= known.offset() && answer.epoch() > known.epoch()) {
        ends.set(partition, new PartitionEnd(known.offset(), answer.epoch()));
      }
    }
  }

  private List<PartitionEnd> ends(String topic) {
    return Objects.requireNonNull(byTopic.get(topic));
  }
}
