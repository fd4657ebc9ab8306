package skytile.owner;

import java.util.Collection;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Stream;
import skytile.alert.Recipe;
import skytile.cluster.ByShard;
import skytile.cluster.Charter;
import skytile.cluster.ClusterMap;
import skytile.cluster.FeatureLevel;
import skytile.cluster.Peers;
import skytile.cluster.ReplicaCalls;
import skytile.cluster.Request;
import skytile.cluster.Requester;
import skytile.exposure.Edition;
import skytile.exposure.ExposureRecord;
import skytile.heads.HeadLog;
import skytile.heads.HeadPage;
import skytile.save.access.LedgerClient;
import skytile.store.replica.Shards;
import skytile.world.Futures;
import skytile.world.Network.Lane;
import skytile.world.Unavailable;
import skytile.world.World;

/**
 * An owner's side of heads: it gives them as packed pages. They come from its head log, and what
 * that lacks is walked. A request names all that it needs, so any replica gives the same heads.
 */
public final class PageSource {
  /**
   * Asks for the heads of some alerts, once the shards have applied the last exposure. The answers
   * are pages, which have each of those alerts once, and no other.
   *
   * @param keys the alerts, if they are not all of the scope in the range of exposures
   * @param wantsAll whether the asker goes through these exposures' other alerts too, so that their
   *     heads are worth making for the log
   */
  public record ReadHeadPages(
      List<Integer> shards,
      long first,
      long last,
      ListScope scope,
      Optional<AlertKeys> keys,
      Edition edition,
      boolean live,
      boolean wantsAll)
      implements Request<ByShard<HeadPage.Packed>> {
    @Override
    public Lane lane() {
      return Lane.ofStream(live);
    }
  }

  private final Shards shards;
  private final AlertSource source;
  private final HeadLog log;
  private final HeadFollower follower;
  private final Supplier<Charter> charter;

  public PageSource(
      World world,
      Peers peers,
      LedgerClient ledger,
      ReplicaCalls replicas,
      Shards shards,
      AlertSource source,
      HeadLog log,
      Function<ExposureRecord, CompletableFuture<Recipe>> recipes) {
    this.shards = shards;
    this.source = source;
    this.log = log;
    charter = () -> ledger.map().orElseThrow().charter();
    Supplier<Optional<ClusterMap>> map =
        () -> ledger.map().filter(it -> it.has(FeatureLevel.TIMELINES));
    follower =
        new HeadFollower(
            world,
            ledger.decided(),
            shards,
            () -> map.get().map(replicas::shardsAskedFirst).orElse(List.of()),
            () -> map.get().map(replicas::shardsAskedNow).orElse(List.of()),
            log,
            isLive -> new HeadMaker(log, shards, charter, source, recipes, isLive));
    peers.handleWhileWanted(ReadHeadPages.class, this::read);
  }

  public CompletableFuture<ByShard<HeadPage.Packed>> read(ReadHeadPages request, Requester asker) {
    return ByShard.of(
            request.shards(),
            shard -> shard,
            shard -> shards.read(shard, request.last(), asker, Runnable::run, _ -> shard))
        .thenComposeAsync(
            ready -> new Work(request, asker, ready).run(), source.poolForAll(request.live()));
  }

  /** The work on one request. Its steps come one after another. */
  private final class Work {
    private final ReadHeadPages request;
    private final Requester asker;
    private final Executor pool;
    private final Set<Integer> refused = new TreeSet<>();
    private String reason = "";

    Work(ReadHeadPages request, Requester asker, ByShard<?> ready) {
      this.request = request;
      this.asker = asker;
      pool = source.poolForAll(request.live());
      noteRefusals(ready);
    }

    CompletableFuture<ByShard<HeadPage.Packed>> run() {
      if (asker.hasLeft()) {
        return Futures.unavailable("its asker has left");
      }
      return follower
          .prepare(
              request.first(), request.last(), open(), request.wantsAll(), request.live(), asker)
          .thenCompose(_ -> answer(log.find(request.first(), request.last())));
    }

