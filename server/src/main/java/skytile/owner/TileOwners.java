package skytile.owner;

import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import java.util.stream.Stream;
import skytile.alert.Alerts;
import skytile.alert.LongHistory;
import skytile.buffer.AlertBytes;
import skytile.cluster.ByShard;
import skytile.cluster.ClusterMap;
import skytile.cluster.ReplicaCalls;
import skytile.cluster.ReplicaCalls.Patience;
import skytile.cluster.Request;
import skytile.exposure.Ids;
import skytile.owner.AlertSource.BuildAlert;
import skytile.owner.AlertSource.BuildAlerts;
import skytile.owner.AlertSource.Built;
import skytile.owner.AlertSource.FindAlert;
import skytile.owner.AlertSource.ListAlerts;
import skytile.owner.AlertSource.Order;
import skytile.owner.AlertSource.ReadDetections;
import skytile.owner.AlertSource.Wanted;
import skytile.world.Futures;

/** The tile owners, as a stream server asks them. */
public final class TileOwners {
  /** Replicas are tried again and again for this long before a stream is cut. */
  private static final Duration LIMIT = Duration.ofSeconds(45);

  private static final Patience LIVE = new Patience(Duration.ofSeconds(2), LIMIT);

  /** A replay waits behind other work, which says nothing about the replica. */
  private static final Patience REPLAY = new Patience(Duration.ofSeconds(15), LIMIT);

  /** An alert takes a millisecond or so, and asking a second replica costs little. */
  private static final Patience LOOK_UP = new Patience(Duration.ofMillis(250), LIMIT);

  private final ReplicaCalls replicas;
  private final Supplier<Optional<ClusterMap>> map;
  private final LiveWaits waits;

  public TileOwners(ReplicaCalls replicas, Supplier<Optional<ClusterMap>> map, LiveWaits waits) {
    this.waits = waits;
    this.replicas = replicas;
    this.map = map;
  }

  public double localShare() {
    return replicas.localShare();
  }

  /**
   * Each shard's alerts in the span. Success shows that it is published. A pushdown reads every
   * history, so all nodes send theirs to a shard's first replica, which does that once.
   */
  public CompletableFuture<List<AlertKeys>> list(
      long first, long last, int recipe, ListScope scope, boolean live) {
    Patience patience = live ? LIVE : REPLAY;
    return withMap(
            live && scope.conditions().isEmpty(),
            known -> {
              List<Integer> empty = scope.shardsWithout(known);
              Function<List<Integer>, ListAlerts> request =
                  shards -> new ListAlerts(shards, first, last, recipe, scope, live, empty);
              return scope.conditions().isEmpty()
                  ? replicas.ask(known.allShards(), patience, request)
                  : replicas.askInOrder(known.allShards(), patience, request);
            })
        .thenApply(ByShard::join);
  }

  /** The scalar fields of some alerts. */
  public CompletableFuture<Heads> heads(AlertKeys keys, int recipe, boolean live) {
    return fetch(keys, recipe, false, live)
        .thenApply(
            fetched -> {
              AlertBytes light = joined(fetched).bytes();
              ByteBuffer bytes = ByteBuffer.allocate((int) light.length(0, light.size()));
              int[] ends = new int[light.size()];
              for (int row = 0; row < ends.length; row++) {
                light.copy(row, bytes);
                ends[row] = bytes.position();
              }
              light.release();
              return new Heads(keys, recipe, bytes.array(), ends);
            });
  }

  /** The alerts of these heads, with their histories. */
  public CompletableFuture<BuiltAlerts> whole(Heads heads, boolean live) {
    return whole(heads.keys(), heads.recipe(), live);
  }

  /** Alerts with their histories, for a caller that needs no heads. */
  public CompletableFuture<BuiltAlerts> whole(AlertKeys keys, int recipe, boolean live) {
    return fetch(keys, recipe, true, live).thenApply(TileOwners::joined);
  }

  private static BuiltAlerts joined(Fetched fetched) {
    AlertBytes.Builder bytes = new AlertBytes.Builder(fetched.shardOfRow().length, 0);
    TreeMap<Integer, LongHistory> leftOut = new TreeMap<>();
    int[] next = new int[fetched.byShard().length];
    for (int row = 0; row < fetched.shardOfRow().length; row++) {
      Alerts built = fetched.byShard()[fetched.shardOfRow()[row]];
      int at = next[fetched.shardOfRow()[row]]++;
      built.write(at, bytes.begin(built.length(at)));
      bytes.end();
      LongHistory history = built.longHistory(at);
      if (history != null) {
        leftOut.put(row, history);
      }
    }
    return new BuiltAlerts(bytes.build(), leftOut);
  }

  public record Fetched(int[] shardOfRow, Alerts[] byShard) {}

