package skytile.serve.api;

import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;
import org.apache.commons.lang3.StringUtils;
import skytile.cluster.FeatureLevel;
import skytile.exposure.Ids;
import skytile.save.access.ClusterLedger;
import skytile.save.chips.ChipRequests.Attend;
import skytile.save.chips.ChipRequests.ChipOffer;
import skytile.save.chips.ChipRequests.RollCalls;
import skytile.save.chips.ChipRequests.SkipWatcher;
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
    return Route.of("POST", "/v1/watchers", call -> attend(call, ledger))
        .taking(
            "offer", "exposureId", "folder", "answers", "withheld", "stopped", "origin", "hadChips")
        .needing(Route.Access.INGEST);
  }

  /** The operator's order that no deadline is to wait for a watcher that is away. */
  static Route skipping(ClusterLedger ledger) {
    return Route.of(
            "POST",
            "/v1/admin/skip-watcher",
            call -> {
              String folder = folderIn(call.query());
              requireTheirSay(ledger);
              Call.await(ledger.askLeader(new SkipWatcher(folder)));
              return Response.json(200, Map.of("folder", folder));
            })
        .taking("folder")
        .needing(Route.Access.ADMIN);
  }

  private static Response attend(Call call, ClusterLedger ledger) {
    Query query = call.query();
    Attend word =
        new Attend(
            offerIn(query).orElseThrow(() -> Query.missing("offer")),
            query.whole("exposureId", 1, Ids.MAX_EXPOSURE),
            folderIn(query),
            query.text("answers").map(list -> numbers("answers", list)).orElse(List.of()),
            query.whole("withheld", 0, Integer.MAX_VALUE).orElse(0L),
            query.flag("stopped").orElse(false),
            StringUtils.left(query.text("origin").orElse(""), MAX_FOLDER_CHARS),
            query.flag("hadChips").orElse(false));
    requireTheirSay(ledger);
    RollCalls answer = Call.await(ledger.askLeader(word));
    List<?> gathering =
        answer.gathering().stream()
            .map(
                it ->
                    Map.of(
                        "exposureId",
                        it.heading().id(),
                        "mjd",
                        it.heading().mjd(),
                        "band",
                        it.heading().band().letter(),
                        "chips",
                        it.chips()))
            .toList();
    return Response.json(200, Map.of("calls", answer.calls(), "gathering", gathering));
  }

  private static void requireTheirSay(ClusterLedger ledger) {
    if (ledger.map().filter(it -> !it.has(FeatureLevel.CORRECTIONS)).isPresent()) {
      throw new HttpError(404, "watchers have no say until every node runs release 5.1");
    }
  }

  private static String folderIn(Query query) {
    String folder = query.text("folder").orElseThrow(() -> Query.missing("folder"));
    BadInput.require(
        folder.length() <= MAX_FOLDER_CHARS,
        "folder has more than " + MAX_FOLDER_CHARS + " characters");
    return folder;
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