    private List<Integer> open() {
      return request.shards().stream().filter(it -> !refused.contains(it)).toList();
    }

    private void noteRefusals(ByShard<?> reply) {
      reason = refused.isEmpty() ? reply.reason() : reason;
      refused.addAll(reply.refused());
    }

    private CompletableFuture<ByShard<HeadPage.Packed>> answer(List<HeadLog.Entry> sets) {
      CompletableFuture<AlertKeys> listed =
          request.keys().map(CompletableFuture::completedFuture).orElseGet(() -> list(sets));
      return listed.isDone()
          ? listed.thenCompose(keys -> gather(sets, keys))
          : listed.thenComposeAsync(keys -> gather(sets, keys), pool);
    }

    private CompletableFuture<AlertKeys> list(List<HeadLog.Entry> sets) {
      long[] exposures = {request.first(), request.last() + 1};
      var scan = new LogScan(charter.get(), open(), exposures, request.scope(), LogScan.Test.ALL);
      return scan.run(sets, Runnable::run)
          .thenCompose(
              found -> {
                List<Integer> lacking =
                    open().stream().filter(it -> found.lacking(it).length > 0).toList();
                return lacking.isEmpty()
                    ? CompletableFuture.completedFuture(found.keys())
                    : listStored(lacking)
                        .thenApply(
                            rest -> AlertKeys.merge(List.of(without(found.keys(), lacking), rest)));
              });
    }

    private CompletableFuture<AlertKeys> listStored(List<Integer> some) {
      return orRefused(
              some,
              source.list(
                  some, request.first(), request.last(), request.scope(), request.live(), asker))
          .thenApply(AlertKeys::merge);
    }

    /** A shard that fails is asked of another replica, so none of its rows may be in the pages. */
    private CompletableFuture<ByShard<HeadPage.Packed>> gather(
        List<HeadLog.Entry> sets, AlertKeys all) {
      if (open().isEmpty()) {
        return Futures.unavailable(reason);
      }
      int refusals = refused.size();
      return HeadLookup.run(sets, without(all, refused), charter.get())
          .thenCompose(
              found ->
                  walk(found.lacking())
                      .thenCompose(
                          rest ->
                              refused.size() > refusals
                                  ? gather(sets, all)
                                  : CompletableFuture.completedFuture(reply(found.pages(), rest))));
    }

    private ByShard<HeadPage.Packed> reply(List<HeadPage.Packed> some, List<HeadPage.Packed> rest) {
      return new ByShard<>(
          Stream.concat(some.stream(), rest.stream()).toList(), List.copyOf(refused), reason);
    }

    private CompletableFuture<List<HeadPage.Packed>> walk(AlertKeys keys) {
      if (keys.size() == 0) {
        return CompletableFuture.completedFuture(List.of());
      }
      Recipe recipe = Recipe.of(request.edition());
      HeadOrders orders = new HeadOrders(keys, charter.get());
      Executor crew = source.newCrew(request.live(), AlertSource.WIDE_CREW);
      return orRefused(
              orders.shards(),
              source.workOutHeads(orders.all(), recipe, request.live(), asker, crew))
          .thenApplyAsync(
              built ->
                  built.size() < orders.shards().size()
                      ? List.of()
                      : List.of(orders.pack(recipe, built).packed()),
              pool);
    }

    /** The answers of those shards that give one, which may be none. */
    private <T> CompletableFuture<List<T>> orRefused(
        List<Integer> asked, CompletableFuture<ByShard<T>> reply) {
      return reply
          .exceptionallyCompose(
              why ->
                  Futures.cause(why) instanceof Unavailable passing
                      ? CompletableFuture.completedFuture(
                          new ByShard<>(List.of(), asked, String.valueOf(passing.getMessage())))
                      : CompletableFuture.failedFuture(why))
          .thenApply(
              some -> {
                noteRefusals(some);
                return some.answers();
              });
    }

    private AlertKeys without(AlertKeys keys, Collection<Integer> some) {
      return some.isEmpty() ? keys : keys.inShards(charter.get(), it -> !some.contains(it));
    }
  }
}
