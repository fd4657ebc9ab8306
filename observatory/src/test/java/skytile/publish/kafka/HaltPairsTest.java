package skytile.publish.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.time.InstantSource;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.UUID;
import java.util.concurrent.ExecutionException;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;
import skytile.exposure.Ids;
import skytile.publish.kafka.KafkaStatus.State;

/** Two topics halt, each for a reason of its own, beside a sound one. */
@Timeout(120)
class HaltPairsTest {
  private static final int BYTES = 2000;

  enum Reason {
    TOO_LARGE("topic '%s' refuses alert"),
    COMPACTED("topic '%s' is compacted"),
    GAP("alerts of topic '%s', and later ones"),
    /** Only a new leader ends it. */
    DELETED("topic '%s' was deleted");

    final String problem;

    Reason(String problem) {
      this.problem = problem;
    }
  }

  @TempDir private static Path dir;
  private static StaleBroker broker;
  private static Admin admin;

  @BeforeAll
  static void start() throws Exception {
    broker = new StaleBroker(dir, Map.of());
    admin = Admin.create(broker.access());
  }

  @AfterAll
  static void stop() throws Exception {
    admin.close();
    broker.close();
  }

  static Stream<Arguments> pairs() {
    return Stream.of(Reason.TOO_LARGE, Reason.COMPACTED, Reason.GAP)
        .flatMap(one -> Arrays.stream(Reason.values()).map(other -> Arguments.of(one, other)));
  }

  @ParameterizedTest
  @MethodSource("pairs")
  void eachHaltHoldsOnlyItsTopicAndEndsWithItsCause(Reason first, Reason second) throws Exception {
    String one = first + "-" + second + "-one";
    String other = first + "-" + second + "-other";
    String sound = first + "-" + second + "-sound";
    try (Leader leader = new Leader(one, other, sound)) {
      leader.runUntil(() -> leader.isComplete(one, other, sound));
      cause(first, one, leader.settings);
      cause(second, other, leader.settings);
      leader.survey.lastDecided = 3;
      leader.runUntil(
          () ->
              leader.isComplete(sound) && leader.names(first, one) && leader.names(second, other));

      cure(first, one);
      leader.runUntil(() -> leader.isComplete(one, sound) && !leader.names(first, one));
      assertThat(leader.names(second, other)).isTrue();
      assertHasAll(one);

      if (second == Reason.DELETED) {
        assertThat(admin.listTopics().names().get()).doesNotContain(other);
      } else {
        cure(second, other);
        leader.runUntil(() -> leader.health.status().state() == State.PUBLISHING);
        assertHasAll(other);
      }
      assertHasAll(sound);
    }
  }

  private static void cause(Reason reason, String topic, KafkaSettings settings) throws Exception {
    switch (reason) {
      case TOO_LARGE -> TopicConfigs.set(admin, topic, "max.message.bytes", "" + BYTES / 2);
      case COMPACTED -> TopicConfigs.setPolicy(admin, topic, "compact");
      case GAP -> {
        try (var producer = settings.positionProducer()) {
          TopicSubscriber.Alert third = alert(topic, 3);
          producer.send(new ProducerRecord<>(topic, third.key(), third.value())).get();
        }
      }
      case DELETED -> delete(topic);
    }
  }

  private static void cure(Reason reason, String topic) throws Exception {
    switch (reason) {
      case TOO_LARGE -> TopicConfigs.set(admin, topic, "max.message.bytes", "" + BYTES * 10);
      case COMPACTED -> TopicConfigs.setPolicy(admin, topic, "delete");
      case GAP, DELETED -> delete(topic);
    }
  }

  private static void delete(String topic) throws Exception {
    admin.deleteTopics(List.of(topic)).all().get();
    while (admin.listTopics().names().get().contains(topic)) {
      Thread.sleep(10);
    }
  }

  private static void assertHasAll(String topic) {
    assertThat(TopicReader.read(broker.access(), topic))
        .containsOnlyKeys(1L, 2L, 3L)
        .allSatisfy((_, copies) -> assertThat(copies).hasSize(1));
  }

  private static TopicSubscriber.Alert alert(String topic, long id) {
    long alertId = Ids.alertId(id, 0);
    return new TopicSubscriber.Alert(
        topic, alertId, TestWriter.key(id), TestWriter.value(id, alertId, BYTES));
  }

  /** Runs one writer after another, as {@link Publisher} does, but without its pauses. */
  private static final class Leader implements AutoCloseable {
    final KafkaSettings settings;
    final TestWriter survey;
    final PublisherHealth health;
    final Tenure tenure;
    @Nullable TopicWriter writer;

    Leader(String... names) {
      List<Topic> topics = Stream.of(names).map(Topic::unfiltered).toList();
      settings = new KafkaSettings(UUID.randomUUID(), broker.address(), Map.of(), topics, 1, 1);
      tenure = TestWriter.tenure(settings, System::nanoTime);
      survey = new TestWriter(settings);
      survey.lastDecided = 1;
      health = survey.health;
    }

    void runUntil(BooleanSupplier isDone) throws InterruptedException {
      do {
        try {
          step();
        } catch (ExecutionException | RuntimeException failure) {
          health.failed(failure);
          Objects.requireNonNull(writer).close();
          writer = null;
        }
      } while (writer == null || !isDone.getAsBoolean());
    }

    boolean isComplete(String... topics) {
      return Stream.of(topics)
          .map(topic -> new KafkaStatus.TopicStatus(topic, survey.lastDecided))
          .allMatch(health.status().topics()::contains);
    }

    boolean names(Reason reason, String topic) {
      KafkaStatus status = health.status();
      return status.state() == State.HALTED
          && status.problem().contains(reason.problem.formatted(topic));
    }

    private void step() throws ExecutionException, InterruptedException {
      if (writer == null) {
        writer = new TopicWriter(settings, survey, health, tenure, InstantSource.system());
        writer.begin();
      } else {
        writer.retryRefused();
      }
      for (Topic topic : settings.topics()) {
        publish(writer, topic.name());
      }
      health.idle(survey.lastDecided);
    }

    private void publish(TopicWriter to, String topic)
        throws ExecutionException, InterruptedException {
      while (to.writes(topic) && to.position(topic).completeThrough() < survey.lastDecided) {
        long next = to.position(topic).completeThrough() + 1;
        if (to.position(topic).lastAlert() == 0) {
          to.add(alert(topic, next));
        }
        if (to.writes(topic)) {
          to.add(new TopicSubscriber.Completed(topic, next));
          to.checkpoint();
        }
      }
    }

    @Override
    public void close() {
      if (writer != null) {
        writer.close();
      }
      survey.close();
    }
  }
}
