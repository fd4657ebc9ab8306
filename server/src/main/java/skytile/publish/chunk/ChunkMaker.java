package skytile.publish.chunk;

import io.micrometer.core.instrument.Counter;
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

/**
 * Has the tile owners build one lane's chunks, from their heads if the node still has those, or
 * knows that the owners have logged them.
 */
public final class ChunkMaker {
  /** So few are walked along with their histories for less than a call for their heads costs. */
  private static final int FEW_ROWS = 4;

  private final TileOwners owners;
  private final Sheets sheets;
  private final SpooledAlerts spooled;
  private final boolean isLive;
  private final Counter builtBytes;

  public ChunkMaker(TileOwners owners, Sheets sheets, SpooledAlerts spooled, boolean isLive) {
    this.spooled = spooled;
    this.owners = owners;
    this.sheets = sheets;
    this.isLive = isLive;
    builtBytes = Sheets.builtBytes(isLive);
  }

  /**
   * The bytes of some rows of a sheet.
   *
   * @param history false for light alerts
   * @param rows where the keys lie in the sheet, rising
   * @param kept the rows' heads, if the caller has them
   * @param isLate whether it is for a stream that is behind
   */
  public CompletableFuture<ChunkBytes> make(
      Sheet.Key sheet,
      boolean history,
      int[] rows,
      AlertKeys keys,
      Supplier<Optional<Heads>> kept,
      boolean isLate) {
    Recipe recipe = sheet.span().recipe();
    Optional<Heads> heads = sheets.find(sheet, true).map(it -> it.heads().select(rows)).or(kept);
    CompletableFuture<BuiltAlerts> built;
    boolean areLogged = keys.size() > FEW_ROWS && sheets.wasLoadedLive(sheet);
    if (history && heads.isEmpty() && !areLogged) {
      built = owners.whole(keys, recipe, isLive);
    } else {
      built =
          heads
              .map(CompletableFuture::completedFuture)
              .orElseGet(() -> owners.heads(keys, recipe, isLive))
              .thenCompose(
                  it ->
                      history
                          ? spooled.whole(sheet, rows, it, isLate)
                          : CompletableFuture.completedFuture(it.light()));
    }
    return built.thenApply(
        alerts -> {
          builtBytes.increment((double) alerts.bytes().length(0, keys.size()));
          return new ChunkBytes(keys, recipe.schema(), alerts);
        });
  }
}
