package skytile.store.replica;

import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import skytile.cluster.Peers;
import skytile.cluster.ReplicaCalls;
import skytile.cluster.ReplicaCalls.Patience;
import skytile.cluster.Timeouts;
import skytile.exposure.DecidedExposure;
import skytile.exposure.ExposureRecord;
import skytile.save.access.SharedCuts.GetSlices;
import skytile.save.access.SliceService.Follow;
import skytile.save.access.SliceService.Followed;
import skytile.save.files.Rotation;
import skytile.save.ledger.Lineage;

/**
 * Where this node's replicas get their slices. A voter whose log has a leader cuts its own, from
 * files that it must hold anyway, so that rows cross its link once. Any other node asks its usual
 * voter. In a large cluster's backlog all ask the node whose turn it is in the {@link Rotation}.
 * The control thread owns this.
 */
final class SliceSource implements SliceWindow.Source {
  private static final Duration LED_WITHIN = Timeouts.SILENT.plus(Timeouts.LATE);

  private final Peers peers;
  private final ReplicaCalls others;
  private final Rotation rotation;
  private final Predicate<Duration> ownLogWasLedWithin;

  SliceSource(
      Peers peers, ReplicaCalls others, Rotation rotation, Predicate<Duration> ownLogWasLedWithin) {
    this.peers = peers;
    this.others = others;
    this.rotation = rotation;
    this.ownLogWasLedWithin = ownLogWasLedWithin;
  }

  @Override
  public CompletableFuture<Followed> fetch(Follow request) {
    return ownLogWasLedWithin.test(LED_WITHIN)
        ? peers.call(peers.self(), request, Patience.USUAL.limit())
        : others.askVoter(Patience.USUAL, request);
  }

  @Override
  public boolean isLarge(ExposureRecord exposure) {
    return rotation.isLarge(exposure);
  }

  @Override
  public CompletableFuture<Followed> fetchLarge(Follow request, DecidedExposure decided) {
    ExposureRecord exposure = decided.exposure();
    GetSlices inTurn = new GetSlices(Lineage.of(decided), exposure.bulk(), request.shards());
    return rotation.count(exposure)
        ? rotation.ask(exposure, inTurn, () -> fetch(request))
        : fetch(request);
  }

  /** In turns, this node gets half of each exposure at most. */
  @Override
  public long mostBulkAhead(ExposureRecord next) {
    return (long) SliceWindow.MAX_BULK * (rotation.takes(next) ? 2 : 1);
  }
}
