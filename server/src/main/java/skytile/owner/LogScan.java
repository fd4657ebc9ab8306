package skytile.owner;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.stream.IntStream;
import org.apache.commons.lang3.ArrayFill;
import skytile.cluster.Charter;
import skytile.heads.HeadLog;
import skytile.heads.HeadPage;
import skytile.heads.HeadSet;
import skytile.sky.Ranges;
import skytile.world.Futures;

/**
 * Lists the alerts of some shards and exposures from the head log, and says which exposures that
 * lacks. Of a page it reads the columns that its test names, and the ids only if any row passes.
 */
final class LogScan {
  /** Chooses among a page's rows. */
  interface Test {
    Test ALL =
        page -> {
          BitSet rows = new BitSet();
          rows.set(0, page.size());
          return rows;
        };

    /** A new set. */
    BitSet passing(HeadPage page);

    /** Hears how many alerts of a page have been listed. */
    default void noteListed(int alerts) {}
  }

  /**
   * One set's part in the scan. Sets may overlap, and the earliest that has an alert lists it.
   *
   * @param from by shard, the first exposure that it is taken for, which may be past its last
   */
  private record Share(HeadSet set, long[] from, List<AlertKeys> keys) {}

  /** What a scan has found. */
  final class Found {
    private final List<Share> shares;

    private Found(List<Share> shares) {
      this.shares = shares;
    }

    /** Their lengths are 0. */
    AlertKeys keys() {
      return AlertKeys.merge(shares.stream().flatMap(it -> it.keys.stream()).toList());
    }

    /** The wanted exposures of which a shard has had nothing listed, as {@link Ranges}. */
    long[] lacking(int shard) {
      LongArrayList listed = new LongArrayList();
      for (Share share : shares) {
        if (share.from[shard] <= share.set.last()) {
          Ranges.append(listed, share.from[shard], share.set.last() + 1);
        }
      }
      return Ranges.without(exposures, listed.toLongArray());
    }
  }

  private final Charter charter;
  private final List<Integer> shards;
  private final long[] exposures;
  private final ListScope scope;
  private final Test test;

  /**
   * Prepares to scan.
   *
   * @param exposures as {@link Ranges}
   */
  LogScan(Charter charter, List<Integer> shards, long[] exposures, ListScope scope, Test test) {
    this.charter = charter;
    this.shards = shards;
    this.exposures = exposures;
    this.scope = scope;
    this.test = test;
  }

  /**
   * Scans sets that are in the order of their first exposures. One with a lost page is left out.
   *
   * @param on gets a task for each page
   */
  CompletableFuture<Found> run(List<HeadLog.Entry> sets, Executor on) {
    long[] next = new long[charter.shards()];
    List<CompletableFuture<Optional<Share>>> shares = new ArrayList<>();
    for (HeadLog.Entry entry : sets) {
      HeadSet set = entry.set();
      long[] from = ArrayFill.fill(new long[next.length], Long.MAX_VALUE);
      boolean isNeeded = false;
      for (int shard : shards) {
        if (set.has(shard) && next[shard] <= set.last()) {
          from[shard] = Math.max(set.first(), next[shard]);
          next[shard] = set.last() + 1;
          isNeeded = true;
        }
      }
      if (isNeeded) {
        shares.add(scan(entry, from, on));
      }
    }
    return Futures.all(shares)
        .thenApply(all -> new Found(all.stream().flatMap(Optional::stream).toList()));
  }

  private CompletableFuture<Optional<Share>> scan(HeadLog.Entry entry, long[] from, Executor on) {
    var pages =
        IntStream.range(0, entry.set().pages().size())
            .filter(index -> mayHaveAny(entry.set().pages().get(index)))
            .mapToObj(index -> entry.scan(index, on, page -> list(page, from)))
            .toList();
    return Futures.all(pages)
        .thenApply(
            lists ->
                Optional.of(lists.stream().flatMap(Optional::stream).toList())
                    .filter(found -> found.size() == lists.size())
                    .map(found -> new Share(entry.set(), from, found)));
  }

  private boolean mayHaveAny(HeadSet.PageBounds page) {
    return Ranges.overlap(exposures, page.firstExposure(), page.lastExposure() + 1)
        && (page.firstExposure() < page.lastExposure()
            || scope.mayHoldAny(page.firstObjectId(), page.lastObjectId()));
  }

  private AlertKeys list(HeadPage page, long[] from) {
    BitSet passing = test.passing(page);
    if (passing.isEmpty()) {
      return AlertKeys.NONE;
    }
    AlertKeys keys =
        new AlertKeys(page.objectIds(), page.alertIds(), new int[page.size()]).select(passing);
    int[] shardOfRow = keys.shards(charter);
    BitSet wanted = scope.holding(keys.objectIds());
    for (int row = wanted.nextSetBit(0); row >= 0; row = wanted.nextSetBit(row + 1)) {
      long exposureId = keys.exposureId(row);
      if (exposureId < from[shardOfRow[row]] || !Ranges.contains(exposures, exposureId)) {
        wanted.clear(row);
      }
    }
    test.noteListed(wanted.cardinality());
    return keys.select(wanted);
  }
}
