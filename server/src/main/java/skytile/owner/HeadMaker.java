package skytile.owner;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayDeque;
import java.util.BitSet;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import skytile.alert.AlertSchema;
import skytile.alert.Recipe;
import skytile.cluster.ByShard;
import skytile.cluster.Charter;
import skytile.cluster.Requester;
import skytile.exposure.DecidedExposure;
import skytile.exposure.ExposureRecord;
import skytile.heads.HeadLog;
import skytile.heads.HeadPage;
import skytile.heads.HeadSet;
import skytile.limit.MemoryShare;
import skytile.save.ledger.Lineage;
import skytile.save.ledger.RowQuery;
import skytile.sky.Ranges;
import skytile.store.read.FoundCurves;
import skytile.store.replica.Shards;
import skytile.store.shard.ShardStore;
import skytile.world.Futures;
import skytile.world.Unavailable;

/**
 * Works out the heads of whole exposures in some shards, and gives them to the {@link HeadLog}. It
 * takes them in the order of the calls, which running states need, and passes over what the log has
 * by their turn. So each head is worked out once. Any thread may use it.
 */
final class HeadMaker {
  private static final Logger LOG = LoggerFactory.getLogger(HeadMaker.class);

  /** Keeps the threads busy while a walk waits for its slowest shard. */
  private static final int WALKS_AT_ONCE = 4;

  /**
   * A walk reads whole leaves and blocks, which the rows of neighbouring pages lie in too. So more
   * pages cost less for each, but the first of them comes later.
   */
  private static final int MOST_PAGES_A_WALK = 5;

  private static final int MOST_PAGE_ROWS = 8192;
  private static final int LEAST_PAGE_ROWS = 256;

  /** Before it is packed, a page takes at most about this part of the log's memory. */
  private static final int PAGES_IN_MEMORY = 32;

  /**
   * A cold field has so many pages at least, so that its first are sent while the rest are read.
   */
  private static final int COLD_PAGES = 8;

  private static final int SAMPLED_ROWS = 32;

  private static final CompletableFuture<Void> DONE = CompletableFuture.completedFuture(null);
  private static final Requester STAYS = () -> false;

  /**
   * One group's turn. Neither future fails.
   *
   * @param begun ends once the log has its set, if not its pages
   * @param underWay ends once its last page has been started
   */
  record Job(
      long first, long last, CompletableFuture<Void> begun, CompletableFuture<Void> underWay) {}

  private final HeadLog log;
  private final Shards shards;
  private final Supplier<Charter> charter;
  private final AlertSource source;
  private final Function<ExposureRecord, CompletableFuture<Recipe>> recipes;
  private final boolean isLive;
  private final Executor pool;

  /** Of all pages, so that the first page ends first. */
  private final Executor crew;

  /** Its threads mostly wait for the disk, so it leaves some of the pool to the histories. */
  private final Executor coldCrew;

  private final Deque<Job> unbegun = new ArrayDeque<>();
  private CompletableFuture<Void> lastJob = DONE;

  /** Only the job whose turn it is uses it. */
  private final Deque<CompletableFuture<?>> lastWalks = new ArrayDeque<>();

  HeadMaker(
      HeadLog log,
      Shards shards,
      Supplier<Charter> charter,
      AlertSource source,
      Function<ExposureRecord, CompletableFuture<Recipe>> recipes,
      boolean isLive) {
    this.log = log;
    this.shards = shards;
    this.charter = charter;
    this.source = source;
    this.recipes = recipes;
    this.isLive = isLive;
    pool = source.poolForAll(isLive);
    crew = source.newCrew(isLive, WALKS_AT_ONCE * AlertSource.WIDE_CREW);
    coldCrew = source.newCrew(isLive, Math.max(3, Runtime.getRuntime().availableProcessors() / 2));
  }

  Executor pool() {
    return pool;
  }

  /** Ends once the jobs so far with any exposure of a range have begun. */
  synchronized CompletableFuture<Void> begun(long first, long last) {
    return unbegun.reversed().stream()
        .filter(it -> it.first <= last && first <= it.last)
        .findFirst()
        .map(Job::begun)
        .orElse(DONE);
  }

