package skytile.owner;

import java.time.Duration;
import java.util.List;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Supplier;
import skytile.exposure.DecidedExposure;
import skytile.heads.HeadLog;
import skytile.save.ledger.RowQuery;
import skytile.store.replica.Shards;
import skytile.world.Futures;
import skytile.world.Scheduler;
import skytile.world.World;

/**
 * Makes the heads that the log lacks of the nights that it keeps: after a restart, a load or a
 * move, or because a shard or the follower was behind, or a file was lost. It works only while no
 * exposures come, and goes from the newest back. Each of its passes ends where the last one began,
 * or at the first lost file.
 */
final class HeadBackfill {
  /** Longer than the gaps between a night's exposures, which need the disk. */
  private static final Duration IDLE = Duration.ofMinutes(1);

  private static final Duration TICK = Duration.ofSeconds(10);

  private final Scheduler loop;
  private final Executor pool;
  private final Shards shards;
  private final Supplier<List<Integer>> owned;
  private final HeadLog log;
  private final HeadMaker maker;
  private final Supplier<OptionalLong> caughtUpAt;

  // The control thread owns these.
  private OptionalLong present = OptionalLong.empty();
  private long presentSinceNanos;
  private boolean isBusy;
  private long workedNanos;

  /** Before it goes back for lost heads. It doubles each time, since those may be lost again. */
  private Duration respite = Duration.ZERO;

  /** The shards that the exposures below are of. */
  private List<Integer> filled = List.of();

  /** Earlier passes have been through all up to this one. */
  private long doneThrough;

  // The pass began at the first, and has yet to do those up to the second.
  private long top;
  private long next;

  /**
   * Prepares one.
   *
   * @param caughtUpAt gives the survey's last exposure, if the follower has reached it
   */
  HeadBackfill(
      World world,
      Shards shards,
      Supplier<List<Integer>> owned,
      HeadLog log,
      HeadMaker maker,
      Supplier<OptionalLong> caughtUpAt) {
    this.shards = shards;
    this.owned = owned;
    this.log = log;
    this.maker = maker;
    this.caughtUpAt = caughtUpAt;
    loop = world.loop();
    pool = maker.pool();
  }

  void start() {
    loop.every(TICK, this::goOn);
  }

  /** Whether a past exposure's heads would stay on disk. It blocks, and any thread may ask. */
  boolean wouldKeep(DecidedExposure exposure) {
    // The follower tells the log of the last exposure only once a new one has come.
    latest(Long.MAX_VALUE, 1).forEach(last -> log.noteLast(last.exposure()));
    return log.wouldKeep(exposure.exposure());
  }

  private void goOn() {
    OptionalLong now = caughtUpAt.get();
    if (!now.equals(present)) {
      present = now;
      presentSinceNanos = loop.nanoTime();
      workedNanos = presentSinceNanos;
      respite = Duration.ZERO;
    }
    if (isBusy || now.isEmpty() || !loop.hasPassed(IDLE, presentSinceNanos)) {
      return;
    }
    long last = now.getAsLong();
    List<Integer> ready = owned.get().stream().filter(it -> shards.applied(it) >= last).toList();
    if (next <= doneThrough || !ready.equals(filled)) {
      doneThrough = ready.equals(filled) ? stillDoneThrough() : 0;
      filled = ready;
      top = last;
      next = last;
    }
    if (next > doneThrough && !ready.isEmpty()) {
      isBusy = true;
      long through = next;
      Futures.listen(
          loop,
          CompletableFuture.completedFuture(doneThrough)
              .thenComposeAsync(after -> fill(after, through, ready), pool),
          rest -> {
            isBusy = false;
            workedNanos = loop.nanoTime();
            next = rest;
            goOn();
          },
          _ -> isBusy = false);
    }
  }

  /** What the passes so far have been through, short of the heads that have been lost since. */
  private long stillDoneThrough() {
    long firstLost = loop.hasPassed(respite, workedNanos) ? log.takeFirstLost() : Long.MAX_VALUE;
    if (firstLost > top) {
      return top;
    }
    respite = respite.multipliedBy(2).plus(IDLE);
    return firstLost - 1;
  }

  /** Makes the last group of a range, and gives the last exposure that is then left. */
  private CompletableFuture<Long> fill(long after, long through, List<Integer> ready) {
    List<DecidedExposure> exposures =
        latest(through, ExposureGroup.MOST_EXPOSURES).stream()
            .filter(it -> it.id() > after)
            .toList();
    if (exposures.isEmpty() || !wouldKeep(exposures.getLast())) {
      return CompletableFuture.completedFuture(after);
    }
    ExposureGroup group = ExposureGroup.of(exposures).getLast();
    return maker.make(group, ready).underWay().thenApply(_ -> group.firstId() - 1);
  }

  private List<DecidedExposure> latest(long through, int most) {
    return shards.register().exposures(RowQuery.latest(through, most));
  }
}
