package skytile.serve.api;

import java.util.List;
import java.util.Map;
import java.util.function.IntSupplier;
import java.util.function.Supplier;
import java.util.stream.Stream;
import skytile.cluster.FeatureLevel;
import skytile.exposure.Ids;
import skytile.publish.lookup.Lookups;
import skytile.save.access.ClusterLedger;
import skytile.save.access.LedgerClient;
import skytile.save.chips.ChipRequests;
import skytile.save.ledger.Admission;
import skytile.serve.http.Call;
import skytile.serve.http.Response;
import skytile.serve.http.Route;

/** The routes of ingest, status, look-ups and the web page. */
public final class PublicApi {
  private PublicApi() {}

  public static List<Route> ingest(ClusterLedger ledger, IntSupplier leastMemoryMib) {
    UploadContext context = new UploadContext(leastMemoryMib, ledger::declarations);
    IngestRoute.Saver saver =
        (exposure, previous, jump, terms) ->
            ledger
                .save(exposure, previous, jump, terms)
                .thenApply(answer -> noting(answer, ledger, exposure.id(), previous));
    return List.of(
        new IngestRoute(
                saver,
                id -> ledger.exposures(id, 0, 1),
                context,
                () -> ChipRequests.areReadAsInRelease50(ledger.map()))
            .route(),
        new ChipRoute(ledger, context).route(),
        WatcherRoute.of(ledger),
        TimelineRoutes.cutReceipts(ledger),
        coming(ledger));
  }

  /** Holds an exposure's deadline off for a moment, for a sender that cannot send its chips yet. */
  private static Route coming(ClusterLedger ledger) {
    return Route.of(
            "POST",
            "/v1/exposures/{exposureId}/coming",
            call -> {
              long id = call.pathWhole("exposureId", 1, Ids.MAX_EXPOSURE);
              if (knowsChips(ledger)) {
                Call.await(ledger.askLeader(new ChipRequests.NoteComing(id)));
              }
              return Response.json(202, Map.of("outcome", "announced"));
            })
        .needing(Route.Access.INGEST);
  }

  private static boolean knowsChips(ClusterLedger ledger) {
    return ledger.map().filter(it -> it.has(FeatureLevel.TIMELINES)).isPresent();
  }

  /** The leader's status tells of an exposure that waits for its previous. */
  private static Admission noting(Admission answer, ClusterLedger ledger, long id, long previous) {
    if (answer instanceof Admission.TooEarly && knowsChips(ledger)) {
      var _ = ledger.askLeader(new ChipRequests.NoteEarly(id, previous));
    }
    return answer;
  }

  /** All but ingest, as a mirror serves them. The supplier gives problems that the ledger lacks. */
  public static List<Route> reading(
      LedgerClient ledger, Lookups lookups, Supplier<List<String>> problems) {
    ObjectAnswers objects = new ObjectAnswers(ledger, lookups);
    return Stream.of(
            new StatusRoutes(ledger, problems).routes(),
            List.of(
                ColumnRoutes.listing(ledger),
                CameraRoutes.showing(ledger),
                CameraRoutes.skips(ledger),
                UnitsRoutes.showing(ledger)),
            new LookupRoutes(lookups).routes(),
            new ObjectRoutes(objects).routes(),
            new TapRoutes(new TapAnswers(objects)).routes(),
            new ConeRoutes(ledger, lookups).routes(),
            List.of(new OutburstRoute(ledger, lookups).route()),
            List.of(new CoverageRoute(ledger, lookups).route()),
            PageRoutes.routes())
        .flatMap(List::stream)
        .toList();
  }
}
