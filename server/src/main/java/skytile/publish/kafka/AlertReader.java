package skytile.publish.kafka;

import java.time.Duration;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import org.apache.kafka.clients.admin.TopicDescription;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.TopicPartition;
import skytile.publish.kafka.LogReader.Span;

/** Reads which alerts the partitions hold. Brokers may be far, so it can ask for many at once. */
final class AlertReader implements AutoCloseable {
  /** What all partitions' {@link Tail}s may hold together: about 48 MiB. */
  static final int MAX_HELD = 1 << 20;

  /** For one fetch, which may be a single record of many megabytes. */
  private static final Duration STALL = Duration.ofSeconds(30);

  private final LogReader log;
  private final Map<Span, List<HeldAlert>> ahead = new HashMap<>();
  private int share = MAX_HELD;

  /**
   * @param requireLead runs throughout each wait, and ends it by throwing
   */
  AlertReader(KafkaSettings settings, Runnable requireLead) {
    log = new LogReader(settings.alertConsumer(), STALL, requireLead);
  }

  /** Goes on with a new consumer, which connects meanwhile. The positions' topic must exist. */
  void reconnect(KafkaSettings settings) {
    log.reconnect(settings.alertConsumer());
    log.connectAhead(Positions.PARTITION);
  }

  /** From now on it gives so few alerts at a time that this many partitions can hold theirs. */
  void shareAmong(int partitions) {
    share = Math.min(share, Math.ceilDiv(MAX_HELD, partitions));
  }

  /**
   * Prepares its answers for these spans, and keeps them until {@link #forget}. It asks one broker
   * at a time, since each may answer with a huge record.
   */
  void readAhead(Collection<Span> spans, Map<String, TopicDescription> topics) {
    Map<Node, Set<Span>> byBroker =
        spans.stream()
            .filter(span -> !ahead.containsKey(span))
            .collect(
                Collectors.groupingBy(
                    span -> leaderOf(span.partition(), topics),
                    Collectors.toCollection(HashSet::new)));
    for (Set<Span> left : byBroker.values()) {
      while (!left.isEmpty()) {
        ahead.putAll(readOneOfEachPartition(left));
        left.removeIf(ahead::containsKey);
      }
    }
  }

  boolean isThrottled() {
    return log.isThrottled();
  }

  void forget() {
    ahead.clear();
  }

  /** The first alerts between two offsets, as one fetch gives them. None only if there is none. */
  List<HeldAlert> alerts(TopicPartition partition, long from, long end) {
    Span span = new Span(partition, from, end);
    return Objects.requireNonNull(
        (ahead.containsKey(span) ? ahead : readOneOfEachPartition(Set.of(span))).get(span));
  }

  /** Of a record that has been read before. */
  byte[] valueAt(TopicPartition partition, long offset) {
    log.seek(partition, offset);
    return log.nextBefore(offset + 1).getFirst().value();
  }

  /** It looks back ever further, since aborted records and transactions' markers may come last. */
  Optional<HeldAlert> lastAlert(TopicPartition partition, long start, long end) {
    HeldAlert last = null;
    for (long from = end, back = 1; last == null && from > start; back *= 4) {
      from = Math.max(start, end - back);
      for (List<HeldAlert> some = alerts(partition, from, end);
          !some.isEmpty();
          some = alerts(partition, last.offset() + 1, end)) {
        last = some.getLast();
      }
    }
    return Optional.ofNullable(last);
  }

  @Override
  public void close() {
    log.close();
  }

  /** Reads each partition's earliest span. The same fetch answers all others that it reaches. */
  private Map<Span, List<HeldAlert>> readOneOfEachPartition(Set<Span> spans) {
    Map<TopicPartition, List<Span>> byPartition =
        spans.stream()
            .sorted(Comparator.comparingLong(Span::from))
            .collect(Collectors.groupingBy(Span::partition));
    List<Span> chosen = byPartition.values().stream().map(List::getFirst).toList();
    Map<Span, List<HeldAlert>> found = new HashMap<>();
    log.readEach(
        chosen,
        (read, records) -> {
          for (Span span : Objects.requireNonNull(byPartition.get(read.partition()))) {
            List<HeldAlert> alerts = alertsIn(span, records);
            if (!alerts.isEmpty()) {
              found.putIfAbsent(span, alerts);
            }
          }
          return found.containsKey(read);
        });
    chosen.forEach(span -> found.putIfAbsent(span, List.of()));
    return found;
  }

  private List<HeldAlert> alertsIn(Span span, List<ConsumerRecord<byte[], byte[]>> records) {
    return records.stream()
        .filter(record -> record.offset() >= span.from() && record.offset() < span.end())
        .flatMap(record -> HeldAlert.of(record).stream())
        .limit(share)
        .toList();
  }

  private static Node leaderOf(TopicPartition partition, Map<String, TopicDescription> topics) {
    TopicDescription topic = Objects.requireNonNull(topics.get(partition.topic()));
    return Objects.requireNonNullElse(
        topic.partitions().get(partition.partition()).leader(), Node.noNode());
  }
}
