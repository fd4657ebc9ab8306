package skytile.publish.chunk;

import static java.util.concurrent.CompletableFuture.completedFuture;

import java.util.Arrays;
import java.util.BitSet;
import java.util.Collections;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Function;
import java.util.stream.IntStream;
import skytile.alert.LongHistory;
import skytile.buffer.AlertBytes;
import skytile.limit.Limiter;
import skytile.owner.BuiltAlerts;
import skytile.owner.Heads;
import skytile.owner.TileOwners;
import skytile.spool.Claim;
import skytile.spool.HistorySpool;
import skytile.world.Futures;

/**
 * Makes whole alerts from the {@link HistorySpool}, for the streams that are on time or for those
 * that are late. What it lacks is read from the store into it, once for all who lack that
 * meanwhile. Any thread may use it.
 */
final class SpooledAlerts {
  private static final int FILLS_AT_ONCE = 8;

  /** A shorter alert costs less to copy beside its neighbours than to send apart from them. */
  private static final int LEAST_SHARED_BYTES = 8 << 10;

  private final TileOwners owners;
  private final HistorySpool spool;
  private final int chunkBytes;
  private final boolean isLive;
  private final boolean isLate;

  /** It may wait for the disk. */
  private final Executor pool;

  private final Limiter fills = new Limiter("chunks for the spool", FILLS_AT_ONCE);

  SpooledAlerts(
      TileOwners owners, HistorySpool spool, int chunkBytes, Timeliness timeliness, Executor pool) {
    this.owners = owners;
    this.spool = spool;
    this.chunkBytes = chunkBytes;
    isLive = timeliness.isLive();
    isLate = timeliness != Timeliness.ON_TIME;
    this.pool = pool;
  }

  /**
   * The whole alerts of some heads. They are ready at once if the spool has them in memory.
   *
   * @param keeps whether what the store gives for them goes into the spool
   * @param isWanted whether that goes to a file when it must leave memory
   * @param beforeStore is told which rows the spool lacks, if any, and may {@link #fill} it first
   */
  CompletableFuture<BuiltAlerts> whole(
      Heads heads,
      boolean keeps,
      boolean isWanted,
      Function<BitSet, CompletableFuture<?>> beforeStore) {
    HistorySpool.Lookup known = spool.find(heads, false);
    BitSet lacking = known.lacking();
    return (lacking.isEmpty() ? completedFuture(null) : beforeStore.apply(lacking))
        .thenCompose(
            _ ->
                fromSpool(
                    known,
                    heads,
                    keeps
                        ? rest -> fromStoreOrOthers(rest, isWanted)
                        : rest -> owners.whole(rest, isLive)));
  }

  /**
   * Begins to read all that the spool lacks of these heads. Who lacks any then waits for that. For
   * late streams, they go to a file when they must leave memory.
   */
  void fill(Heads all) {
    int[] rows = spool.find(all, isLate).lacking().stream().toArray();
    for (int from = 0, to = 0; to < rows.length; from = to) {
      for (long bytes = 0; to < rows.length && bytes < chunkBytes; ) {
        bytes += all.alert(rows[to++]).mostWholeBytes();
      }
      Heads some = all.select(Arrays.copyOfRange(rows, from, to));
      Claim claim = spool.claim(some, !isLive);
      Futures.listen(
          fills.run(1, 0, pool, () -> read(claim, some, isLate)),
          built -> built.bytes().release(),
          _ -> {}); // Those who waited for it ask the store themselves.
    }
  }

  private CompletableFuture<BuiltAlerts> fromSpool(
      HistorySpool.Lookup known,
      Heads heads,
      Function<Heads, CompletableFuture<BuiltAlerts>> rest) {
    if (!known.hasAny()) {
      return rest.apply(heads);
    }
    return (known.readsDisk()
            ? CompletableFuture.supplyAsync(known::alerts, pool)
            : completedFuture(known.alerts()))
        .thenCompose(
            found ->
                merge(
                    heads,
                    found.rows(),
                    completedFuture(
                        new BuiltAlerts(found.alerts(), Collections.emptyNavigableMap())),
                    rest));
  }

  private CompletableFuture<BuiltAlerts> fromStoreOrOthers(Heads heads, boolean isWanted) {
    Claim claim = spool.claim(heads, !isLive);
    return merge(
        heads,
        claim.rows(),
        read(claim, heads, isWanted),
        rest ->
            claim
                .awaitOthers()
                .thenComposeAsync(
                    _ -> fromSpool(spool.find(rest, false), rest, it -> fromStore(it, false)),
                    pool));
  }

  private CompletableFuture<BuiltAlerts> read(Claim claim, Heads heads, boolean isWanted) {
    CompletableFuture<BuiltAlerts> built =
        Futures.attempt(() -> fromStore(heads.select(claim.rows().stream().toArray()), isWanted));
    Futures.whenDone(built, () -> spool.settle(claim, heads));
    return built;
  }

  private CompletableFuture<BuiltAlerts> fromStore(Heads heads, boolean isWanted) {
    return owners
        .whole(heads, isLive)
        .thenApply(
            built -> {
              spool.add(heads, built.bytes(), isWanted);
              return built;
            });
  }

  /** The alerts of all the heads, of which some are on their way, and the rest are asked for. */
  private static CompletableFuture<BuiltAlerts> merge(
      Heads heads,
      BitSet someRows,
      CompletableFuture<BuiltAlerts> some,
      Function<Heads, CompletableFuture<BuiltAlerts>> source) {
    BitSet restRows = (BitSet) someRows.clone();
    restRows.flip(0, heads.size());
    if (restRows.isEmpty()) {
      return some;
    }
    CompletableFuture<BuiltAlerts> rest =
        Futures.attempt(() -> source.apply(heads.select(restRows.stream().toArray())));
    CompletableFuture<BuiltAlerts> all =
        some.thenCombine(rest, (first, second) -> merge(someRows, first, second));
    Futures.whenDone(
        all,
        () -> {
          Futures.listen(some, it -> it.bytes().release(), _ -> {});
          Futures.listen(rest, it -> it.bytes().release(), _ -> {});
        });
    // A caller that gives up must not release what is being merged.
    return all.copy();
  }

  private static BuiltAlerts merge(BitSet firstRows, BuiltAlerts first, BuiltAlerts second) {
    int size = first.bytes().size() + second.bytes().size();
    AlertBytes.Builder all = new AlertBytes.Builder(size, shortBytes(first) + shortBytes(second));
    NavigableMap<Integer, LongHistory> leftOut = new TreeMap<>();
    for (int row = 0, ofFirst = 0; row < size; row++) {
      BuiltAlerts source = firstRows.get(row) ? first : second;
      int at = firstRows.get(row) ? ofFirst++ : row - ofFirst;
      if (source.bytes().length(at) < LEAST_SHARED_BYTES) {
        all.copy(source.bytes(), at);
      } else {
        all.share(source.bytes(), at);
      }
      LongHistory history = source.leftOut().isEmpty() ? null : source.leftOut().get(at);
      if (history != null) {
        leftOut.put(row, history);
      }
    }
    return new BuiltAlerts(all.build(), leftOut);
  }

  private static long shortBytes(BuiltAlerts built) {
    return IntStream.range(0, built.bytes().size())
        .map(built.bytes()::length)
        .filter(bytes -> bytes < LEAST_SHARED_BYTES)
        .asLongStream()
        .sum();
  }
}
