package skytile.owner;

import java.util.BitSet;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Function;
import skytile.alert.AlertColumns;
import skytile.alert.Alerts;
import skytile.alert.Recipe;
import skytile.cluster.Requester;
import skytile.cluster.SharedCache;
import skytile.filter.Where;
import skytile.limit.MemoryShare;
import skytile.owner.AlertSource.Wanted;
import skytile.world.Futures;

/**
 * Applies the conditions of stream servers' {@link ListScope scopes} to a tile owner's alerts,
 * whose scalar fields it computes once for all of them. Any thread may use it.
 */
final class PushdownFilters {
  /** Builds light alerts. */
  interface Builder {
    CompletableFuture<Alerts> build(Wanted chunk, Requester askers);
  }

  private static final int CHUNK_BYTES = 2 << 20;

  private final SharedCache<String, Where> compiled =
      new SharedCache<>(MemoryShare.CONDITION_CACHE::bytes, where -> 512 + where.memoryBytes());
  private final SharedCache<AlertKeys, AlertColumns> columns =
      new SharedCache<>(MemoryShare.PUSHDOWN_COLUMNS::bytes, some -> 2048 + 240L * some.size());

  CompletableFuture<List<Where>> compile(List<String> conditions, Executor on) {
    Function<String, CompletableFuture<Where>> parse =
        text -> CompletableFuture.supplyAsync(() -> Where.parse(text), on);
    return Futures.all(
        conditions.stream().map(text -> compiled.get(text, () -> parse.apply(text))).toList());
  }

  /** The rows that pass any of the conditions. It works on one chunk at a time. */
  CompletableFuture<AlertKeys> passing(
      AlertKeys rows,
      int recipe,
      List<Where> conditions,
      Builder builder,
      Requester asker,
      Executor on) {
    AlertKeys.Builder kept = new AlertKeys.Builder(0);
    CompletableFuture<Void> done = CompletableFuture.completedFuture(null);
    for (AlertKeys chunk : rows.cut(CHUNK_BYTES)) {
      Wanted light = new Wanted(chunk, recipe, false);
      Function<Requester, CompletableFuture<AlertColumns>> compute =
          askers ->
              builder
                  .build(light, askers)
                  .thenApply(
                      it -> AlertColumns.decode(Recipe.of(recipe).schema(), it.heads(), it.size()));
      done =
          done.thenCompose(_ -> columns.get(chunk, asker, compute))
              .thenAcceptAsync(
                  fields -> {
                    BitSet passing = new BitSet();
                    conditions.forEach(condition -> passing.or(condition.passing(fields)));
                    passing.stream().forEach(row -> kept.add(chunk, row, row + 1));
                  },
                  on);
    }
    return done.thenApply(_ -> kept.take());
  }
}
