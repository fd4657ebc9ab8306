package skytile.publish.chunk;

import java.util.Arrays;
import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.SequencedMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import skytile.alert.LongHistory;
import skytile.alert.Recipe;
import skytile.buffer.AlertBytes;
import skytile.owner.BuiltAlerts;
import skytile.owner.Heads;
import skytile.owner.TileOwners;
import skytile.publish.sheet.Sheet;
import skytile.publish.sheet.Sheets;
import skytile.spool.HistorySpool;
import skytile.world.Futures;

/**
 * Builds one lane's whole alerts from the {@link HistorySpool} where it can, and from the store
 * where it cannot. Once reading a sheet's rows from the store has cost more than reading all of
 * them would, it reads them all, into the spool. So a sheet's histories cost about three readings
 * at most, however many streams come to it, and whenever. A lone stream has nothing written. Any
 * thread may use it.
 */
public final class SpooledAlerts {
  /** A history whose neighbours are not wanted costs 7 times as much, and 70 from the disk. */
  private static final int SCATTERED_COST = 16;

  private static final int REMEMBERED_SHEETS = 4096;

  /** The spool holds at least this many of the sheets that go into it. */
  private static final int LEAST_SHEETS = 8;

  private static final CompletableFuture<Void> DONE = CompletableFuture.completedFuture(null);

  /** What has been spent on a sheet since it was last put into the spool. */
  private static final class Account {
    long rows;
    CompletableFuture<?> filled = DONE;
  }

  private final TileOwners owners;
  private final Sheets sheets;
  private final HistorySpool spool;
  private final int chunkBytes;
  private final boolean isLive;

  /** It may wait for the disk. */
  private final Executor pool;

  private final SequencedMap<Sheet.Key, Account> accounts = new LinkedHashMap<>();

  public SpooledAlerts(
      TileOwners owners,
      Sheets sheets,
      HistorySpool spool,
      int chunkBytes,
      boolean isLive,
      Executor pool) {
    this.isLive = isLive;
    this.pool = pool;
    this.owners = owners;
    this.sheets = sheets;
    this.spool = spool;
    this.chunkBytes = chunkBytes;
  }

  /**
   * The whole alerts of some heads.
   *
   * @param rows where they lie in the sheet, rising
   * @param isLate if not, other streams share the chunk, and nothing is written for it
   */
  CompletableFuture<BuiltAlerts> whole(Sheet.Key sheet, int[] rows, Heads heads, boolean isLate) {
    CompletableFuture<?> filled = isLate ? fillIfDue(sheet, rows, heads) : DONE;
    if (filled.isDone() && !spool.hasAny(heads)) {
      return owners.whole(heads, isLive);
    }
    return filled
        .thenApplyAsync(_ -> spool.read(heads), pool)
        .thenCompose(found -> withTheRest(found, heads));
  }

  private CompletableFuture<?> fillIfDue(Sheet.Key key, int[] rows, Heads heads) {
    int[] lacking = spool.lacking(heads);
    if (lacking.length == 0) {
      return DONE;
    }
    Optional<Sheet> sheet = sheets.find(key, false);
    int stretch = rows[lacking[lacking.length - 1]] + 1 - rows[lacking[0]];
    CompletableFuture<Void> filled = new CompletableFuture<>();
    synchronized (this) {
      Account account = accounts.computeIfAbsent(key, _ -> new Account());
      if (accounts.size() > REMEMBERED_SHEETS) {
        accounts.pollFirstEntry();
      }
      if (!account.filled.isDone()) {
        return account.filled;
      }
      account.rows += Math.min(stretch, (long) SCATTERED_COST * lacking.length);
      if (sheet.isEmpty() || account.rows <= sheet.get().keys().size()) {
        return DONE;
      }
      account.rows = 0;
      account.filled = filled;
    }
    Futures.whenDone(
        Futures.attempt(() -> headsOf(sheet.get(), heads.recipe()))
            .thenComposeAsync(this::fill, pool),
        () -> filled.complete(null));
    return filled;
  }

  private CompletableFuture<Heads> headsOf(Sheet sheet, Recipe recipe) {
    return sheet.hasHeads()
        ? CompletableFuture.completedFuture(sheet.heads())
        : owners.heads(sheet.keys(), recipe, isLive).thenApply(Heads::measured);
  }

  /** Longer histories cost little more for being scattered, and would fill the spool at once. */
  private CompletableFuture<Void> fill(Heads all) {
    long bytes = all.keys().allCurveBytes();
    return bytes > (long) ChunkBytes.LONG_BYTES * all.size()
            || bytes > spool.allowedBytes() / LEAST_SHEETS
        ? DONE
        : fill(all, spool.lacking(all), 0);
  }

  private CompletableFuture<Void> fill(Heads all, int[] rows, int from) {
    int to = from;
    for (long bytes = 0; to < rows.length && bytes < chunkBytes; ) {
      bytes += all.keys().cost(rows[to++], all.recipe().schema());
    }
    if (to == from) {
      return DONE;
    }
    int next = to;
    Heads some = all.select(Arrays.copyOfRange(rows, from, to));
    return owners
        .whole(some, isLive)
        .thenComposeAsync(
            built -> {
              try {
                spool.add(some, built.bytes());
              } finally {
                built.bytes().release();
              }
              return fill(all, rows, next);
            },
            pool);
  }

  private CompletableFuture<BuiltAlerts> withTheRest(HistorySpool.Found found, Heads heads) {
    BitSet rest = (BitSet) found.rows().clone();
    rest.flip(0, heads.size());
    if (rest.isEmpty()) {
      return CompletableFuture.completedFuture(new BuiltAlerts(found.alerts(), new TreeMap<>()));
    }
    CompletableFuture<BuiltAlerts> all =
        Futures.attempt(() -> owners.whole(heads.select(rest.stream().toArray()), isLive))
            .thenApply(built -> merge(found, built, heads.size()));
    Futures.whenDone(all, found.alerts()::release);
    return all;
  }

  /** It releases what was built. */
  private static BuiltAlerts merge(HistorySpool.Found found, BuiltAlerts built, int size) {
    AlertBytes.Builder all = new AlertBytes.Builder(size, 0);
    NavigableMap<Integer, LongHistory> leftOut = new TreeMap<>();
    for (int row = 0, spooled = 0; row < size; row++) {
      if (found.rows().get(row)) {
        all.share(found.alerts(), spooled++);
      } else {
        all.share(built.bytes(), row - spooled);
        LongHistory history = built.leftOut().get(row - spooled);
        if (history != null) {
          leftOut.put(row, history);
        }
      }
    }
    built.bytes().release();
    return new BuiltAlerts(all.build(), leftOut);
  }
}
