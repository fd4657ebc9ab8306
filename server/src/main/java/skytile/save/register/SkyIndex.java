package skytile.save.register;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.LongSupplier;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import skytile.coverage.CoverageIndex;
import skytile.exposure.Coverage;
import skytile.exposure.DecidedExposure;
import skytile.exposure.Rider;
import skytile.exposure.Withdrawals;
import skytile.limit.MemoryShare;
import skytile.limit.SpillFiles;
import skytile.save.ledger.RowQuery;
import skytile.sky.Cone;
import skytile.world.Bisection;
import skytile.world.Unavailable;

/**
 * Keeps a {@link CoverageIndex}, and the list of riders, up with a register. It takes only rows
 * that are proved to be the survey's, and skips none: what cannot be read fails as {@link
 * Unavailable}, so another replica answers. Any thread may call.
 */
public final class SkyIndex {
  private static final Logger LOG = LoggerFactory.getLogger(SkyIndex.class);
  private static final int MAX_UNPREPARED = 12;

  private final RegisterStore store;
  private final LongSupplier proved;
  private final Executor files;
  private final Executor background;
  private final CoverageIndex index;
  private final Object extending = new Object();
  private volatile List<Rider.Carried> riders = List.of();
  private CompletableFuture<Void> loading = CompletableFuture.completedFuture(null);

  /** Fields are prepared one after another, so that they take one thread. */
  private CompletableFuture<Void> preparing = CompletableFuture.completedFuture(null);

  private final AtomicInteger unprepared = new AtomicInteger();

  SkyIndex(RegisterStore store, LongSupplier proved, Executor files, Executor background) {
    this.store = store;
    this.proved = proved;
    this.files = files;
    this.background = background;
    index =
        new CoverageIndex(
            store::coverages,
            new GapFiles(store),
            new PoseFile(SpillFiles::open),
            MemoryShare.COVERAGE_CACHE.bytes());
  }

  /** Stores what a node's first start would otherwise work out for each deep field. It blocks. */
  public static void prepareOffline(RegisterStore store) {
    long last = store.end().exposureId();
    CoverageIndex _ = new SkyIndex(store, () -> last, Runnable::run, Runnable::run).upTo(last);
  }

  /** Completes once it has the register's pages. Then {@link #upTo} has only the tail to add. */
  public synchronized CompletableFuture<Void> load() {
    List<PageRange> pages = store.ranges();
    long wanted = pages.isEmpty() ? 0 : Math.min(pages.getLast().lastId(), proved.getAsLong());
    if (index.through() >= wanted) {
      return CompletableFuture.completedFuture(null);
    }
    if (loading.isDone()) {
      loading = CompletableFuture.runAsync(() -> upTo(wanted), files);
    }
    return loading.copy();
  }

  /** The index, with at least all up to this exposure. It may block. */
  public CoverageIndex upTo(long exposureId) {
    if (index.through() < exposureId) {
      synchronized (extending) {
        while (index.through() < exposureId) {
          addNext(proved.getAsLong());
        }
      }
      index.takeDeepFields().forEach(this::prepare);
      if (index.takeTurnToStore()) {
        inBackground(index::storeSearches);
      }
    }
    return index;
  }

  /** The riders of all exposures up to this one, in order. It may block. */
  public List<Rider.Carried> riders(long exposureId) {
    CoverageIndex _ = upTo(exposureId);
    List<Rider.Carried> all = riders;
    return all.subList(0, Bisection.first(all.size(), at -> all.get(at).exposureId() > exposureId));
  }

  /** As {@link RegisterStore#coverage}. */
  public Coverage coverage(long exposureId) {
    return store.coverage(exposureId);
  }

  /** Gets ready for the alerts of a field, in the background. It is a hint, and may be dropped. */
  public void prepare(Cone field) {
    inBackground(() -> upTo(proved.getAsLong()).prepare(field));
  }

  private synchronized void inBackground(Runnable work) {
    if (unprepared.get() < MAX_UNPREPARED) {
      unprepared.incrementAndGet();
      preparing =
          preparing
              .thenRunAsync(work, background)
              .handle(
                  (_, failure) -> {
                    unprepared.decrementAndGet();
                    if (failure != null) {
                      LOG.debug("a field's limits were not prepared: {}", failure.toString());
                    }
                    return null;
                  });
    }
  }

  /** Completes once the pages that it has now are indexed and their deep fields are prepared. */
  public CompletableFuture<Void> prepared() {
    return load()
        .thenCompose(
            _ -> {
              synchronized (this) {
                return preparing;
              }
            });
  }

  private void addNext(long through) {
    long after = index.through();
    List<PageRange> pages = store.ranges();
    int next = Bisection.first(pages.size(), page -> pages.get(page).lastId() > after);
    int end = next + SkyFiles.GROUP_PAGES;
    if (next % SkyFiles.GROUP_PAGES == 0
        && end <= pages.size()
        && pages.get(next).before().exposureId() == after
        && pages.get(end - 1).lastId() <= through) {
      add(store.skyFiles().read(pages.subList(next, end)), pages.get(end - 1).lastId());
      return;
    }
    long last = next < pages.size() ? Math.min(through, pages.get(next).lastId()) : through;
    List<DecidedExposure> heads =
        store.exposures(RowQuery.between(after, last, RegisterStore.PAGE_ROWS));
    if (heads.isEmpty()) {
      throw new Unavailable("this node's register ends with exposure " + after);
    }
    add(SkyFiles.Packed.of(heads.stream(), ""), heads.getLast().id());
  }

  /** The riders come first, since a reader goes on as soon as the index has its exposure. */
  private void add(SkyFiles.Packed next, long lastId) {
    if (!next.riders().isEmpty()) {
      riders = Stream.concat(riders.stream(), next.riders().stream()).toList();
      index.heed(Withdrawals.of(riders));
    }
    index.add(next.exposures(), lastId);
  }
}
