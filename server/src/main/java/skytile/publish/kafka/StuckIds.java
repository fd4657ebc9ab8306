package skytile.publish.kafka;

import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import skytile.publish.kafka.OrphanedTransactions.Stuck;

/**
 * The transactions that a publisher has waited for in vain, so that its next tries need not wait
 * again. The id alone would not do: it may come free, and a sound commit looks stuck for a moment.
 */
final class StuckIds {
  private final Map<String, Stuck> seen = new HashMap<>();

  /** For an id whose fence has just timed out. */
  boolean provesStuck(Topics topics, String id) throws InterruptedException {
    Optional<Stuck> stuck = topics.stuck(id);
    stuck.ifPresent(transaction -> seen.put(id, transaction));
    return stuck.isPresent();
  }

  /** Whether the brokers are stuck on the very transaction that was waited for. */
  boolean isStillStuck(Topics topics, String id) throws InterruptedException {
    Stuck known = seen.get(id);
    return known != null && topics.stuck(id).equals(Optional.of(known));
  }
}
