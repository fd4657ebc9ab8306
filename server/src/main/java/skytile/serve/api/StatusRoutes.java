package skytile.serve.api;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonUnwrapped;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalDouble;
import java.util.OptionalInt;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import skytile.exposure.ExposureRecord;
import skytile.exposure.Footprint;
import skytile.save.access.ClusterStatus;
import skytile.save.access.Lapse;
import skytile.save.access.LedgerClient;
import skytile.save.ledger.LoggedWithdrawal;
import skytile.save.ledger.Timelines;
import skytile.save.ledger.Watermarks;
import skytile.serve.http.Call;
import skytile.serve.http.HttpError;
import skytile.serve.http.Query;
import skytile.serve.http.Response;
import skytile.serve.http.Route;
import skytile.world.Unavailable;

/** The cluster's health, and its register of exposures. */
final class StatusRoutes {
  private static final int DEFAULT_PAGE = 1000;
  private static final int MAX_PAGE = 5000;

  /** A night's worth. */
  private static final int RECENT_WAITS = 1500;

  record NodeView(
      int id,
      boolean reachable,
      String address,
      String zone,
      boolean voter,
      int shards,
      boolean connected,
      String waitingFor,
      Optional<String> version,
      double lateSeconds) {
    static NodeView of(ClusterStatus.Node node) {
      return new NodeView(
          node.member().id(),
          node.reachable(),
          node.member().host() + ":" + node.member().port(),
          node.member().zone(),
          node.voter(),
          node.shards(),
          node.connected(),
          node.waitingFor(),
          node.version(),
          node.lateSeconds());
    }
  }

  record StatusView(
      @JsonInclude(JsonInclude.Include.NON_ABSENT) Optional<String> error,
      @JsonUnwrapped Watermarks watermarks,
      @JsonUnwrapped Optional<TimelineRoutes.View> timelines,
      double oldestWaitSeconds,
      List<String> problems,
      List<ClusterStatus.WaitingExposure> waiting,
      Optional<Integer> leader,
      List<NodeView> nodes,
      ClusterStatus.Tiles tiles,
      @JsonInclude(JsonInclude.Include.NON_EMPTY) List<Lapse> lapses) {
    static StatusView of(
        ClusterStatus status,
        List<String> otherProblems,
        Optional<Timelines> timelines,
        List<Lapse> lapses,
        Optional<String> error) {
      return new StatusView(
          error,
          status.watermarks(),
          timelines.map(TimelineRoutes.View::of),
          status.flow().oldestWaitSeconds(),
          Stream.concat(status.problems().stream(), otherProblems.stream()).toList(),
          status.waiting(),
          Optional.of(status.leader()).filter(leader -> leader >= 0),
          status.nodes().stream().map(NodeView::of).toList(),
          status.tiles(),
          lapses);
    }
  }

  record ExposureView(
      long exposureId,
      double mjd,
      String band,
      int alerts,
      OptionalInt newObjects,
      int recipe,
      Footprint footprint,
      boolean hasCoverage,
      List<Integer> missingChips,
      Optional<WithdrawnView> withdrawn,
      OptionalDouble waitSeconds) {
    static ExposureView of(ExposureRecord record, List<LoggedWithdrawal> withdrawals) {
      return new ExposureView(
          record.id(),
          record.mjd(),
          record.band().letter(),
          record.detections(),
          record.newObjects(),
          record.recipe(),
          record.footprint(),
          record.covered().isPresent(),
          record.missingChips(),
          WithdrawnView.of(record, withdrawals),
          record.waitSeconds());
    }
  }

  record ExposurePage(List<ExposureView> exposures, Optional<Object> next) {}

  record OrdersView(long exposureId, long orders) {}

  record WaitView(long exposureId, double seconds) {}

  private final LedgerClient ledger;
  private final Supplier<List<String>> otherProblems;

  private final HandlerLimiter statusTurns = new HandlerLimiter("status requests", 32);
  private final HandlerLimiter registerTurns = new HandlerLimiter("requests for exposures", 8);

  StatusRoutes(LedgerClient ledger, Supplier<List<String>> otherProblems) {
    this.otherProblems = otherProblems;
    this.ledger = ledger;
  }

  List<Route> routes() {
    return List.of(
        Route.get("/v1/status", _ -> status()).asVital(),
        Route.get("/v1/exposures", registerTurns.guard(this::exposures))
            .taking("from", "fromMjd", "untilMjd", "limit", "next")
            .asVital(),
        Route.get("/v1/exposures/{exposureId}", registerTurns.guard(this::exposure)).asVital(),
        Route.get("/v1/withdrawals", registerTurns.guard(this::withdrawals)).taking("after"),
        Route.get("/v1/waits", registerTurns.guard(_ -> waits())));
  }

