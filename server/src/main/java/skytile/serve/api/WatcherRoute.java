package skytile.serve.api;

import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import skytile.cluster.FeatureLevel;
import skytile.cluster.Timeouts;
import skytile.exposure.Ids;
import skytile.save.access.ClusterLedger;
import skytile.save.chips.ChipRequests.Attend;
import skytile.save.chips.ChipRequests.ChipOffer;
import skytile.save.chips.ChipRequests.NoteConnected;
import skytile.save.chips.ChipRequests.RollCalls;
import skytile.save.chips.ChipService;
import skytile.serve.http.Call;
import skytile.serve.http.Caller;
import skytile.serve.http.HttpError;
import skytile.serve.http.Query;
import skytile.serve.http.Response;
import skytile.serve.http.Route;
import skytile.world.BadInput;

/** {@code POST /v1/watchers}, by which a watcher has its say in the deadlines. */
final class WatcherRoute {
  private static final int MAX_FOLDER_CHARS = 4096;

  private static final Executor LATER =
      CompletableFuture.delayedExecutor(
          Timeouts.LATE.toMillis(), TimeUnit.MILLISECONDS, Runnable::run);

  /** Over which connection a watcher last spoke here, and when. */
  private record LastWord(Caller caller, long nanos) {
    boolean isOlderThan(Duration time) {
      return System.nanoTime() - nanos > time.toNanos();
    }

    boolean stillCounts() {
      return caller.isConnected() && !isOlderThan(ChipService.WATCHER_PAUSED);
    }
  }

  private final ClusterLedger ledger;
  private final Map<Long, LastWord> lastWords = new ConcurrentHashMap<>();

  private WatcherRoute(ClusterLedger ledger) {
    this.ledger = ledger;
  }

  static Route of(ClusterLedger ledger) {
    return Route.of("POST", "/v1/watchers", new WatcherRoute(ledger)::attend)
        .taking("offer", "exposureId", "folder", "answers", "withheld")
        .needing(Route.Access.INGEST);
  }

  private Response attend(Call call) {
    Query query = call.query();
    String folder = query.text("folder").orElseThrow(() -> Query.missing("folder"));
    BadInput.require(
        folder.length() <= MAX_FOLDER_CHARS,
        "folder has more than " + MAX_FOLDER_CHARS + " characters");
    Attend word =
        new Attend(
            offerIn(query).orElseThrow(() -> Query.missing("offer")),
            query.whole("exposureId", 1, Ids.MAX_EXPOSURE),
            folder,
            query.text("answers").map(list -> numbers("answers", list)).orElse(List.of()),
            query.whole("withheld", 0, Integer.MAX_VALUE).orElse(0L));
    if (ledger.map().filter(it -> !it.has(FeatureLevel.CORRECTIONS)).isPresent()) {
      throw new HttpError(404, "watchers have no say until every node runs release 5.1");
    }
    long watcher = word.latest().watcher();
    call.caller().allowIdle(ChipService.WATCHER_PAUSED);
    if (lastWords.put(watcher, new LastWord(call.caller(), System.nanoTime())) == null) {
      vouchWhileConnected(watcher);
    }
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

  /** A watcher that is frozen keeps its connection, and one that has ended does not. */
  private void vouchWhileConnected(long watcher) {
    LATER.execute(
        () -> {
          LastWord last =
              lastWords.computeIfPresent(watcher, (_, it) -> it.stillCounts() ? it : null);
          if (last != null) {
            if (last.isOlderThan(Timeouts.LATE)) {
              var _ = ledger.askLeader(new NoteConnected(watcher));
            }
            vouchWhileConnected(watcher);
          }
        });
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
