package skytile.serve.feed;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import skytile.exposure.Ids;
import skytile.save.access.DatedOutlook;
import skytile.save.access.LedgerClient;
import skytile.save.ledger.Outlook;
import skytile.serve.api.UnheardColumns;
import skytile.serve.http.Call;
import skytile.serve.http.HttpError;
import skytile.serve.http.Query;
import skytile.serve.http.Response;
import skytile.serve.http.Route;
import skytile.world.Unavailable;

/** What sets a mirror's answers apart from a node's, since a mirror may be behind. */
public final class MirrorRoutes {
  private static final String AS_OF = "Skytile-As-Of";
  private static final String STALE = "Skytile-Stale";
  private static final int NOT_FOUND = 404;
  private static final int OTHER_HISTORY = 409;

  private MirrorRoutes() {}

  /** Makes each route name the exposure that it is as of, and deny only what the cluster would. */
  public static List<Route> asOfMirror(LedgerClient ledger, List<Route> routes) {
    return routes.stream()
        .map(
            route ->
                route.path().matches("/v1/.*|/tap/(sync|.*/result)")
                        && route.access() == Route.Access.PUBLIC
                        && !route.path().equals("/v1/status")
                    ? route.handledBy(call -> handle(ledger, route, call))
                    : route)
        .toList();
  }

  private static Response handle(LedgerClient ledger, Route route, Call call) {
    long asOf = Call.await(ledger.freshDecided());
    if (route.path().equals("/v1/alerts")) {
      vouchForEnd(ledger, call.query(), asOf);
    } else if (List.of("/v1/exposures", "/v1/coverage").contains(route.path())) {
      vouchForTime(ledger, call.query(), asOf);
    }
    Optional<Outlook> heard = heardBy(ledger);
    try {
      return answer(ledger, asOf, route, call);
    } catch (HttpError denial) {
      if ((denial.status() != NOT_FOUND && denial.status() != OTHER_HISTORY)
          || (!Call.await(ledger.catchUpPast(asOf)) && mark(heard).equals(mark(heardBy(ledger))))) {
        throw denial;
      }
      if (!route.method().equals("GET")) {
        throw new Unavailable("this mirror was behind; send the request again");
      }
      return answer(ledger, Call.await(ledger.freshDecided()), route, call);
    }
  }

  private static Optional<Outlook> heardBy(LedgerClient ledger) {
    return ledger.heardOutlook().map(DatedOutlook::outlook);
  }

  private static Optional<Long> mark(Optional<Outlook> heard) {
    return heard.map(Outlook::mark);
  }

  /** Judges the answer's age last, since it grows while the answer is made. */
  private static Response answer(LedgerClient ledger, long asOf, Route route, Call call) {
    Response made = UnheardColumns.vouching(ledger, () -> route.handler().handle(call));
    Response named = with(made, AS_OF, Long.toString(asOf));
    // Notices are waited for, so they are of the end of that wait, and lack no exposure.
    boolean isStale = route.path().equals("/v1/notices") ? ledger.isBehind() : ledger.isStale(asOf);
    return isStale ? with(named, STALE, "true") : named;
  }

  /** A range that the survey's present ends would be short unless the mirror has all of that. */
  private static void vouchForEnd(LedgerClient ledger, Query query, long asOf) {
    Optional<Long> until = query.whole("until", 0, Ids.MAX_EXPOSURE);
    if (until.orElse(Long.MAX_VALUE) <= asOf) {
      return;
    }
    if (query.text("untilMjd").isPresent() || !query.flag("follow").orElse(true)) {
      Call.await(ledger.catchUpPast(asOf));
    } else if (until.isPresent() && ledger.isBehind()) {
      throw new Unavailable("this mirror is behind, and has the exposures up to " + asOf);
    }
  }

  /**
   * Times may be saved out of order, so only the cluster can vouch for a list that a time ends. A
   * stale mirror, whose answer says so, still gives one if it has an exposure from after that time.
   */
  static void vouchForTime(LedgerClient ledger, Query query, long asOf) {
    query
        .decimal("untilMjd", 0, 100_000)
        .filter(
            until ->
                !ledger.isStale(asOf)
                    || Call.await(ledger.exposures(0, Math.nextUp(until), 1)).isEmpty())
        .ifPresent(_ -> Call.await(ledger.catchUpPast(asOf)));
  }

  /** A route that has named its exposure knows better. */
  private static Response with(Response response, String header, String value) {
    return switch (response) {
      case Response.Whole whole ->
          whole.withHeader(header, whole.headers().getOrDefault(header, value));
      case Response.Streamed(var type, var headers, var isLive, var length, var source) -> {
        Map<String, String> more = new HashMap<>(headers);
        more.putIfAbsent(header, value);
        yield new Response.Streamed(type, more, isLive, length, source);
      }
      case Response.Pieces _, Response.Later _ -> response;
    };
  }

  /** Tells a telescope that it has the wrong address. */
  public static List<Route> refusingUploads() {
    return List.of(
        refusing("/v1/exposures/{exposureId}"),
        refusing("/v1/exposures/{exposureId}/chips/{chips}"));
  }

  private static Route refusing(String path) {
    return Route.of(
            "PUT",
            path,
            _ -> {
              throw new HttpError(
                  405,
                  "a mirror takes no upload; send it to a node of the cluster",
                  Map.of("Allow", "GET"));
            })
        .withBody()
        .withQueryUnchecked();
  }
}
