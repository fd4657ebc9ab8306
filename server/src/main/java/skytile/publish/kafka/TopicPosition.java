package skytile.publish.kafka;

import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.UUID;
import org.jspecify.annotations.Nullable;
import skytile.exposure.HistoryDigest;
import skytile.exposure.Ids;
import skytile.publish.range.Selection;

/**
 * How far a topic has come. Its fields are a stored format.
 *
 * @param cluster the one that wrote it
 * @param writer and its process; or null in an earlier release's
 * @param topicId Kafka's, which tells a topic from a deleted one of the same name
 * @param partitions as many as the topic had at first. Adding more must not move an object
 * @param completeThrough the topic has all its alerts up to this exposure
 * @param lastAlert and those of a later exposure up to this one; or 0
 * @param digestAsOf no alert of a later exposure has been sent to the topic
 * @param digest of the survey's history up to that exposure. It is null in an older release's
 *     position, and in a new topic's while the survey has yet to reach its start
 * @param ends of the partitions, before which those alerts lie; or null in an older release's
 * @param filter the {@link Topic#filterId} that now chooses its alerts; or null in an earlier
 *     release's
 * @param filterFrom the topic is owed all that this filter chooses from this exposure on. Before it
 *     the topic had not begun, or had another filter
 * @param hasGap alerts were written after earlier ones of their partition had been lost
 * @param epochs for each partition, one in which its leader had all those records: see {@link
 *     ToldEnd}. Releases up to 4.0 leave out this field and those after it
 * @param filters ends with the one that {@code filter} and {@code filterFrom} name
 * @param unchecked null once there is nothing left to check
 * @param isHeld the brokers have refused its next alert
 * @param earlierThrough up to this exposure, a node of release 4.0 or earlier may have run its
 *     filter. Those select a few alerts less
 * @param inheritedThrough up to this exposure only such nodes did, so their reading chose its
 *     alerts
 * @param furthest where it had come before a loss took it back; or null
 * @param gapPartition that has the gap which lies just past it; or null
 * @param completeFrom before this exposure the topic had not begun, or may lack alerts unseen
 * @param topicName by which the nodes keep their copies; or null in an earlier release's
 */
