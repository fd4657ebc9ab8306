package skytile.publish.kafka;

import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.Metrics;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import org.apache.commons.lang3.exception.ExceptionUtils;
import org.apache.kafka.common.config.ConfigException;
import org.apache.kafka.common.errors.ApiException;
import org.apache.kafka.common.errors.InvalidConfigurationException;
import org.apache.kafka.common.errors.InvalidTimestampException;
import org.apache.kafka.common.errors.PolicyViolationException;
import org.apache.kafka.common.errors.RecordTooLargeException;
import org.apache.kafka.common.errors.TimeoutException;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.slf4j.event.Level;
import skytile.exposure.Ids;
import skytile.publish.kafka.KafkaStatus.State;
import skytile.world.BadInput;
import skytile.world.Unavailable;

/**
 * Derives the publisher's status, metrics and log lines from its progress. Thread-safe.
 *
 * <p>The state is worked out when it is read, so a publisher that is stuck anywhere shows without
 * having to say so:
 *
 * <ul>
 *   <li>From the start or a failure, it is {@code waiting}, or {@code halted} for a refusal, until
 *       every topic that it befell has got past that: by a checkpoint, or by being up to date. A
 *       take-over's refusal gives way to {@code waiting} as soon as a take-over passes.
 *   <li>After that it is {@code publishing} while every topic has advanced, or was seen to be up to
 *       date, within {@link #STALL}; and otherwise {@code waiting}.
 * </ul>
 */
final class PublisherHealth {
  static final Duration STALL = Duration.ofSeconds(5);

  private static final Logger LOG = LoggerFactory.getLogger(PublisherHealth.class);
  private static final Condition STARTING =
      new Condition(State.WAITING, "the publisher is starting");

  private record Condition(State state, String problem) {}

  private record FailedAlert(String topicId, long alertId) {
    boolean isBehind(TopicPosition now) {
      return !now.topicId().equals(topicId)
          || now.lastAlert() == alertId
          || now.completeThrough() >= Ids.exposureOf(alertId);
    }
  }

  final Throttling throttling;

  private final Counter checkpointedAlerts =
      Counter.builder("skytile.kafka.alerts")
          .description("Alerts that checkpoints cover, in all topics")
          .register(Metrics.globalRegistry);
  private final List<String> topics;
  private final BooleanSupplier leads;
  private final LongSupplier nanoTime;
  private final Map<String, TopicPosition> positions = new TreeMap<>();
  private final Map<String, Long> advancedNanos = new HashMap<>();

  /** By topic, the last setback, until it has got past that. */
  private final SortedMap<String, Condition> setbacks = new TreeMap<>();

  /** The topics that a take-over has passed since their last setback. */
  private final Set<String> taken = new HashSet<>();

  /** The topics whose setback is a take-over's refusal, and so ends once a take-over passes. */
  private final Set<String> refusedAtTakeOver = new HashSet<>();

  /** For each topic that is left to another publisher, what to say while that one is behind. */
  private final Map<String, Condition> others = new HashMap<>();

  /** By topic, why its filter cannot be used yet. The other topics go on meanwhile. */
  private final SortedMap<String, String> filterMistakes = new TreeMap<>();

  private Condition logged = STARTING;
  private @Nullable Throwable lastFailure;
  private final Map<String, FailedAlert> failedAlerts = new ConcurrentHashMap<>();
  private volatile boolean awaitsAlerts;

  PublisherHealth(List<Topic> topics, BooleanSupplier leads, LongSupplier nanoTime) {
    this.topics = topics.stream().map(Topic::name).toList();
    this.leads = leads;
    this.nanoTime = nanoTime;
    throttling = new Throttling(nanoTime);
    this.topics.forEach(topic -> setbacks.put(topic, STARTING));
    for (State state : State.values()) {
      Gauge.builder("skytile.kafka.state", () -> isIn(state) ? 1 : 0)
          .description("1 for the publisher's present state, on the leader")
          .tag("state", state.toString())
          .register(Metrics.globalRegistry);
    }
    for (String topic : this.topics) {
      Gauge.builder("skytile.kafka.complete.through", () -> completeThrough(topic))
          .description("The last exposure that the topic has had whole")
          .tag("topic", topic)
          .register(Metrics.globalRegistry);
    }
  }

