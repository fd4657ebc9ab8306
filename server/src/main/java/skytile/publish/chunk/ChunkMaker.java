package skytile.publish.chunk;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.micrometer.core.instrument.Counter;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Function;
import java.util.function.IntPredicate;
import java.util.function.LongPredicate;
import java.util.function.Supplier;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import skytile.limit.Limiter;
import skytile.limit.StreamLimits;
import skytile.owner.AlertKeys;
import skytile.owner.BuiltAlerts;
import skytile.owner.Heads;
import skytile.owner.TileOwners;
import skytile.publish.chunk.SheetBlocks.Purchase;
import skytile.publish.chunk.SheetBlocks.Share;
import skytile.publish.sheet.Sheet;
import skytile.publish.sheet.Sheets;
import skytile.spool.HistorySpool;
import skytile.spool.SpooledBlock;
import skytile.world.Futures;
import skytile.world.World;

/** Turns rows of a sheet into the bytes that are sent. Any thread may use it. */
public final class ChunkMaker {
  /** More are made on other threads, since one stream's own could not keep its socket busy. */
  private static final int FEW_ROWS = 128;

  /** Histories of this mean length cost as much to keep as to read again with their neighbours. */
  private static final int SHORT_BYTES = 4 << 10;

  private static final int DENSE_PART = 4;

  /** A call searches every run of each shard that it touches, so a crowd's blocks share calls. */
  private static final int MOST_BLOCKS_A_CALL = 6;

  private static final int LEAST_CALLS = 2;

  /** Histories of this mean length cost little more for being scattered. */
  private static final int LONG_BYTES = 16 << 10;

  private static final int LEAST_CROWD = 8;

  private final TileOwners owners;
  private final Sheets sheets;
  private final HistorySpool spool;
  private final LongPredicate isAwaitedFromBehind;
  private final LongPredicate isOverdue;
  private final Executor helpers;
  private final Function<Sheet.Key, @Nullable KnownSheet> stored;
  private final SheetBlocks blocks;
  private final Map<Timeliness, Lane> lanes = new EnumMap<>(Timeliness.class);

  /**
   * Makes one.
   *
   * @param taken gives the rows whose histories live streams will take
   * @param isAwaitedFromBehind whether readers in earlier exposures will want all of an exposure
   * @param isOverdue whether the exposure after one has waited for some seconds
   */
  public ChunkMaker(
      World world,
      TileOwners owners,
      Sheets sheets,
      Function<Sheet.Key, @Nullable KnownSheet> stored,
      Function<KnownSheet, IntPredicate> taken,
      LongPredicate isAwaitedFromBehind,
      LongPredicate isOverdue,
      HistorySpool spool,
      StreamLimits limits) {
    this.owners = owners;
    this.sheets = sheets;
    this.spool = spool;
    this.isAwaitedFromBehind = isAwaitedFromBehind;
    this.isOverdue = isOverdue;
    helpers = world.senders().forMany();
    this.stored = stored;
    blocks = new SheetBlocks(taken);
    for (Timeliness each : Timeliness.values()) {
      Executor pool = each.isLive() ? world.delivery() : world.queries();
      lanes.put(each, new Lane(each, pool, limits.live().fetches()));
    }
  }

  /**
   * The bytes of some rows of a sheet. The caller frees them, also if it no longer wants them.
   *
   * @param history false for light alerts
   * @param rows where the keys lie in the sheet, rising
   * @param crowd how many streams will soon have a few rows of it made, with this one
   */
  public CompletableFuture<ChunkBytes> make(
      Sheet.Key sheet,
      boolean history,
      int[] rows,
      AlertKeys keys,
      Timeliness timeliness,
      int crowd) {
    Lane lane = Objects.requireNonNull(lanes.get(timeliness));
    return completedFuture(rows)
        .thenComposeAsync(
            _ ->
                history
                    ? lane.whole(sheet, rows, keys, timeliness, crowd)
                    : lane.heads(sheet, rows, keys, crowd >= LEAST_CROWD).thenApply(Heads::light),
            rows.length <= FEW_ROWS ? Runnable::run : helpers)
        .thenApply(
            alerts -> {
              lane.builtBytes.increment((double) alerts.bytes().length(0, keys.size()));
              return new ChunkBytes(keys, sheet.span().recipe().schema(), alerts);
            });
  }

