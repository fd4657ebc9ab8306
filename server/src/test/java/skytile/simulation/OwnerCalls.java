package skytile.simulation;

import java.util.Collections;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import skytile.alert.AlertSchema;
import skytile.alert.Recipe;
import skytile.cluster.Peers;
import skytile.exposure.Ids;
import skytile.heads.HeadPage;
import skytile.owner.AlertKeys;
import skytile.owner.AlertSource;
import skytile.owner.AlertSource.BuildAlerts;
import skytile.owner.AlertSource.ListAlerts;
import skytile.owner.PageSource.ReadHeadPages;

/** Lets a test see and delay what streams ask of a node's replicas. */
final class OwnerCalls {
  enum Kind {
    LISTING,
    /** Heads of a live span that was not listed, and so its listing too. */
    LISTING_WITH_HEADS,
    HEADS,
    HISTORIES
  }

  /**
   * One call.
   *
   * @param first its first exposure
   * @param alertIds those that it is answered with
   */
  record Call(Kind kind, long first, boolean isLive, List<Long> alertIds) {
    boolean lists() {
      return kind == Kind.LISTING || kind == Kind.LISTING_WITH_HEADS;
    }

    boolean givesHeads() {
      return kind == Kind.HEADS || kind == Kind.LISTING_WITH_HEADS;
    }
  }

  private OwnerCalls() {}

  /** Each answer waits for the future that the gate gives. */
  static void intercept(Site.Machine machine, Function<Call, CompletableFuture<?>> gate) {
    Peers peers = machine.services.peers();
    Peers owner = new Peers(peers.self(), List.of(), machine.life, new Unplugged());
    new AlertSource(machine.life.world(), owner, machine.services.shards());
    NavigableMap<Long, Long> listed = new TreeMap<>();
    peers.handle(
        ListAlerts.class,
        request ->
            owner
                .call(owner.self(), request)
                .thenCompose(
                    reply -> {
                      listed.merge(request.first(), request.last(), Math::max);
                      var ids = ids(reply.answers().stream().map(AlertKeys::alertIds));
                      var call = new Call(Kind.LISTING, request.first(), request.live(), ids);
                      return gate.apply(call).thenApply(_ -> reply);
                    }));
    peers.handleWhileWanted(
        ReadHeadPages.class,
        (request, asker) ->
            machine
                .services
                .pages()
                .read(request, asker)
                .thenCompose(
                    reply -> {
                      boolean isListed =
                          request.keys().isPresent()
                              || listed.headMap(request.first(), true).values().stream()
                                  .anyMatch(last -> last >= request.last());
                      AlertSchema schema = Recipe.of(request.edition()).schema();
                      var ids =
                          ids(
                              reply.answers().stream()
                                  .map(it -> HeadPage.of(schema, it).alertIds()));
                      Kind kind = isListed ? Kind.HEADS : Kind.LISTING_WITH_HEADS;
                      return gate.apply(new Call(kind, request.first(), request.live(), ids))
                          .thenApply(_ -> reply);
                    }));
    peers.handle(
        BuildAlerts.class,
        request -> {
          var ids = ids(request.orders().stream().map(it -> it.rows().alertIds()));
          long first = Ids.exposureOf(Collections.min(ids));
          return gate.apply(new Call(Kind.HISTORIES, first, request.live(), ids))
              .thenCompose(_ -> owner.call(owner.self(), request));
        });
  }

  private static List<Long> ids(Stream<long[]> lists) {
    return lists.flatMapToLong(LongStream::of).boxed().toList();
  }
}
