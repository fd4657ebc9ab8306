package skytile.owner;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import skytile.alert.AlertSchema;
import skytile.alert.LightAlerts;
import skytile.alert.Recipe;
import skytile.cluster.ByShard;
import skytile.cluster.Charter;
import skytile.exposure.DecidedExposure;
import skytile.exposure.ExposureRecord;
import skytile.heads.HeadLog;
import skytile.heads.HeadPage;
import skytile.heads.HeadSet;
import skytile.limit.MemoryShare;
import skytile.owner.AlertSource.Built;
import skytile.owner.AlertSource.Order;
import skytile.save.access.LedgerClient;
import skytile.save.ledger.RowQuery;
import skytile.store.replica.Shards;
import skytile.world.Futures;
import skytile.world.Unavailable;

/**
 * Works out the heads of whole exposures in some shards, and gives them to the {@link HeadLog}. It
 * takes exposures in the order of the calls, which running states need, and passes over shards that
 * the log has by their turn. So each head is worked out once. Any thread may use it.
 */
final class HeadMaker {
  private static final Logger LOG = LoggerFactory.getLogger(HeadMaker.class);

  /** Keeps the threads busy while a page waits for its slowest shard. */
  private static final int PAGES_AT_ONCE = 4;

  private static final int MOST_PAGE_ROWS = 8192;
  private static final int LEAST_PAGE_ROWS = 256;

  /** Before it is packed, a page takes at most about this part of the log's memory. */
  private static final int PAGES_IN_MEMORY = 32;

  /** One exposure's turn. Neither future fails. */
  record Job(CompletableFuture<Void> begun, CompletableFuture<Void> underWay) {}

  private final HeadLog log;
  private final Shards shards;
  private final LedgerClient ledger;
  private final AlertSource source;
  private final Function<ExposureRecord, CompletableFuture<Recipe>> recipes;
  private final boolean isLive;
  private final Executor pool;

  /** By exposure, the last job whose set is not yet in the log. */
  private final Map<Long, CompletableFuture<Void>> unbegun = new ConcurrentHashMap<>();

  private CompletableFuture<Void> lastJob = CompletableFuture.completedFuture(null);

  /** Only the job whose turn it is uses it. */
  private final Deque<CompletableFuture<?>> lastPages = new ArrayDeque<>();

  HeadMaker(
      HeadLog log,
      Shards shards,
      LedgerClient ledger,
      AlertSource source,
      Function<ExposureRecord, CompletableFuture<Recipe>> recipes,
      boolean isLive) {
    this.log = log;
    this.shards = shards;
    this.ledger = ledger;
    this.source = source;
    this.recipes = recipes;
    this.isLive = isLive;
    pool = source.poolForAll(isLive);
  }

  /** As this node's register has it, which has all that its shards have. It blocks. */
  static Optional<DecidedExposure> registered(Shards shards, long id) {
    return shards.register().exposures(RowQuery.between(id - 1, id, 1)).stream().findFirst();
  }

  /** Ends once the log has the sets of the jobs that were asked for so far, if not their pages. */
  CompletableFuture<Void> begun(long exposureId) {
    return unbegun.getOrDefault(exposureId, CompletableFuture.completedFuture(null));
  }

  boolean isAwaited(long exposureId) {
    return unbegun.containsKey(exposureId);
  }

  /** Those of the shards that have not applied the exposure by its turn are left out. */
  Job make(long exposureId, List<Integer> wanted) {
    Job job = new Job(new CompletableFuture<>(), new CompletableFuture<>());
    CompletableFuture<Void> before;
    synchronized (this) {
      before = lastJob;
      lastJob = job.underWay;
      unbegun.put(exposureId, job.begun);
    }
    Futures.whenDone(job.begun, () -> unbegun.remove(exposureId, job.begun));
    var _ =
        before
            .thenComposeAsync(_ -> start(exposureId, wanted, job), pool)
            .whenComplete(
                (_, failure) -> {
                  report(exposureId, failure);
                  job.begun.complete(null);
                  job.underWay.complete(null);
                });
    return job;
  }

  private CompletableFuture<Void> start(long exposureId, List<Integer> wanted, Job job) {
    List<Integer> ready = wanted.stream().filter(it -> shards.applied(it) >= exposureId).toList();
    Optional<DecidedExposure> found =
        ready.isEmpty() ? Optional.empty() : registered(shards, exposureId);
    if (found.isEmpty() || found.get().exposure().detections() == 0) {
      return CompletableFuture.completedFuture(null);
    }
    DecidedExposure exposure = found.get();
    List<Integer> lacking = HeadSet.lacking(log.find(exposure), ready);
    if (lacking.isEmpty()) {
      return CompletableFuture.completedFuture(null);
    }
    return source
        .listWhole(exposureId, lacking, isLive)
        .thenCombineAsync(
            recipes.apply(exposure.exposure()),
            (lists, recipe) -> new Pages(exposure, recipe, lacking, lists),
            pool)
        .thenCompose(
            pages -> {
              job.begun.complete(null);
              return pages.startFrom(0);
            });
  }

