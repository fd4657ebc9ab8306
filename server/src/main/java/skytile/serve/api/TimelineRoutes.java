package skytile.serve.api;

import java.time.Instant;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import skytile.cluster.FeatureLevel;
import skytile.exposure.Ids;
import skytile.exposure.UploadReceipt;
import skytile.save.access.ClusterLedger;
import skytile.save.access.LedgerClient;
import skytile.save.ledger.SurveyTimeline;
import skytile.save.ledger.TimelineService.GetCutReceipt;
import skytile.save.ledger.Timelines;
import skytile.serve.http.Call;
import skytile.serve.http.Response;
import skytile.serve.http.Route;

/** How answers name a survey's timelines, and the operator's order to reopen it after a fork. */
public final class TimelineRoutes {
  static final String HEADER = "Skytile-Timeline";

  /** The part of the status. */
  record View(String timeline, boolean awaitsReopen, List<Entry> timelines) {
    static View of(Timelines known) {
      return new View(
          SurveyTimeline.text(known.current().id()),
          known.awaitsReopen(),
          known.all().stream().map(Entry::of).toList());
    }
  }

  record Entry(String id, String cause, long forkedAfter, Optional<String> time) {
    static Entry of(SurveyTimeline timeline) {
      boolean hasTime = timeline.id() != 0 && timeline.cause() != SurveyTimeline.Cause.UNHEARD;
      return new Entry(
          SurveyTimeline.text(timeline.id()),
          timeline.cause().name().toLowerCase(Locale.ROOT).replace('_', '-'),
          timeline.forkedAfter(),
          Optional.of(Instant.ofEpochMilli(timeline.forkedMillis()).toString())
              .filter(_ -> hasTime));
    }
  }

  private TimelineRoutes() {}

  /** For every answer. A server that has not heard of its survey since it started has none. */
  public static Map<String, String> headers(LedgerClient ledger) {
    return ledger
        .lastTimeline()
        .map(id -> Map.of(HEADER, SurveyTimeline.text(id)))
        .orElse(Map.of());
  }

  /** For a sender that has only the nodes' own files of rows, which hold no receipt. */
  static Route cutReceipts(ClusterLedger ledger) {
    return Route.get(
            "/v1/exposures/{exposureId}/cut",
            call -> {
              var ask = new GetCutReceipt(call.pathWhole("exposureId", 1, Ids.MAX_EXPOSURE));
              Optional<UploadReceipt> receipt =
                  Call.await(ledger.allHave(FeatureLevel.CORRECTIONS))
                      ? Call.await(ledger.askLeader(ask))
                      : Optional.empty();
              return Response.json(200, Map.of("receipt", receipt.map(UploadReceipt::toString)));
            })
        .needing(Route.Access.INGEST);
  }

  public static Route reopening(ClusterLedger ledger) {
    return Route.of(
            "POST",
            "/v1/admin/reopen",
            _ -> {
              Timelines before = Call.await(ledger.reopen());
              String timeline = SurveyTimeline.text(before.current().id());
              return Response.json(
                  200, Map.of("timeline", timeline, "wasClosed", before.awaitsReopen()));
            })
        .needing(Route.Access.ADMIN);
  }
}
