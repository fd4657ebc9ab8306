package skytile.owner;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.stream.Stream;
import skytile.alert.LongHistory;
import skytile.buffer.AlertBytes;
import skytile.cluster.ByShard;
import skytile.cluster.ClusterMap;
import skytile.cluster.ReplicaCalls;
import skytile.cluster.ReplicaCalls.Patience;
import skytile.owner.AlertSource.BuildAlerts;
import skytile.owner.AlertSource.Built;
import skytile.owner.AlertSource.Order;
import skytile.world.Futures;

/** Has replicas add the histories of some heads, and puts their answers in the stream's order. */
final class HistoryFetch {
  /** Shorter runs of one shard's alerts cost less to copy together than to send apart. */
  private static final int LEAST_SHARED_BYTES = 8 << 10;

  private static final int NO_SHARD = -1;

  private final ReplicaCalls replicas;
  private final ClusterMap known;
  private final Heads heads;
  private final boolean live;
  private final Patience patience;
  private final int[] shardOfRow;
  private final SortedMap<Integer, IntArrayList> rowsOfShard;

  /** An alert whose history is empty goes to no shard. */
  HistoryFetch(
      ReplicaCalls replicas, ClusterMap known, Heads heads, boolean live, Patience patience) {
    this.replicas = replicas;
    this.known = known;
    this.heads = heads;
    this.live = live;
    this.patience = patience;
    shardOfRow = heads.keys().shards(known.charter());
    Arrays.setAll(
        shardOfRow, row -> heads.alert(row).historyLength() == 0 ? NO_SHARD : shardOfRow[row]);
    rowsOfShard = AlertKeys.rowsByShard(shardOfRow);
  }

  private List<Integer> shards() {
    return List.copyOf(rowsOfShard.keySet());
  }

  /** The answers may come on a thread of the network, and are put together on another. */
  CompletableFuture<BuiltAlerts> run(Executor finisher) {
    return rowsOfShard.isEmpty()
        ? CompletableFuture.completedFuture(heads).thenApply(Heads::light)
        : Futures.attempt(this::fromNearest).thenApplyAsync(this::alerts, finisher);
  }

  private CompletableFuture<List<Built>> fromOwners(List<Integer> shards) {
    return replicas
        .askInOrder(shards, patience, some -> request(some, List.of()))
        .thenApply(ByShard::join);
  }

  /**
   * A shard is read on this node if its curves are in the page cache here. Otherwise its owner
   * reads it, so that a cold field is read once, by all disks together. Short histories always come
   * from the owner, which may still have them from its walk.
   */
  private CompletableFuture<List<Built>> fromNearest() {
    if (heads.keys().allCurveBytes() <= (long) WalkedHistories.MOST_MEAN_BYTES * heads.size()) {
      return fromOwners(shards());
    }
    List<Integer> shared =
        shards().stream().filter(it -> replicas.isLaterReplica(known, it)).toList();
    return replicas
        .ask(shards(), patience, some -> request(some, shared))
        .thenApply(ByShard::join)
        .thenCompose(
            cached -> {
              if (cached.size() == shards().size()) {
                return CompletableFuture.completedFuture(cached);
              }
              Set<Integer> cold = new TreeSet<>(shared);
              cached.forEach(built -> cold.remove(built.shard()));
              return fromOwners(List.copyOf(cold))
                  .thenApply(rest -> Stream.concat(cached.stream(), rest.stream()).toList());
            });
  }

  private BuildAlerts request(List<Integer> shards, List<Integer> onlyIfCached) {
    return new BuildAlerts(
        shards.stream().map(this::order).toList(),
        heads.recipe().version(),
        /* history= */ true,
        live,
        onlyIfCached,
        heads.recipe().schema().columns(),
        /* pagesIds= */ true);
  }

  private Order order(int shard) {
    Heads some = heads.select(Objects.requireNonNull(rowsOfShard.get(shard)).toIntArray());
    return some.areJoinable()
        ? new Order(shard, some.keys(), some.bytes(), some.ends())
        : new Order(shard, some.keys());
  }

  /** It releases the answers. */
  private BuiltAlerts alerts(List<Built> answers) {
    long bytes = answers.stream().mapToLong(Built::length).sum();
    long runs = 0;
    long ownBytes = 0;
    for (int row = 0, last = NO_SHARD; row < shardOfRow.length; row++) {
      if (shardOfRow[row] == NO_SHARD) {
        ownBytes += heads.end(row) - heads.start(row);
      } else if (shardOfRow[row] != last) {
        last = shardOfRow[row];
        runs++;
      }
    }
    boolean shares = bytes >= runs * LEAST_SHARED_BYTES;
    for (Built built : answers) {
      bytes -= shares && built.joined().isPresent() ? built.length() : 0;
    }
    AlertBytes.Builder out = new AlertBytes.Builder(shardOfRow.length, bytes + ownBytes);
    NavigableMap<Integer, LongHistory> leftOut = new TreeMap<>();
    Built[] byShard = new Built[known.charter().shards()];
    answers.forEach(built -> byShard[built.shard()] = built);
    int[] next = new int[byShard.length];
    for (int row = 0; row < shardOfRow.length; row++) {
      if (shardOfRow[row] == NO_SHARD) {
        heads.copy(row, out);
        continue;
      }
      Built built = byShard[shardOfRow[row]];
      int at = next[shardOfRow[row]]++;
      if (built.joined().isEmpty()) {
        built.alerts().write(at, out.begin(built.alerts().length(at)));
        out.end();
        LongHistory history = built.alerts().longHistory(at);
        if (history != null) {
          leftOut.put(row, history);
        }
      } else if (shares) {
        out.share(built.joined().get(), at);
      } else {
        out.copy(built.joined().get(), at);
      }
    }
    answers.forEach(built -> built.joined().ifPresent(AlertBytes::release));
    return new BuiltAlerts(out.build(), leftOut);
  }
}
