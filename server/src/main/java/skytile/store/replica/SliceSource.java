package skytile.store.replica;

import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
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

  private static final Duration GRACE = Timeouts.HEARTBEAT.multipliedBy(2);
  private static final long GRACE_NANOS_A_ROW = 2000;

  /** A voter that has refused or lagged misses its turns for so long. */
  private static final Duration REST = Timeouts.SLOW;

  private static final long GOLDEN_RATIO = 0x9e3779b97f4a7c15L;

  private final Scheduler loop;
  private final Peers peers;
  private final ReplicaCalls others;
  private final Predicate<Duration> ownLogWasLedWithin;
  private final Map<Integer, Long> lapsedNanos = new HashMap<>();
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
    Optional<Integer> inTurn = voterInTurn(exposure);
    long now = loop.nanoTime();
    long leftNanos = Math.max(0, backlogEndNanos - now) + NANOS_A_ROW * exposure.bulk();
    backlogEndNanos = now + Math.min(leftNanos, BACKLOG_ENDS_NANOS);
    return inTurn.map(voter -> fetchFrom(voter, request, exposure)).orElseGet(() -> fetch(request));
  }

  @Override
  public long mostBulkAhead(ExposureRecord next) {
    return (long) SliceWindow.MAX_BULK * (voterInTurn(next).isPresent() ? LEAST_TURNS : 1);
  }

  private Optional<Integer> voterInTurn(ExposureRecord exposure) {
    List<Integer> voters = others.nearVoters();
    if (backlogEndNanos - loop.nanoTime() <= 0
        || exposure.bulk() > MAX_BULK_IN_TURN
        || Math.min(voters.size(), others.nodesACopy()) < LEAST_TURNS) {
      return Optional.empty();
    }
    // A remainder would give all turns to one voter where ids rise by fives or tens.
    int voter =
        voters.get((int) Math.unsignedMultiplyHigh(exposure.id() * GOLDEN_RATIO, voters.size()));
    Long lapsed = lapsedNanos.get(voter);
    return Optional.of(voter).filter(_ -> lapsed == null || loop.hasPassed(REST, lapsed));
  }

  /** All replicas wait for that one voter, so it gets only a moment. */
  private CompletableFuture<Followed> fetchFrom(
      int voter, Follow request, ExposureRecord exposure) {
    return peers
        .call(voter, request, GRACE.plusNanos(GRACE_NANOS_A_ROW * exposure.bulk()))
        .exceptionallyComposeAsync(
            _ -> {
              lapsedNanos.put(voter, loop.nanoTime());
              return fetch(request);
            },
            loop);
  }
}