  /** Also logs a change of state. */
  synchronized KafkaStatus status() {
    Condition now = condition();
    log(now, null);
    return new KafkaStatus(
        now.state(),
        now.problem(),
        positions.entrySet().stream().map(each -> each.getValue().status(each.getKey())).toList());
  }

  boolean isStopped() {
    return leads.getAsBoolean() && status().state() != State.PUBLISHING;
  }

  synchronized void offDuty() {
    positions.clear();
    others.clear();
    taken.clear();
    topics.forEach(topic -> setbacks.put(topic, STARTING));
    logged = STARTING;
    failedAlerts.clear();
    filterMistakes.clear();
  }

  /** Says whether the publisher now waits for its streams, or for the brokers. */
  void setAwaitsAlerts(boolean awaits) {
    awaitsAlerts = awaits;
  }

  /** Taking over is not progress, since an attempt may get that far and fail every time. */
  synchronized void resumed(Map<String, TopicPosition> stored) {
    positions.putAll(stored);
    others.keySet().removeAll(stored.keySet());
    taken.addAll(stored.keySet());
    for (String topic : stored.keySet()) {
      if (refusedAtTakeOver.remove(topic)) {
        setbacks.replace(topic, STARTING);
      }
    }
  }

  /** Another publisher's progress counts as ours. */
  synchronized void standsBy(Map<String, TopicPosition> theirs, Predicate<String> isFormerSelf) {
    theirs.forEach(
        (topic, position) -> {
          others.put(
              topic, isFormerSelf.test(topic) ? formerSelfMayRun(topic) : rivalIsBehind(topic));
          TopicPosition before = positions.put(topic, position);
          if (before != null && position.isPast(before)) {
            progressed(topic, position);
          }
        });
  }

  synchronized void lacksFilter(String topic, BadInput mistake) {
    filterMistakes.put(topic, describe(mistake));
    if (positions.containsKey(topic)) {
      setbacks.put(topic, STARTING); // it can make no progress to show that an older cause is gone
    }
    log(condition(), null);
  }

  synchronized void hasFilter(String topic) {
    filterMistakes.remove(topic);
  }

  synchronized void advanced(String topic) {
    advancedNanos.put(topic, nanoTime.getAsLong());
  }

  synchronized void checkpointed(Map<String, TopicPosition> moved, int alerts) {
    checkpointedAlerts.increment(alerts);
    positions.putAll(moved);
    moved.forEach(this::progressed);
  }

  /** The publisher is between steps, and owes nothing to a topic that has come this far. */
  synchronized void idle(long lastPublished) {
    positions.forEach(
        (topic, position) -> {
          if (position.completeThrough() >= lastPublished) {
            progressed(topic, position);
          }
        });
  }

  boolean hasFailed(TopicSubscriber.Alert alert) {
    FailedAlert last = failedAlerts.get(alert.topic());
    return last != null && last.alertId() == alert.alertId();
  }

  /** Whether only an operator can cure it. */
  static boolean halts(Throwable failure) {
    return ExceptionUtils.stream(failure).anyMatch(PublisherHealth::isRefusal);
  }

  /**
   * The writer has ended. If that is because it has set every topic aside, each keeps its reason.
   */
  synchronized void failed(Throwable failure) {
    if (!failure.equals(lastFailure)) {
      failed(topics, failure);
    }
  }

  synchronized void failed(List<String> stopped, Throwable failure) {
    lastFailure = failure;
    List<Throwable> causes = ExceptionUtils.getThrowableList(failure);
    Optional<Throwable> refusal = causes.stream().filter(PublisherHealth::isRefusal).findFirst();
    String problem = describe(refusal.orElse(causes.getLast()));
    if (failure instanceof AlertProducer.SendFailed send) {
      String topicId = Objects.requireNonNull(positions.get(send.topic)).topicId();
      failedAlerts.put(send.topic, new FailedAlert(topicId, send.alertId));
      if (refusal.isPresent()) {
        problem = "topic '%s' refuses alert %s: %s".formatted(send.topic, send.alertId, problem);
      }
    }
    if (failure instanceof InDoubt
        || (refusal.isPresent() && !(failure instanceof AlertProducer.SendFailed))) {
      stopped.forEach(positions::remove); // a topic may no longer hold what its position says
    }
    Condition setback = new Condition(refusal.isPresent() ? State.HALTED : State.WAITING, problem);
    for (String topic : stopped) {
      setbacks.put(topic, setback);
      others.remove(topic);
      if (!taken.remove(topic) && refusal.isPresent()) {
        refusedAtTakeOver.add(topic);
      } else {
        refusedAtTakeOver.remove(topic);
      }
    }
    log(condition(), failure);
  }

