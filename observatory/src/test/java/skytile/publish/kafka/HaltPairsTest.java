package skytile.publish.kafka;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.time.InstantSource;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;
import skytile.exposure.Ids;
import skytile.publish.kafka.KafkaStatus.State;

/** Two topics halt or wait, each for a reason of its own, beside a sound one. */
@Timeout(120)
class HaltPairsTest extends OneBroker {
  private static final int BYTES = 2000;

  enum Reason {
    TOO_LARGE(State.HALTED, "topic '%s' refuses alert"),
    COMPACTED(State.HALTED, "topic '%s' is compacted"),
    GAP(State.HALTED, "alerts of topic '%s', and later ones"),
    /** Only a new leader ends it. */
    DELETED(State.HALTED, "topic '%s' was deleted"),
    SHORT(State.WAITING, "topic '%s' has lost its last alerts"),
    OLD_END(State.WAITING, "an old end of partition 0 of topic '%s'"),
    RIVAL(State.WAITING, "another cluster or mirror publishes topic '%s'");

    final State state;
    final String problem;

    Reason(State state, String problem) {
      this.state = state;
      this.problem = problem;
    }
  }

  /** Time ends a doubt, so two of those have a test of their own. */
  static Stream<Arguments> pairs() {
    return Arrays.stream(Reason.values())
        .filter(one -> one != Reason.DELETED)
        .flatMap(
            one ->
                Arrays.stream(Reason.values())
                    .filter(other -> one != Reason.SHORT || other != Reason.SHORT)
                    .map(other -> Arguments.of(one, other)));
  }

  @ParameterizedTest
  @MethodSource("pairs")
  void eachReasonHoldsOnlyItsTopicAndEndsWithItsCause(Reason first, Reason second)
      throws Exception {
    String one = first + "-" + second + "-one";
    String other = first + "-" + second + "-other";
    String sound = first + "-" + second + "-sound";
    try (Leader leader = new Leader(one, other, sound)) {
      leader.runUntil(() -> leader.isComplete(one, other, sound));
      cause(first, one, leader);
      cause(second, other, leader);
      leader.survey.lastDecided = 3;
      leader.runUntil(
          () ->
              leader.isComplete(sound) && leader.names(first, one) && leader.names(second, other));

      cure(first, one, leader);
      leader.runUntil(() -> leader.isComplete(one, sound) && !leader.names(first, one));
      assertThat(leader.names(second, other)).isTrue();
      assertThat(leader.health.status().state()).isEqualTo(second.state);
      assertHasAll(one);

      if (second == Reason.DELETED) {
        assertThat(admin.listTopics().names().get()).doesNotContain(other);
      } else {
        cure(second, other, leader);
        leader.runUntil(() -> leader.health.status().state() == State.PUBLISHING);
        assertHasAll(other);
      }
      assertHasAll(sound);
    }
  }

  @Test
  void eachShortTopicIsDoubtedForTheWholeTime() throws Exception {
    try (Leader leader = new Leader("early", "late")) {
      leader.runUntil(() -> leader.isComplete("early", "late"));
      for (String topic : List.of("early", "late")) {
        cause(Reason.SHORT, topic, leader);
        leader.runUntil(() -> leader.names(Reason.SHORT, topic));
        leader.nanos += Tenure.DOUBT.toNanos() / 2;
      }
      leader.runUntil(() -> leader.isComplete("early"));
      assertThat(leader.names(Reason.SHORT, "late")).isTrue();
    }
  }

  @Test
  void withNoSoundTopicEachStillHasItsReason() throws Exception {
    try (Leader leader = new Leader("compacted", "aged")) {
      leader.runUntil(() -> leader.isComplete("compacted", "aged"));
      cause(Reason.COMPACTED, "compacted", leader);
      cause(Reason.OLD_END, "aged", leader);
      leader.runUntil(
          () ->
              leader.names(Reason.COMPACTED, "compacted") && leader.names(Reason.OLD_END, "aged"));
    }
  }

  @Test
  void aTopicWithTooFewBrokersHoldsUpNoOther(@TempDir Path folder) throws Exception {
    try (StaleBroker own = new StaleBroker(folder.resolve("first"), Map.of());
        Admin operator = Admin.create(own.access());
        Leader leader = new Leader(own, "thin", "served");
        Topics topics = new Topics(leader.settings)) {
      topics.providePositions();
      topics.provide(List.of("served"));
      try (var _ = own.new Second(folder.resolve("second"))) {
        NewTopic thin = new NewTopic("thin", Map.of(0, List.of(0, 1)));
        operator
            .createTopics(List.of(thin.configs(Map.of("min.insync.replicas", "2"))))
            .all()
            .get();
        leader.runUntil(() -> leader.isComplete("thin", "served"));
      }
      leader.survey.lastDecided = 3;
      leader.runUntil(() -> leader.isComplete("served"));
      assertThat(leader.health.status().problem()).contains("'thin' has too few brokers");
    }
  }

