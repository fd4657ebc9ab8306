package skytile.owner;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import skytile.alert.Alerts;
import skytile.alert.Recipe;
import skytile.cluster.ByShard;
import skytile.cluster.ClusterMap;
import skytile.cluster.FeatureLevel;
import skytile.cluster.ReplicaCalls;
import skytile.cluster.ReplicaCalls.Patience;
import skytile.cluster.Request;
import skytile.exposure.DetectionLayout;
import skytile.exposure.Ids;
import skytile.filter.Screen;
import skytile.owner.AlertSource.BuildAlert;
import skytile.owner.AlertSource.BuildAlerts;
import skytile.owner.AlertSource.Built;
import skytile.owner.AlertSource.FindAlert;
import skytile.owner.AlertSource.ListAlerts;
import skytile.owner.AlertSource.Order;
import skytile.owner.AlertSource.ReadDetections;
import skytile.world.Futures;
import skytile.world.World;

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
  private final LongSupplier published;
  private final LiveWaits waits;

  /** Puts answers together, which may come on a thread of the network. */
  private final Executor finisher;

  private final Executor liveHeadsFinisher;

  public TileOwners(
      World world,
      ReplicaCalls replicas,
      Supplier<Optional<ClusterMap>> map,
      LongSupplier published,
      LiveWaits waits) {
    this.published = published;
    finisher = world.senders().forMany();
    liveHeadsFinisher = world.senders().first();
    this.waits = waits;
    this.replicas = replicas;
    this.map = map;
  }

  /**
   * Each shard's alerts in some exposures. Success shows that the last is published, so until that
   * is known, even shards with none of them must answer.
   */
  public CompletableFuture<List<AlertKeys>> list(
      long first, long last, Recipe recipe, ListScope scope, boolean live, boolean unmeasured) {
    return withMap(
            live,
            known -> {
              List<Integer> asked = new ArrayList<>(known.allShards());
              List<Integer> empty = new ArrayList<>(scope.shardsWithout(known));
              if (last <= published.getAsLong()) {
                asked.removeAll(Set.copyOf(empty));
                empty.clear();
              }

              return replicas.ask(
                  asked,
                  patience(live),
                  shards ->
                      new ListAlerts(
                          shards, first, last, recipe.version(), scope, live, empty, unmeasured));
            })
        .thenApply(
            replies ->
                ByShard.join(replies).stream()
                    .map(it -> it.measuredAs(recipe.schema().history()))
                    .toList());
  }

  /** Whether every replica gives heads with their previous detections. */
  public boolean knowPrevious() {
    return map.get().filter(known -> known.has(FeatureLevel.TIMELINES)).isPresent();
  }

  /**
   * Each shard's alerts that pass a screen, as {@link Screener.ScreenAlerts} asks for them. Empty
   * if a replica gave up.
   */
  public CompletableFuture<Optional<List<AlertKeys>>> screen(
      long[] exposures, Recipe recipe, ListScope scope, Screen screen, int mostAlerts) {
    return withMap(
            known -> {
              List<Integer> asked = new ArrayList<>(known.allShards());
              asked.removeAll(Set.copyOf(scope.shardsWithout(known)));
              return replicas.askInOrder(
                  asked,
                  REPLAY,
                  shards ->
                      new Screener.ScreenAlerts(
                          shards,
                          exposures,
                          recipe.version(),
                          recipe.schema().columns(),
                          scope,
                          screen,
                          shareOf(mostAlerts, shards.size(), asked.size())));
            })
        .thenApply(ByShard::join)
        .thenApply(
            answers -> {
              List<AlertKeys> lists =
                  answers.stream()
                      .flatMap(it -> it.alerts().stream())
                      .map(it -> it.measuredAs(recipe.schema().history()))
                      .toList();
              return Optional.of(lists).filter(it -> it.size() == answers.size());
            });
  }

  /** Twice an even share, so that all the replies together are bounded too. */
  private static int shareOf(int alerts, int shards, int allShards) {
    return (int) Math.min(alerts, Math.ceilDiv(2L * alerts * shards, allShards));
  }

  /** The scalar fields of some alerts, from their owners' head logs if those have them. */
  public CompletableFuture<Heads> heads(AlertKeys keys, Recipe recipe, boolean live) {
    return heads(keys, recipe, live, false);
  }

  /** The same, with {@link BuildAlerts#wantsAll}. */
  public CompletableFuture<Heads> heads(
      AlertKeys keys, Recipe recipe, boolean live, boolean wantsAll) {
    return withMap(
        live,
        known -> {
          Fetch fetch = new Fetch(known, keys, null, recipe, false, live);
          return fetch
              .fromOwners(fetch.orders.shards(), wantsAll)
              .thenApplyAsync(
                  built -> fetch.orders.heads(keys, recipe, built),
                  live ? liveHeadsFinisher : finisher);
        });
  }

  /** The alerts of these heads, with their histories. */
  public CompletableFuture<BuiltAlerts> whole(Heads heads, boolean live) {
    return whole(heads.keys(), heads, heads.recipe(), live);
  }

  /** Alerts with their histories, for a caller that needs no heads. */
  public CompletableFuture<BuiltAlerts> whole(AlertKeys keys, Recipe recipe, boolean live) {
    return whole(keys, null, recipe, live);
  }

  private CompletableFuture<BuiltAlerts> whole(
      AlertKeys keys, @Nullable Heads heads, Recipe recipe, boolean live) {
    return withMap(live, known -> new Fetch(known, keys, heads, recipe, true, live).whole());
  }

  /** The calls for some alerts. */
  private final class Fetch {
    private final ClusterMap known;
    private final AlertKeys keys;
    private final @Nullable Heads heads;
    private final Recipe recipe;
    private final boolean history;
    private final boolean live;
    private final ShardOrders orders;

    Fetch(
        ClusterMap known,
        AlertKeys keys,
        @Nullable Heads heads,
        Recipe recipe,
        boolean history,
        boolean live) {
      this.known = known;
      this.keys = keys;
      this.heads = heads;
      this.recipe = recipe;
      this.history = history;
      this.live = live;
      orders = new ShardOrders(keys, heads, known.charter());
    }

    CompletableFuture<BuiltAlerts> whole() {
      return orders.shards().isEmpty()
          ? CompletableFuture.completedFuture(List.<Built>of()).thenApply(orders::alerts)
          : Futures.attempt(this::fromNearest).thenApplyAsync(orders::alerts, finisher);
    }

    CompletableFuture<List<Built>> fromOwners(List<Integer> shards, boolean wantsAll) {
      return replicas
          .askInOrder(shards, patience(live), some -> request(some, List.of(), wantsAll))
          .thenApply(ByShard::join);
    }

    /**
     * A shard is read on this node if its curves are in the page cache here. Otherwise its owner
     * reads it, so that a cold field is read once, by all disks together.
     */
    CompletableFuture<List<Built>> fromNearest() {
      List<Integer> shared =
          orders.shards().stream().filter(it -> replicas.isLaterReplica(known, it)).toList();
      return replicas
          .ask(orders.shards(), patience(live), some -> request(some, shared, false))
          .thenApply(ByShard::join)
          .thenCompose(
              cached -> {
                if (cached.size() == orders.shards().size()) {
                  return CompletableFuture.completedFuture(cached);
                }
                Set<Integer> cold = new TreeSet<>(shared);
                cached.forEach(built -> cold.remove(built.shard()));
                return fromOwners(List.copyOf(cold), false)
                    .thenApply(rest -> Stream.concat(cached.stream(), rest.stream()).toList());
              });
    }

    private BuildAlerts request(
        List<Integer> shards, List<Integer> onlyIfCached, boolean wantsAll) {
      return new BuildAlerts(
          shards.stream().map(this::order).toList(),
          recipe.version(),
          history,
          live,
          onlyIfCached,
          recipe.schema().columns(),
          /* pagesIds= */ true,
          wantsAll);
    }

    private Order order(int shard) {
      if (heads == null) {
        return new Order(shard, keys.select(orders.rowsOf(shard)));
      }
      Heads some = heads.select(orders.rowsOf(shard));
      return some.areJoinable()
          ? new Order(shard, some.keys(), some.bytes(), some.ends())
          : new Order(shard, some.keys());
    }
  }

  public CompletableFuture<Alerts> build(long objectId, long alertId, Recipe recipe) {
    return askReplica(
        objectId,
        LOOK_UP,
        shard ->
            new BuildAlert(
                shard,
                objectId,
                alertId,
                recipe.version(),
                recipe.schema().columns(),
                /* pagesIds= */ true));
  }

  /** The next page of an object's Avro records. */
  public CompletableFuture<byte[]> detections(
      long objectId, long afterId, long through, DetectionLayout layout, boolean live) {
    return askReplica(
        objectId,
        patience(live),
        shard -> new ReadDetections(shard, objectId, afterId, through, live, layout.fields()));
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

  private static Patience patience(boolean live) {
    return live ? LIVE : REPLAY;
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