  /**
   * Whether the rows that a stream takes of a sheet are built along with others', which must then
   * be kept until those come. The histories of a stare are kept by object, whoever comes when.
   */
  public static boolean isBuiltTogether(KnownSheet sheet, int rows) {
    return !(sheet.isStare() && sheet.meanCurveBytes() > LONG_BYTES)
        && SheetBlocks.foreseenCost(sheet, Math.max(rows, sheet.passed().cardinality()))
            >= sheet.keys().size();
  }

  /** Whether so many rows of a stretch cost little more to read than as many neighbours. */
  public static boolean areDense(int rows, int stretchRows) {
    return stretchRows <= (long) DENSE_PART * rows;
  }

  /** Whether some of a sheet's alerts were written for late readers. */
  public boolean hasFiled(Sheet.Key sheet) {
    return blocks.hasFiled(sheet);
  }

  /** The work for streams of one timeliness. */
  private final class Lane {
    final boolean isLive;

    /** It may wait for the disk. */
    final Executor pool;

    final SpooledAlerts histories;
    final Counter builtBytes;
    final Limiter purchases;

    Lane(Timeliness timeliness, Executor pool, int blocksAtOnce) {
      purchases = new Limiter("chunks for the spool", Math.max(MOST_BLOCKS_A_CALL, blocksAtOnce));
      isLive = timeliness.isLive();
      this.pool = pool;
      histories = new SpooledAlerts(owners, spool, timeliness, isOverdue, pool);
      builtBytes = Sheets.builtBytes(isLive);
    }

    /** Takes what blocks have, and joins the heads of the rest to their histories. */
    CompletableFuture<BuiltAlerts> whole(
        Sheet.Key sheet, int[] rows, AlertKeys keys, Timeliness timeliness, int crowd) {
      Function<int[], CompletableFuture<BuiltAlerts>> join =
          indexes -> {
            int[] some = IntStream.of(indexes).map(at -> rows[at]).toArray();
            return join(sheet, some, keys.select(indexes), crowd >= LEAST_CROWD);
          };
      KnownSheet known = stored.apply(sheet);
      if (known != null && needsNoBlocks(known, keys.exposureId(0), timeliness)) {
        return join(sheet, rows, keys, crowd >= LEAST_CROWD);
      }
      List<Share> shares = blocks.plan(sheet, known, rows, timeliness, crowd);
      return completedFuture(shares)
          .thenComposeAsync(
              _ -> {
                // A block that is on its way is read as it comes, before it can be pushed out.
                List<CompletableFuture<ChunkPart>> parts = shares.stream().map(this::read).toList();
                List<Share> fresh = shares.stream().filter(Share::isNew).toList();
                int together = Math.clamp(fresh.size() / LEAST_CALLS, 1, MOST_BLOCKS_A_CALL);
                fresh.stream()
                    .gather(Gatherers.windowFixed(together))
                    .forEach(it -> buy(it, sheet, Objects.requireNonNull(known)));
                return ChunkPart.complete(rows.length, parts, join);
              },
              shares.stream().anyMatch(it -> it.of().readsDisk()) ? pool : Runnable::run);
    }

    /** Long histories are shared where they lie, for as long as the spool has them by object. */
    private boolean needsNoBlocks(KnownSheet known, long exposureId, Timeliness timeliness) {
      return known.meanCurveBytes() > LONG_BYTES
          && (known.isStare()
              || (timeliness == Timeliness.ON_TIME && !isAwaitedFromBehind.test(exposureId)));
    }

