package skytile.serve.kafka;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.Map;
import org.apache.kafka.common.TopicPartition;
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

  /** A reader or a refusal with its entry. A stream counts in the limit on those. */
  private static final int ENTRY_BYTES = 512;

  private record Kept(ServedTopic topic, RecordReader reader, long usedNanos) {}

  private final Refusals refusals;
  private final RoundedSeeks roundedSeeks = new RoundedSeeks(this::makeRoom);
  private final Retries retries = new Retries(System::nanoTime);
  private final Holder client;
  private final Limiter input;
  private final Map<TopicPartition, Kept> readers = new HashMap<>();

  /** Each covers twice as many entries as the one before, and the first covers one. */
  private final Deque<Limiter.Permit> permits = new ArrayDeque<>();

  OpenPartitions(Holder client, Limiter input, SharedRefusals shared) {
    refusals = new Refusals(System::nanoTime, shared, this::makeRoom);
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

  Refusals refusals() {
    return refusals;
  }

  RoundedSeeks roundedSeeks() {
    return roundedSeeks;
  }

  Retries retries() {
    return retries;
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
    retries.clear();
    giveBackRoom();
  }

  @Override
  public void close() {
    refusals.clear();
    roundedSeeks.clear();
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
    return readers.size() + refusals.size() + roundedSeeks.size() + retries.size();
  }

  private static int coveredBy(int permits) {
    return (1 << permits) - 1;
  }
}
