package skytile.publish.kafka;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.locks.LockSupport;
import org.apache.kafka.clients.admin.TopicDescription;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import skytile.exposure.Ids;

/**
 * Looks in a topic for each alert of its {@link Unchecked} exposures. Releases up to 3.0 did not
 * see the brokers lose alerts, and later ones took their word. A week of records takes long to
 * read, so it has a thread of its own, and new alerts do not wait for it.
 */
final class TopicAudit implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(TopicAudit.class);
  private static final Duration PAUSE = Duration.ofSeconds(5);

  final String topic;

  private final KafkaSettings settings;
  private final SurveyView survey;
  private final List<Long> ends;
  private final Thread thread;
  private volatile Unchecked rest;
  private volatile boolean isClosed;

  /** Starts it, given ends of the partitions that lie past all those exposures. */
  TopicAudit(
      KafkaSettings settings,
      SurveyView survey,
      String topic,
      Unchecked unchecked,
      List<Long> ends) {
    this.ends = ends;
    this.settings = settings;
    this.survey = survey;
    this.topic = topic;
    rest = unchecked;
    LOG.info(
        "topic '{}' is checked for the alerts of exposures {} to {}",
        topic,
        unchecked.from(),
        unchecked.through());
    thread = Thread.ofPlatform().name("kafka-audit").daemon().start(this::run);
  }

  /** How far it has come. */
  Unchecked rest() {
    return rest;
  }

  boolean isOver() {
    Unchecked now = rest;
    return now.hasEnded() || now.hole() != null;
  }

  @Override
  public void close() {
    isClosed = true;
    thread.interrupt();
  }

  /** A read that fails, as when retention overtakes it, says nothing of the topic. */
  private void run() {
    while (!isClosed && !isOver()) {
      try (Topics topics = new Topics(settings);
          AlertReader reader = new AlertReader(settings, () -> {})) {
        compare(tails(topics, reader));
      } catch (ExecutionException | InterruptedException | RuntimeException failure) {
        if (!isClosed) {
          LOG.warn("the check of topic '{}' goes on after a pause: {}", topic, failure.toString());
          LockSupport.parkNanos(PAUSE.toNanos());
        }
      }
    }
  }

  private List<Tail> tails(Topics topics, AlertReader reader)
      throws ExecutionException, InterruptedException {
    TopicDescription described =
        Objects.requireNonNull(topics.describe(List.of(topic)).get(topic)).get();
    List<Long> starts = Objects.requireNonNull(topics.starts(List.of(described)).get(topic));
    reader.shareAmong(starts.size());
    return Tail.ofEach(reader, topic, PartitionEnd.at(rest.offsets()), starts, ends);
  }

  private void compare(List<Tail> tails) throws ExecutionException, InterruptedException {
    Unchecked all = rest;
    List<Long> offsets = new ArrayList<>(all.offsets());
    survey.replay(
        Topic.of(topic, all.condition()),
        all.from(),
        all.through(),
        place -> {
          if (place.alertId() == 0) {
            rest = rest().restFrom(place.nextWholeExposure(), offsets);
            return true;
          }
          int partition = AlertProducer.partitionOf(place.objectId(), tails.size());
          Tail tail = tails.get(partition);
          long before = offsets.get(partition);
          if (tail.lacks(place, offset -> offsets.set(partition, offset + 1))) {
            LOG.error(
                "partition {} of topic '{}' lacks alert {}", partition, topic, place.alertId());
            rest = rest().with(new Unchecked.Hole(place.alertId(), partition, tail.offset()));
            return false;
          }
          if (offsets.get(partition) == before) {
            rest = rest().excusing(Ids.exposureOf(place.alertId()));
          }
          return true;
        });
    if (rest.hole() == null) {
      rest = rest().restFrom(all.through() + 1, offsets);
      LOG.info("topic '{}' lacks no alert up to exposure {}", topic, all.through());
    }
  }
}
