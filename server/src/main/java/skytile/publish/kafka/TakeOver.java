package skytile.publish.kafka;

import static skytile.publish.kafka.OwnHistory.BEGIN_AGAIN;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.ExecutionException;
import java.util.stream.Collectors;
import org.apache.kafka.clients.admin.TopicDescription;
import skytile.world.BadInput;

/**
 * Decides which topics a new writer takes, and claims them. It accepts a topic only if this
 * survey's history is the one that the topic's alerts came from. One that another publisher may
 * keep, as {@link Rivals} decides, goes to the standby.
 */
record TakeOver(
    KafkaSettings settings,
    SurveyView survey,
    Positions stored,
    Topics topics,
    LogReader reader,
    Tenure tenure,
    Standby standby) {

  /**
   * Where the writer begins in a topic.
   *
   * @param ends of the partitions, where their tails end
   */
  record Claim(TopicPosition position, List<Tail> tails, List<Long> ends) {}

  /** Comes after {@link Positions#read}. Throws {@link BadInput} to refuse. */
  Map<String, Claim> claim(Map<String, TopicDescription> described)
      throws ExecutionException, InterruptedException {
    // After the reading, so that a claim of a leader that is deposed from here on does not count.
    survey.confirmLead();
    Map<String, Resumption> held = resumptions(described);
    Map<String, List<TopicPosition>> taken = new HashMap<>();
    for (Resumption topic : held.values()) {
      List<TopicPosition> positions = positionsOf(topic);
      if (positions.isEmpty() || !leaves(topic, positions)) {
        taken.put(topic.topic().name(), positions);
      }
    }
    Set<UUID> unaware =
        taken.values().stream()
            .flatMap(positions -> positions.stream().limit(1))
            .filter(last -> last.writer() == null)
            .map(TopicPosition::cluster)
            .collect(Collectors.toSet());
    if (!unaware.isEmpty()) {
      topics.fenceEarlierReleases(unaware);
      held = resumptions(described);
    }

    Map<String, TopicPosition> positions = new HashMap<>();
    Map<String, Claim> claims = new HashMap<>();
    for (var topic : taken.entrySet()) {
      Resumption resumption = Objects.requireNonNull(held.get(topic.getKey()));
      TopicPosition position =
          tenure.sign(resumption.from(topic.getValue(), stored.latest(topic.getKey())));
      positions.put(topic.getKey(), position);
      claims.put(
          topic.getKey(), new Claim(position, resumption.tails(position), resumption.ends()));
    }
    stored.write(positions);
    tenure.noteStored(positions);
    tenure.endDoubt();
    for (String name : positions.keySet()) {
      topics.syncIfMadeEarlier(name);
    }
    topics.syncIfMadeEarlier(Positions.TOPIC);
    return claims;
  }

  private Map<String, Resumption> resumptions(Map<String, TopicDescription> described)
      throws ExecutionException, InterruptedException {
    Map<String, List<Long>> starts = topics.starts(described.values());
    Map<String, List<Long>> ends = topics.ends(described.values());
    Map<String, Resumption> byName = new HashMap<>();
    for (Topic topic : settings.topics()) {
      String name = topic.name();
      byName.put(
          name,
          new Resumption(
              settings,
              survey,
              reader,
              topic,
              Objects.requireNonNull(described.get(name)),
              Objects.requireNonNull(starts.get(name)),
              Objects.requireNonNull(ends.get(name))));
    }
    return byName;
  }

  /** The newest first, and none of a deleted topic of the same name. */
  private List<TopicPosition> positionsOf(Resumption topic)
      throws ExecutionException, InterruptedException {
    String name = topic.topic().name();
    List<TopicPosition> all =
        stored.hasRecordOf(name)
            ? stored.newestFirst(name)
            : tenure.lastStored(name).stream().toList();
    String topicId = Topics.idOf(topic.described());
    List<TopicPosition> own = all.stream().takeWhile(it -> it.topicId().equals(topicId)).toList();
    BadInput.require(
        all.isEmpty() || !own.isEmpty() || !topics.isBare(topic.described()),
        "topic '%s' was deleted, and is back with one replica and no settings, as brokers make it by themselves: %s"
            .formatted(name, BEGIN_AGAIN));
    return own;
  }

  /** Gives the topic to the standby if it is another's to keep, and refuses another history's. */
  private boolean leaves(Resumption topic, List<TopicPosition> positions)
      throws ExecutionException, InterruptedException {
    String name = topic.topic().name();
    TopicPosition last = positions.getFirst();
    if (topic.isShortOf(last)) {
      tenure.requireLongShort(name); // and then whoever comes first mends it
    } else if (tenure.isRivals(name, last) && !last.isUnproved()) {
      Optional<TopicPosition> ours =
          tenure
              .lastStored(name)
              .filter(each -> each.topicId().equals(last.topicId()))
              .or(
                  () ->
                      positions.stream()
                          .filter(each -> each.cluster().equals(settings.cluster()))
                          .findFirst());
      TopicPosition first = tenure.rivals.meet(name, last, ours);
      if (!tenure.rivals.mayTake(name, survey.lastDecided())) {
        standby.leave(name, first, positions);
        return true;
      }
    }
    new OwnHistory(survey).requireSame(name, last);
    return false;
  }
}
