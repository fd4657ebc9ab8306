package skytile.serve.kafka;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.Map;
import skytile.limit.Holder;
import skytile.limit.Limiter;
import skytile.publish.topic.RecordReader;
import skytile.publish.topic.ServedTopic;

/**
 * The readers that one connection keeps from one fetch to the next. A partition has one only once
 * it has had records to read, and whatever is kept for it counts as the client's input.
 */
final class OpenPartitions implements AutoCloseable {
  /** A client leaves a partition out of its fetches while it works through what it has got. */
  static final Duration KEPT = Duration.ofSeconds(30);

  /** A reader or a reset with its entry. A stream counts in the limit on those. */
  private static final int ENTRY_BYTES = 512;

  private record Kept(ServedTopic topic, RecordReader reader, long usedNanos) {}

  private final Refusals refusals = new Refusals(System::nanoTime);
  private final Holder client;
  private final Limiter input;
  private final Map<TopicPartition, Kept> readers = new HashMap<>();

  /** Each covers twice as many entries as the one before, and the first covers one. */
  private final Deque<Limiter.Permit> permits = new ArrayDeque<>();

  OpenPartitions(Holder client, Limiter input) {
    this.client = client;
    this.input = input;
  }

  /** Notes that a fetch has named the partition. */
  void keep(ServedTopic topic, int partition) {
    var key = new TopicPartition(topic.name(), partition);
    Kept kept = readers.get(key);
    if (kept != null && kept.topic.equals(topic)) {
      readers.put(key, new Kept(topic, kept.reader, System.nanoTime()));
    } else {
      close(topic.name(), partition);
    }
  }

  /** For a partition that has been {@linkplain #keep kept}. It may throw {@code Unavailable}. */
  RecordReader reader(ServedTopic topic, int partition) {
    var key = new TopicPartition(topic.name(), partition);
    if (!readers.containsKey(key)) {
      makeRoom();
      readers.put(key, new Kept(topic, topic.reader(partition, client), System.nanoTime()));
    }
    return readers.get(key).reader;
  }

  /** Closes the partition's reader, if it has one. */
  void close(String topic, int partition) {
    Kept kept = readers.remove(new TopicPartition(topic, partition));
    if (kept != null) {
      kept.reader.close();
    }
  }

<<<<<<< HEAD
  /** Hears that a fetch was out of range, or with nothing, that it was not. */
  void resetTo(ServedTopic topic, int partition, Optional<Long> offset) {
    if (offset.isPresent()) {
      makeRoom();
    }
    resets.compute(new TopicPartition(topic.name(), partition), (_, _) -> offset.orElse(null));
  }

  /**
   * A stock consumer whose offset is out of range asks for the end, and would skip all before it.
   * So until it has fetched again, this is the end that it is told.
   */
  Optional<Long> reset(ServedTopic topic, int partition) {
    return Optional.ofNullable(resets.get(new TopicPartition(topic.name(), partition)));
=======
  Refusals refusals() {
    return refusals;
>>>>>>> 605262e2 (Tell a refused consumer a safe end through a rebalance too)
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
    giveBackRoom();
  }

  /** It may be used again. */
  void closeReaders() {
    readers.values().forEach(kept -> kept.reader.close());
    readers.clear();
    giveBackRoom();
  }

  @Override
  public void close() {
    resets.clear();
    closeReaders();
  }

  /** For one more entry. */
  private void makeRoom() {
    if (entries() >= coveredBy(permits.size())) {
      permits.push(input.take(client, (long) ENTRY_BYTES << permits.size()));
    }
  }

  private void giveBackRoom() {
    while (!permits.isEmpty() && entries() <= coveredBy(permits.size() - 1)) {
      permits.pop().close();
    }
  }

  private int entries() {
    return readers.size() + resets.size();
  }

  private static int coveredBy(int permits) {
    return (1 << permits) - 1;
  }
}