record TopicPosition(
    UUID cluster,
    Tenure.@Nullable Writer writer,
    String topicId,
    int partitions,
    long completeThrough,
    long lastAlert,
    long digestAsOf,
    @Nullable String digest,
    @Nullable List<PartitionEnd> ends,
    @Nullable String filter,
    long filterFrom,
    boolean hasGap,
    @Nullable List<Integer> epochs,
    @Nullable FilterHistory filters,
    @Nullable Unchecked unchecked,
    boolean isHeld,
    long earlierThrough,
    long inheritedThrough,
    @Nullable Place furthest,
    @Nullable Integer gapPartition,
    long completeFrom,
    @Nullable String topicName) {
  TopicPosition {
    Objects.requireNonNull(cluster);
    Objects.requireNonNull(topicId);
  }

  /** Of a topic that has no alerts yet. */
  static TopicPosition first(UUID cluster, String topicId, int partitions, long fromExposure) {
    return new TopicPosition(
        cluster,
        null,
        topicId,
        partitions,
        fromExposure - 1,
        0,
        0,
        null,
        null,
        null,
        0,
        false,
        null,
        null,
        null,
        false,
        0,
        0,
        null,
        null,
        0,
        null);
  }

  TopicPosition completed(long exposureId) {
    return at(exposureId, 0);
  }

  TopicPosition after(long alertId) {
    return at(Ids.exposureOf(alertId) - 1, alertId);
  }

  /** It keeps its digest, since consumers may have read what lay between. */
  TopicPosition movedTo(TopicPosition other) {
    return at(other.completeThrough, other.lastAlert).withEnds(other.ends);
  }

  boolean isPast(TopicPosition other) {
    return completeThrough > other.completeThrough
        || (completeThrough == other.completeThrough && lastAlert > other.lastAlert);
  }

  TopicPosition at(long through, long alertId) {
    Draft next = new Draft();
    next.completeThrough = through;
    next.lastAlert = alertId;
    next.isHeld = false;
    return next.position();
  }

  TopicPosition withDigest(long asOf, HistoryDigest history) {
    Draft next = new Draft();
    next.digestAsOf = asOf;
    next.digest = history.toString();
    return next.position();
  }

  TopicPosition writtenBy(UUID by, Tenure.@Nullable Writer process) {
    Draft next = new Draft();
    next.cluster = by;
    next.writer = process;
    return next.position();
  }

  TopicPosition withEnds(@Nullable List<PartitionEnd> now) {
    Draft next = new Draft();
    next.ends = now;
    return next.position();
  }

  /** With no history of its filters. */
  TopicPosition withFilter(@Nullable String id, long fromExposure) {
    Draft next = new Draft();
    next.filter = id;
    next.filterFrom = fromExposure;
    next.filters = null;
    return next.position();
  }

  TopicPosition withFilters(FilterHistory history) {
    FilterHistory.Era last = history.eras().getLast();
    Draft next = new Draft();
    next.filters = history;
    next.filter = Topic.of("", last.condition()).filterId();
    next.filterFrom = last.start().nextWholeExposure();
    return next.position();
  }

  TopicPosition withEpochs(@Nullable List<Integer> whole) {
    Draft next = new Draft();
    next.epochs = whole;
    return next.position();
  }

  /** A gap that the check finds is marked so that release 4.0 halts too. */
  TopicPosition withUnchecked(@Nullable Unchecked rest) {
    Draft next = new Draft();
    next.unchecked = rest == null || rest.hasEnded() ? null : rest;
    next.hasGap = hasGapAhead() || (rest != null && rest.showsGap());
    return next.position().unsureBefore(rest == null ? 0 : rest.foundFrom());
  }

  /** With all that another position knows of the topic's filters, and has left to check. */
  TopicPosition withPastOf(TopicPosition other) {
    Draft next = new Draft();
    next.filter = other.filter;
    next.filterFrom = other.filterFrom;
    next.filters = other.filters;
    next.unchecked = other.unchecked;
    next.earlierThrough = other.earlierThrough;
    next.inheritedThrough = other.inheritedThrough;
    next.completeFrom = other.completeFrom;
    return next.position();
  }

  TopicPosition withEarlierThrough(long exposureId) {
    Draft next = new Draft();
    next.earlierThrough = Math.max(earlierThrough, exposureId);
    return next.position();
  }

  TopicPosition withInheritedThrough(long exposureId) {
    Draft next = new Draft();
    next.inheritedThrough = exposureId;
    return next.position();
  }

  TopicPosition havingReached(@Nullable Place place) {
    Draft next = new Draft();
    if (place != null && (furthest == null || place.isPast(furthest))) {
      next.furthest = place;
    }
    return next.position();
  }

  TopicPosition named(String topic) {
    Draft next = new Draft();
    next.topicName = topic;
    return next.position();
  }

  TopicPosition held() {
    Draft next = new Draft();
    next.isHeld = true;
    return next.position();
  }

  TopicPosition withGap(boolean isFound) {
    Draft next = new Draft();
    next.hasGap = isFound;
    next.gapPartition = null;
    return next.position();
  }

  TopicPosition withGapIn(int partition) {
    Draft next = new Draft();
    next.hasGap = true;
    next.gapPartition = partition;
    return next.position();
  }

  TopicPosition unsureBefore(long exposureId) {
    Draft next = new Draft();
    next.completeFrom = Math.max(completeFrom, exposureId);
    return next.position();
  }

  /** A copy of all that may change. */
  private final class Draft {
    UUID cluster = cluster();
    Tenure.@Nullable Writer writer = writer();
    long completeThrough = completeThrough();
    long lastAlert = lastAlert();
    long digestAsOf = digestAsOf();
    @Nullable String digest = digest();
    @Nullable List<PartitionEnd> ends = ends();
    @Nullable String filter = filter();
    long filterFrom = filterFrom();
    boolean hasGap = hasGap();
    @Nullable List<Integer> epochs = epochs();
    @Nullable FilterHistory filters = filters();
    @Nullable Unchecked unchecked = unchecked();
    boolean isHeld = isHeld();
    long earlierThrough = earlierThrough();
    long inheritedThrough = inheritedThrough();
    @Nullable Place furthest = furthest();
    @Nullable Integer gapPartition = gapPartition();
    long completeFrom = completeFrom();
    @Nullable String topicName = topicName();

    TopicPosition position() {
      return new TopicPosition(
          cluster,
          writer,
          topicId,
          partitions,
          completeThrough,
          lastAlert,
          digestAsOf,
          digest,
          ends,
          filter,
          filterFrom,
          hasGap,
          epochs,
          filters,
          unchecked,
          isHeld,
          earlierThrough,
          inheritedThrough,
          furthest,
          gapPartition,
          completeFrom,
          topicName);
    }
  }

  /** Whether it does not say whose alerts the topic has, as that of release 1 does not. */
  boolean isUnproved() {
    return digest == null && writer == null;
  }

  /** Whether a writer has found one. The check's lie behind the position. */
  boolean hasGapAhead() {
    return hasGap && (unchecked == null || !unchecked.showsGap());
  }

  void requireNoGap(String topic) {
    if (hasGapAhead()) {
      throw Tail.Gap.ahead(topic, gapPartition);
    }
    if (unchecked != null) {
      unchecked.requireNoHole(topic, owedFrom());
    }
  }

  /** What chooses its alerts after this place, and how far. */
  FilterHistory.Stretch stretchAt(Place place) {
    FilterHistory.Stretch rest = Objects.requireNonNull(filters).at(place);
    Place upgrade = Place.afterExposure(inheritedThrough);
    if (upgrade.isPast(place)) {
      return rest.upTo(upgrade, Topic.Reading.EARLIER);
    }

    Place had = Objects.requireNonNullElse(furthest, place);
    Place mixed = Collections.min(List.of(had, Place.afterExposure(earlierThrough)), Place.ORDER);
    return mixed.isPast(place) && !rest.condition().isEmpty()
        ? rest.upTo(mixed, Topic.Reading.EITHER)
        : rest;
  }

  /** It takes no earlier release's word. */
  KafkaStatus.TopicStatus status(String topic) {
    long checkedFrom = unchecked == null ? 0 : unchecked.through() + 1;
    return new KafkaStatus.TopicStatus(topic, Math.max(completeFrom, checkedFrom), completeThrough);
  }

  /** The first exposure of which it is known what the topic was owed; or 0. */
  long owedFrom() {
    return filters == null ? filterFrom : filters.eras().getFirst().start().nextWholeExposure();
  }

  /**
   * Whether it holds all that may have been sent, and its writer must store another to send more.
   */
  boolean isAtRest() {
    return completeThrough >= digestAsOf;
  }

  /** The last exposure that it has reached, in whole or in part. */
  long exposureId() {
    return lastAlert == 0 ? completeThrough : Ids.exposureOf(lastAlert);
  }

  Selection.Bounds rest() {
    return lastAlert == 0
        ? Selection.Bounds.between(completeThrough + 1, Long.MAX_VALUE)
        : Selection.Bounds.after(lastAlert);
  }
}
