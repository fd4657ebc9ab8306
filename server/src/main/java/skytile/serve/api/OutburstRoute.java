package skytile.serve.api;

import java.time.InstantSource;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.function.BooleanSupplier;
import java.util.function.LongPredicate;
import skytile.exposure.ExposureRecord;
import skytile.publish.lookup.Lookups;
import skytile.publish.lookup.OutburstRanking.Candidate;
import skytile.publish.lookup.OutburstReplay;
import skytile.publish.lookup.OutburstSearch;
import skytile.publish.range.Selection;
import skytile.save.access.LedgerClient;
import skytile.serve.http.Call;
import skytile.serve.http.Response;
import skytile.serve.http.Route;
import skytile.sky.Healpix;
import skytile.sky.Position;

/** The best candidates for slow outbursts in the last nights: {@code GET /v1/outbursts}. */
final class OutburstRoute implements OutburstSearch.Survey {
  private static final long USUAL_NIGHTS = 7;

  record CandidateView(
      String objectId, double ra, double dec, float outburst, String alertId, double mjd) {
    static CandidateView of(Candidate found) {
      Position anchor = Healpix.centre(found.objectId());
      return new CandidateView(
          Long.toString(found.objectId()),
          anchor.raDeg(),
          anchor.decDeg(),
          found.outburst(),
          Long.toString(found.alertId()),
          found.mjd());
    }
  }

  record RankingView(
      long asOf, int lastNight, int searchedNights, List<CandidateView> candidates) {}

  private final LedgerClient ledger;
  private final Lookups lookups;
  private final OutburstSearch search =
      new OutburstSearch(this, System::nanoTime, InstantSource.system());
  private final HandlerLimiter limiter = new HandlerLimiter("rankings of outbursts", 8);
  private final Executor thread =
      Executors.newSingleThreadExecutor(Thread.ofVirtual().name("outbursts").factory());

  OutburstRoute(LedgerClient ledger, Lookups lookups) {
    this.ledger = ledger;
    this.lookups = lookups;
  }

  Route route() {
    return Route.get("/v1/outbursts", limiter.guard(this::answer)).taking("nights");
  }

  private Response answer(Call call) {
    int nights =
        call.query().whole("nights", 1, OutburstSearch.MAX_NIGHTS).orElse(USUAL_NIGHTS).intValue();
    List<ExposureRecord> last = Call.await(ledger.latestPublished(1));
    OutburstSearch.Found found =
        last.isEmpty()
            ? new OutburstSearch.Found(0, 0, nights, List.of())
            : search.search(last.getFirst(), nights);
    List<CandidateView> candidates = found.candidates().stream().map(CandidateView::of).toList();
    return Response.json(
        200, new RankingView(found.asOf(), found.lastNight(), found.searchedNights(), candidates));
  }

  @Override
  public List<ExposureRecord> exposures(long fromId, double fromMjd, double untilMjd, int limit) {
    return Call.await(ledger.exposures(fromId, fromMjd, untilMjd, limit));
  }

  @Override
  public LongPredicate withdrawn(long asOf) {
    return Call.await(lookups.withdrawals(asOf)).asOf(asOf);
  }

  @Override
  public OutburstSearch.Ranked rank(
      Selection.Bounds bounds, LongPredicate isWithdrawn, BooleanSupplier isLate) {
    var replay = OutburstReplay.run(lookups.streams(), bounds, isWithdrawn, isLate, thread);
    try {
      return Call.await(replay);
    } finally {
      replay.cancel(false);
    }
  }
}
