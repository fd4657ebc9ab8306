package skytile.publish.topic;

import java.time.Duration;
import java.util.Optional;
import java.util.function.LongSupplier;

/** Whether a topic's counter keeps up. The counter tells it, and any thread may ask. */
public final class CountingProgress {
  /** The counter looks at least this often, also while nothing comes. */
  static final Duration LOOK_EVERY = Duration.ofSeconds(5);

  static final Duration PATIENCE = Duration.ofSeconds(20);

  /**
   * Why a topic's consumers get no new alerts from this node.
   *
   * @param isStuck whether they would not get them by waiting either
   */
  public record Trouble(String why, boolean isStuck) {}

  private final String topic;
  private final LongSupplier nanos;
  private volatile long through;
  private volatile long movedNanos;
  private volatile long levelNanos;
  private volatile boolean isNew;
  private volatile boolean hasFailed;

  /** A topic that has just been made is not late until it has once been counted to its end. */
  CountingProgress(String topic, boolean isNew, LongSupplier nanos) {
    this.topic = topic;
    this.isNew = isNew;
    this.nanos = nanos;
    woke();
  }

  /** Nobody has waited for it until now. */
  void woke() {
    movedNanos = nanos.getAsLong();
    levelNanos = movedNanos;
  }

  void reached(long exposureId, long lastHeard) {
    if (exposureId >= lastHeard) {
      woke();
      isNew = false;
      hasFailed = false;
    } else if (exposureId != through) {
      movedNanos = nanos.getAsLong();
    }
    through = exposureId;
  }

  /** Until it is level again, it may only be counting the same once more. */
  void failed() {
    hasFailed = true;
  }

  Optional<Trouble> trouble(long lastHeard) {
    if (isRecent(levelNanos) || (through >= lastHeard && !hasFailed)) {
      return Optional.empty();
    }
    return hasFailed || (!isNew && !isRecent(movedNanos))
        ? Optional.of(new Trouble("cannot count the topic " + topic, true))
        : Optional.of(new Trouble("is still counting the topic " + topic, false))
            .filter(_ -> !isNew);
  }

  private boolean isRecent(long atNanos) {
    return nanos.getAsLong() - atNanos < PATIENCE.toNanos();
  }
}
