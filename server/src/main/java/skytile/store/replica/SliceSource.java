package skytile.store.replica;

import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import skytile.cluster.Peers;
import skytile.cluster.ReplicaCalls;
import skytile.cluster.ReplicaCalls.Patience;
import skytile.cluster.Timeouts;
import skytile.exposure.ExposureRecord;
import skytile.save.access.SliceService.Follow;
import skytile.save.access.SliceService.Followed;
import skytile.world.Scheduler;

/**
 * Where this node's replicas get their slices. A voter whose log has a leader cuts its own, from
 * files that it must hold anyway, so that rows cross its link once. Any other node asks its usual
 * voter. That is quickest for one exposure, but has every voter cut every row, which would bound a
 * large cluster's rate. So in a backlog its voters take turns. The control thread owns this.
 */
final class SliceSource implements SliceWindow.Source {
  private static final Duration LED_WITHIN = Timeouts.SILENT.plus(Timeouts.LATE);

  /** Turns pay with so many voters, if a node holds one shard in so many at most. */
  private static final int LEAST_TURNS = 3;

  /** One voter holds all the replies for an exposure at once. */
  private static final int MAX_BULK_IN_TURN = SliceWindow.MAX_BULK / 2;

  /** Rows that come faster than this are a backlog. */
  private static final long NANOS_A_ROW = 4000;

  private static final long BACKLOG_ENDS_NANOS = Duration.ofSeconds(2).toNanos();

  private final Scheduler loop;
  private final Peers peers;
  private final ReplicaCalls others;
  private final Predicate<Duration> ownLogWasLedWithin;
  private long backlogEndNanos;

  SliceSource(
      Scheduler loop, Peers peers, ReplicaCalls others, Predicate<Duration> ownLogWasLedWithin) {
    this.loop = loop;
    this.peers = peers;
    this.others = others;
    this.ownLogWasLedWithin = ownLogWasLedWithin;
    backlogEndNanos = loop.nanoTime();
  }

  @Override
  public CompletableFuture<Followed> fetch(Follow request) {
    return ownLogWasLedWithin.test(LED_WITHIN)
        ? peers.call(peers.self(), request, Patience.USUAL.limit())
        : others.askVoter(Patience.USUAL, request);
  }

  @Override
  public CompletableFuture<Followed> fetchLarge(Follow request, ExposureRecord exposure) {
    boolean isInTurn = isInTurn(exposure);
    long now = loop.nanoTime();
    long leftNanos = Math.max(0, backlogEndNanos - now) + NANOS_A_ROW * exposure.bulk();
    backlogEndNanos = now + Math.min(leftNanos, BACKLOG_ENDS_NANOS);
    return isInTurn
        ? others.askVoterInTurn(exposure.id(), Patience.USUAL, request)
        : fetch(request);
  }

  @Override
  public long mostBulkAhead(ExposureRecord next) {
    return (long) SliceWindow.MAX_BULK * (isInTurn(next) ? LEAST_TURNS : 1);
  }

  private boolean isInTurn(ExposureRecord exposure) {
    return backlogEndNanos - loop.nanoTime() > 0
        && exposure.bulk() <= MAX_BULK_IN_TURN
        && others.nodesACopy() >= LEAST_TURNS
        && others.nearVoters() >= LEAST_TURNS;
  }
}
