package skytile.owner;

import java.time.Duration;
import java.util.List;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Stream;
import skytile.cluster.Requester;
import skytile.heads.HeadLog;
import skytile.save.access.DecidedExposures;
import skytile.save.ledger.RowQuery;
import skytile.store.replica.Shards;
import skytile.world.Futures;
import skytile.world.Scheduler;
import skytile.world.World;

/**
 * Decides when heads are made for the log. It has those of each new exposure made in the shards
 * that this node owns, whether anybody reads them or not. It gives the maker one group at a time,
 * so however far it lags, a reader's exposure waits for only one other. What it passes over is left
 * to the {@link HeadBackfill}. Any thread may use it.
 */
final class HeadFollower {
  /**
   * Up to so many groups are made before one that is asked for, so that states take them in order.
   */
  private static final int MOST_AHEAD_OF_A_READER = 32;

  /** After a small group it lets the next one gather, unless a reader asks. */
  private static final Duration GATHERING = Duration.ofMillis(250);

  private final Scheduler loop;
  private final Executor pool;
  private final DecidedExposures decided;
  private final Shards shards;
  private final Supplier<List<Integer>> owned;
  private final HeadLog log;
  private final HeadMaker live;

  /** Its jobs walk, and give way to live work, so no live reader waits for one to begin. */
  private final HeadMaker behind;

  private final HeadBackfill backfill;

  /**
   * The last exposure that it has given to the maker, or passed over. It changes under the lock.
   */
  private volatile long reached = Long.MAX_VALUE;

  // The control thread owns these.
  private boolean hasStarted;
  private boolean isBusy;

  /**
   * Prepares to follow, from the exposure that the first leader tells of.
   *
   * @param ownedForGood the shards whose past heads it keeps
   * @param owned has those of dead owners too. A reader needs both in the stream's order, so they
   *     must be in the same pages
   * @param makers gives one for the live pool, and one for that of queries
   */
  HeadFollower(
      World world,
      DecidedExposures decided,
      Shards shards,
      Supplier<List<Integer>> ownedForGood,
      Supplier<List<Integer>> owned,
      HeadLog log,
      Function<Boolean, HeadMaker> makers) {
    this.decided = decided;
    this.shards = shards;
    this.owned = owned;
    this.log = log;
    loop = world.loop();
    pool = world.delivery().shareOf(this);
    live = makers.apply(true);
    behind = makers.apply(false);
    backfill = new HeadBackfill(world, shards, ownedForGood, log, behind, this::caughtUpAt);
    decided.onAdvance(this::goOn);
  }

  private OptionalLong caughtUpAt() {
    return reached < decided.last() ? OptionalLong.empty() : OptionalLong.of(decided.last());
  }

  private void goOn() {
    if (!hasStarted) {
      hasStarted = true;
      reached = decided.last();
      log.start();
      backfill.start();
    }
    long after = reached;
    if (isBusy || after >= decided.last()) {
      return;
    }
    isBusy = true;
    // Shards that are catching up are not waited for: other replicas serve their readers.
    CompletableFuture<Boolean> hasMore =
        shards
            .unlessBehind(owned.get(), after + 1)
            .thenApplyAsync(
                _ -> groupsAfter(after, Long.MAX_VALUE, ExposureGroup.MOST_EXPOSURES), pool)
            .thenComposeAsync(groups -> follow(after, groups), loop);
    Futures.listen(loop, hasMore, this::resume, _ -> resume(false));
  }

  /** Says whether the next group is due at once. */
  private CompletableFuture<Boolean> follow(long after, List<ExposureGroup> groups) {
    if (groups.isEmpty()) {
      return CompletableFuture.completedFuture(false);
    }
    ExposureGroup group = groups.getFirst();
    return shards
        .unlessBehind(owned.get(), group.last().id())
        .thenComposeAsync(_ -> giveUnlessHurried(after, group), pool)
        .thenApply(_ -> groups.size() > 1 || !group.isSmall());
  }

  private void resume(boolean isDue) {
    loop.schedule(
        isDue ? Duration.ZERO : GATHERING,
        () -> {
          isBusy = false;
          goOn();
        });
  }

  private synchronized CompletableFuture<Void> giveUnlessHurried(long after, ExposureGroup group) {
    return reached == after ? give(group).underWay() : CompletableFuture.completedFuture(null);
  }

  private HeadMaker.Job give(ExposureGroup group) {
    log.noteLast(group.last().exposure());
    HeadMaker.Job job = live.make(group, owned.get());
    reached = group.last().id();
    return job;
  }

  /** This node's register has all that its shards have. It blocks. */
  private List<ExposureGroup> groupsAfter(long after, long through, int mostExposures) {
    return ExposureGroup.of(
        shards.register().exposures(RowQuery.between(after, through, mostExposures)));
  }

  /**
   * Ends once the log has the sets that a reader can expect of some exposures, if not their pages.
   * It blocks, and ends on a thread that may.
   *
   * @param asked shards that have applied them
   * @param wantsAll whether the reader goes through all their alerts, so that what is missing is
   *     worth making
   */
  CompletableFuture<?> prepare(
      long first,
      long last,
      List<Integer> asked,
      boolean wantsAll,
      boolean isLive,
      Requester asker) {
    if (last > reached && (isLive || wantsAll)) {
      hurry(first, last);
    }
    CompletableFuture<Void> begun = live.begun(first, last);
    Executor on = (isLive ? live : behind).pool();
    return begun.isDone()
        ? makeLacking(first, last, wantsAll ? asked : List.of(), isLive, asker)
        : begun.thenComposeAsync(_ -> prepare(first, last, asked, wantsAll, isLive, asker), on);
  }

  private synchronized void hurry(long first, long last) {
    List<ExposureGroup> groups = groupsAfter(reached, last, DecidedExposures.PAGE);
    boolean isNear =
        groups.isEmpty()
            || (groups.size() <= MOST_AHEAD_OF_A_READER && groups.getLast().last().id() == last);
    (isNear ? groups : groupsAfter(Math.max(reached, first - 1), last, DecidedExposures.PAGE))
        .forEach(this::give);
  }

  private CompletableFuture<?> makeLacking(
      long first, long last, List<Integer> asked, boolean isLive, Requester asker) {
    List<Integer> lacking =
        asked.isEmpty() ? asked : HeadMaker.lacking(log.find(first, last), first, last, asked);
    if (lacking.isEmpty()) {
      return CompletableFuture.completedFuture(null);
    }
    HeadMaker maker = isLive ? live : behind;
    // Live readers of a failed owner share the heads here, even if only memory can hold them.
    boolean standsIn = isLive && !owned.get().containsAll(lacking);
    List<Integer> all = Stream.concat(owned.get().stream(), lacking.stream()).distinct().toList();
    return Futures.all(
            groupsAfter(first - 1, last, DecidedExposures.PAGE).stream()
                .filter(it -> standsIn || backfill.wouldKeep(it.last()))
                .map(it -> maker.make(it, all, asker).begun())
                .toList())
        .thenRunAsync(() -> {}, maker.pool());
  }
}
