package skytile.store.replica;

import java.time.Duration;
import java.util.concurrent.CompletableFuture;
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
 */
final class SliceSource {
  private static final Duration LED_WITHIN = Timeouts.SILENT.plus(Timeouts.LATE);

  private final Peers peers;
  private final ReplicaCalls others;
  private final Predicate<Duration> ownLogWasLedWithin;

  SliceSource(Peers peers, ReplicaCalls others, Predicate<Duration> ownLogWasLedWithin) {
    this.peers = peers;
    this.others = others;
    this.ownLogWasLedWithin = ownLogWasLedWithin;
  }

  CompletableFuture<Followed> fetch(Follow request) {
    return ownLogWasLedWithin.test(LED_WITHIN)
        ? peers.call(peers.self(), request, Patience.USUAL.limit())
        : others.askVoter(Patience.USUAL, request);
  }
}
