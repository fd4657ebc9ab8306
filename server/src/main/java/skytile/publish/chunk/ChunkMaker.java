package skytile.publish.chunk;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.micrometer.core.instrument.Counter;
import java.util.BitSet;
import java.util.EnumMap;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import skytile.alert.Recipe;
import skytile.owner.AlertKeys;
import skytile.owner.BuiltAlerts;
import skytile.owner.Heads;
import skytile.owner.TileOwners;
import skytile.publish.sheet.Sheet;
import skytile.publish.sheet.Sheets;
import skytile.spool.HistorySpool;
import skytile.world.World;

/** Turns rows of a sheet into the bytes that are sent. Any thread may use it. */
public final class ChunkMaker {
  /** More are made on other threads, since one stream's own could not keep its socket busy. */
  private static final int FEW_ROWS = 128;

  /** Histories of this mean length cost as much to keep as to read again with their neighbours. */
  private static final int SHORT_BYTES = 4 << 10;

  /** Histories of this mean length cost little more for being scattered. */
  private static final int LONG_BYTES = 16 << 10;

  private static final int LEAST_CROWD = 8;

  private final TileOwners owners;
  private final Sheets sheets;
  private final Executor helpers;
  private final Function<Sheet.Key, Optional<AlertKeys>> storedKeys;
  private final Function<Sheet.Key, Optional<int[]>> soleHits;
  private final Predicate<Boolean> hasFiltersNear;
  private final BooleanSupplier isWholeStreamLate;
  private final SheetAccounts onTimeAccounts = new SheetAccounts();
  private final SheetAccounts lateAccounts = new SheetAccounts();
  private final Map<Timeliness, SpooledAlerts> spooled = new EnumMap<>(Timeliness.class);
  private final Counter liveBytes = Sheets.builtBytes(true);
  private final Counter lateBytes = Sheets.builtBytes(false);

  /**
   * Makes one.
   *
   * @param storedKeys gives all of a sheet's keys, which may outlast it
   * @param soleHits gives the rows that the filters pass, if live streams want no other histories
   * @param hasFiltersNear is told whether a stream is live, and says whether filters may follow it
   * @param isWholeStreamLate says whether one will want whatever the filters read now
   */
  public ChunkMaker(
      World world,
      TileOwners owners,
      Sheets sheets,
      Function<Sheet.Key, Optional<AlertKeys>> storedKeys,
      Function<Sheet.Key, Optional<int[]>> soleHits,
      Predicate<Boolean> hasFiltersNear,
      BooleanSupplier isWholeStreamLate,
      HistorySpool spool,
      int chunkBytes) {
    this.owners = owners;
    this.sheets = sheets;
    helpers = world.senders().forMany();
    this.storedKeys = storedKeys;
    this.soleHits = soleHits;
    this.hasFiltersNear = hasFiltersNear;
    this.isWholeStreamLate = isWholeStreamLate;
    for (Timeliness each : Timeliness.values()) {
      Executor pool = each.isLive() ? world.delivery() : world.queries();
      spooled.put(each, new SpooledAlerts(owners, spool, chunkBytes, each, pool));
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
    return completedFuture(rows)
        .thenComposeAsync(
            _ -> makeNow(sheet, history, rows, keys, timeliness, crowd),
            rows.length <= FEW_ROWS ? Runnable::run : helpers);
  }

  private CompletableFuture<ChunkBytes> makeNow(
      Sheet.Key sheet,
      boolean history,
      int[] rows,
      AlertKeys keys,
      Timeliness timeliness,
      int crowd) {
    boolean isLive = timeliness.isLive();
    Recipe recipe = sheet.span().recipe();
    Supplier<CompletableFuture<BuiltAlerts>> fromHeads =
        () ->
            heads(sheet, rows, keys, isLive, crowd)
                .thenCompose(
                    heads ->
                        history
                            ? whole(sheet, rows, heads, timeliness, crowd)
                            : completedFuture(heads.light()));
    boolean areNeighbours = rows.length > FEW_ROWS && rows[rows.length - 1] - rows[0] < rows.length;
    CompletableFuture<BuiltAlerts> built =
        history && isLive && areNeighbours && !hasFiltersNear.test(true)
            ? owners.wholeIfWalked(keys, recipe, fromHeads)
            : fromHeads.get();
    return built.thenApply(
        alerts -> {
          (isLive ? liveBytes : lateBytes)
              .increment((double) alerts.bytes().length(0, keys.size()));
          return new ChunkBytes(keys, recipe.schema(), alerts);
        });
  }

  private CompletableFuture<BuiltAlerts> whole(
      Sheet.Key sheet, int[] rows, Heads heads, Timeliness timeliness, int crowd) {
    boolean isRun = rows[rows.length - 1] - rows[0] < rows.length;
    boolean areNeighbours = rows.length > FEW_ROWS && isRun;
    boolean isWanted = !isRun && timeliness.isLive() && isWholeStreamLate.getAsBoolean();
    boolean keeps =
        !areNeighbours
            || heads.keys().allCurveBytes() > (long) SHORT_BYTES * heads.size()
            || hasFiltersNear.test(timeliness.isLive());
    return spooled(timeliness)
        .whole(
            heads, keeps, isWanted, lacking -> fillIfDue(sheet, rows, lacking, timeliness, crowd));
  }

  /** A few scattered rows cost a reading of all their sheet's pages, which a crowd should share. */
  private CompletableFuture<Heads> heads(
      Sheet.Key key, int[] rows, AlertKeys keys, boolean isLive, int crowd) {
    return sheets
        .find(key, true)
        .map(CompletableFuture::completedFuture)
        .or(
            () ->
                storedKeys
                    .apply(key)
                    .filter(_ -> crowd >= LEAST_CROWD)
                    .map(all -> sheets.loadAgain(key, all, isLive)))
        .map(sheet -> sheet.thenApply(it -> it.heads().select(rows)))
        .orElseGet(() -> owners.heads(keys, key.span().recipe(), isLive));
  }

  private CompletableFuture<?> fillIfDue(
      Sheet.Key key, int[] rows, BitSet lacking, Timeliness timeliness, int crowd) {
    AlertKeys all = storedKeys.apply(key).orElse(null);
    // What was spent on time must not make a lone replay write files.
    SheetAccounts accounts = timeliness == Timeliness.ON_TIME ? onTimeAccounts : lateAccounts;
    if (all == null
        || !accounts.charge(key, all.size(), rows, lacking, crowd)
        || all.allCurveBytes() > (long) LONG_BYTES * all.size()) {
      return completedFuture(null);
    }
    // A whole sheet is several times what the filters want of a crowded exposure.
    int[] wanted =
        (timeliness == Timeliness.ON_TIME ? soleHits.apply(key) : Optional.<int[]>empty())
            .orElseGet(() -> IntStream.range(0, all.size()).toArray());
    if (wanted.length == 0) {
      return completedFuture(null);
    }
    return heads(key, wanted, all.select(wanted), timeliness.isLive(), 1)
        .thenAccept(spooled(timeliness)::fill);
  }

  private SpooledAlerts spooled(Timeliness timeliness) {
    return Objects.requireNonNull(spooled.get(timeliness));
  }
}
