package skytile.publish.kafka;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.stream.IntStream;

/**
 * What a writer knows of each partition, from reading it and from acknowledgments. Any thread may
 * call {@link #next}, {@link #acknowledge}, {@link #awaitsAnyBefore} and {@link #hear}, and only
 * the writer's the rest.
 */
final class KnownEnds {
  /**
   * @param passed the ends of the records that the writer has come to
   * @param unsent the offsets that the records which it sends next must get
   * @param next the offsets that the next acknowledgments must name
   * @param epochs by partition, the last in which its leader was seen to have all that was sent
   */
  private record Ends(
      List<PartitionEnd> passed,
      AtomicLongArray unsent,
      AtomicLongArray next,
      Map<Integer, Integer> epochs) {}

  private final Map<String, Ends> byTopic = new ConcurrentHashMap<>();

  void begin(String topic, List<PartitionEnd> passed, List<Long> next) {
    long[] offsets = next.stream().mapToLong(offset -> offset).toArray();
    byTopic.put(
        topic,
        new Ends(
            new ArrayList<>(passed),
            new AtomicLongArray(offsets),
            new AtomicLongArray(offsets),
            new ConcurrentHashMap<>()));
  }

  /** They count what is on its way, so they may be stored only once they {@link #areReached}. */
  List<PartitionEnd> passed(String topic) {
    return List.copyOf(ends(topic).passed());
  }

  /** Means nothing after a refused acknowledgment, which a later one may seem to make up for. */
  boolean areReached(String topic, List<PartitionEnd> passed) {
    return !PartitionEnd.isAnyShort(PartitionEnd.offsets(passed), next(topic));
  }

  /** Of a topic that is not known, none. */
  List<Long> next(String topic) {
    Ends ends = byTopic.get(topic);
    return ends == null
        ? List.of()
        : IntStream.range(0, ends.next().length()).mapToObj(ends.next()::get).toList();
  }

  /** Whether a record before one of these offsets has been sent, and is not yet acknowledged. */
  boolean awaitsAnyBefore(String topic, List<Long> offsets) {
    Ends ends = byTopic.get(topic);
    return ends != null
        && IntStream.range(0, ends.next().length())
            .anyMatch(i -> Math.min(offsets.get(i), ends.unsent().get(i)) > ends.next().get(i));
  }

  /** Takes in the epochs of the brokers that lack nothing, not even what is on its way. */
  void hear(String topic, List<ToldEnd> told) {
    Ends ends = byTopic.get(topic);
    for (int i = 0; ends != null && i < ends.unsent().length(); i++) {
      if (told.get(i).offset() >= ends.unsent().get(i)) {
        ends.epochs().merge(i, told.get(i).epoch(), Math::max);
      }
    }
  }

  List<Integer> epochs(String topic) {
    Ends ends = ends(topic);
    return IntStream.range(0, ends.passed().size())
        .mapToObj(i -> ends.epochs().getOrDefault(i, -1))
        .toList();
  }

  /** The alert was there already. */
  void found(String topic, int partition, long offset, long alertId) {
    ends(topic).passed().set(partition, new PartitionEnd(offset + 1, alertId));
  }

  void sent(String topic, int partition, long alertId) {
    found(topic, partition, ends(topic).unsent().getAndIncrement(partition), alertId);
  }

  /** False if the brokers have lost records before this one, or have some of another writer's. */
  boolean acknowledge(String topic, int partition, long offset) {
    return ends(topic).next().compareAndSet(partition, offset, offset + 1);
  }

  private Ends ends(String topic) {
    return Objects.requireNonNull(byTopic.get(topic));
  }
}
