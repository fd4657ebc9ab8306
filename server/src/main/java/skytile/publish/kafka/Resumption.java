package skytile.publish.kafka;

import static skytile.publish.kafka.OwnHistory.BEGIN_AGAIN;

import java.util.ArrayList;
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

  /** The id of no filter that a topic can be given. */
  private static final String UNKNOWN_FILTER = "unknown";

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
   * @param latest the last one under its name, though a tombstone may have removed that
   */
  TopicPosition from(List<TopicPosition> stored, Optional<TopicPosition> latest)
      throws ExecutionException, InterruptedException {
    TopicPosition position = stored.isEmpty() ? withoutPosition(latest) : asHeld(stored);
    List<HeldAlert> lasts =
        position.digest() == null || hasTail(position) ? lastAlerts(position) : List.of();
    long reached =
        lasts.stream().mapToLong(HeldAlert::exposureId).reduce(position.exposureId(), Math::max);
    // The brokers may have lost later positions, and another history may have stored those.
    if (position.digest() == null || reached > position.digestAsOf()) {
      position = provedOurs(position, lasts, reached, stored.isEmpty());
    }
    if (position.filter() == null) {
      long next = position.completeThrough() + 1;
      long began = Math.min(oldestExposure(position).orElse(next), next);
      return position.withFilter(topic.filterId(), began);
    }
    return topic.filterId().equals(position.filter())
        ? position
        : position.withFilter(topic.filterId(), reached + 1);
  }

  /** One for each of the position's partitions. */
  List<Tail> tails(TopicPosition position) {
    List<PartitionEnd> passed = Objects.requireNonNull(position.ends());
    return partitions(position)
        .mapToObj(
            i ->
                new Tail(
                    from -> reader.alerts(partition(i), from, ends.get(i)),
                    passed.get(i),
                    starts.get(i),
                    ends.get(i),
                    position.filterFrom()))
        .toList();
  }

  /** A removed position still tells what no record can: the filter's start, and what expired. */
  private TopicPosition withoutPosition(Optional<TopicPosition> removed)
      throws ExecutionException, InterruptedException {
    if (removed.isEmpty() || !isWitness(removed.get())) {
      return fromOldestRecord(first(usedPartitions()));
    }
    TopicPosition last = removed.get();
    TopicPosition first = first(last.partitions()).withFilter(last.filter(), last.filterFrom());
    return pastExpired(fromOldestRecord(first), last);
  }

  private TopicPosition first(int partitions) {
    return TopicPosition.first(
        settings.cluster(), Topics.idOf(described), partitions, settings.fromExposure());
  }

  /** Whether it is of this very topic, and of this survey's history. */
  private boolean isWitness(TopicPosition removed) throws ExecutionException, InterruptedException {
    return removed.topicId().equals(Topics.idOf(described))
        && removed.ends() != null
        && !removed.hasGap()
        && survey
            .digestAsOf(removed.digestAsOf())
            .filter(ours -> ours.toString().equals(removed.digest()))
            .isPresent();
  }

  /** A partition that retention has emptied does not go back with the others. */
  private TopicPosition pastExpired(TopicPosition earlier, TopicPosition last) {
    List<PartitionEnd> passed = new ArrayList<>(Objects.requireNonNull(earlier.ends()));
    for (int i = 0; i < passed.size(); i++) {
      PartitionEnd known = Objects.requireNonNull(last.ends()).get(i);
      if (known.offset() <= starts.get(i) && isEmptied(i)) {
        passed.set(i, known.expired(last.completeThrough()));
      }
    }
    return earlier.withEnds(passed);
  }

  private boolean isEmptied(int partition) {
    return starts.get(partition) > 0 && firstAlerts(partition).isEmpty();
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
        return pastExpired(last.movedTo(earlier.get(i)), last);
      }
    }
    return pastExpired(fromOldestRecord(last), last);
  }

  /**
   * Nothing but the position tells what a partition held whose records have all expired. And what a
   * filtered topic lacks before its last alerts may have been left out by an earlier filter.
   */
  private TopicPosition ofReleaseWithoutEnds(TopicPosition last) {
    if (partitions(last).anyMatch(this::isEmptied)) {
      return last.withEnds(PartitionEnd.at(ends.subList(0, last.partitions())));
    }
    TopicPosition oldest = fromOldestRecord(last);
    return topic.condition().isEmpty() ? oldest : oldest.withFilter(UNKNOWN_FILTER, 0);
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
    Optional<Long> oldest = oldestExposure(last);
    boolean hasExpired = starts.stream().anyMatch(start -> start > 0);
    if (oldest.isEmpty() && hasExpired) {
      throw withoutAlerts();
    }
    long from = oldest.orElse(Math.min(settings.fromExposure(), last.completeThrough() + 1));
    if (!hasExpired && last.filterFrom() > 0) {
      // The topic's first alerts may be among those that were lost.
      from = Math.min(oldest.orElse(Long.MAX_VALUE), last.filterFrom());
    }
    if (!isEmpty()) {
      LOG.warn("all of topic '{}' is compared with the alerts from {} on", topic.name(), from);
    }
    return last.completed(from - 1)
        .withEnds(PartitionEnd.at(Collections.nCopies(last.partitions(), 0L)));
  }

  private Optional<Long> oldestExposure(TopicPosition position) {
    return partitions(position)
        .boxed()
        .flatMap(i -> firstAlerts(i).stream().limit(1))
        .map(HeldAlert::exposureId)
        .min(Long::compare);
  }

  private List<HeldAlert> lastAlerts(TopicPosition position) {
    return partitions(position)
        .boxed()
        .flatMap(i -> reader.lastAlert(partition(i), starts.get(i), ends.get(i)).stream())
        .toList();
  }

  /**
   * Gives a position its digest, once each partition's last alert is found to be this survey's. It
   * holds its object's whole history.
   */
  private TopicPosition provedOurs(
      TopicPosition position, List<HeldAlert> lasts, long asOf, boolean isMadeUp)
      throws ExecutionException, InterruptedException {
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
