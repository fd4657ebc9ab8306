package skytile.store.replica;

import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntSupplier;
import java.util.function.Predicate;
import skytile.cluster.Peers;
import skytile.cluster.ReplicaCalls;
import skytile.cluster.ReplicaCalls.Patience;
import skytile.cluster.Timeouts;
import skytile.save.access.SliceService.Follow;
import skytile.save.access.SliceService.Followed;

/**
 * Where this node's replicas get their slices. A voter whose log has a leader cuts its own, from
 * files that it must hold anyway, so that rows cross its link once. Any other node asks the voters.
 *
 * <p>In a backlog on many nodes that would have every voter cut every row. There the voters of a
 * site take turns at the large exposures.
 */
final class SliceSource {
  private static final Duration LED_WITHIN = Timeouts.SILENT.plus(Timeouts.LATE);

  /** Below this, a node does better to depend on no voter but itself. */
  private static final int TURNS_FROM_BACKLOG = 3;

  /** A voter that holds more of the shards cuts them for less than it would take to fetch them. */
  private static final double TURNS_BELOW_SHARE = 0.4;

  private final Peers peers;
  private final ReplicaCalls others;
  private final Predicate<Duration> ownLogWasLedWithin;
  private final IntSupplier backlog;

  SliceSource(
      Peers peers,
      ReplicaCalls others,
      Predicate<Duration> ownLogWasLedWithin,
      IntSupplier backlog) {
    this.backlog = backlog;
    this.peers = peers;
    this.others = others;
    this.ownLogWasLedWithin = ownLogWasLedWithin;
  }

  CompletableFuture<Followed> fetch(Follow request) {
    if (request.justOne()
        && backlog.getAsInt() >= TURNS_FROM_BACKLOG
        && others.localShare() < TURNS_BELOW_SHARE) {
      return others.askVoterInTurn(request.after(), Patience.USUAL, request);
    }
    return ownLogWasLedWithin.test(LED_WITHIN)
        ? peers.call(peers.self(), request, Patience.USUAL.limit())
        : others.askVoter(Patience.USUAL, request);
  }
}
