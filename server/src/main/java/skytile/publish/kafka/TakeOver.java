package skytile.publish.kafka;

import static skytile.publish.kafka.OwnHistory.BEGIN_AGAIN;

import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.ExecutionException;
import java.util.stream.Collectors;
import java.util.stream.Stream;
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
    AlertReader reader,
    Tenure tenure,
    Standby standby) {

  /**
   * Where the writer begins in a topic.
   *
   * @param place of the position
   * @param ends of the partitions, where their tails end
   */
  record Claim(TopicPosition position, Place place, List<Tail> tails, List<ToldEnd> ends) {}

  /** What the brokers hold of a topic. */
  private record Held(Resumption resumption, List<ToldEnd> ends) {}

  /** Comes after {@link Positions#read}. Throws {@link BadInput} to refuse. */
  Map<String, Claim> claim(Map<String, TopicDescription> described)
      throws ExecutionException, InterruptedException {
    stored.follow();
    // After the reading, so that a claim of a leader that is deposed from here on does not count.
    survey.confirmLead();
    Map<PositionCopies.Key, TopicPosition> copies = copies(described.keySet());
    Map<String, List<TopicPosition>> found = new HashMap<>();
    for (TopicDescription topic : described.values()) {
      found.put(topic.name(), positionsOf(topic, copies));
    }
    Map<String, Held> held = inspect(described, found);
    Map<String, List<TopicPosition>> taken = new HashMap<>();
    for (var topic : found.entrySet()) {
      List<TopicPosition> positions = topic.getValue();
      if (positions.isEmpty()
          || !leaves(Objects.requireNonNull(held.get(topic.getKey())), positions)) {
        taken.put(topic.getKey(), positions);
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
      held = inspect(described, found);
    }

    Map<String, TopicPosition> positions = new HashMap<>();
    Map<String, Claim> claims = new HashMap<>();
    try {
      readAhead(described, held, taken);
      for (var topic : taken.entrySet()) {
        String name = topic.getKey();
        Claim claim = claim(Objects.requireNonNull(held.get(name)), topic.getValue(), copies);
        positions.put(name, claim.position());
        claims.put(name, claim);
      }
    } finally {
      reader.forget();
    }
    stored.write(positions);
    tenure.noteStored(positions);
    positions.values().forEach(survey::keepCopy);
    topics.syncIfMadeEarlier(
        Stream.concat(positions.keySet().stream(), Stream.of(Positions.TOPIC)).toList());
    return claims;
  }

  private void readAhead(
      Map<String, TopicDescription> described,
      Map<String, Held> held,
      Map<String, List<TopicPosition>> taken) {
    List<LogReader.Span> spans = new ArrayList<>();
    taken.forEach(
        (name, positions) -> {
          Resumption topic = Objects.requireNonNull(held.get(name)).resumption();
          reader.shareAmong(settings.topics().size() * topic.ends().size());
          spans.addAll(topic.firstReads(positions.stream().findFirst()));
        });
    reader.readAhead(spans, described);
  }

  private Claim claim(
      Held held, List<TopicPosition> positions, Map<PositionCopies.Key, TopicPosition> copies)
      throws ExecutionException, InterruptedException {
    Resumption topic = held.resumption();
    Optional<TopicPosition> copy =
        Optional.ofNullable(copies.get(PositionCopies.Key.of(topic.described())));
    String name = topic.topic().name();
    TopicPosition position;
    try {
      position = topic.from(positions, stored.latest(name), copy);
    } catch (TopicRefused refusal) {
      if (!topic.mayBeNew()) {
        throw refusal;
      }
      position = topic.from(List.of(), Optional.empty(), Optional.empty());
    }
    position = tenure.sign(position.named(name));
    List<ToldEnd> ends = new ArrayList<>(held.ends());
    List<Integer> whole =
        positions.isEmpty() || topic.mayBeNew() ? null : positions.getFirst().epochs();
    for (int i = 0; whole != null && i < whole.size(); i++) {
      ends.set(i, new ToldEnd(ends.get(i).offset(), Math.max(ends.get(i).epoch(), whole.get(i))));
    }
    List<Integer> epochs = ends.stream().limit(position.partitions()).map(ToldEnd::epoch).toList();
    return new Claim(
        position.withEpochs(epochs), Place.of(position, survey), topic.tails(position), ends);
  }

  /** A file that cannot be read holds up only topics that have no other position. */
  private Map<PositionCopies.Key, TopicPosition> copies(Set<String> names) {
    try {
      return survey.copies();
    } catch (UncheckedIOException failure) {
      if (names.stream().anyMatch(name -> stored.newestFirst(name).isEmpty())) {
        throw failure;
      }
      return Map.of();
    }
  }

  private Map<String, Held> inspect(
      Map<String, TopicDescription> described, Map<String, List<TopicPosition>> positions)
      throws ExecutionException, InterruptedException {
    Map<String, List<Long>> starts = topics.starts(described.values());
    Map<String, List<ToldEnd>> told = topics.ends(described.values());
    Map<String, Held> byName = new HashMap<>();
    for (Topic topic : settings.topics()) {
      String name = topic.name();
      if (described.containsKey(name)) {
        List<Long> known =
            Objects.requireNonNull(positions.get(name)).stream()
                .findFirst()
                .map(TopicPosition::ends)
                .map(PartitionEnd::offsets)
                .orElse(List.of());
        List<ToldEnd> ends =
            topics.probe().corrected(name, known, Objects.requireNonNull(told.get(name)));
        Resumption resumption =
            new Resumption(
                settings,
                survey,
                reader,
                topic,
                described.get(name),
                Objects.requireNonNull(starts.get(name)),
                ToldEnd.offsets(ends));
        byName.put(name, new Held(resumption, ends));
      }
    }
    return byName;
  }

  /** The newest first, and none of a deleted topic of the same name. */
  private List<TopicPosition> positionsOf(
      TopicDescription topic, Map<PositionCopies.Key, TopicPosition> copies)
      throws ExecutionException, InterruptedException {
    String name = topic.name();
    String topicId = Topics.idOf(topic);
    List<TopicPosition> all =
        stored.hasRecordOf(name)
            ? stored.newestFirst(name)
            : Optional.ofNullable(copies.get(PositionCopies.Key.of(topic)))
                .or(() -> tenure.lastStored(name))
                .map(copy -> copy.withEpochs(null)) // the brokers may have gone back in time
                .stream()
                .toList();
    List<TopicPosition> own = all.stream().takeWhile(it -> it.topicId().equals(topicId)).toList();
    BadInput.require(
        all.isEmpty() || !own.isEmpty() || !topics.isBare(topic),
        "topic '%s' was deleted, and is back with one replica and no settings, as brokers make it by themselves: %s"
            .formatted(name, BEGIN_AGAIN));
    return own;
  }

  /** However long an old end is told, believing it would repeat a batch. */
  private static void requireNoOldEnd(String name, TopicPosition last, List<ToldEnd> told) {
    List<Integer> whole = Objects.requireNonNullElse(last.epochs(), List.of());
    for (int i = 0; i < whole.size(); i++) {
      if (told.get(i)
          .isOlderThan(Objects.requireNonNull(last.ends()).get(i).offset(), whole.get(i))) {
        throw InDoubt.hasOldEnd(name, i);
      }
    }
  }

  /** Gives the topic to the standby if it is another's to keep, and refuses another history's. */
  private boolean leaves(Held held, List<TopicPosition> positions)
      throws ExecutionException, InterruptedException {
    Resumption topic = held.resumption();
    String name = topic.topic().name();
    TopicPosition last = positions.getFirst();
    if (topic.isShortOf(last)) {
      if (!topic.mayBeNew()) {
        requireNoOldEnd(name, last, held.ends());
      }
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
