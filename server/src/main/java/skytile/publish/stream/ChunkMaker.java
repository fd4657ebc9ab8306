package skytile.publish.stream;

import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.Metrics;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import skytile.alert.Recipe;
import skytile.owner.AlertKeys;
import skytile.owner.BuiltAlerts;
import skytile.owner.Heads;
import skytile.owner.TileOwners;

/** Has the tile owners build one lane's chunks, from their sheets' heads while those are cached. */
final class ChunkMaker implements Stock.Maker {
  private final TileOwners owners;
  private final Sheets sheets;
  private final boolean isLive;
  private final Counter builtBytes;

  ChunkMaker(TileOwners owners, Sheets sheets, boolean isLive) {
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
  public CompletableFuture<ChunkBytes> make(Stock.Kind kind, int[] rows, AlertKeys keys) {
    int recipe = kind.sheet().span().recipe();
    Optional<Heads> heads = sheets.find(kind.sheet(), true).map(it -> it.heads().select(rows));
    CompletableFuture<BuiltAlerts> built =
        kind.history()
            ? heads
                .map(it -> owners.whole(it, isLive))
                .orElseGet(() -> owners.whole(keys, recipe, isLive))
            : heads
                .map(CompletableFuture::completedFuture)
                .orElseGet(() -> owners.heads(keys, recipe, isLive))
                .thenApply(Heads::light);
    return built.thenApply(
        alerts -> {
          builtBytes.increment((double) alerts.bytes().length(0, keys.size()));
          return new ChunkBytes(keys, Recipe.of(recipe).schema(), alerts);
        });
  }
}
