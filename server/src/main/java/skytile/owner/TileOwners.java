package skytile.owner;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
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
import skytile.heads.HeadPage;
import skytile.owner.AlertSource.BuildAlert;
import skytile.owner.AlertSource.BuildAlerts;
import skytile.owner.AlertSource.FindAlert;
import skytile.owner.AlertSource.ListAlerts;
import skytile.owner.AlertSource.ReadDetections;
import skytile.owner.PageSource.ReadHeadPages;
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
   * Each shard's alerts in some exposures, without their lengths. Success shows that the last is
   * published, so until that is known, even shards with none of them must answer.
   */
  public CompletableFuture<List<AlertKeys>> list(
      long first, long last, Recipe recipe, ListScope scope, boolean live) {
    return withMap(
            live,
            known -> {
              List<Integer> empty = scope.shardsWithout(known);
              return replicas.ask(
                  toAsk(known, empty, last),
                  patience(live),
                  shards ->
                      new ListAlerts(
                          shards, first, last, recipe.version(), scope, live, empty, true));
            })
        .thenApply(ByShard::join);
  }

  private List<Integer> toAsk(ClusterMap known, List<Integer> empty, long last) {
    List<Integer> asked = new ArrayList<>(known.allShards());
    asked.removeAll(last <= published.getAsLong() ? Set.copyOf(empty) : Set.of());
    return asked;
  }

  /** Whether every replica gives heads as pages, which have the previous detections. */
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
              List<AlertKeys> lists = answers.stream().flatMap(it -> it.alerts().stream()).toList();
              return Optional.of(lists).filter(it -> it.size() == answers.size());
            });
  }

  /** Twice an even share, so that all the replies together are bounded too. */
  private static int shareOf(int alerts, int shards, int allShards) {
    return (int) Math.min(alerts, Math.ceilDiv(2L * alerts * shards, allShards));
  }

  /**
   * The heads of all that {@link #list} would give, and with the same proof. Owners make those that
   * their logs lack, for whoever comes next.
   */
  public CompletableFuture<PagedHeads> pages(
      long first, long last, Recipe recipe, ListScope scope, boolean live) {
    if (!knowPrevious()) {
      return list(first, last, recipe, scope, live)
          .thenComposeAsync(lists -> pages(AlertKeys.merge(lists), recipe, live), finisher);
    }
    Function<List<Integer>, ReadHeadPages> request =
        shards ->
            new ReadHeadPages(
                shards, first, last, scope, Optional.empty(), recipe.edition(), live, true);
    return withMap(
        live, known -> read(toAsk(known, scope.shardsWithout(known), last), request, recipe, live));
  }

  /** The heads of some alerts, from their owners' head logs if those have them. */
  public CompletableFuture<PagedHeads> pages(AlertKeys keys, Recipe recipe, boolean live) {
    if (keys.size() == 0) {
      return CompletableFuture.completedFuture(PagedHeads.of(recipe, List.of()));
    }
    return withMap(
        live,
        known -> {
          HeadOrders orders = new HeadOrders(keys, known.charter());
          Function<List<Integer>, ReadHeadPages> request =
              shards ->
                  new ReadHeadPages(
                      shards,
                      keys.exposureId(0),
                      keys.lastExposure(),
                      ListScope.ALL,
                      Optional.of(orders.keysOf(shards)),
                      recipe.edition(),
                      live,
                      false);
          return knowPrevious()
              ? read(orders.shards(), request, recipe, live)
              : packLightAlerts(orders, recipe, live);
        });
  }

  private CompletableFuture<PagedHeads> read(
      List<Integer> shards,
      Function<List<Integer>, ReadHeadPages> request,
      Recipe recipe,
      boolean live) {
    return replicas
        .askInOrder(shards, patience(live), request)
        .thenApplyAsync(
            replies ->
                PagedHeads.of(
                    recipe,
                    ByShard.join(replies).stream()
                        .map(it -> HeadPage.of(recipe.schema(), it))
                        .toList()),
            live ? liveHeadsFinisher : finisher);
  }

  /** Release 4.1 has no pages. */
  private CompletableFuture<PagedHeads> packLightAlerts(
      HeadOrders orders, Recipe recipe, boolean live) {
    return replicas
        .askInOrder(
            orders.shards(),
            patience(live),
            some -> BuildAlerts.light(orders.of(some), recipe, live))
        .thenApplyAsync(
            replies -> PagedHeads.of(recipe, List.of(orders.pack(recipe, ByShard.join(replies)))),
            live ? liveHeadsFinisher : finisher);
  }

  /** The same, unpacked. */
  public CompletableFuture<Heads> heads(AlertKeys keys, Recipe recipe, boolean live) {
    return pages(keys, recipe, live).thenApply(PagedHeads::all);
  }

  /** The alerts of these heads, with their histories. */
  public CompletableFuture<BuiltAlerts> whole(Heads heads, boolean live, boolean isLate) {
    return withMap(
        live,
        known ->
            new HistoryFetch(replicas, known, heads, live, patience(live)).run(isLate, finisher));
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
