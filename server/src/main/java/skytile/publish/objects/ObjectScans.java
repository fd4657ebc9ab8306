package skytile.publish.objects;

import static java.util.concurrent.CompletableFuture.completedFuture;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.BiConsumer;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.function.ToIntFunction;
import skytile.alert.ObjectRows;
import skytile.alert.ObjectSchema;
import skytile.catalog.CatalogShelf;
import skytile.cluster.ByShard;
import skytile.cluster.Peers;
import skytile.cluster.Request;
import skytile.cluster.Requester;
import skytile.exposure.Column;
import skytile.filter.ObjectOrder;
import skytile.limit.Limiter;
import skytile.limit.MemoryShare;
import skytile.publish.lookup.CurveBatches.ShardObjects;
import skytile.sky.Healpix;
import skytile.sky.Ranges;
import skytile.store.objects.ObjectTables;
import skytile.store.objects.PackedRows;
import skytile.store.objects.Standpoints;
import skytile.store.objects.TablePass;
import skytile.store.replica.Shards;
import skytile.store.shard.ShardStore;
import skytile.world.World;

/** An owner's side of queries on objects. */
public final class ObjectScans {
  /** A shard, and the first of its ids that is yet to be scanned. */
  public record ShardStart(int shard, long from) {}

  /** Ranges that lie in one shard's tiles. */
  public record ShardRanges(int shard, long[] ranges) {}

  /**
   * Scans some shards for one turn.
   *
   * @param ranges for the shards that have none of their own
   * @param after as in {@link FirstRanks}
   * @param limit 0 asks for a count
   * @param keys how many the asker's order has, without which release 4.1 refuses some orders
   */
  public record ScanObjects(
      List<ShardStart> starts,
      long exposureId,
      List<Column> declared,
      Question question,
      long[] ranges,
      List<ShardRanges> ownRanges,
      long[] after,
      int limit,
      int keys)
      implements Request.Query<ByShard<Scanned>> {
    long[] rangesOf(int shard) {
      return ownRanges.stream()
          .filter(it -> it.shard == shard)
          .findAny()
          .map(ShardRanges::ranges)
          .orElse(ranges);
    }
  }

  /**
   * What a turn found.
   *
   * @param ranks the columns of the first of them
   */
  public record Scanned(List<long[]> ranks, long count, List<ShardStart> unfinished) {}

  public record FetchRows(List<ShardObjects> parts, long exposureId, List<Column> declared)
      implements Request.Query<ByShard<FetchedRows>> {}

  /** A block, in no order. */
  public record FetchedRows(PackedRows.Label label, byte[] bytes) {}

  /**
   * After this long a scan answers with what it has, so a slow one does not pass for a stuck one.
   */
  static final Duration TURN = Duration.ofSeconds(2);

  /** So many of one request's shards are read at a time. */
  private static final int LANES = 16;

  /** A task ends after the step that brings it to this much {@linkplain TablePass#work work}. */
  private static final int TASK_WORK = 1 << 15;

  private final World world;
  private final Shards shards;
  private final ObjectTables tables;
  private final Standpoints standpoints;
  private final CatalogShelf catalogs;
  private final Runnable onSlowScan;
  private final Limiter memory =
      new Limiter("bytes for scans of objects", MemoryShare.OBJECT_SCANS.bytes());

  public ObjectScans(
      World world,
      Peers peers,
      Shards shards,
      ObjectTables tables,
      Standpoints standpoints,
      CatalogShelf catalogs,
      Runnable onSlowScan) {
    this.catalogs = catalogs;
    this.world = world;
    this.shards = shards;
    this.tables = tables;
    this.standpoints = standpoints;
    this.onSlowScan = onSlowScan;
    peers.handleWhileWanted(ScanObjects.class, this::scan);
    peers.handleWhileWanted(FetchRows.class, this::fetch);
  }

  private CompletableFuture<ByShard<Scanned>> scan(ScanObjects asked, Requester requester) {
    record OfShard(ShardStart next, long count) {}
    long startNanos = world.loop().nanoTime();
    Reads reads = new Reads(asked.exposureId(), asked.declared(), requester);
    Sifting sifting = new Sifting(asked, catalogs);
    Function<ShardStart, CompletableFuture<OfShard>> scanShard =
        start -> {
          long[] count = {0};
          return reads
              .pass(
                  start,
                  asked.rangesOf(start.shard()),
                  pass ->
                      sifting.needs(pass)
                          && (pass.work() == 0 || !world.loop().hasPassed(TURN, startNanos)),
                  (store, pass) ->
                      tables
                          .of(start.shard())
                          .read(store, pass, portion -> count[0] += sifting.sift(portion)))
              .thenApply(
                  pass ->
                      new OfShard(
                          new ShardStart(
                              start.shard(), sifting.needs(pass) ? pass.position() : Ranges.END),
                          count[0]));
        };
    int keys = asked.question().orderBy().isPresent() ? ObjectOrder.MAX_KEYS : 0;
    return reads.each(
        FirstRanks.memoryBytes(keys, asked.limit()),
        asked.starts(),
        ShardStart::shard,
        start ->
            world.loop().hasPassed(TURN, startNanos) && !start.equals(asked.starts().getFirst())
                ? completedFuture(new OfShard(start, 0))
                : scanShard.apply(start),
        all -> {
          List<ShardStart> left =
              all.stream().map(OfShard::next).filter(it -> it.from() < Ranges.END).toList();
          if (!left.isEmpty()) {
            onSlowScan.run();
          }
          return new Scanned(sifting.ranks(), all.stream().mapToLong(OfShard::count).sum(), left);
        });
  }

