package skytile.serve.api;

import java.io.OutputStream;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.LongPredicate;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.apache.commons.io.function.IOConsumer;
import skytile.alert.AlertJson;
import skytile.alert.LightAlert;
import skytile.alert.LongHistory;
import skytile.coverage.UpperLimit;
import skytile.publish.chunk.LongAlert;
import skytile.publish.chunk.LongHistories;
import skytile.publish.lookup.Lookups;
import skytile.publish.send.AvroContainer;
import skytile.publish.send.JsonLines;
import skytile.publish.send.StreamFormat;
import skytile.serve.http.Call;
import skytile.serve.http.HttpError;
import skytile.serve.http.Json;
import skytile.serve.http.Response;
import skytile.serve.http.Route;

/** An alert and light curves, by id. */
final class LookupRoutes {

  private static final int LARGE_BYTES = 128 << 10;

  private static final String AVRO = AvroContainer.MEDIA_TYPE;
  private static final String CSV = "text/csv";
  private static final String VOTABLE = "application/x-votable+xml";
  private static final Map<String, String> FORMATS =
      Map.of("json", Response.JSON, "avro", AVRO, "csv", CSV, "votable", VOTABLE);

  private final Lookups lookups;
  private final HandlerLimiter limiter = new HandlerLimiter("look-ups", 32);
  private final HandlerLimiter largeTurns =
      new HandlerLimiter("look-ups of very long histories", 1);
  private final LongAnswers longAnswers = new LongAnswers("answers of long light curves");

  LookupRoutes(Lookups lookups) {
    this.lookups = lookups;
  }

  List<Route> routes() {
    return List.of(
        new LightCurvesRoute(lookups).route(),
        Route.get("/v1/alerts/{alertId}", limiter.guard(this::alert)).taking("format"),
        Route.get("/v1/objects/{objectId}", limiter.guard(this::lightCurve))
            .taking("format", "limits"));
  }

  private Response alert(Call call) {
    long id = call.pathWhole("alertId", 0, Long.MAX_VALUE);
    String type = mediaType(call, "json", "avro");
    Lookups.Alert alert =
        Call.await(lookups.alert(id))
            .orElseThrow(() -> new HttpError(404, "no alert " + id + " has been published"));
    if (alert.unread().isPresent()) {
      return longAlert(call, type, alert.unread().get());
    }
    Supplier<byte[]> body =
        () ->
            type.equals(AVRO)
                ? AvroContainer.single(alert.schema(), alert.bytes())
                : Json.write(json -> AlertJson.writeAlert(json, alert.schema(), alert.bytes()));
    // Text takes over ten times the weight of the records, while it is being made.
    long entries =
        new LightAlert(alert.schema(), alert.bytes(), 0, alert.bytes().length).historyLength();
    return Response.of(
        type,
        entries * alert.schema().history().weight() > LARGE_BYTES
            ? largeTurns.pass(body)
            : body.get());
  }

  private Response longAlert(Call call, String type, LongAlert alert) {
    StreamFormat format =
        type.equals(AVRO) ? AvroContainer.PLAIN : new JsonLines(alert.schema(), false, false);
    LongHistories.Parts parts =
        lookups.longHistories().parts(alert, () -> format.sections(alert, Optional.empty()));
    return longAnswers.streamed(
        call,
        type,
        Map.of(),
        out -> {
          out.write(format.header(alert.schema()));
          for (var part = Call.await(parts.next());
              part.isPresent();
              part = Call.await(parts.next())) {
            out.write(part.get());
          }
        });
  }

  private Response lightCurve(Call call) {
    long id = call.pathWhole("objectId", 0, Long.MAX_VALUE);
    String type = mediaType(call, "json", "csv", "votable");
    boolean hasLimits = call.query().flag("limits").orElse(type.equals(Response.JSON));
    Lookups.LightCurve curve =
        Call.await(lookups.lightCurve(id))
            .orElseThrow(() -> new HttpError(404, "there is no object " + id));
    var withdrawals = lookups.withdrawals(curve.asOf());
    Optional<List<UpperLimit>> limits =
        hasLimits ? Optional.of(Call.await(lookups.limits(curve))) : Optional.empty();
    LongPredicate isWithdrawn = Call.await(withdrawals).asOf(curve.asOf());
    IOConsumer<OutputStream> content =
        out -> {
          Stream<byte[]> pages =
              LongAnswer.pages(
                  lookups.longHistories(), curve.layout(), id, curve.asOf(), curve.first());
          switch (type) {
            case CSV -> LightCurveFormats.csv(curve, pages, isWithdrawn, limits, out);
            case VOTABLE -> LightCurveFormats.voTable(curve, pages, isWithdrawn, limits, out);
            default -> LightCurveFormats.json(curve, pages, isWithdrawn, limits, out);
          }
        };
    if (curve.first().isFull()
        || limits.map(List::size).orElse(0) > LongHistory.pageDetections(curve.layout())) {
      return longAnswers.streamed(call, type, Map.of(), content);
    }
    return Response.of(type, LongAnswer.whole(content));
  }

  /** The parameter is for links, and for tools that cannot set a header. */
  private static String mediaType(Call call, String... formats) {
    String[] offered = List.of(formats).stream().map(FORMATS::get).toArray(String[]::new);
    return call.query().oneOf("format", formats).map(FORMATS::get).orElse(call.preferred(offered));
  }
}
