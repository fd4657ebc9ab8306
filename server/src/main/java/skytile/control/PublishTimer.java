package skytile.control;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.OptionalDouble;
import java.util.TreeMap;
import java.util.function.Consumer;
import skytile.cluster.ClusterClock;
import skytile.exposure.ExposureRecord;
import skytile.save.ledger.Command;
import skytile.save.ledger.Ledger;

/**
 * Times exposures from acknowledgment to publication. The leader writes each wait into the command
 * that publishes the exposure, so a replay of the log reads it and never measures it again.
 *
 * <p>The leader that acknowledged an exposure counts from the commit. A later leader counts from
 * the timestamp in the log, which is earlier by the time that the commit took. The control thread
 * owns this.
 */
final class PublishTimer {
  /**
   * An unpublished exposure.
   *
   * @param appliedNanos when this process applied it, which may be long after it was saved
   * @param wasNewCommit whether it was committed only then, whichever process appended it
   * @param proposed the waits that this process has asked the log to record for it
   */
  private record Waiting(long appliedNanos, boolean wasNewCommit, List<OptionalDouble> proposed) {}

  /** So that a command fits in one entry of the log. */
  private static final int MAX_EXPOSURES_A_COMMAND = 1000;

  private final ClusterClock clock;
  private final Consumer<ExposureRecord> onPublished;
  private long publishedNanos;

  /** The backlog's bound is its bound. */
  private final NavigableMap<Long, Waiting> waiting = new TreeMap<>();

  /**
   * Prepares to follow a ledger.
   *
   * @param onPublished is told of each exposure whose recorded wait is this process's own
   */
  PublishTimer(ClusterClock clock, Consumer<ExposureRecord> onPublished) {
    this.clock = clock;
    this.onPublished = onPublished;
    this.publishedNanos = clock.now().nanos();
  }

  /** Must be called after each change of the ledger. */
  void observe(Ledger ledger, boolean isNewCommit) {
    waiting.tailMap(ledger.lastSaved(), false).clear(); // an operator may have cut them off
    while (!waiting.isEmpty() && waiting.firstKey() <= ledger.lastPublished()) {
      var published = waiting.pollFirstEntry();
      publishedNanos = clock.now().nanos();
      ledger
          .register()
          .find(published.getKey())
          .filter(exposure -> published.getValue().proposed().contains(exposure.waitSeconds()))
          .ifPresent(onPublished);
    }
    long known = waiting.isEmpty() ? ledger.lastPublished() : waiting.lastKey();
    for (ExposureRecord saved :
        ledger.register().between(known, Long.MAX_VALUE, Integer.MAX_VALUE)) {
      waiting.put(saved.id(), new Waiting(clock.now().nanos(), isNewCommit, new ArrayList<>()));
    }
  }

  /** The command that publishes the next exposures now, up to this one at most. */
  Command.Publish publish(Ledger ledger, long atMost) {
    List<Command.Wait> waits = new ArrayList<>();
    long through = ledger.lastPublished();
    for (var next :
        waiting.headMap(atMost, true).entrySet().stream().limit(MAX_EXPOSURES_A_COMMAND).toList()) {
      through = next.getKey();
      OptionalDouble seconds = waitSeconds(ledger, through, next.getValue());
      next.getValue().proposed().add(seconds);
      seconds.ifPresent(known -> waits.add(new Command.Wait(next.getKey(), known)));
    }
    return new Command.Publish(through, waits);
  }

  /** How long the oldest unpublished exposure has waited, or a lower bound if that is not known. */
  double oldestSeconds(Ledger ledger) {
    var oldest = waiting.firstEntry();
    return oldest == null
        ? 0
        : waitSeconds(ledger, oldest.getKey(), oldest.getValue())
            .orElse(seconds(sinceApplied(oldest.getValue())));
  }

  /** The part of that wait in which this process has seen nothing published. */
  double stalledSeconds(Ledger ledger) {
    return Math.min(oldestSeconds(ledger), (clock.now().nanos() - publishedNanos) / 1e9);
  }

  /** Empty if the log has no timestamp, or one that the time of day plainly gets wrong. */
  private OptionalDouble waitSeconds(Ledger ledger, long id, Waiting exposure) {
    Optional<ClusterClock.Timestamp> appended = ledger.appendedAt(id);
    if (appended.isEmpty()) {
      return OptionalDouble.empty();
    }
    Duration atLeast = sinceApplied(exposure);
    Duration wait =
        exposure.wasNewCommit() || clock.isOwn(appended.get())
            ? atLeast
            : clock.since(appended.get());
    return wait.plus(ClusterClock.MAX_ROUND_TRIP).compareTo(atLeast) < 0
        ? OptionalDouble.empty()
        : OptionalDouble.of(Math.max(seconds(wait), seconds(atLeast)));
  }

  private Duration sinceApplied(Waiting exposure) {
    return Duration.ofNanos(clock.now().nanos() - exposure.appliedNanos());
  }

  private static double seconds(Duration time) {
    return time.getSeconds() + time.getNano() / 1e9;
  }
}
