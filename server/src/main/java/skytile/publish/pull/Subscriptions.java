package skytile.publish.pull;

import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import skytile.filter.Filter;
import skytile.limit.Holder;

/**
 * A node's or a mirror's alerts, for a caller that pulls them. Every node gives the same. The
 * caller checks by itself which history its positions belong to. Opening fails as {@code
 * Unavailable} without a majority, on a node that is behind, or past a limit on streams.
 */
public interface Subscriptions {
  /**
   * A subscription's alerts, from a position on.
   *
   * @param exposureId need not be an exposure's, or be saved yet, unless some alerts are skipped
   * @param skipped how many of the subscription's alerts in that exposure to leave out. Those are
   *     not built
   * @param client counts in the node's limits, and may be evicted
   */
  CompletableFuture<Pull<PulledAlert>> alerts(
      WantedAlerts subscription, long exposureId, int skipped, Holder client);

  /**
   * How many alerts pass a filter in each part of each exposure, from one on. No alert is built,
   * and an exposure in which none passes is left out.
   */
  CompletableFuture<Pull<PartCounts>> counts(
      Optional<Filter> filter, int parts, long exposureId, Holder client);
}