  /** Those of the shards that have not applied the group by its turn are left out. */
  Job make(ExposureGroup group, List<Integer> wanted) {
    return make(group, wanted, STAYS);
  }

  /** The same, unless the asker has left by then. */
  Job make(ExposureGroup group, List<Integer> wanted, Requester asker) {
    var job =
        new Job(
            group.firstId(),
            group.last().id(),
            new CompletableFuture<>(),
            new CompletableFuture<>());
    CompletableFuture<Void> before;
    synchronized (this) {
      before = lastJob;
      lastJob = job.underWay;
      unbegun.add(job);
    }
    var _ =
        before
            .thenComposeAsync(_ -> asker.hasLeft() ? DONE : start(group, wanted, job), pool)
            .whenComplete(
                (_, failure) -> {
                  report(job.last, failure);
                  noteBegun(job);
                  job.underWay.complete(null);
                });
    return job;
  }

  private void noteBegun(Job job) {
    synchronized (this) {
      unbegun.remove(job);
    }
    job.begun.complete(null);
  }

  /** Those of the shards in which the sets, which are in order, lack any id of a range. */
  static List<Integer> lacking(
      List<HeadLog.Entry> sets, long first, long last, List<Integer> shards) {
    return shards.stream().filter(it -> lacking(sets, first, last, it).length > 0).toList();
  }

  /** As {@link Ranges}. */
  private static long[] lacking(List<HeadLog.Entry> sets, long first, long last, int shard) {
    LongArrayList held = new LongArrayList();
    for (HeadLog.Entry entry : sets) {
      if (entry.set().has(shard)) {
        Ranges.append(held, entry.set().first(), entry.set().last() + 1);
      }
    }
    return Ranges.without(new long[] {first, last + 1}, held.toLongArray());
  }

  /** Makes one set, from the first exposure that any shard lacks to the last. */
  private CompletableFuture<Void> start(ExposureGroup group, List<Integer> wanted, Job job) {
    List<HeadLog.Entry> sets = log.find(job.first, job.last);
    List<Integer> ready = wanted.stream().filter(it -> shards.applied(it) >= job.last).toList();
    List<Integer> lacking = lacking(sets, job.first, job.last, ready);
    List<long[]> gaps = lacking.stream().map(it -> lacking(sets, job.first, job.last, it)).toList();
    List<DecidedExposure> missing =
        group.exposures().stream()
            .filter(it -> gaps.stream().anyMatch(gap -> Ranges.contains(gap, it.id())))
            .toList();
    if (missing.isEmpty()) {
      return DONE;
    }
    long from = missing.getFirst().id();
    DecidedExposure last = missing.getLast();
    long first =
        shards.register().exposures(RowQuery.latest(from - 1, 1)).stream()
            .mapToLong(before -> before.id() + 1)
            .findAny()
            .orElse(from);
    return source
        .list(lacking, first, last.id(), ListScope.ALL, isLive, STAYS)
        .thenCombineAsync(
            recipes.apply(last.exposure()),
            (lists, recipe) -> new Pages(first, last, recipe, lacking, lists),
            pool)
        .thenCompose(
            pages -> {
              noteBegun(job);
              return pages.startFrom(0);
            });
  }

  /** Going by the curves of a few alerts in the middle. It blocks. */
  private boolean isCold(AlertKeys all) {
    if (all.size() < COLD_PAGES * LEAST_PAGE_ROWS) {
      return false;
    }
    AlertKeys near = all.between(all.size() / 2, all.size() / 2 + SAMPLED_ROWS);
    int shard = charter.get().shardOf(near.objectIds()[0]);
    long[] objects = near.inShards(charter.get(), it -> it == shard).objects();
    Function<ShardStore, Boolean> lacksThem =
        store -> {
          try (FoundCurves found = store.find(objects, 0, near.lastExposure())) {
            return !found.isCached();
          }
        };
    return shards
        .read(shard, near.lastExposure(), STAYS, Runnable::run, lacksThem)
        .exceptionally(_ -> false) // The pages will meet the same failure.
        .getNow(false);
  }

