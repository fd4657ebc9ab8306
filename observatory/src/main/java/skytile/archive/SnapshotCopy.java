package skytile.archive;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.function.Consumer;
import java.util.stream.Stream;
import skytile.save.ledger.Lineage;
import skytile.serve.backup.RunRoutes;
import skytile.serve.backup.SurveySnapshot;
import skytile.store.CorruptData;
import skytile.store.Pace;
import skytile.store.replica.RunCopy;
import skytile.store.replica.ShardCopy;
import skytile.store.replica.ShardRuns;
import skytile.store.shard.Consignment;
import skytile.store.shard.RunCheck;
import skytile.store.shard.ShardStore;
import skytile.store.shard.Store;
import skytile.world.Futures;
import skytile.world.Unavailable;

/**
 * Copies a range of a survey's exposures into a store that nothing else uses. Shards that an
 * earlier copy to the same position has committed are kept, if every byte is still sound.
 */
public final class SnapshotCopy {
  /** Each spends most of its time waiting for a read or a sync. */
  private static final int COPIES_AT_ONCE = 12;

  /**
   * After so many offers in a row have lapsed, a shard comes as pages, which any replica can give.
   */
  private static final int MOST_LAPSES = 3;

  private final ShardCopy.Source source;
  private final long after;
  private final Lineage end;
  private final Store store;
  private final Consumer<ShardStore> finish;
  private final Map<Integer, ShardStore> open = new TreeMap<>();

  // Guarded by this.
  private final NavigableSet<Integer> waiting = new TreeSet<>();
  private int asking;

  private volatile boolean hasFailed;

  private SnapshotCopy(
      SurveySnapshot from, long after, Lineage end, Store store, Consumer<ShardStore> finish) {
    this.source = from.pages();
    this.after = after;
    this.end = end;
    this.store = store;
    this.finish = finish;
  }

  /** Stores what all shards gained from one position to another. */
  static void between(SurveySnapshot from, Lineage start, Lineage end, Store store) {
    new SnapshotCopy(from, start.exposureId(), end, store, _ -> {}).run(from.allShards());
  }

  /**
   * Stores these shards whole. Each increment is a level, so it merges as much as a node would at
   * once.
   */
  public static void restore(SurveySnapshot from, List<Integer> shards, Store store) {
    new SnapshotCopy(from, 0, from.contents().lineage(), store, SnapshotCopy::merge).run(shards);
  }

  private static void merge(ShardStore shard) {
    for (boolean isDue = true; isDue; ) {
      isDue = shard.merge(Pace.BACKLOG);
    }
  }

  private void run(List<Integer> shards) {
    try (var threads = Executors.newCachedThreadPool()) {
      shards.forEach(this::open);
      if (after > 0) {
        // Each commit writes the whole list anew, which would outweigh a small increment.
        work(threads, shards.size(), 1);
      }
      int share = Math.ceilDiv(shards.size(), COPIES_AT_ONCE);
      Futures.all(
              Stream.generate(
                      () ->
                          CompletableFuture.runAsync(
                              () -> work(threads, share, Integer.MAX_VALUE), threads))
                  .limit(COPIES_AT_ONCE)
                  .toList())
          .join();
    } finally {
      open.values().forEach(ShardStore::close);
    }
  }

  /**
   * The source has the same history, so it gives a damaged shard again. A failed read is thrown.
   */
  private ShardStore openSound(int number) {
    try {
      ShardStore shard = store.open(number);
      open.put(number, shard);
      if (shard.syncedLineage().equals(end)) {
        RunCheck.require(shard);
      }
      return shard;
    } catch (CorruptData _) {
      Optional.ofNullable(open.remove(number)).ifPresent(ShardStore::close);
      store.delete(number);
      return open.computeIfAbsent(number, store::open);
    }
  }

  private void open(int number) {
    ShardStore shard = openSound(number);
    if (!shard.syncedLineage().equals(end)) {
      if (shard.applied() > 0) {
        throw new CorruptData("the unfinished copy has shard " + number + " of another backup");
      }
      shard.append(List.of(), Lineage.unstamped(after)); // in memory alone
      waiting.add(number);
    }
  }

  private void work(Executor threads, int shards, int rounds) {
    int lapses = 0;
    for (int round = 0; round < rounds; round++) {
      List<Integer> batch = take(shards);
      if (batch.isEmpty()) {
        return;
      }
      try {
        copy(batch, lapses == MOST_LAPSES, threads);
        lapses = Math.max(0, lapses - 1);
      } catch (RuntimeException e) {
        if (!(Futures.cause(e) instanceof RunRoutes.OfferLapsed) || lapses++ == MOST_LAPSES) {
          hasFailed = true;
          throw e;
        }
        giveBack(batch);
      }
    }
  }

  /** Narrows the batch to the shards that are offered, and copies those. */
  private void copy(List<Integer> batch, boolean byPages, Executor threads) {
    var wanted = new ShardRuns.OfferRuns(List.copyOf(batch), after, end.exposureId());
    ShardRuns.Offered offered;
    try {
      offered =
          byPages
              ? RunCopy.asPages(wanted)
              : RunCopy.ask(source, wanted).join().orElseGet(() -> RunCopy.asPages(wanted));
      Set<Integer> taken = Set.copyOf(offered.offer().shards());
      giveBack(batch.stream().filter(shard -> !taken.contains(shard)).toList());
      batch.retainAll(taken);
    } finally {
      endAsking();
    }
    List<ShardStore> copied;
    try (Consignment into = store.receive(offered.offer(), end, open)) {
      RunCopy.run(source, threads, offered, into).join();
      copied = into.commit();
    }
    source.release(batch);
    copied.forEach(finish);
  }

  /** It waits while others have taken all, since they give back what they are not offered. */
  private synchronized List<Integer> take(int most) {
    while (waiting.isEmpty() && asking > 0) {
      try {
        wait();
      } catch (InterruptedException e) {
        Thread.currentThread().interrupt();
        throw new Unavailable("interrupted");
      }
    }
    List<Integer> batch = new ArrayList<>();
    while (batch.size() < most && !waiting.isEmpty() && !hasFailed) {
      batch.add(waiting.removeFirst());
    }
    asking += batch.isEmpty() ? 0 : 1;
    return batch;
  }

  private synchronized void endAsking() {
    asking--;
    notifyAll();
  }

  private synchronized void giveBack(List<Integer> shards) {
    waiting.addAll(shards);
  }
}