  private void progressed(String topic, TopicPosition position) {
    advanced(topic);
    FailedAlert last = failedAlerts.get(topic);
    if (last != null) {
      if (!last.isBehind(position)) {
        return;
      }
      failedAlerts.remove(topic);
    }
    setbacks.remove(topic);
  }

  private Condition condition() {
    List<Condition> own = new ArrayList<>();
    filterMistakes.values().forEach(mistake -> own.add(new Condition(State.HALTED, mistake)));
    setbacks.forEach(
        (topic, setback) -> {
          if (!others.containsKey(topic)) {
            own.add(setback);
          }
        });
    long now = nanoTime.getAsLong();
    Set<String> behind = new TreeSet<>(setbacks.keySet());
    advancedNanos.forEach(
        (topic, then) -> {
          if (now - then > STALL.toNanos()) {
            behind.add(topic);
          }
        });
    if (own.isEmpty() && !others.keySet().containsAll(behind)) {
      own.add(stalled());
    }
    behind.stream().filter(others::containsKey).map(others::get).forEach(own::add);
    return own.isEmpty() ? new Condition(State.PUBLISHING, "") : together(own);
  }

  private static Condition rivalIsBehind(String topic) {
    return new Condition(
        State.WAITING,
        "another cluster or mirror publishes topic '%s', and is behind. This one takes over after %s s of silence"
            .formatted(topic, Rivals.SILENCE.toSeconds()));
  }

  private static Condition formerSelfMayRun(String topic) {
    return new Condition(
        State.WAITING,
        "an earlier process of this node last wrote topic '%s'. This one takes over after %s s of silence"
            .formatted(topic, Rivals.SILENCE_OF_SAME_FOLDER.toSeconds()));
  }

  private Condition stalled() {
    return new Condition(
        State.WAITING,
        "a topic has not advanced for %s s: %s"
            .formatted(
                STALL.toSeconds(),
                awaitsAlerts
                    ? "the cluster is slow to give its alerts"
                    : throttling.isRecent()
                        ? "the publisher is over its quota on the brokers"
                        : "the brokers do not answer"));
  }

  /** Names every cause, so that one does not hide another. */
  private static Condition together(List<Condition> all) {
    boolean isHalted = all.stream().anyMatch(each -> each.state() == State.HALTED);
    List<String> causes =
        all.stream()
            .filter(each -> !each.equals(STARTING))
            .map(Condition::problem)
            .distinct()
            .toList();
    return causes.isEmpty()
        ? STARTING
        : new Condition(isHalted ? State.HALTED : State.WAITING, String.join("; ", causes));
  }

  private static boolean isRefusal(Throwable failure) {
    return failure instanceof RecordTooLargeException
        || failure instanceof InvalidConfigurationException // logins and permissions among them
        || failure instanceof InvalidTimestampException
        || failure instanceof PolicyViolationException
        || failure instanceof ConfigException
        || failure instanceof BadInput;
  }

  /** The status is public, and a client's own complaints may quote its properties. */
  private static String describe(Throwable why) {
    return switch (why) {
      case BadInput _, Unavailable _ -> String.valueOf(why.getMessage());
      case TimeoutException _ -> "the brokers do not answer in time";
      case ApiException _ -> ExceptionUtils.getMessage(why);
      default -> why.getClass().getSimpleName() + "; the leader's log says more";
    };
  }

  private void log(Condition now, @Nullable Throwable cause) {
    if (!now.equals(logged)) {
      Level level =
          switch (now.state()) {
            case PUBLISHING -> Level.INFO;
            case WAITING -> Level.WARN;
            case HALTED -> Level.ERROR;
          };
      LOG.atLevel(level).setCause(cause).log("Kafka is {}. {}", now.state(), now.problem());
      logged = now;
    }
  }

  private boolean isIn(State state) {
    return leads.getAsBoolean() && status().state() == state;
  }

  private synchronized double completeThrough(String topic) {
    TopicPosition position = positions.get(topic);
    return position != null ? position.completeThrough() : 0;
  }
}
