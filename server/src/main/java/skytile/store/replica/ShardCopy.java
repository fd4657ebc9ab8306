package skytile.store.replica;

import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import skytile.cluster.ReplicaCalls;
import skytile.cluster.Request;
import skytile.exposure.Visit;
import skytile.save.ledger.Lineage;
import skytile.store.CurvePosition;
import skytile.store.Region;
import skytile.store.shard.Store;
import skytile.world.Futures;

/**
 * Reads one shard or a region of it, as of one exposure, from whichever replicas can give each
 * page. A page that none can give is asked for in smaller parts, so a shard survives damage on all
 * its replicas as long as each light curve is whole on one.
 */
public final class ShardCopy {
  /** Where runs and pages come from. A failure is in the future, and is never thrown. */
  public interface Source {
    /** Empty if it has only pages. */
    default CompletableFuture<Optional<ShardRuns.Offered>> offer(ShardRuns.OfferRuns wanted) {
      return CompletableFuture.completedFuture(Optional.empty());
    }

    /** Bytes of runs that a node has offered. */
    default CompletableFuture<ShardRuns.RunBytes> read(int node, ShardRuns.ReadRuns wanted) {
      return Futures.unavailable("no run was offered");
    }

    /** Says that these shards will not be read again soon. */
    default void release(List<Integer> shards) {}

    CompletableFuture<ShardPages.CurvePage> curves(ShardPages.CopyCurves page);

    CompletableFuture<ShardPages.VisitPage> visits(ShardPages.CopyVisits page);

    /**
     * What a shard that cannot follow from this exposure needs copied, at most up to now. For the
     * control thread.
     *
     * @param isAgain whether the shard has met this gap straight after filling another
     */
    default CompletableFuture<Lineage> gapEnd(long after, Lineage now, boolean isAgain) {
      return CompletableFuture.completedFuture(now);
    }

    /** A copy has a few megabytes under way, so it takes several copies to fill a link. */
    default int copiesAtOnce() {
      return 6;
    }
  }

  /** The objects in a page of light curves, at most. */
  public static final int FULL_PAGE = 1 << 15;

  /** The detections in a page of visits, which then has about as many bytes. */
  public static final int FULL_VISITS = 8 * FULL_PAGE;

  private static final ReplicaCalls.Patience PATIENCE =
      new ReplicaCalls.Patience(Duration.ofSeconds(3), Duration.ofSeconds(5));

  /** No other node has the same bytes, and a narrow link carries many reads side by side. */
  private static final Duration READ_LIMIT = Duration.ofSeconds(20);

  private final Source source;
  private final Executor writer;
  private final int shard;
  private final Region region;
  private final CompletableFuture<Void> done = new CompletableFuture<>();
  private int pageSize = FULL_PAGE;

  private ShardCopy(Source source, Executor writer, int shard, Region region) {
    this.source = source;
    this.writer = writer;
    this.shard = shard;
    this.region = region;
  }

  public static Source from(ReplicaCalls replicas) {
    return new Source() {
      @Override
      public CompletableFuture<Optional<ShardRuns.Offered>> offer(ShardRuns.OfferRuns wanted) {
        return ask(wanted.shards().getFirst(), wanted).thenApply(Optional::of);
      }

      @Override
      public CompletableFuture<ShardRuns.RunBytes> read(int node, ShardRuns.ReadRuns wanted) {
        return replicas.askOnly(node, wanted, READ_LIMIT);
      }

      @Override
      public CompletableFuture<ShardPages.CurvePage> curves(ShardPages.CopyCurves page) {
        return ask(page.shard(), page);
      }

      @Override
      public CompletableFuture<ShardPages.VisitPage> visits(ShardPages.CopyVisits page) {
        return ask(page.shard(), page);
      }

      private <R> CompletableFuture<R> ask(int shard, Request<R> request) {
        return replicas.ask(List.of(shard), PATIENCE, _ -> request).thenApply(List::getFirst);
      }
    };
  }

  /** Fills the sink, and leaves it to the caller to commit or close. */
  public static CompletableFuture<Void> run(
      Source source, Executor writer, int shard, long asOf, Store.PageSink into) {
    Region left = into.region();
    Region region =
        new Region(left.fromKey(), left.toKey(), left.after(), Math.min(asOf, left.through()));
    return new ShardCopy(source, writer, shard, region)
        .lightCurves(page -> into.addLightCurves(page.curves()))
        .thenCompose(_ -> new ShardCopy(source, writer, shard, region).visits(into::addVisit));
  }

  /** Reads the visits alone, by rising exposure. */
  public static CompletableFuture<Void> visits(
      Source source, Executor writer, int shard, long asOf, Consumer<Visit> into) {
    return new ShardCopy(source, writer, shard, Region.ofExposures(0, asOf)).visits(into);
  }

  /** Reads the light curves alone, by rising object id. A long one goes on over pages. */
  public static CompletableFuture<Void> lightCurves(
      Source source, Executor writer, int shard, long asOf, Consumer<ShardPages.CurvePage> into) {
    return new ShardCopy(source, writer, shard, Region.ofExposures(0, asOf)).lightCurves(into);
  }

  private CompletableFuture<Void> lightCurves(Consumer<ShardPages.CurvePage> into) {
    if (region.fromKey() < region.toObjectId()) {
      curves(CurvePosition.at(region.fromKey()), into);
    } else {
      done.complete(null);
    }
    return done;
  }

  private CompletableFuture<Void> visits(Consumer<Visit> into) {
    if (region.toKey() > Region.VISITS) {
      visits(region.firstVisit(), into);
    } else {
      done.complete(null);
    }
    return done;
  }

  private void curves(CurvePosition from, Consumer<ShardPages.CurvePage> into) {
    page(
        source.curves(new ShardPages.CopyCurves(shard, region, from, pageSize)),
        () -> curves(from, into),
        page -> {
          into.accept(page);
          if (page.next().equals(CurvePosition.END)) {
            done.complete(null);
          } else {
            curves(page.next(), into);
          }
        });
  }

  private void visits(long from, Consumer<Visit> into) {
    int detections = pageSize == FULL_PAGE ? FULL_VISITS : pageSize;
    page(
        source.visits(new ShardPages.CopyVisits(shard, region.through(), from, detections)),
        () -> visits(from, into),
        page -> {
          List<Visit> visits =
              page.visits().stream().filter(it -> it.exposureId() <= region.lastVisit()).toList();
          visits.forEach(into);
          if (visits.isEmpty() || visits.getLast().exposureId() == region.lastVisit()) {
            done.complete(null);
          } else {
            visits(visits.getLast().exposureId() + 1, into);
          }
        });
  }

  private <R> void page(CompletableFuture<R> asked, Runnable again, Consumer<R> write) {
    Futures.listen(
        asked,
        reply -> {
          pageSize = Math.min(FULL_PAGE, pageSize * 2);
          Futures.listen(
              CompletableFuture.runAsync(() -> write.accept(reply), writer),
              _ -> {},
              done::completeExceptionally);
        },
        failure -> {
          if (pageSize == 1) {
            done.completeExceptionally(failure);
          } else {
            pageSize = Math.max(1, pageSize / 16);
            again.run();
          }
        });
  }
}