  private static void report(long exposureId, @Nullable Throwable failure) {
    if (failure != null && !(Futures.cause(failure) instanceof Unavailable)) {
      LOG.warn("heads up to exposure {} are left out of the head log", exposureId, failure);
    }
  }

  /** The pages of one set. */
  private final class Pages {
    private final DecidedExposure last;
    private final Recipe recipe;
    private final AlertKeys keys;
    private final boolean isCold;
    private final int count;
    private final HeadLog.Draft draft;

    Pages(
        long first,
        DecidedExposure last,
        Recipe recipe,
        List<Integer> asked,
        ByShard<AlertKeys> lists) {
      this.last = last;
      this.recipe = recipe;
      keys = AlertKeys.merge(lists.answers());
      isCold = isCold(keys);
      count =
          Math.max(isCold ? COLD_PAGES : 0, Math.ceilDiv(keys.size(), pageRows(recipe.schema())));
      BitSet listed = new BitSet();
      asked.forEach(listed::set);
      lists.refused().forEach(listed::clear);
      List<Long> words = LongStream.of(listed.toLongArray()).boxed().toList();
      var bounds =
          IntStream.range(0, count)
              .mapToObj(it -> keys.bounds(firstRow(it), firstRow(it + 1)))
              .toList();
      var set = new HeadSet(first, last.id(), last.digest(), recipe.edition(), words, bounds);
      draft = log.begin(set, last.exposure());
    }

    private static int pageRows(AlertSchema schema) {
      long pageBytes = MemoryShare.HEAD_PAGES.bytes() / PAGES_IN_MEMORY;
      return Math.clamp(pageBytes / (2L * schema.maxHeadBytes()), LEAST_PAGE_ROWS, MOST_PAGE_ROWS);
    }

    private int firstRow(int page) {
      return (int) ((long) keys.size() * page / count);
    }

    /** Ends when the last page has been started. */
    CompletableFuture<Void> startFrom(int page) {
      if (page == count) {
        return DONE;
      }
      CompletableFuture<?> room = lastWalks.size() < WALKS_AT_ONCE ? DONE : lastWalks.remove();
      return room.thenComposeAsync(
          _ -> {
            int walks = Math.ceilDiv(count - page, mostPagesFrom(page));
            int end = page + Math.ceilDiv(count - page, walks);
            lastWalks.add(start(page, end));
            return startFrom(end);
          },
          pool);
    }

    /** A set begins with single pages, unless later exposures are waiting. */
    private int mostPagesFrom(int page) {
      boolean isBehind = shards.register().end().exposureId() > last.id();
      return isCold ? 1 : Math.clamp(isBehind ? count : page, 1, MOST_PAGES_A_WALK);
    }

    /** It does not fail, and whatever happens, the pages' readers stop waiting. */
    private CompletableFuture<?> start(int from, int to) {
      CompletableFuture<IntFunction<HeadPage>> walked = Futures.attempt(() -> walk(from, to));
      return Futures.all(
          IntStream.range(from, to)
              .mapToObj(
                  page ->
                      walked
                          .thenApplyAsync(packer -> packer.apply(page), pool)
                          .handle((made, failure) -> end(page, made, failure)))
              .toList());
    }

    /** Gives what packs each of these pages. */
    private CompletableFuture<IntFunction<HeadPage>> walk(int from, int to) {
      int first = firstRow(from);
      var orders = new HeadOrders(keys.between(first, firstRow(to)), charter.get());
      return source
          .workOutHeads(orders.all(), recipe, isLive, STAYS, isCold ? coldCrew : crew)
          .thenApplyAsync(
              built -> {
                if (!built.refused().isEmpty()) {
                  throw new Unavailable(built.reason());
                }
                if (!shards.register().continues(Lineage.of(last))) {
                  throw new Unavailable("the history has changed");
                }
                return page ->
                    orders.pack(
                        recipe,
                        built.answers(),
                        firstRow(page) - first,
                        firstRow(page + 1) - first);
              },
              pool);
    }

    private boolean end(int page, HeadPage made, @Nullable Throwable failure) {
      report(last.id(), failure);
      if (failure == null) {
        draft.put(page, made);
      } else {
        draft.lose(page, failure);
      }
      return failure == null;
    }
  }
}
