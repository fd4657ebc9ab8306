package skytile.publish.kafka;

import static skytile.publish.kafka.OwnHistory.BEGIN_AGAIN;

import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.ExecutionException;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.kafka.clients.admin.TopicDescription;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.Uuid;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import skytile.publish.kafka.LogReader.Span;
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
    AlertReader reader,
    Topic topic,
    TopicDescription described,
    List<Long> starts,
    List<Long> ends) {
  private static final Logger LOG = LoggerFactory.getLogger(Resumption.class);

  boolean isEmpty() {
    return ends.stream().allMatch(end -> end == 0);
  }

  /** Where topics have no ids, one that was made anew looks like one that has lost all. */
  boolean mayBeNew() {
    return described.topicId().equals(Uuid.ZERO_UUID) && isEmpty();
  }

  boolean isShortOf(TopicPosition position) {
    return position.ends() != null
        && PartitionEnd.isAnyShort(PartitionEnd.offsets(position.ends()), ends);
  }

  /**
   * Throws {@link BadInput} to refuse the topic.
   *
   * @param stored its positions, the newest first
   * @param removed the last one under its name, though a tombstone may have removed that
   * @param copy the furthest that the nodes have
   */
  TopicPosition from(
      List<TopicPosition> stored, Optional<TopicPosition> removed, Optional<TopicPosition> copy)
      throws ExecutionException, InterruptedException {
    List<TopicPosition> witnesses = Stream.concat(removed.stream(), copy.stream()).toList();
    List<TopicPosition> known = Stream.concat(stored.stream(), witnesses.stream()).toList();
    Optional<TopicPosition> ourCopy =
        copy.isPresent() && isOfThisHistory(copy.get()) ? copy : Optional.empty();
    TopicPast past = new TopicPast(settings, survey, topic);
    StoredGaps gaps = new StoredGaps(survey, reader, topic, starts, ends);
    Optional<TopicPosition> last =
        (stored.isEmpty() ? firstWitness(witnesses) : Optional.of(stored.getFirst()))
            .map(gaps::withoutDoubtfulGap)
            .map(found -> past.recalled(found, ourCopy, known));
    TopicPosition position =
        stored.isEmpty()
            ? withoutPosition(last)
            : asHeld(gaps.requireEnded(last.orElseThrow()), stored);
    if (ourCopy.isPresent()
        && ourCopy.get().filters() != null
        && ourCopy.get().isPast(position)
        && !holds(ourCopy.get())) {
      // Only the copy tells of a loss that took the positions back too. It may halt the topic.
      position = position.unsureBefore(afterLoss(position, ourCopy.get()).completeFrom());
    }
    Map<Integer, HeldAlert> lasts =
        position.digest() == null || hasTail(position) ? lastAlerts(position) : Map.of();
    long reached =
        lasts.values().stream()
            .mapToLong(HeldAlert::exposureId)
            .reduce(position.exposureId(), Math::max);
    // The brokers may have lost later positions, and another history may have stored those.
    if (position.digest() == null || reached > position.digestAsOf()) {
      position = provedOurs(position, lasts, reached, stored.isEmpty());
    }
    if (position.filters() != null) {
      TopicPosition found = last.orElseThrow();
      return past.continued(
          position, ourCopy.filter(it -> it.isPast(found)).orElse(found), lasts.values());
    }
    return past.inherited(position, last, kept(position), reached);
  }

  /** What it will read first, if this is the topic's last position. */
  List<Span> firstReads(Optional<TopicPosition> last) {
    List<Span> spans = new ArrayList<>();
    Optional<TopicPosition> fitting = last.filter(it -> it.ends() != null && !isShortOf(it));
    fitting.ifPresent(it -> spans.addAll(lastsAt(Objects.requireNonNull(it.ends()))));
    if (fitting.map(this::hasTail).orElse(true)) {
      spans.addAll(lastsAt(PartitionEnd.at(ends)));
      fitting.ifPresent(it -> spans.addAll(restsFrom(Objects.requireNonNull(it.ends()))));
    }
    if (last.map(TopicPosition::filters).isEmpty()) {
      spans.addAll(restsFrom(PartitionEnd.at(starts)));
    }
    return spans;
  }

  /** One for each of the position's partitions, with its first alerts read. */
  List<Tail> tails(TopicPosition position) {
    List<PartitionEnd> passed = Objects.requireNonNull(position.ends());
    readAhead(restsFrom(passed));
    List<Tail> tails = Tail.ofEach(reader, topic.name(), passed, starts, ends);
    tails.forEach(Tail::fill);
    return tails;
  }

  /** The record before each of these ends, if it is kept. */
  private List<Span> lastsAt(List<PartitionEnd> at) {
    return IntStream.range(0, at.size())
        .filter(i -> at.get(i).offset() > starts.get(i))
        .mapToObj(i -> new Span(partition(i), at.get(i).offset() - 1, at.get(i).offset()))
        .toList();
  }

  private List<Span> restsFrom(List<PartitionEnd> at) {
    return IntStream.range(0, at.size())
        .mapToObj(
            i -> new Span(partition(i), Math.max(at.get(i).offset(), starts.get(i)), ends.get(i)))
        .toList();
  }

  private void readAhead(List<Span> spans) {
    reader.readAhead(spans, Map.of(topic.name(), described));
  }

  /** A removed position still tells what no record can: the filters, and what expired. */
  private TopicPosition withoutPosition(Optional<TopicPosition> removed) {
    return removed
        .map(last -> pastExpired(fromOldestRecord(first(last.partitions()).withPastOf(last)), last))
        .orElseGet(() -> fromOldestRecord(first(usedPartitions())));
  }

  private Optional<TopicPosition> firstWitness(List<TopicPosition> removed)
      throws ExecutionException, InterruptedException {
    for (TopicPosition each : removed) {
      if (isWitness(each)) {
        return Optional.of(each);
      }
    }
    return Optional.empty();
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
        && isOfThisHistory(removed);
  }

  private boolean isOfThisHistory(TopicPosition position)
      throws ExecutionException, InterruptedException {
    return survey
        .digestAsOf(position.digestAsOf())
        .filter(ours -> ours.toString().equals(position.digest()))
        .isPresent();
  }

  /**
   * A partition that retention has emptied does not go back with the others. Nor does any go back
   * to a time whose filter is not known.
   */
  private TopicPosition pastExpired(TopicPosition earlier, TopicPosition last) {
    List<PartitionEnd> passed = new ArrayList<>(Objects.requireNonNull(earlier.ends()));
    boolean isForgotten =
        last.filters() == null && last.filter() != null && !last.filter().equals(topic.filterId());
    long unknownThrough =
        Math.min(last.completeThrough(), isForgotten ? Long.MAX_VALUE : last.owedFrom() - 1);
    for (int i = 0; i < passed.size(); i++) {
      PartitionEnd known = Objects.requireNonNull(last.ends()).get(i);
      if (known.offset() <= starts.get(i) && isEmptied(i)) {
        passed.set(i, known.expired(last.completeThrough()));
      } else if (earlier.completeThrough() < unknownThrough && topic.condition().isPresent()) {
        requireWholeThrough(unknownThrough, i, known);
        passed.set(i, passed.get(i).expired(unknownThrough));
      }
    }
    return earlier.withEnds(passed);
  }

  private void requireWholeThrough(long exposureId, int i, PartitionEnd known) {
    TopicRefused.unless(
        (known.offset() <= ends.get(i) && holds(i, known))
            || reader.lastAlert(partition(i), starts.get(i), ends.get(i)).stream()
                .anyMatch(held -> held.exposureId() > exposureId),
        topic.name(),
        ("the brokers lost alerts of topic '%s', and the filter that it had up to exposure %s is"
                + " not known. Warn its consumers, and %s")
            .formatted(topic.name(), exposureId, BEGIN_AGAIN));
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
                    .allMatch(held -> AlertProducer.partitionOf(held.objectId(), used) == i));
  }

  private TopicPosition asHeld(TopicPosition last, List<TopicPosition> stored) {
    if (last.ends() == null) {
      return ofReleaseWithoutEnds(last);
    }
    if (holds(last)) {
      return last;
    }
    // One from before a gap may cover lost alerts, at offsets that have since been deleted.
    List<TopicPosition> earlier =
        stored.stream()
            .takeWhile(each -> !each.hasGapAhead())
            .skip(1)
            .filter(each -> each.ends() != null && !isShortOf(each))
            .toList();
    for (int i = 0; i < earlier.size(); i += i + 1) {
      if (holds(earlier.get(i))) {
        LOG.warn(
            "topic '{}' has lost alerts, and is compared again after exposure {}",
            topic.name(),
            earlier.get(i).completeThrough());
        return afterLoss(last.movedTo(earlier.get(i)), last);
      }
    }
    return afterLoss(fromOldestRecord(last), last);
  }

  /** Where it is not known just what a topic had, what is sent again may not be all. */
  private TopicPosition afterLoss(TopicPosition earlier, TopicPosition last) {
    long exactFrom = last.filters() == null ? 0 : last.filters().exactFrom().nextWholeExposure();
    return pastExpired(earlier, last)
        .unsureBefore(earlier.completeThrough() + 1 < exactFrom ? exactFrom : 0);
  }

  /** Nothing but the position tells what a partition held whose records have all expired. */
  private TopicPosition ofReleaseWithoutEnds(TopicPosition last) {
    if (partitions(last).anyMatch(this::isEmptied)) {
      return last.withEnds(PartitionEnd.at(ends.subList(0, last.partitions())));
    }
    return fromOldestRecord(last);
  }

  private boolean holds(TopicPosition position) {
    List<PartitionEnd> known = Objects.requireNonNull(position.ends());
    if (isShortOf(position)) {
      return false;
    }
    readAhead(lastsAt(known));
    return partitions(position).allMatch(i -> holds(i, known.get(i)));
  }

  private boolean holds(int partition, PartitionEnd known) {
    return known.lastAlert() == 0
        || known.offset() <= starts.get(partition)
        || reader.alerts(partition(partition), known.offset() - 1, known.offset()).stream()
            .anyMatch(held -> held.alertId() == known.lastAlert());
  }

  private TopicPosition fromOldestRecord(TopicPosition last) {
    Optional<Long> oldest = oldestExposure(last);
    if (oldest.isEmpty() && hasExpired()) {
      throw withoutAlerts();
    }
    long from = oldest.orElse(Math.min(settings.fromExposure(), last.completeThrough() + 1));
    if (!hasExpired() && last.owedFrom() > 0) {
      // The topic's first alerts may be among those that were lost.
      from = Math.min(oldest.orElse(Long.MAX_VALUE), last.owedFrom());
    }
    if (!isEmpty()) {
      LOG.warn("all of topic '{}' is compared with the alerts from {} on", topic.name(), from);
    }
    return last.completed(from - 1)
        .withEnds(PartitionEnd.at(Collections.nCopies(last.partitions(), 0L)));
  }

  private TopicPast.Kept kept(TopicPosition position) {
    long wholeFrom =
        partitions(position)
            .filter(i -> starts.get(i) > 0)
            .mapToObj(i -> firstAlerts(i).stream().findFirst())
            .mapToLong(first -> first.map(held -> held.exposureId() + 1).orElse(Long.MAX_VALUE))
            .reduce(1, Math::max);
    return new TopicPast.Kept(
        oldestExposure(position),
        wholeFrom,
        partitions(position).anyMatch(i -> starts.get(i) == 0));
  }

  private boolean hasExpired() {
    return starts.stream().anyMatch(start -> start > 0);
  }

  private Optional<Long> oldestExposure(TopicPosition position) {
    return partitions(position)
        .boxed()
        .flatMap(i -> firstAlerts(i).stream().limit(1))
        .map(HeldAlert::exposureId)
        .min(Long::compare);
  }

  /** By partition. */
  private Map<Integer, HeldAlert> lastAlerts(TopicPosition position) {
    Map<Integer, HeldAlert> lasts = new HashMap<>();
    partitions(position)
        .forEach(
            i ->
                reader
                    .lastAlert(partition(i), starts.get(i), ends.get(i))
                    .ifPresent(last -> lasts.put(i, last)));
    return lasts;
  }

  /**
   * Gives a position its digest, once each partition's last alert is found to be this survey's. It
   * holds its object's whole history.
   */
  private TopicPosition provedOurs(
      TopicPosition position, Map<Integer, HeldAlert> lasts, long asOf, boolean isMadeUp)
      throws ExecutionException, InterruptedException {
    if (lasts.isEmpty()) {
      if (!isEmpty() && (isMadeUp || !position.cluster().equals(settings.cluster()))) {
        throw withoutAlerts();
      }
      return survey.digestAsOf(asOf).map(ours -> position.withDigest(asOf, ours)).orElse(position);
    }
    TopicPosition proved =
        position.withDigest(asOf, new OwnHistory(survey).requireReached(topic.name(), asOf));
    for (var each : lasts.entrySet()) {
      HeldAlert last = each.getValue();
      if (!survey.hasAlert(
          last.alertId(), reader.valueAt(partition(each.getKey()), last.offset()))) {
        throw new OwnHistory.Foreign(
            "topic '%s' is another cluster's, and does not end with this survey's alerts: %s"
                .formatted(topic.name(), BEGIN_AGAIN));
      }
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
