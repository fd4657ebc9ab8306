package skytile.publish.chunk;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.micrometer.core.instrument.Counter;
import java.util.BitSet;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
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
  /** So few are walked along with their histories for less than a call for their heads costs. */
  private static final int FEW_ROWS = 4;

  /** Histories of this mean length cost little more for being scattered. */
  private static final int LONG_BYTES = 16 << 10;

  private final TileOwners owners;
  private final Sheets sheets;
  private final SheetAccounts onTimeAccounts = new SheetAccounts();
  private final SheetAccounts lateAccounts = new SheetAccounts();
  private final SpooledAlerts live;
  private final SpooledAlerts late;
  private final Counter liveBytes = Sheets.builtBytes(true);
  private final Counter lateBytes = Sheets.builtBytes(false);

  public ChunkMaker(
      World world, TileOwners owners, Sheets sheets, HistorySpool spool, int chunkBytes) {
    this.owners = owners;
    this.sheets = sheets;
    live = new SpooledAlerts(owners, spool, chunkBytes, true, world.delivery());
    late = new SpooledAlerts(owners, spool, chunkBytes, false, world.queries());
  }

  /**
   * The bytes of some rows of a sheet. The caller frees them, also if it no longer wants them.
   *
   * @param history false for light alerts
   * @param rows where the keys lie in the sheet, rising
   * @param kept the rows' heads, if the caller has them
   * @param isLive false for a stream that is behind
   */
  public CompletableFuture<ChunkBytes> make(
      Sheet.Key sheet,
      boolean history,
      int[] rows,
      AlertKeys keys,
      Supplier<Optional<Heads>> kept,
      boolean isLive) {
    Recipe recipe = sheet.span().recipe();
    Optional<Heads> known = sheets.find(sheet, true).map(it -> it.heads().select(rows)).or(kept);
    CompletableFuture<BuiltAlerts> built;
    if (history && known.isEmpty() && !paysForHeads(sheet, keys, isLive)) {
      built = owners.whole(keys, recipe, isLive);
    } else {
      built =
          (known.isPresent() ? completedFuture(known.get()) : owners.heads(keys, recipe, isLive))
              .thenCompose(
                  heads ->
                      history
                          ? spooled(isLive)
                              .whole(heads, lacking -> fillIfDue(sheet, rows, lacking, isLive))
                          : completedFuture(heads.light()));
    }
    return built.thenApply(
        alerts -> {
          (isLive ? liveBytes : lateBytes)
              .increment((double) alerts.bytes().length(0, keys.size()));
          return new ChunkBytes(keys, recipe.schema(), alerts);
        });
  }

  /** A walk decodes an object once for all its alerts, which suits a replay of a few objects. */
  private boolean paysForHeads(Sheet.Key sheet, AlertKeys keys, boolean isLive) {
    return (keys.size() > FEW_ROWS && sheets.wasLoadedLive(sheet))
        || (keys.hasLongHistories() && (isLive || 2 * keys.objects().length > keys.size()));
  }

  private CompletableFuture<?> fillIfDue(
      Sheet.Key key, int[] rows, BitSet lacking, boolean isLive) {
    Sheet sheet = sheets.find(key, false).orElse(null);
    // What was spent on time must not make a lone replay write files.
    SheetAccounts accounts = isLive ? onTimeAccounts : lateAccounts;
    if (sheet == null
        || !accounts.charge(key, sheet.keys().size(), rows, lacking)
        || sheet.keys().allCurveBytes() > (long) LONG_BYTES * sheet.keys().size()) {
      return completedFuture(null);
    }
    return (sheet.hasHeads()
            ? completedFuture(sheet.heads())
            : owners.heads(sheet.keys(), key.span().recipe(), isLive).thenApply(Heads::measured))
        .thenAccept(spooled(isLive)::fill);
  }

  private SpooledAlerts spooled(boolean isLive) {
    return isLive ? live : late;
  }
}
