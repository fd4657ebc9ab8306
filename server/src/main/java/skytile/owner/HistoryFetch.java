package skytile.owner;

import static java.util.Objects.requireNonNull;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.NavigableMap;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.stream.Stream;
import skytile.alert.LightAlert;
import skytile.alert.LongHistory;
import skytile.alert.Recipe;
import skytile.buffer.AlertBytes;
import skytile.cluster.ByShard;
import skytile.cluster.ClusterMap;
import skytile.cluster.FeatureLevel;
import skytile.cluster.ReplicaCalls;
import skytile.cluster.ReplicaCalls.Patience;
import skytile.owner.AlertSource.BuildAlerts;
import skytile.owner.AlertSource.Built;
import skytile.owner.AlertSource.Order;
import skytile.world.Futures;

/** Has replicas build whole alerts, and puts their answers in the stream's order. */
final class HistoryFetch {
  /** Shorter runs of one shard's alerts cost less to copy together than to send apart. */
  private static final int LEAST_SHARED_BYTES = 8 << 10;

  /** Longer histories keep a disk busy, so that even late streams do better to share them all. */
  private static final int LIGHT_MEAN_BYTES = 16 << 10;

  /** A longer history costs more to copy beside its head than that does to send and get back. */
  private static final int COPIED_MEAN_BYTES = 4 << 10;

  private static final int NO_SHARD = -1;

  private final ReplicaCalls replicas;
  private final ClusterMap known;
  private final AlertKeys keys;
  private final Recipe recipe;
  private final Heads heads;
  private final boolean live;
  private final Patience patience;
  private final int[] shardOfRow;
  private final SortedMap<Integer, IntArrayList> rowsOfShard;

  /** The shards whose alerts this node joins itself, so that no head crosses a link. */
  private final BitSet joinedHere = new BitSet();

  /**
   * An alert without a history goes to no shard, unless its neighbours are built on this node. It
   * then lies among them, and a socket takes them all in one piece.
   */
  HistoryFetch(
      ReplicaCalls replicas, ClusterMap known, Heads heads, boolean live, Patience patience) {
    this.replicas = replicas;
    this.known = known;
    keys = heads.keys();
    recipe = heads.recipe();
    this.heads = heads;
    this.live = live;
    this.patience = patience;
    shardOfRow = keys.shards(known.charter());
    BitSet bare = new BitSet(shardOfRow.length);
    BitSet asked = new BitSet();
    BitSet needHeads = new BitSet();
    for (int row = 0; row < shardOfRow.length; row++) {
      LightAlert head = heads.alert(row);
      int entries = head.historyLength();
      if (entries == 0) {
        bare.set(row);
      } else {
        asked.set(shardOfRow[row]);
        if (head.nWithdrawn() > 0 || entries > LongHistory.mostShort(recipe.schema().history())) {
          needHeads.set(shardOfRow[row]);
        }
      }
    }
    BitSet held = new BitSet();
    asked.stream().filter(it -> replicas.isReplica(known, it)).forEach(held::set);
    bare.stream().filter(it -> !held.get(shardOfRow[it])).forEach(it -> shardOfRow[it] = NO_SHARD);
    if (known.has(FeatureLevel.CORRECTIONS) && isMeanAtMost(COPIED_MEAN_BYTES)) {
      joinedHere.or(asked);
      joinedHere.andNot(held);
      joinedHere.andNot(needHeads);
    }
    rowsOfShard = AlertKeys.rowsByShard(shardOfRow);
  }

  private boolean isMeanAtMost(int curveBytes) {
    return keys.allCurveBytes() <= (long) curveBytes * keys.size();
  }

  private List<Integer> shards() {
    return List.copyOf(rowsOfShard.keySet());
  }

  /** The answers may come on a thread of the network, and are put together on another. */
  CompletableFuture<BuiltAlerts> run(boolean isLate, Executor finisher) {
    return rowsOfShard.isEmpty()
        ? CompletableFuture.completedFuture(List.<Built>of()).thenApply(this::alerts)
        : Futures.attempt(() -> fromNearest(isLate)).thenApplyAsync(this::alerts, finisher);
  }

  private CompletableFuture<List<Built>> fromOwners(List<Integer> shards) {
    return replicas
        .askInOrder(shards, patience, some -> request(some, List.of()))
        .thenApply(ByShard::join);
  }

  /**
   * A shard is read on this node if its curves are in the page cache here. Otherwise its owner
   * reads it, so that a cold field is read once, by all disks together. Late streams want more than
   * the live rate, which a link between nodes may not carry, so their light histories are read
   * here, cold or not.
   */
  private CompletableFuture<List<Built>> fromNearest(boolean isLate) {
    if (isLate && isMeanAtMost(LIGHT_MEAN_BYTES)) {
      return replicas
          .ask(shards(), patience, some -> request(some, List.of()))
          .thenApply(ByShard::join);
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
        recipe.version(),
        /* history= */ true,
        live,
        onlyIfCached,
        recipe.schema().columns(),
        /* pagesIds= */ true);
  }

  private Order order(int shard) {
    int[] rows = requireNonNull(rowsOfShard.get(shard)).toIntArray();
    if (joinedHere.get(shard)) {
      return Order.ofRecords(shard, keys.select(rows));
    }
    Heads some = heads.select(rows);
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
      if (shardOfRow[row] == NO_SHARD || joinedHere.get(shardOfRow[row])) {
        ownBytes += recipe.schema().maxHeadBytes();
      } else if (shardOfRow[row] != last) {
        last = shardOfRow[row];
        runs++;
      }
    }
    long joinedBytes =
        answers.stream()
            .filter(it -> it.joined().isPresent() && !joinedHere.get(it.shard()))
            .mapToLong(Built::length)
            .sum();
    boolean shares = joinedBytes >= runs * LEAST_SHARED_BYTES;
    bytes -= shares ? joinedBytes : 0;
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
      if (joinedHere.get(built.shard())) {
        heads.join(row, to -> built.joined().orElseThrow().copy(at, to), out);
      } else if (built.joined().isEmpty()) {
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
