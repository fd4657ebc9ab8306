package skytile.publish.kafka;

import static skytile.publish.kafka.OwnHistory.BEGIN_AGAIN;

import java.io.IOException;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.ExecutionException;
import java.util.stream.Stream;
import org.apache.kafka.clients.admin.TopicDescription;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import skytile.exposure.HistoryDigest;
import skytile.world.BadInput;

/**
 * Finds where a new publisher goes on. It fences the earlier ones before it trusts a position, and
 * accepts a topic only if this survey's history is the one that the topic's alerts came from, and
 * only as far as the brokers still hold them. A topic that another cluster may keep, as {@link
 * Rivals} decides, goes to the standby.
 *
 * @param remembered what this leader last knew, which outlives the loss of the stored positions
 */
record TakeOver(
    KafkaSettings settings,
    SurveyView survey,
    Positions stored,
    Topics topics,
    Map<String, Remembered> remembered,
    Rivals rivals,
    Standby standby) {
  private static final Logger LOG = LoggerFactory.getLogger(TakeOver.class);

  /**
   * Stores as this cluster's the position of each topic that it takes. Throws {@link BadInput} to
   * refuse.
   */
  Map<String, TopicPosition> claim(Collection<TopicDescription> described)
      throws ExecutionException, InterruptedException, IOException {
    // One that died in a transaction would hold up the reading, and has been waited for already.
    topics.fenceIfInTheWay(rivals.newlySilent());
    Positions.Reading reading = stored.read(topics);
    Map<String, List<PartitionEnd>> ends = topics.ends(described);
    Map<String, TopicPosition> positions = new HashMap<>();
    for (TopicDescription topic : described) {
      String name = topic.name();
      List<PartitionEnd> told = Objects.requireNonNull(ends.get(name));
      TopicPosition last = last(name, reading);
      if (last == null || !leaves(topic, last, reading)) {
        TopicPosition position = ofThisHistory(topic, last, told);
        positions.put(
            name, asHeld(name, position, told.subList(0, position.partitions()), reading));
      }
    }
    List<UUID> predecessors =
        positions.values().stream()
            .map(TopicPosition::cluster)
            .filter(cluster -> !cluster.equals(settings.cluster()))
            .distinct()
            .toList();
    if (!predecessors.isEmpty()) {
      // The cluster that this one was restored from may still run. If it moves on, the claim fails.
      topics.fence(predecessors);
    }
    positions.replaceAll((_, position) -> position.writtenBy(settings.cluster()));
    stored.claim(positions, reading);
    for (String name : positions.keySet()) {
      topics.syncIfMadeEarlier(name);
    }
    topics.syncIfMadeEarlier(Positions.TOPIC);
    return positions;
  }

  /** Gives the topic to the standby if it is another's to keep. */
  private boolean leaves(TopicDescription topic, TopicPosition last, Positions.Reading reading)
      throws ExecutionException, InterruptedException, IOException {
    String name = topic.name();
    if (last.cluster().equals(settings.cluster())
        || !last.topicId().equals(Topics.idOf(topic))
        || last.digest() == null
        || last.hasGap()) {
      return false;
    }
    Optional<TopicPosition> ours =
        Stream.concat(
                Stream.ofNullable(remembered.get(name)).map(Remembered::stored),
                reading.newestFirst(name).stream())
            .filter(each -> each.cluster().equals(settings.cluster()))
            .filter(each -> each.topicId().equals(last.topicId()))
            .findFirst();
    TopicPosition first = rivals.meet(name, last, ours);
    if (rivals.mayTake(name, survey.lastDecided())) {
      return false;
    }
    standby.leave(name, first, reading);
    return true;
  }

  /** Also stores a gap that the last writer saw, and could not store itself. */
  private @Nullable TopicPosition last(String name, Positions.Reading reading)
      throws ExecutionException, InterruptedException, IOException {
    Remembered memory = remembered.get(name);
    if (memory == null) {
      return reading.last(name).orElse(null);
    }
    TopicPosition known = memory.stored();
    TopicPosition last = memory.advance(reading.last(name).orElse(known));
    if (known.hasGap() && !last.hasGap() && known.topicId().equals(last.topicId())) {
      last = last.withGap();
      stored.write(Map.of(name, last));
    }
    return last;
  }

  /** Goes back if partitions have become shorter. Each is still a prefix, so order is kept. */
  private static TopicPosition asHeld(
      String name, TopicPosition last, List<PartitionEnd> told, Positions.Reading reading)
      throws IOException {
    BadInput.require(
        !last.hasGap(),
        "the brokers lost alerts of topic '%s', and later ones lie after the gap. Warn its consumers, and %s"
            .formatted(name, BEGIN_AGAIN));
    if (last.ends() == null) {
      return last.withEnds(told);
    }
    if (!PartitionEnd.showLoss(last.ends(), told)) {
      return last.withEnds(PartitionEnd.updated(last.ends(), told));
    }
    TopicPosition least = last;
    for (TopicPosition earlier : reading.newestFirst(name)) {
      // One that is past a later one was given up, and its offsets have been used again.
      if (earlier.topicId().equals(last.topicId()) && !earlier.isPast(least)) {
        least = earlier;
        if (earlier.ends() != null && !PartitionEnd.showLoss(earlier.ends(), told)) {
          LOG.warn(
              "topic '{}' has lost alerts, and is filled again after exposure {}",
              name,
              earlier.completeThrough());
          return last.movedTo(earlier).withEnds(PartitionEnd.updated(earlier.ends(), told));
        }
      }
    }
    throw new BadInput(
        "the brokers lost alerts of topic '%s', from before its oldest stored position. Warn its consumers, and %s"
            .formatted(name, BEGIN_AGAIN));
  }

  private TopicPosition ofThisHistory(
      TopicDescription topic, @Nullable TopicPosition last, List<PartitionEnd> told)
      throws ExecutionException, InterruptedException, IOException {
    String name = topic.name();
    String topicId = topic.topicId().toString();
    boolean isEmpty = told.stream().allMatch(end -> end.offset() == 0);
    if (last == null || !last.topicId().equals(topicId)) {
      BadInput.require(
          isEmpty,
          "topic '%s' has records but no position in '%s', so alerts could repeat there: %s"
              .formatted(name, Positions.TOPIC, BEGIN_AGAIN));
      BadInput.require(
          last == null || !topics.isBare(topic),
          "topic '%s' was deleted, and is back with one replica and no settings, as brokers make it by themselves: %s"
              .formatted(name, BEGIN_AGAIN));
      return stamp(
          TopicPosition.first(settings.cluster(), topicId, told.size(), settings.fromExposure()));
    }
    if (last.digest() == null && (isEmpty || last.cluster().equals(settings.cluster()))) {
      return stamp(last);
    }
    if (last.digest() == null) {
      HistoryDigest ours = new OwnHistory(survey).requireReached(name, last.exposureId());
      BadInput.require(
          new OlderTopics(settings, survey).endsWithOurAlerts(name, last.partitions()),
          "topic '%s' is another cluster's, and does not end with this survey's alerts: %s"
              .formatted(name, BEGIN_AGAIN));
      return last.withDigest(last.exposureId(), ours);
    }
    new OwnHistory(survey).requireSame(name, last);
    return last;
  }

  private TopicPosition stamp(TopicPosition position)
      throws ExecutionException, InterruptedException {
    long asOf = position.exposureId();
    return survey.digestAsOf(asOf).map(ours -> position.withDigest(asOf, ours)).orElse(position);
  }
}
