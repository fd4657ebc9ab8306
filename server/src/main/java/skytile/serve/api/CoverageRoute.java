package skytile.serve.api;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import skytile.coverage.UpperLimit;
import skytile.coverage.VisitPage;
import skytile.coverage.VisitPage.VisitsWanted;
import skytile.publish.lookup.Lookups;
import skytile.save.access.LedgerClient;
import skytile.serve.http.Call;
import skytile.serve.http.Query;
import skytile.serve.http.Response;
import skytile.serve.http.Route;
import skytile.sky.Position;

/** When and how deep a place was looked at: {@code GET /v1/coverage}. */
final class CoverageRoute {
  private static final int DEFAULT_PAGE = 1000;
  private static final int MAX_PAGE = 10_000;

  /** A step reads the chips of this many exposures, and then lets other clients have the thread. */
  private static final int STEP_EXPOSURES = 256;

  /** A place in a gap between a deep field's chips gets short pages, and not one long wait. */
  private static final int MAX_STEPS = 64;

  record VisitView(long exposureId, double mjd, String band, float limitFlux) {
    static VisitView of(UpperLimit visit) {
      return new VisitView(
          visit.exposureId(), visit.mjd(), visit.band().letter(), visit.limitFlux());
    }
  }

  record Page(long asOf, List<VisitView> visits, Optional<String> next) {}

  private final LedgerClient ledger;
  private final Lookups lookups;
  private final HandlerLimiter limiter = new HandlerLimiter("searches of coverage", 4);

  CoverageRoute(LedgerClient ledger, Lookups lookups) {
    this.ledger = ledger;
    this.lookups = lookups;
  }

  Route route() {
    return Route.get("/v1/coverage", limiter.guard(this::answer))
        .taking("ra", "dec", "fromMjd", "untilMjd", "limit", "next");
  }

  private Response answer(Call call) {
    Query query = call.query();
    int limit = query.pageSize(DEFAULT_PAGE, MAX_PAGE);
    double ra = Position.wrapRa(query.requiredDecimal("ra", -360, 720));
    double dec = query.requiredDecimal("dec", -90, 90);
    double fromMjd = query.decimal("fromMjd", 0, 100_000).orElse(0.0);
    double untilMjd = query.decimal("untilMjd", 0, 100_000).orElse(Double.POSITIVE_INFINITY);
    String question = "visits " + List.of(ra, dec, fromMjd, untilMjd);
    Optional<NextPage> given = query.text("next").map(text -> NextPage.parse(text, question));
    long asOf =
        given.map(it -> it.asOf().idIn(ledger)).orElseGet(() -> Call.await(ledger.freshDecided()));
    long fromId = given.map(it -> it.rank()[0]).orElse(0L);
    VisitsWanted wanted = new VisitsWanted(ra, dec, fromId, asOf, fromMjd, untilMjd);
    List<UpperLimit> found = new ArrayList<>();
    Optional<Long> next = Optional.of(wanted.fromId());
    for (int step = 0; next.isPresent() && found.size() <= limit && step < MAX_STEPS; step++) {
      Call.requireWanted();
      int exposures = (int) Math.min(STEP_EXPOSURES, (limit + 1L) << step);
      VisitPage some = Call.await(lookups.visits(wanted.from(next.get()), exposures));
      found.addAll(some.visits());
      next = some.next();
    }
    return Response.json(
            200,
            new Page(
                wanted.asOf(),
                found.stream().limit(limit).map(VisitView::of).toList(),
                (found.size() > limit ? Optional.of(found.get(limit).exposureId()) : next)
                    .map(
                        id ->
                            new NextPage(FixedExposure.of(asOf, ledger), new long[] {id})
                                .text(question))))
        .withHeader(FixedExposure.HEADER, Long.toString(asOf));
  }
}