  @Test
  void aTopicThatRefusesTheTimeHoldsUpNoOther() throws Exception {
    try (Leader leader = new Leader("strict", "lax")) {
      leader.runUntil(() -> leader.isComplete("strict", "lax"));
      for (String side : List.of("before", "after")) {
        TopicConfigs.set(admin, "strict", "message.timestamp." + side + ".max.ms", "0");
      }
      leader.survey.lastDecided = 20;
      leader.runUntil(() -> leader.isComplete("lax"));
      assertThat(leader.health.status().problem()).contains("'strict' refuses alert");
    }
  }

  /** The topic has no position, so another node's copy might help it. */
  @Test
  void aRetryWaitsForNoSilentNode() throws Exception {
    Map<String, String> compact = Map.of("cleanup.policy", "compact");
    admin.createTopics(List.of(new NewTopic("unfit", 1, (short) 1).configs(compact))).all().get();
    try (Leader leader = new Leader("unfit", "fit")) {
      leader.runUntil(() -> leader.isComplete("fit"));
      leader.survey.othersCopies = new CompletableFuture<>();
      leader.survey.lastDecided = 3;
      leader.runUntil(() -> leader.isComplete("fit"));
      assertThat(leader.names(Reason.COMPACTED, "unfit")).isTrue();
    }
  }

  private static void cause(Reason reason, String topic, Leader leader) throws Exception {
    switch (reason) {
      case TOO_LARGE -> TopicConfigs.set(admin, topic, "max.message.bytes", "" + BYTES / 2);
      case COMPACTED -> TopicConfigs.setPolicy(admin, topic, "compact");
      case GAP -> {
        TopicSubscriber.Alert third = alert(topic, 3);
        leader.produce(topic, third.key(), third.value());
      }
      case DELETED -> delete(topic);
      case SHORT -> {
        // The position that the brokers would be left with if they lost a second alert.
        TopicPosition further =
            leader
                .tenure
                .lastStored(topic)
                .orElseThrow()
                .completed(2)
                .withEnds(List.of(new PartitionEnd(2, Ids.alertId(2, 0))))
                .withEpochs(null);
        leader.produce(
            Positions.TOPIC, topic.getBytes(UTF_8), Positions.JSON.writeValueAsBytes(further));
      }
      case OLD_END -> broker.setStale(topic, true);
      case RIVAL ->
          leader.rivals.put(
              topic, new TestWriter(TestWriter.settings(broker.address(), topic, 1)).begin());
    }
  }

  private static void cure(Reason reason, String topic, Leader leader) throws Exception {
    switch (reason) {
      case TOO_LARGE -> TopicConfigs.set(admin, topic, "max.message.bytes", "" + BYTES * 10);
      case COMPACTED -> TopicConfigs.setPolicy(admin, topic, "delete");
      case GAP, DELETED -> delete(topic);
      case SHORT -> leader.nanos += Tenure.DOUBT.toNanos();
      case OLD_END -> broker.setStale(topic, false);
      case RIVAL -> Objects.requireNonNull(leader.rivals.get(topic)).publishThrough(3);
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
    final Map<String, TestWriter> rivals = new HashMap<>();
    @Nullable TopicWriter writer;
    long nanos;

    Leader(String... names) {
      this(broker, names);
    }

    Leader(StaleBroker at, String... names) {
      List<Topic> topics = Stream.of(names).map(Topic::unfiltered).toList();
      settings = new KafkaSettings(UUID.randomUUID(), at.address(), Map.of(), topics, 1, 1);
      tenure = TestWriter.tenure(settings, () -> nanos);
      survey = new TestWriter(settings);
      survey.lastDecided = 1;
      health = survey.health;
    }

    void runUntil(BooleanSupplier isDone) throws InterruptedException {
      while (!tryStep() || !isDone.getAsBoolean()) {
        Thread.sleep(1);
      }
    }

    /** False if it ends a writer that had begun, so that the status is yet to settle. */
    private boolean tryStep() throws InterruptedException {
      TopicWriter running =
          writer != null
              ? writer
              : new TopicWriter(settings, survey, health, tenure, InstantSource.system());
      try {
        if (writer == null) {
          running.begin();
          writer = running;
        }
        step(running);
        return true;
      } catch (ExecutionException | RuntimeException failure) {
        boolean hadBegun = writer != null;
        health.failed(failure);
        running.close();
        writer = null;
        return !hadBegun;
      }
    }

    void produce(String topic, byte[] key, byte[] value) throws Exception {
      try (var producer = settings.positionProducer()) {
        producer.send(new ProducerRecord<>(topic, key, value)).get();
      }
    }

    boolean isComplete(String... topics) {
      return Stream.of(topics)
          .map(topic -> new KafkaStatus.TopicStatus(topic, 1, survey.lastDecided))
          .allMatch(health.status().topics()::contains);
    }

    boolean names(Reason reason, String topic) {
      KafkaStatus status = health.status();
      return (status.state() == State.HALTED || status.state() == reason.state)
          && status.problem().contains(reason.problem.formatted(topic));
    }

    private void step(TopicWriter running) throws ExecutionException, InterruptedException {
      running.retryRefused();
      for (Topic topic : settings.topics()) {
        publish(running, topic.name());
      }
      running.checkpointIfDue(false);
      assertThat(running.findsAnotherSilent()).isFalse();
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
      rivals.values().forEach(TestWriter::close);
      survey.close();
    }
  }
}