  private static void report(long exposureId, @Nullable Throwable failure) {
    if (failure != null && !(Futures.cause(failure) instanceof Unavailable)) {
      LOG.warn("the heads of exposure {} are left out of the head log", exposureId, failure);
    }
  }

  /** The pages of one set. */
  private final class Pages {
    private final DecidedExposure exposure;
    private final Recipe recipe;
    private final Charter charter = ledger.map().orElseThrow().charter();
    private final AlertKeys keys;
    private final int[] starts;
    private final HeadLog.Draft draft;

    Pages(DecidedExposure exposure, Recipe recipe, List<Integer> asked, ByShard<AlertKeys> lists) {
      this.exposure = exposure;
      this.recipe = recipe;
      keys = AlertKeys.merge(lists.answers());
      int count = Math.ceilDiv(keys.size(), pageRows(recipe.schema()));
      starts =
          IntStream.range(0, count).map(it -> (int) ((long) keys.size() * it / count)).toArray();
      AlertKeys firsts = keys.select(starts);
      int[] listed =
          asked.stream()
              .filter(it -> !lists.refused().contains(it))
              .mapToInt(it -> it)
              .sorted()
              .toArray();
      draft =
          log.begin(
              exposure,
              new HeadSet(
                  exposure.id(), exposure.digest(), listed, firsts.objectIds(), firsts.alertIds()));
    }

    private static int pageRows(AlertSchema schema) {
      long pageBytes = MemoryShare.HEAD_PAGES.bytes() / PAGES_IN_MEMORY;
      return Math.clamp(pageBytes / (2L * schema.maxHeadBytes()), LEAST_PAGE_ROWS, MOST_PAGE_ROWS);
    }

    /** Ends when the last page has been started. */
    CompletableFuture<Void> startFrom(int page) {
      if (page == starts.length) {
        return CompletableFuture.completedFuture(null);
      }
      CompletableFuture<?> room =
          lastPages.size() < PAGES_AT_ONCE
              ? CompletableFuture.completedFuture(null)
              : lastPages.remove();
      return room.thenComposeAsync(
          _ -> {
            lastPages.add(start(page));
            return startFrom(page + 1);
          },
          pool);
    }

    /** It does not fail, and whatever happens, the page's readers stop waiting. */
    private CompletableFuture<?> start(int page) {
      return CompletableFuture.completedFuture(page)
          .thenCompose(this::make)
          .exceptionally(
              failure -> {
                report(exposure.id(), failure);
                draft.lose(page, failure);
                return null;
              });
    }

    private CompletableFuture<Void> make(int page) {
      int end = page + 1 < starts.length ? starts[page + 1] : keys.size();
      AlertKeys rows = keys.select(IntStream.range(starts[page], end).toArray());
      ShardOrders byShard = new ShardOrders(rows, null, charter);
      List<Order> orders =
          byShard.shards().stream()
              .map(it -> new Order(it, rows.select(byShard.rowsOf(it))))
              .toList();
      return source
          .workOutHeads(orders, recipe, isLive)
          .thenAcceptAsync(
              built -> {
                if (!registered(shards, exposure.id())
                    .map(DecidedExposure::digest)
                    .equals(Optional.of(exposure.digest()))) {
                  throw new Unavailable("the history has changed");
                }
                draft.put(
                    page, pack(rows.size(), byShard, built.answers()), built.refused().isEmpty());
              },
              pool);
    }

    /** Leaves out the rows of shards that gave no answer. */
    private HeadPage pack(int rows, ShardOrders byShard, List<Built> answers) {
      Built[] answerOf = new Built[rows];
      int[] placeOf = new int[rows];
      int answered = 0;
      for (Built built : answers) {
        int[] its = byShard.rowsOf(built.shard());
        answered += its.length;
        for (int place = 0; place < its.length; place++) {
          answerOf[its[place]] = built;
          placeOf[its[place]] = place;
        }
      }
      LightAlerts light = new LightAlerts(answered);
      for (int row = 0, next = 0; row < rows; row++) {
        if (answerOf[row] != null) {
          light.put(next++, answerOf[row].alerts(), placeOf[row]);
        }
      }
      return HeadPage.of(recipe.schema(), light.finish());
    }
  }
}
