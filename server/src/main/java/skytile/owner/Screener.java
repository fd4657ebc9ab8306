package skytile.owner;

import java.time.Duration;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicLong;
import skytile.alert.Recipe;
import skytile.catalog.CatalogShelf;
import skytile.cluster.ByShard;
import skytile.cluster.Charter;
import skytile.cluster.Peers;
import skytile.cluster.Request;
import skytile.cluster.Requester;
import skytile.exposure.Column;
import skytile.exposure.Edition;
import skytile.filter.Filter;
import skytile.filter.Screen;
import skytile.heads.HeadLog;
import skytile.heads.HeadPage;
import skytile.limit.Limiter;
import skytile.save.access.LedgerClient;
import skytile.store.read.OpenCurves;
import skytile.store.replica.Shards;
import skytile.world.Futures;
import skytile.world.Scheduler;
import skytile.world.Unavailable;
import skytile.world.World;

/**
 * A replica's side of a filter over the past: it lists just the alerts that pass a {@link Screen}.
 * It scans its head log, and the store for the exposures that the log lacks. Both list the same.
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

  /** Some of the alerts, without their lengths, unless the replica gave up. */
  public record Screened(Optional<AlertKeys> alerts) {}

  /** Well within the time after which a stream server asks another replica as well. */
  public static final Duration PATIENCE = Duration.ofSeconds(8);

  /** Each may wait for the disk, and holds a few megabytes. */
  private static final int SHARDS_AT_ONCE = 6;

  /** A page may wait for the disk too. */
  private static final int PAGES_AT_ONCE = 8;

  private final Scheduler loop;
  private final HeadLog log;
  private final LedgerClient ledger;
  private final Shards shards;
  private final LongCurves longCurves;
  private final CatalogShelf catalogs;
  private final Executor queries;

  /** All screening has one share of the threads, beside look-ups and the building of alerts. */
  private final Executor pool;

  public Screener(
      World world,
      Peers peers,
      LedgerClient ledger,
      Shards shards,
      HeadLog log,
      LongCurves longCurves,
      CatalogShelf catalogs) {
    this.catalogs = catalogs;
    this.ledger = ledger;
    this.log = log;
    this.longCurves = longCurves;
    queries = world.queries();
    this.shards = shards;
    loop = world.loop();
    pool = world.queries().shareOf(this);
    peers.handleWhileWanted(ScreenAlerts.class, this::screen);
  }

  private CompletableFuture<ByShard<Screened>> screen(ScreenAlerts request, Requester asker) {
    return CompletableFuture.supplyAsync(() -> new Work(request, asker), pool)
        .thenCompose(Work::run);
  }

  /** The work on one request. */
  private final class Work implements LogScan.Test {
    private final ScreenAlerts request;
    private final Requester asker;
    private final Recipe recipe;
    private final Filter filter;
    private final Charter charter =
        ledger
            .map()
            .orElseThrow(() -> new Unavailable("this node has not heard from the cluster yet"))
            .charter();
    private final long startNanos = loop.nanoTime();
    private final AtomicLong passed = new AtomicLong();
    private final Limiter turns = new Limiter("screened shards", SHARDS_AT_ONCE);

    /** Whether a page has been passed over. */
    private volatile boolean hasStopped;

    Work(ScreenAlerts request, Requester asker) {
      this.request = request;
      this.asker = asker;
      recipe = Recipe.of(new Edition(request.recipe(), request.columns()));
      filter = request.screen().compile(catalogs);
    }

    /**
     * A patch is a few of a page's rows, which the store finds for less. And a page of a costly
     * filter would hold its thread too long.
     */
    CompletableFuture<ByShard<Screened>> run() {
      List<HeadLog.Entry> sets =
          request.scope().patch().isEmpty() && !filter.isCostly()
              ? log.find(request.exposures()[0], request.lastExposure())
              : List.of();
      Crew crew = new Crew(pool, PAGES_AT_ONCE, loop::nanoTime);
      var scan =
          new LogScan(charter, request.shards(), request.exposures(), request.scope(), this)
              .run(sets, crew);
      crew.help();
      return scan.thenCompose(
          logged ->
              ByShard.of(request.shards(), it -> it, it -> screen(it, logged.lacking(it)))
                  .thenApply(stored -> join(logged.keys(), stored)));
    }

    @Override
    public BitSet passing(HeadPage page) {
      return isTooMuch() || asker.hasLeft()
          ? stop()
          : filter.passing(page.columns(filter.fields()));
    }

    private BitSet stop() {
      hasStopped = true;
      return new BitSet();
    }

    @Override
    public void noteListed(int alerts) {
      passed.addAndGet(alerts);
    }

    private ByShard<Screened> join(AlertKeys logged, ByShard<Screened> stored) {
      AlertKeys answered = logged.inShards(charter, it -> !stored.refused().contains(it));
      List<Screened> all = new ArrayList<>(stored.answers());
      all.removeIf(it -> it.alerts().filter(keys -> keys.size() == 0).isPresent());
      all.add(new Screened(Optional.of(answered).filter(_ -> !hasStopped)));
      return new ByShard<>(all, stored.refused(), stored.reason());
    }

    /** Even a shard with nothing left to scan must show that it has the history. */
    private CompletableFuture<Screened> screen(int shard, long[] exposures) {
      if (exposures.length == 0) {
        Screened none = new Screened(Optional.of(AlertKeys.NONE).filter(_ -> !isTooMuch()));
        return shards.read(shard, request.lastExposure(), asker, Runnable::run, _ -> none);
      }
      return turns.run(
          1,
          0,
          pool,
          () -> {
            CompletableFuture<Screened> answer = new CompletableFuture<>();
            var scan = new ShardScan(filter, recipe, exposures, request.scope(), passed);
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