  /** Has alerts built. */
  public CompletableFuture<Fetched> fetch(
      AlertKeys keys, int recipe, boolean history, boolean live) {
    Wanted chunk = new Wanted(keys, recipe, history);
    return withMap(
        live,
        known -> {
          int[] shardOfRow = new int[chunk.keys().size()];
          Map<Integer, Order> orders = split(chunk.keys(), known, shardOfRow);
          return build(chunk, orders, known, live)
              .thenApply(
                  replies -> {
                    Alerts[] byShard = new Alerts[known.charter().shards()];
                    replies.forEach(built -> byShard[built.shard()] = built.alerts());
                    return new Fetched(shardOfRow, byShard);
                  });
        });
  }

  /**
   * A shard is read on this node if its curves are in the page cache here. Otherwise its first
   * replica reads it, so that a cold field is read once, by all disks together.
   */
  private CompletableFuture<List<Built>> build(
      Wanted chunk, Map<Integer, Order> orders, ClusterMap known, boolean live) {
    Patience patience = live ? LIVE : REPLAY;
    BiFunction<List<Integer>, List<Integer>, BuildAlerts> request =
        (shards, onlyIfCached) ->
            new BuildAlerts(
                shards.stream().map(s -> Objects.requireNonNull(orders.get(s))).toList(),
                chunk.recipe(),
                chunk.history(),
                live,
                onlyIfCached);
    List<Integer> all = List.copyOf(orders.keySet());
    List<Integer> shared = all.stream().filter(it -> replicas.isLaterReplica(known, it)).toList();
    return replicas
        .ask(all, patience, shards -> request.apply(shards, shared))
        .thenCompose(
            replies -> {
              List<Built> cached = ByShard.join(replies);
              Set<Integer> cold = new TreeSet<>(shared);
              cached.forEach(built -> cold.remove(built.shard()));
              return cold.isEmpty()
                  ? CompletableFuture.completedFuture(cached)
                  : replicas
                      .askInOrder(
                          List.copyOf(cold), patience, shards -> request.apply(shards, List.of()))
                      .thenApply(
                          rest ->
                              Stream.concat(cached.stream(), ByShard.join(rest).stream()).toList());
            });
  }

  public CompletableFuture<Alerts> build(long objectId, long alertId, int recipe) {
    return askReplica(objectId, LOOK_UP, shard -> new BuildAlert(shard, objectId, alertId, recipe));
  }

  /** The next page of an object's Avro records. */
  public CompletableFuture<byte[]> detections(
      long objectId, long afterId, long through, boolean live) {
    return askReplica(
        objectId,
        live ? LIVE : REPLAY,
        shard -> new ReadDetections(shard, objectId, afterId, through, live));
  }

  private <R> CompletableFuture<R> askReplica(
      long objectId, Patience patience, IntFunction<Request<R>> request) {
    return withMap(
            known ->
                replicas.<R>ask(
                    List.of(known.charter().shardOf(objectId)),
                    patience,
                    shards -> request.apply(shards.getFirst())))
        .thenApply(List::getFirst);
  }

  /** The object that an alert of a decided exposure went to; empty if there is no such alert. */
  public CompletableFuture<Optional<Long>> objectOf(long alertId) {
    if (Ids.exposureOf(alertId) == 0) {
      return CompletableFuture.completedFuture(Optional.empty());
    }
    return withMap(known -> replicas.ask(known.allShards(), s -> new FindAlert(s, alertId)))
        .thenApply(replies -> ByShard.join(replies).stream().findAny());
  }

  private static Map<Integer, Order> split(AlertKeys rows, ClusterMap map, int[] shardOfRow) {
    Map<Integer, AlertKeys.Builder> builders = new TreeMap<>();
    long[] objectIds = rows.objectIds();
    for (int from = 0, to = 0; from < objectIds.length; from = to) {
      long tile = map.charter().tileOf(objectIds[from]);
      int shard = map.charter().shardOf(objectIds[from]);
      while (to < objectIds.length && map.charter().tileOf(objectIds[to]) == tile) {
        shardOfRow[to++] = shard;
      }
      builders.computeIfAbsent(shard, _ -> new AlertKeys.Builder(0)).add(rows, from, to);
    }
    Map<Integer, Order> orders = new TreeMap<>();
    builders.forEach((shard, builder) -> orders.put(shard, new Order(shard, builder.take())));
    return orders;
  }

  private <T> CompletableFuture<T> withMap(
      boolean isTimed, Function<ClusterMap, CompletableFuture<T>> step) {
    return isTimed ? waits.time(withMap(step)) : withMap(step);
  }

  private <T> CompletableFuture<T> withMap(Function<ClusterMap, CompletableFuture<T>> step) {
    return map.get()
        .map(step)
        .orElseGet(() -> Futures.unavailable("this node has not heard from the cluster yet"));
  }
}
