package skytile.publish.kafka;

import com.fasterxml.jackson.core.JsonProcessingException;
import java.io.UncheckedIOException;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SequencedMap;
import org.apache.kafka.clients.admin.TopicDescription;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import skytile.wire.Envelope;
import skytile.world.Disk;

/**
 * A node's copy of the topics' positions, for the day on which the brokers lose theirs. Each was
 * once true of its topic, so one that is behind only leaves more to compare. Thread-safe.
 */
public final class PositionCopies {
  static final String FILE = "kafka-positions";

  /** Those of deleted topics make way, since they never change. */
  static final int MAX_TOPICS = 64;

  private static final Logger LOG = LoggerFactory.getLogger(PositionCopies.class);
  private static final Comparator<TopicPosition> PROGRESS =
      Comparator.comparingLong(TopicPosition::digestAsOf)
          .thenComparing(TopicPosition::hasGap)
          .thenComparingLong(TopicPosition::filterFrom)
          .thenComparingLong(TopicPosition::completeThrough);

  /** As the file and the messages hold them: each is the JSON that the brokers have. */
  public record KafkaPositions(List<String> positions) {}

  /** A name may have been a deleted topic's, and some brokers give every topic the same id. */
  record Key(@Nullable String topicName, String topicId) {
    static Key of(TopicPosition position) {
      return new Key(position.topicName(), position.topicId());
    }

    static Key of(TopicDescription topic) {
      return new Key(topic.name(), Topics.idOf(topic));
    }
  }

  private final Disk folder;
  private final SequencedMap<Key, TopicPosition> byTopic = new LinkedHashMap<>();
  private final Object file = new Object();

  /** What the file holds, once it has been read. */
  private Optional<KafkaPositions> saved = Optional.empty();

  PositionCopies(Disk folder) {
    this.folder = folder;
  }

  /** Takes a position that this node has just stored on the brokers. */
  synchronized void keep(TopicPosition position) {
    byTopic.putLast(Key.of(position), position);
    if (byTopic.size() > MAX_TOPICS) {
      byTopic.pollFirstEntry();
    }
  }

  /** Takes those that are not behind its own. */
  synchronized void hear(KafkaPositions others) {
    others.positions().forEach(json -> hear(parse(json)));
  }

  synchronized void hear(TopicPosition theirs) {
    TopicPosition own = byTopic.get(Key.of(theirs));
    if (own == null || PROGRESS.compare(theirs, own) >= 0) {
      keep(theirs);
    }
  }

  /** Throws if the file cannot be read. */
  Map<Key, TopicPosition> byTopic() {
    load();
    synchronized (this) {
      return Map.copyOf(byTopic);
    }
  }

  /** It does not wait for the file. */
  synchronized KafkaPositions told() {
    return new KafkaPositions(
        byTopic.values().stream().map(it -> Positions.JSON.valueToTree(it).toString()).toList());
  }

  /** Writes the file if anything has changed. Blocks, and throws if the disk fails. */
  void save() {
    synchronized (file) {
      load();
      KafkaPositions now = told();
      if (!saved.equals(Optional.of(now))) {
        folder.write(FILE, Envelope.encode(now));
        saved = Optional.of(now);
      }
    }
  }

  private void load() {
    synchronized (file) {
      if (saved.isEmpty()) {
        KafkaPositions found =
            folder.read(FILE).flatMap(PositionCopies::decode).orElse(new KafkaPositions(List.of()));
        hear(found);
        saved = Optional.of(found);
      }
    }
  }

  private static Optional<KafkaPositions> decode(byte[] bytes) {
    Optional<KafkaPositions> found = Envelope.decode(KafkaPositions.class, bytes, FILE);
    if (found.isEmpty()) {
      LOG.warn("the file {} is damaged, and is made anew from the brokers' positions", FILE);
    }
    return found;
  }

  private static TopicPosition parse(String json) {
    try {
      return Positions.JSON.readValue(json, TopicPosition.class);
    } catch (JsonProcessingException e) {
      throw new UncheckedIOException(e);
    }
  }
}
