package skytile.publish.kafka;

import static skytile.publish.kafka.OwnHistory.BEGIN_AGAIN;

import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.ExecutionException;
import java.util.stream.IntStream;
import org.apache.kafka.clients.admin.TopicDescription;
import org.apache.kafka.common.TopicPartition;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import skytile.world.BadInput;

/**
 * Finds where a topic goes on, from what its partitions hold. A position only saves reading them:
 * it is used if they still end, at its offsets, with its alerts. Otherwise an earlier one is, and
 * at last the topic is read from its oldest record. All past that point is left to the {@link
 * Tail}s.
 *
 * @param starts each partition's oldest offset
 * @param ends and its next one, as the brokers tell
 */
record Resumption(
    KafkaSettings settings,
    SurveyView survey,
    LogReader reader,
    Topic topic,
    TopicDescription described,
    List<Long> starts,
    List<Long> ends) {
  private static final Logger LOG = LoggerFactory.getLogger(Resumption.class);

  boolean isEmpty() {
    return ends.stream().allMatch(end -> end == 0);
  }

  boolean isShortOf(TopicPosition position) {
    return position.ends() != null
        && PartitionEnd.isAnyShort(PartitionEnd.offsets(position.ends()), ends);
  }

  /**
   * Throws {@link BadInput} to refuse the topic.
   *
   * @param stored its positions, the newest first
   */
  TopicPosition from(List<TopicPosition> stored) throws ExecutionException, InterruptedException {
    TopicPosition position = stored.isEmpty() ? withoutPosition() : asHeld(stored);
    position = position.digest() == null ? provedOurs(position, stored.isEmpty()) : position;
    // Two filters may be about to share the tail.
    boolean keepsFilter = position.hasFilterOf(topic) || !hasTail(position);
    return position.withFilter(keepsFilter ? topic.filterId() : TopicPosition.UNKNOWN_FILTER);
  }

  /** One for each of the position's partitions. */
  List<Tail> tails(TopicPosition position) {
    List<PartitionEnd> passed = Objects.requireNonNull(position.ends());
    return partitions(position)
        .mapToObj(
            i ->
                new Tail(
                    from -> reader.alerts(partition(i), from, ends.get(i)),
                    passed.get(i).offset(),
                    starts.get(i),
                    ends.get(i),
                    position.hasFilterOf(topic)))
        .toList();
  }

  private TopicPosition withoutPosition() {
    TopicPosition first =
        TopicPosition.first(
            settings.cluster(), Topics.idOf(described), usedPartitions(), settings.fromExposure());
    return fromOldestRecord(first);
  }

  /** Partitions that were added to a topic in use have stayed empty, so which they are is lost. */
  private int usedPartitions() {
    for (int used = ends.size(); !isEmpty(); used--) {
      if (used == 0) {
        throw withoutAlerts();
      }
      if (explainsFirstAlerts(used)) {
        return used;
      }
    }
    return ends.size();
  }

  private boolean explainsFirstAlerts(int used) {
    return IntStream.range(0, ends.size())
        .allMatch(
            i ->
                firstAlerts(i).stream()
                    .allMatch(held -> AlertProducer.partitionOf(held.alert(), used) == i));
  }

  private TopicPosition asHeld(List<TopicPosition> stored) {
    TopicPosition last = stored.getFirst();
    last.requireNoGap(topic.name());
    if (last.ends() == null) {
      return ofReleaseWithoutEnds(last);
    }
    if (holds(last)) {
      return last;
    }
    List<TopicPosition> earlier =
        stored.stream().skip(1).filter(each -> each.ends() != null && !isShortOf(each)).toList();
    for (int i = 0; i < earlier.size(); i += i + 1) {
      if (holds(earlier.get(i))) {
        LOG.warn(
            "topic '{}' has lost alerts, and is compared again after exposure {}",
            topic.name(),
            earlier.get(i).completeThrough());
        return last.movedTo(earlier.get(i));
      }
    }
    return fromOldestRecord(last);
  }

  /**
   * Nothing but the position tells what a partition held whose records have all expired. And what a
   * filtered topic lacks before its last alerts may have been left out by an earlier filter.
   */
  private TopicPosition ofReleaseWithoutEnds(TopicPosition last) {
    if (partitions(last).anyMatch(i -> starts.get(i) > 0 && firstAlerts(i).isEmpty())) {
      return last.withEnds(PartitionEnd.at(ends.subList(0, last.partitions())));
    }
    TopicPosition oldest = fromOldestRecord(last);
    return topic.filter().isEmpty() ? oldest : oldest.withFilter(TopicPosition.UNKNOWN_FILTER);
  }

  private boolean holds(TopicPosition position) {
    List<PartitionEnd> known = Objects.requireNonNull(position.ends());
    return !isShortOf(position) && partitions(position).allMatch(i -> holds(i, known.get(i)));
  }

  private boolean holds(int partition, PartitionEnd known) {
    return known.lastAlert() == 0
        || known.offset() <= starts.get(partition)
        || reader.alerts(partition(partition), known.offset() - 1, known.offset()).stream()
            .anyMatch(held -> held.alertId() == known.lastAlert());
  }

  private TopicPosition fromOldestRecord(TopicPosition last) {
    Optional<Long> oldest =
        partitions(last)
            .boxed()
            .flatMap(i -> firstAlerts(i).stream().limit(1))
            .map(HeldAlert::exposureId)
            .min(Long::compare);
    if (oldest.isEmpty() && starts.stream().anyMatch(start -> start > 0)) {
      throw withoutAlerts();
    }
    long from = oldest.orElse(Math.min(settings.fromExposure(), last.completeThrough() + 1));
    if (!isEmpty()) {
      LOG.warn("all of topic '{}' is compared with the alerts from {} on", topic.name(), from);
    }
    return last.completed(from - 1)
        .withEnds(PartitionEnd.at(Collections.nCopies(last.partitions(), 0L)))
        .withFilter(topic.filterId());
  }

  /**
   * Gives a position its digest, once each partition's last alert is found to be this survey's. It
   * holds its object's whole history.
   */
  private TopicPosition provedOurs(TopicPosition position, boolean isMadeUp)
      throws ExecutionException, InterruptedException {
    List<HeldAlert> lasts =
        partitions(position)
            .boxed()
            .flatMap(i -> reader.lastAlert(partition(i), starts.get(i), ends.get(i)).stream())
            .toList();
    long asOf =
        lasts.stream().mapToLong(HeldAlert::exposureId).reduce(position.exposureId(), Math::max);
    if (lasts.isEmpty()) {
      if (!isEmpty() && (isMadeUp || !position.cluster().equals(settings.cluster()))) {
        throw withoutAlerts();
      }
      return survey.digestAsOf(asOf).map(ours -> position.withDigest(asOf, ours)).orElse(position);
    }
    TopicPosition proved =
        position.withDigest(asOf, new OwnHistory(survey).requireReached(topic.name(), asOf));
    for (HeldAlert last : lasts) {
      BadInput.require(
          survey.hasAlert(last.alertId(), last.alert().value()),
          "topic '%s' is another cluster's, and does not end with this survey's alerts: %s"
              .formatted(topic.name(), BEGIN_AGAIN));
    }
    return proved;
  }

  private BadInput withoutAlerts() {
    return new BadInput(
        ("topic '%s' has had records, but neither they nor a position in '%s' show how far this"
                + " survey's alerts came: %s")
            .formatted(topic.name(), Positions.TOPIC, BEGIN_AGAIN));
  }

  private boolean hasTail(TopicPosition position) {
    List<PartitionEnd> passed = Objects.requireNonNull(position.ends());
    return partitions(position).anyMatch(i -> passed.get(i).offset() < ends.get(i));
  }

  private List<HeldAlert> firstAlerts(int partition) {
    return reader.alerts(partition(partition), starts.get(partition), ends.get(partition));
  }

  private static IntStream partitions(TopicPosition position) {
    return IntStream.range(0, position.partitions());
  }

  private TopicPartition partition(int number) {
    return new TopicPartition(topic.name(), number);
  }
}
