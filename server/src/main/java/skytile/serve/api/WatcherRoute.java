package skytile.serve.api;

import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;
import skytile.cluster.FeatureLevel;
import skytile.exposure.Ids;
import skytile.save.access.ClusterLedger;
import skytile.save.chips.ChipRequests.Attend;
import skytile.save.chips.ChipRequests.ChipOffer;
import skytile.serve.http.Call;
import skytile.serve.http.HttpError;
import skytile.serve.http.Query;
import skytile.serve.http.Response;
import skytile.serve.http.Route;
import skytile.world.BadInput;

/** {@code POST /v1/watchers}, by which a watcher has its say in the deadlines. */
final class WatcherRoute {
  private static final int MAX_FOLDER_CHARS = 4096;

  private WatcherRoute() {}

  static Route of(ClusterLedger ledger) {
    return Route.of("POST", "/v1/watchers", call -> attend(call.query(), ledger))
        .taking("offer", "exposureId", "folder", "answers")
        .needing(Route.Access.INGEST);
  }

  private static Response attend(Query query, ClusterLedger ledger) {
    String folder = query.text("folder").orElseThrow(() -> Query.missing("folder"));
    BadInput.require(
        folder.length() <= MAX_FOLDER_CHARS,
        "folder has more than " + MAX_FOLDER_CHARS + " characters");
    Attend word =
        new Attend(
            offerIn(query).orElseThrow(() -> Query.missing("offer")),
            query.whole("exposureId", 1, Ids.MAX_EXPOSURE),
            folder,
            query.text("answers").map(list -> numbers("answers", list)).orElse(List.of()));
    if (ledger.map().filter(it -> !it.has(FeatureLevel.CORRECTIONS)).isPresent()) {
      throw new HttpError(404, "watchers have no say until every node runs release 5.1");
    }
    return Response.json(200, Map.of("calls", Call.await(ledger.askLeader(word)).calls()));
  }

  static Optional<ChipOffer> offerIn(Query query) {
    return query
        .text("offer")
        .map(
            text -> {
              List<Long> pair = numbers("offer", text);
              BadInput.require(pair.size() == 2, "offer must be WATCHER,NUMBER, not " + text);
              return new ChipOffer(pair.getFirst(), pair.getLast());
            });
  }

  private static List<Long> numbers(String name, String list) {
    BadInput.require(
        list.matches("[0-9]{1,18}(,[0-9]{1,18}){0,63}"),
        name + " must be whole numbers with commas between them, not " + list);
    return Stream.of(list.split(",")).map(Long::valueOf).toList();
  }
}