  private CompletableFuture<ByShard<FetchedRows>> fetch(FetchRows asked, Requester requester) {
    Reads reads = new Reads(asked.exposureId(), asked.declared(), requester);
    int objects = asked.parts().stream().mapToInt(it -> it.objectIds().length).sum();
    return reads.each(
        ObjectView.batchBytes(objects),
        asked.parts(),
        ShardObjects::shard,
        part -> {
          List<ObjectRows> rows = new ArrayList<>();
          return reads
              .pass(
                  new ShardStart(part.shard(), 0),
                  Ranges.ofCells(Healpix.MAX_ORDER, part.objectIds()),
                  _ -> true,
                  (store, pass) ->
                      tables
                          .of(part.shard())
                          .fetch(
                              store,
                              pass,
                              portion -> rows.add(portion.choose((_, _) -> {}).detached())))
              .thenApply(_ -> rows);
        },
        all -> {
          List<ObjectRows> rows = all.stream().flatMap(List::stream).toList();
          PackedRows block = PackedRows.of(ObjectRows.join(reads.schema, rows));
          return new FetchedRows(block.label(), block.bytes().read(0, block.label().length()));
        });
  }

  /** The reads of one request. */
  private final class Reads {
    private final long exposureId;
    private final ObjectSchema schema;
    private final Requester requester;
    private final Executor threads;

    Reads(long exposureId, List<Column> declared, Requester requester) {
      schema = ObjectSchema.of(declared);
      this.exposureId = exposureId;
      this.requester = requester;
      threads = world.queries().shareOf(requester);
    }

    <T> CompletableFuture<T> read(int shard, Function<ShardStore, T> reader) {
      return shards.read(shard, exposureId, requester, threads, reader);
    }

    /**
     * Reads some parts once there is memory for it, and makes one answer of those that could be
     * read.
     */
    <P, T, A> CompletableFuture<ByShard<A>> each(
        long bytes,
        List<P> parts,
        ToIntFunction<P> shardOf,
        Function<P, CompletableFuture<T>> reading,
        Function<List<T>, A> answer) {
      List<CompletableFuture<T>> begun = new ArrayList<>();
      Function<P, CompletableFuture<T>> inLane =
          part -> {
            begun.add(
                begun.size() < LANES
                    ? reading.apply(part)
                    : begun.get(begun.size() - LANES).handle((_, _) -> part).thenCompose(reading));
            return begun.getLast();
          };
      return memory.run(
          bytes,
          bytes,
          threads,
          () ->
              ByShard.of(parts, shardOf, inLane)
                  .thenApplyAsync(
                      all ->
                          new ByShard<>(
                              List.of(answer.apply(all.answers())), all.refused(), all.reason()),
                      threads));
    }

    /** Takes steps through a shard's table, in short tasks, for as long as they are wanted. */
    CompletableFuture<TablePass> pass(
        ShardStart start,
        long[] ranges,
        Predicate<TablePass> isWanted,
        BiConsumer<ShardStore, TablePass> step) {
      Supplier<TablePass> first =
          () -> new TablePass(standpoints.at(exposureId).with(schema), ranges, start.from());
      return goOn(start.shard(), first, pass -> isWanted.test(pass) && !pass.isDone(), step);
    }

    private CompletableFuture<TablePass> goOn(
        int shard,
        Supplier<TablePass> begun,
        Predicate<TablePass> goesOn,
        BiConsumer<ShardStore, TablePass> step) {
      return read(
              shard,
              store -> {
                TablePass pass = begun.get();
                for (long end = pass.work() + TASK_WORK; pass.work() < end && goesOn.test(pass); ) {
                  step.accept(store, pass);
                }
                return pass;
              })
          .thenCompose(
              pass ->
                  goesOn.test(pass)
                      ? goOn(shard, () -> pass, goesOn, step)
                      : completedFuture(pass));
    }
  }
}