  private Response status() {

    try {
      var fresh =
          statusTurns.pass(
              () -> Call.await(ledger.status().thenCombine(ledger.timelines(), Map::entry)));
      return Response.json(
          200,
          StatusView.of(
              fresh.getKey(),
              otherProblems.get(),
              Optional.of(fresh.getValue()),
              ledger.lapses(),
              Optional.empty()));
    } catch (Unavailable why) {
      return Response.json(
              503,
              StatusView.of(
                  ledger.lastStatus(),
                  List.of(),
                  Optional.empty(),
                  ledger.lapses(),
                  Optional.ofNullable(why.getMessage())))
          .withHeader("Retry-After", "1");
    }
  }

  private Response exposures(Call call) {
    Query query = call.query();
    double fromMjd = query.decimal("fromMjd", 0, 100_000).orElse(0.0);
    double untilMjd = query.decimal("untilMjd", 0, 100_000).orElse(Double.POSITIVE_INFINITY);
    int limit = query.pageSize(DEFAULT_PAGE, MAX_PAGE);
    ExposurePages pages = new ExposurePages(ledger, fromMjd, untilMjd);
    ExposurePages.Ids ids = pages.asked(query);
    long from = Math.max(query.whole("from", 0, Long.MAX_VALUE).orElse(0L), ids.first());
    List<ExposureRecord> records =
        withWaits(() -> ledger.exposures(from, fromMjd, untilMjd, limit + 1)).stream()
            .filter(it -> it.id() <= ids.last())
            .toList();
    return Response.json(
        200,
        new ExposurePage(
            views(records.stream().limit(limit).toList()),
            records.stream()
                .skip(limit)
                .findFirst()
                .map(it -> pages.next(new ExposurePages.Ids(it.id(), ids.last())))));
  }

  private Response exposure(Call call) {
    long id = call.pathWhole("exposureId", 0, Long.MAX_VALUE);
    ExposureRecord record =
        withWaits(() -> ledger.exposures(id, 0, 1)).stream()
            .filter(next -> next.id() == id)
            .findAny()
            .orElseThrow(() -> new HttpError(404, "no exposure " + id + " has been saved"));
    return Response.json(200, views(List.of(record)).getFirst());
  }

  private List<ExposureView> views(List<ExposureRecord> records) {
    if (records.isEmpty()) {
      return List.of();
    }
    Map<Long, List<LoggedWithdrawal>> withdrawals =
        Call.await(ledger.withdrawals(records.getFirst().id(), records.getLast().id())).stream()
            .collect(Collectors.groupingBy(it -> it.order().exposureId()));
    return records.stream()
        .map(it -> ExposureView.of(it, withdrawals.getOrDefault(it.id(), List.of())))
        .toList();
  }

  /**
   * A subscriber can have an exposure's alerts a moment before the log has its wait. A request for
   * the status waits for that moment to pass, so the register is read again after one.
   */
  private List<ExposureRecord> withWaits(Supplier<CompletableFuture<List<ExposureRecord>>> read) {
    long published = ledger.lastWatermarks().lastPublished();
    List<ExposureRecord> records = Call.await(read.get());
    return records.stream().anyMatch(each -> each.id() > published && each.waitSeconds().isEmpty())
        ? Call.await(ledger.status().thenCompose(_ -> read.get()))
        : records;
  }

  /** The exposures with orders that answers as of some exposure do not show yet. */
  private Response withdrawals(Call call) {
    long published = ledger.lastWatermarks().lastPublished();
    long after = call.query().whole("after", 0, Long.MAX_VALUE).orElse(published);
    List<OrdersView> exposures =
        Call.await(ledger.withdrawals(0, Long.MAX_VALUE)).stream()
            .filter(it -> it.since().orElse(Long.MAX_VALUE) > after)
            .collect(
                Collectors.groupingBy(
                    it -> it.order().exposureId(), TreeMap::new, Collectors.counting()))
            .entrySet()
            .stream()
            .map(it -> new OrdersView(it.getKey(), it.getValue()))
            .toList();
    return Response.json(200, Map.of("after", after, "exposures", exposures));
  }

  private Response waits() {
    List<WaitView> waits =
        Call.await(ledger.latestPublished(RECENT_WAITS)).stream()
            .filter(exposure -> exposure.waitSeconds().isPresent())
            .map(exposure -> new WaitView(exposure.id(), exposure.waitSeconds().orElseThrow()))
            .toList();
    return Response.json(200, Map.of("waits", waits));
  }
}
