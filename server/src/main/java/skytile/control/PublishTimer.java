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
import skytile.cluster.ClusterClock.Timestamp;
import skytile.cluster.Timeouts;
import skytile.exposure.ExposureRecord;
import skytile.save.ledger.Command;
import skytile.save.ledger.Ledger;

/**
 * Times exposures from acknowledgment to publication. The leader writes each wait into the command
 * that publishes the exposure, so a replay of the log reads it and never measures it again.
 *
 * <p>An exposure is acknowledged when it is committed, which may be long after it was appended. So
 * the leader notes that time in the log, for any later one. If it dies first, and the entry is
 * committed only after an outage, nothing tells on which side of that the acknowledgment lay. The
 * control thread owns this.
 */
final class PublishTimer {
  /**
   * An unpublished exposure.
   *
   * @param applied when this process applied it, which may be long after it was saved
   * @param wasNewCommit whether it was committed only then, whichever process appended it
   * @param proposed the waits that this process has asked the log to record for it
   */
  private record Waiting(Timestamp applied, boolean wasNewCommit, List<OptionalDouble> proposed) {}

  /** So that a command fits in one entry of the log. */
  private static final int MAX_EXPOSURES_A_COMMAND = 1000;

  /** An exposure that is applied this soon after its append is timed from the append. */
  private static final Duration PRECISION = Timeouts.ANSWER;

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
      waiting.put(saved.id(), new Waiting(clock.now(), isNewCommit, new ArrayList<>()));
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

  /**
   * Notes the acknowledgments that the log lacks. Most exposures are published too soon to need it.
   */
  Optional<Command.NoteAcknowledged> note(Ledger ledger) {
    List<Ledger.Appended> times =
        waiting.entrySet().stream()
            .filter(it -> sinceApplied(it.getValue()).compareTo(Timeouts.HEARTBEAT) >= 0)
            .filter(
                it ->
                    ledger.appendedAt(it.getKey()).filter(at -> !at.isAcknowledgment()).isPresent())
            .flatMap(
                it ->
                    acknowledged(ledger, it.getKey(), it.getValue())
                        .map(time -> new Ledger.Appended(it.getKey(), time, true))
                        .stream())
            .limit(MAX_EXPOSURES_A_COMMAND)
            .toList();
    return Optional.of(new Command.NoteAcknowledged(times)).filter(_ -> !times.isEmpty());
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

  /** Empty if the acknowledgment's time is not known, or the time of day plainly gets it wrong. */
  private OptionalDouble waitSeconds(Ledger ledger, long id, Waiting exposure) {
    Duration atLeast = sinceApplied(exposure);
    return acknowledged(ledger, id, exposure).map(clock::since).stream()
        .filter(wait -> wait.plus(ClusterClock.MAX_ROUND_TRIP).compareTo(atLeast) >= 0)
        .mapToDouble(wait -> Math.max(seconds(wait), seconds(atLeast)))
        .findAny();
  }

  private Optional<Timestamp> acknowledged(Ledger ledger, long id, Waiting exposure) {
    return ledger
        .appendedAt(id)
        .flatMap(
            logged -> {
              if (logged.isAcknowledgment()) {
                return Optional.of(logged.time());
              }
              if (exposure.wasNewCommit() || clock.isOwn(logged.time())) {
                return Optional.of(exposure.applied());
              }
              Duration untilApplied = clock.since(logged.time()).minus(sinceApplied(exposure));
              return Optional.of(logged.time())
                  .filter(_ -> untilApplied.abs().compareTo(PRECISION) <= 0);
            });
  }

  private Duration sinceApplied(Waiting exposure) {
    return Duration.ofNanos(clock.now().nanos() - exposure.applied().nanos());
  }

  private static double seconds(Duration time) {
    return time.getSeconds() + time.getNano() / 1e9;
  }
}
