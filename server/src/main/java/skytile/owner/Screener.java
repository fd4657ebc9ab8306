package skytile.owner;

import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicLong;
import skytile.alert.Recipe;
import skytile.cluster.ByShard;
import skytile.cluster.Peers;
import skytile.cluster.Request;
import skytile.cluster.Requester;
import skytile.exposure.Column;
import skytile.exposure.Edition;
import skytile.filter.Filter;
import skytile.filter.Screen;
import skytile.limit.Limiter;
import skytile.store.read.OpenCurves;
import skytile.store.replica.Shards;
import skytile.world.Futures;
import skytile.world.Scheduler;
import skytile.world.World;

/**
 * A replica's side of a filter over the past: it lists just the alerts that pass a {@link Screen}.
 */
public final class Screener {
  /**
   * Lists each shard's passing alerts.
   *
   * @param exposures {@link Ranges} of published ones, all of one edition, and not empty
   * @param columns those of that edition
   * @param mostAlerts if more than so many pass in all, or if it takes long, the replica gives up.
   *     With 0 it never does
   */
  public record ScreenAlerts(
      List<Integer> shards,
      long[] exposures,
      int recipe,
      List<Column> columns,
      ListScope scope,
      Screen screen,
      int mostAlerts)
      implements Request.Query<ByShard<Screened>> {
    long lastExposure() {
      return exposures[exposures.length - 1] - 1;
    }
  }

  /** A shard's alerts, unless the replica gave up. */
  public record Screened(Optional<AlertKeys> alerts) {}

  /** Well within the time after which a stream server asks another replica as well. */
  public static final Duration PATIENCE = Duration.ofSeconds(8);

  /** Each may wait for the disk, and holds a few megabytes. */
  private static final int SHARDS_AT_ONCE = 6;

  private final Scheduler loop;

  private final Shards shards;
  private final LongCurves longCurves;
  private final Executor queries;

  /** All screening has one share of the threads, beside look-ups and the building of alerts. */
  private final Executor pool;

  public Screener(World world, Peers peers, Shards shards, LongCurves longCurves) {

    this.longCurves = longCurves;
    queries = world.queries();
    this.shards = shards;
    loop = world.loop();
    pool = world.queries().shareOf(this);
    peers.handleWhileWanted(ScreenAlerts.class, this::screen);
  }

  private CompletableFuture<ByShard<Screened>> screen(ScreenAlerts request, Requester asker) {
    return CompletableFuture.supplyAsync(() -> new Work(request, asker), pool)
        .thenCompose(work -> ByShard.of(request.shards(), shard -> shard, work::screen));
  }

  /** The work on one request. */
  private final class Work {
    private final ScreenAlerts request;
    private final Requester asker;
    private final Recipe recipe;
    private final Filter filter;
    private final long startNanos = loop.nanoTime();
    private final AtomicLong passed = new AtomicLong();
    private final Limiter turns = new Limiter("screened shards", SHARDS_AT_ONCE);

    Work(ScreenAlerts request, Requester asker) {
      this.request = request;
      this.asker = asker;
      recipe = Recipe.of(new Edition(request.recipe(), request.columns()));
      filter = request.screen().compile();
    }

    CompletableFuture<Screened> screen(int shard) {
      return turns.run(
          1,
          0,
          pool,
          () -> {
            CompletableFuture<Screened> answer = new CompletableFuture<>();
            var scan = new ShardScan(filter, recipe, request.exposures(), request.scope(), passed);
            goOn(shard, scan, answer);
            return answer;
          });
    }

    private void goOn(int shard, ShardScan scan, CompletableFuture<Screened> answer) {
      if (isTooMuch()) {
        answer.complete(new Screened(Optional.empty()));
        return;
      }
      Futures.listen(
          Futures.attempt(() -> step(shard, scan)),
          found -> {
            if (found.isPresent() && !isTooMuch()) {
              answer.complete(new Screened(found));
            } else {
              goOn(shard, scan, answer);
            }
          },
          answer::completeExceptionally);
    }

    private boolean isTooMuch() {
      return request.mostAlerts() > 0
          && (passed.get() > request.mostAlerts() || loop.hasPassed(PATIENCE, startNanos));
    }

    private CompletableFuture<Optional<AlertKeys>> step(int shard, ShardScan scan) {
      int longest = scan.nextCurveBytes();
      return longest > OpenCurves.HELD_CURVE_BYTES
          ? longCurves.read(longest, queries, () -> stepNow(shard, scan, true))
          : stepNow(shard, scan, false);
    }

    private CompletableFuture<Optional<AlertKeys>> stepNow(
        int shard, ShardScan scan, boolean hasTurn) {
      return shards.readWithCoverage(
          shard,
          request.lastExposure(),
          asker,
          pool,
          (store, coverage) ->
              scan.step(
                  new Reading(
                      store, recipe, coverage.lastLimits(), coverage.withdrawals(), hasTurn)));
    }
  }
}