    private CompletableFuture<ChunkPart> read(Share share) {
      CompletableFuture<ChunkPart> part =
          share
              .of()
              .block()
              .thenApply(
                  block -> {
                    spool.touch(block, share.places().length);
                    return ChunkPart.of(share.indexes(), block.read(share.places()));
                  });
      // A block may fail for a shard that has none of these rows.
      return isJustTheBlock(share) ? part : part.exceptionally(_ -> ChunkPart.none());
    }

    /** Such a block is its stream's chunk, whose queue has bounded it already. */
    private static boolean isJustTheBlock(Share share) {
      return share.isNew() && share.places().length == share.of().end() - share.of().first();
    }

    private void buy(List<Share> shares, Sheet.Key sheet, KnownSheet known) {
      List<Purchase> all = shares.stream().map(Share::of).toList();
      int[] rows = all.stream().flatMapToInt(Purchase::rows).toArray();
      int stretchRows = all.stream().mapToInt(it -> it.end() - it.first()).sum();
      Supplier<CompletableFuture<Void>> job =
          () ->
              join(sheet, rows, known.keys().select(rows), true, stretchRows)
                  .thenAccept(built -> keep(all, built, known.keys()));
      Futures.listen(
          all.size() == 1 && isJustTheBlock(shares.getFirst())
              ? Futures.attempt(job)
              : purchases.run(all.size(), 0, pool, job),
          _ -> {},
          why -> all.forEach(it -> it.block().completeExceptionally(why)));
    }

    /** A slab that two blocks share counts for both, so that either can leave alone. */
    private void keep(List<Purchase> all, BuiltAlerts built, AlertKeys keys) {
      int to = 0;
      for (Purchase one : all) {
        int from = to;
        to += (int) one.rows().count();
        BuiltAlerts own = all.size() == 1 ? built : built.share(from, to);
        var block =
            new SpooledBlock(
                own,
                keys.exposureId(one.end() - 1),
                keys.objectIds()[one.end() - 1],
                one.isWanted());
        one.block().complete(block);
        spool.add(block);
      }
      if (all.size() > 1) {
        built.bytes().release();
      }
    }

    private CompletableFuture<BuiltAlerts> join(
        Sheet.Key sheet, int[] rows, AlertKeys keys, boolean sharesSheet) {
      return join(sheet, rows, keys, sharesSheet, rows[rows.length - 1] - rows[0] + 1);
    }

    /** The rows lie in stretches of the sheet that have so many. */
    private CompletableFuture<BuiltAlerts> join(
        Sheet.Key sheet, int[] rows, AlertKeys keys, boolean sharesSheet, int stretchRows) {
      boolean areNeighbours = rows.length > FEW_ROWS && areDense(rows.length, stretchRows);
      return heads(sheet, rows, keys, sharesSheet)
          .thenCompose(
              heads ->
                  areNeighbours && keys.allCurveBytes() <= (long) SHORT_BYTES * keys.size()
                      ? histories.fromReplicas(heads)
                      : histories.whole(heads, !areNeighbours || isWorthKeeping(sheet, keys)));
    }

    /** Of neighbours' histories, whose block serves all who come for the same alerts. */
    private boolean isWorthKeeping(Sheet.Key sheet, AlertKeys keys) {
      KnownSheet known = stored.apply(sheet);
      return keys.allCurveBytes() / keys.size() > LONG_BYTES
          || spool.hasRoomToSpare()
          || (known != null && known.isStare());
    }

    /**
     * A few scattered rows cost a reading of all their sheet's pages.
     *
     * @param sharesSheet whether enough of its other rows will be wanted to have it loaded again
     */
    CompletableFuture<Heads> heads(Sheet.Key key, int[] rows, AlertKeys keys, boolean sharesSheet) {
      return sheets
          .find(key, true)
          .map(CompletableFuture::completedFuture)
          .or(
              () ->
                  Optional.ofNullable(sharesSheet ? stored.apply(key) : null)
                      .map(known -> sheets.loadAgain(key, known.keys(), isLive)))
          .map(sheet -> sheet.thenApply(it -> it.heads().select(rows)))
          .orElseGet(() -> owners.heads(keys, key.span().recipe(), isLive));
    }
  }
}
