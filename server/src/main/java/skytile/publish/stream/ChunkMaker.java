package skytile.publish.stream;

import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.Metrics;
import java.io.ByteArrayOutputStream;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import skytile.alert.Recipe;
import skytile.owner.AlertKeys;
import skytile.owner.BuiltAlerts;
import skytile.owner.Heads;
import skytile.owner.TileOwners;

/**
 * Has the tile owners build one lane's chunks, from their heads if the node still has those, or
 * knows that the owners have logged them.
 */
final class ChunkMaker implements Stock.Maker {
  /** So few are walked along with their histories for less than a call for their heads costs. */
  private static final int FEW_ROWS = 4;

  private final TileOwners owners;
  private final Sheets sheets;
  private final SpooledAlerts spooled;
  private final boolean isLive;
  private final Counter builtBytes;

  ChunkMaker(TileOwners owners, Sheets sheets, SpooledAlerts spooled, boolean isLive) {
    this.spooled = spooled;
    this.owners = owners;
    this.sheets = sheets;
    this.isLive = isLive;
    builtBytes = builtBytes(isLive);
  }

  static Counter builtBytes(boolean isLive) {
    return Counter.builder("skytile.stream.fetched.bytes")
        .description("Bytes of alerts that were built for this node's streams")
        .tag("lane", isLive ? "live" : "replay")
        .register(Metrics.globalRegistry);
  }

  @Override
  public CompletableFuture<ChunkBytes> make(
      Stock.Kind kind, int[] rows, AlertKeys keys, List<Pick> picks, boolean isLate) {
    Recipe recipe = kind.sheet().span().recipe();
    Optional<Heads> heads =
        sheets
            .find(kind.sheet(), true)
            .map(it -> it.heads().select(rows))
            .or(() -> kept(rows, keys, recipe, picks));
    CompletableFuture<BuiltAlerts> built;
    boolean areLogged = keys.size() > FEW_ROWS && sheets.wasLoadedLive(kind.sheet());
    if (kind.history() && heads.isEmpty() && !areLogged) {
      built = owners.whole(keys, recipe, isLive);
    } else {
      built =
          heads
              .map(CompletableFuture::completedFuture)
              .orElseGet(() -> owners.heads(keys, recipe, isLive))
              .thenCompose(
                  it ->
                      kind.history()
                          ? spooled.whole(kind.sheet(), rows, it, isLate)
                          : CompletableFuture.completedFuture(it.light()));
    }
    return built.thenApply(
        alerts -> {
          builtBytes.increment((double) alerts.bytes().length(0, keys.size()));
          return new ChunkBytes(keys, recipe.schema(), alerts);
        });
  }

  /** The heads of some rows, if the picks have kept them all. */
  private static Optional<Heads> kept(int[] rows, AlertKeys keys, Recipe recipe, List<Pick> picks) {
    ByteArrayOutputStream bytes = new ByteArrayOutputStream();
    int[] ends = new int[rows.length];
    for (int at = 0; at < rows.length; at++) {
      if (!addHead(rows[at], picks, bytes)) {
        return Optional.empty();
      }
      ends[at] = bytes.size();
    }
    return Optional.of(new Heads(keys, recipe, bytes.toByteArray(), ends));
  }

  private static boolean addHead(int row, List<Pick> picks, ByteArrayOutputStream out) {
    for (Pick pick : picks) {
      Heads heads = pick.heads();
      int index = Arrays.binarySearch(pick.rows(), row);
      if (heads != null && index >= 0) {
        out.write(heads.bytes(), heads.start(index), heads.end(index) - heads.start(index));
        return true;
      }
    }
    return false;
  }
}
