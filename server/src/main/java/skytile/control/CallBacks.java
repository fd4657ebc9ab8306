package skytile.control;

import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import skytile.cluster.Peers;
import skytile.cluster.Timeouts;
import skytile.world.Futures;
import skytile.world.Scheduler;

/**
 * A heartbeat is the node's own call, and does not show that calls reach it. So the leader pings
 * each node that reports, once a second. The control thread owns this.
 */
final class CallBacks {
  private static final class Line {
    boolean isPinging;
    boolean hasAnswered;
    long pingedNanos;
    int failures;
    long firstFailedNanos;
    Optional<String> lastingFailure = Optional.empty();
  }

  private final Scheduler loop;
  private final Peers peers;
  private final Map<Integer, Line> lines = new HashMap<>();

  CallBacks(Scheduler loop, Peers peers) {
    this.loop = loop;
    this.peers = peers;
  }

  /** The node has just reported. */
  void pingIfDue(int node) {
    Line line = lines.computeIfAbsent(node, _ -> new Line());
    if (line.isPinging || (line.hasAnswered && !loop.hasPassed(Timeouts.LATE, line.pingedNanos))) {
      return;
    }
    if (loop.hasPassed(Timeouts.SLOW, line.pingedNanos)) {
      line.failures = 0;
    }
    line.isPinging = true;
    line.pingedNanos = loop.nanoTime();
    Futures.listen(
        loop,
        peers.call(node, new Peers.Ping(), Timeouts.ANSWER),
        _ -> {
          line.isPinging = false;
          line.hasAnswered = true;
          line.failures = 0;
          line.lastingFailure = Optional.empty();
        },
        why -> failed(line, why));
  }

  /** One failure may be the leader's own pause. */
  private void failed(Line line, Throwable why) {
    line.isPinging = false;
    line.hasAnswered = false;
    if (line.failures++ == 0) {
      line.firstFailedNanos = loop.nanoTime();
    } else if (loop.hasPassed(Timeouts.ANSWER, line.firstFailedNanos)) {
      line.lastingFailure = Optional.of(String.valueOf(why.getMessage()));
    }
  }

  /** False from the first ping to a node until one is answered, and after each that fails. */
  boolean answers(int node) {
    return !lines.containsKey(node) || lines.get(node).hasAnswered;
  }

  /** Why calls to the node have failed for some seconds, if they have. */
  Optional<String> failure(int node) {
    Line line = lines.get(node);
    return line == null ? Optional.empty() : line.lastingFailure;
  }
}
