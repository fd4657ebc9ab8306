package skytile.serve.api;

import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.FunctionCounter;
import io.micrometer.core.instrument.Metrics;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.avro.Schema;
import org.apache.commons.lang3.ArrayUtils;
import skytile.alert.AlertSchema;
import skytile.catalog.CatalogLabel;
import skytile.catalog.CatalogShelf;
import skytile.cluster.FeatureLevel;
import skytile.exposure.Ids;
import skytile.filter.Filter;
import skytile.filter.Matching;
import skytile.limit.MemoryShare;
import skytile.owner.StreamPart;
import skytile.publish.range.ResumeDigest;
import skytile.publish.range.Selection;
import skytile.publish.range.StreamRange;
import skytile.publish.send.ArrowStream;
import skytile.publish.send.AvroContainer;
import skytile.publish.send.Framing;
import skytile.publish.send.JsonLines;
import skytile.publish.send.StreamFormat;
import skytile.publish.send.StreamSender;
import skytile.publish.stream.OpenStream;
import skytile.publish.stream.Streams;
import skytile.save.access.LedgerClient;
import skytile.save.ledger.SurveyTimeline;
import skytile.serve.http.BodyReader;
import skytile.serve.http.Call;
import skytile.serve.http.HttpError;
import skytile.serve.http.Part;
import skytile.serve.http.Query;
import skytile.serve.http.Response;
import skytile.serve.http.Route;
import skytile.world.BadInput;
import skytile.world.Futures;
import skytile.world.Unavailable;

/** The alert stream: {@code GET} and {@code POST /v1/alerts}. */
public final class StreamRoutes {
  private static final String[] PARAMETERS =
      "from fromMjd after digest timeline until untilMjd follow part where history codec progress checkpoints stripe matches"
          .split(" ", -1);
  private static final Pattern PAIR = Pattern.compile("([0-9]{1,9})/([0-9]{1,9})");
  private static final int MAX_BODY_BYTES = MemoryShare.FILTER_BODIES.statedBytes();
  private static final double MAX_MJD = 1e6;
  private static final int MAX_DESCRIBED = 1024;

  private final LedgerClient ledger;
  private final CatalogShelf shelf;
  private final Streams streams;
  private final StreamSender sender;
  private final Subscribers subscribers;
  private final Counter refusals =
      Counter.builder("skytile.streams.refused")
          .description("Requests for a stream that were answered with 503")
          .register(Metrics.globalRegistry);
  private final FilterFactory filters;

  /** Opening begins with a search for the patch of sky that the filter reaches. */
  private final HandlerLimiter patchSearches =
      new HandlerLimiter("searches for a filter's patch", 4);

  private final BodyReader bodies = new BodyReader(MAX_BODY_BYTES, MAX_BODY_BYTES);

  public StreamRoutes(
      Streams streams,
      StreamSender sender,
      Subscribers subscribers,
      LedgerClient ledger,
      CatalogShelf shelf) {
    this.shelf = shelf;
    this.ledger = ledger;
    this.subscribers = subscribers;
    this.streams = streams;
    this.sender = sender;
    filters = new FilterFactory(() -> Vocabulary.of(Call.await(streams.outlook()), shelf));
    FunctionCounter.builder("skytile.stream.rewinds", sender, StreamSender::rewinds)
        .description("How often a stream has gone back for blocks that were dropped for memory")
        .register(Metrics.globalRegistry);
  }

  public List<Route> routes() {
    List<Route> routes = new ArrayList<>(subscribers.routes());
    routes.add(Route.get("/v1/alerts", call -> counted(call, false)).taking(PARAMETERS));
    routes.add(
        Route.of("POST", "/v1/alerts", call -> counted(call, true))
            .withBody()
            .taking(
                ArrayUtils.addAll(
                    PARAMETERS, "radius", WatchlistOptions.COLUMNS, WatchlistOptions.UNITS)));
    return routes;
  }

  private Response counted(Call call, boolean hasBody) {
    try {
      subscribers.requireAllowed(call.caller());
      return stream(call, hasBody);
    } catch (Unavailable refused) {
      refusals.increment();
      throw refused;
    }
  }

  private record Opened(
      OpenStream stream, Optional<Matching> matching, Supplier<String> digestEnding) {}

  private Response stream(Call call, boolean hasBody) {
    Query query = call.query();
    boolean checkpoints = query.flag("checkpoints").orElse(false);
    Framing framing =
        pair(query, "stripe", (index, count) -> new Framing(checkpoints, index, count));
    boolean matches = query.flag("matches").orElse(false);
    FormatKind kind = kindOf(call, query.flag("progress").orElse(false) || checkpoints, matches);
    Selection.Bounds bounds = bounds(query);
    StreamPart share = pair(query, "part", StreamPart::new);
    boolean history = query.flag("history").orElse(true);
    Optional<Long> timeline = ledger.lastTimeline();
    Opened opened;
    // A body stays charged to the reader's budget until the stream's own limit takes over.
    try (BodyReader.Body body = bodies.open(call, 0)) {
      List<Part> parts = hasBody ? distinct(body.parts(3)) : List.of();
      opened =
          filters.handOver(
              query.text("where"),
              parts,
              WatchlistOptions.of(query),
              matches,
              filter -> {
                List<CatalogLabel> read = filter.map(Filter::catalogs).orElse(List.of());
                Supplier<String> pin =
                    CatalogPin.ending(
                        read,
                        query.text("digest"),
                        () -> ledger.surveyHas(FeatureLevel.CORRECTIONS));
                read.forEach(shelf::requirePresent);
                Optional<Matching> matching =
                    Optional.of(filter).filter(_ -> matches).map(Matching::new);
                Optional<Filter> charged =
                    filter.map(it -> matching.map(told -> told.charged(it, kind)).orElse(it));
                Selection selection = new Selection(bounds, share, charged, history);
                return new Opened(open(call, selection, describe(call, parts)), matching, pin);
              });
    }
    OpenStream subscription = opened.stream();
    Optional<Schema> catalogRows = opened.matching().flatMap(Matching::rowsSchema);
    Function<AlertSchema, StreamFormat> formatOfSchema = it -> kind.of(it, catalogRows);
    // A stream has the exposures of one timeline alone. One that is listed is cut at a fork.
    if (timeline.isEmpty() || !timeline.equals(ledger.lastTimeline())) {
      subscription.close();
      throw new Unavailable("this server has only just heard of the survey's timeline");
    }
    StreamFormat format = formatOfSchema.apply(subscription.start().schema());
    Map<String, String> headers = new TreeMap<>();
    headers.put(
        "Skytile-Stripes", Integer.toString(streams.offersStripes() ? Framing.MAX_STRIPES : 1));
    headers.put(TimelineRoutes.HEADER, SurveyTimeline.text(timeline.get()));
    headers.put("Skytile-From", Long.toString(subscription.start().from()));
    if (!bounds.follow()) {
      headers.put("Skytile-Until", Long.toString(subscription.start().until()));
    }
    return new Response.Streamed(
        format.mediaType(),
        headers,
        subscription.isLive(),
        body ->
            sender.connect(
                subscription, formatOfSchema, framing.endingDigests(opened.digestEnding()), body));
  }

  /** For an operator: the parameters that were given, and the size of each part of the body. */
  private static String describe(Call call, List<Part> parts) {
    return Stream.concat(
            call.rawQuery().entrySet().stream()
                .map(p -> p.getKey() + "=" + p.getValue().getFirst()),
            parts.stream().map(part -> part.name() + " of " + part.bytes().length + " bytes"))
        .map(text -> text.substring(0, Math.min(text.length(), MAX_DESCRIBED)))
        .collect(Collectors.joining(", "));
  }

  private OpenStream open(Call call, Selection selection, String description) {
    sender.requireRoom(call.caller().origin());
    CompletableFuture<OpenStream> opening =
        selection.filter().isEmpty()
            ? streams.open(selection, call.caller())
            : patchSearches.pass(() -> streams.open(selection, call.caller()));
    try {
      OpenStream stream = Call.await(opening);
      subscribers.add(call.caller(), description, stream);
      return stream;
    } catch (RuntimeException failure) {
      Futures.listen(opening, OpenStream::close, _ -> {});
      throw switch (failure) {
        case StreamRange.NoSuchAlert _ -> new HttpError(404, String.valueOf(failure.getMessage()));
        case ResumeDigest.OtherHistory _ ->
            new HttpError(409, String.valueOf(failure.getMessage()));
        case ResumeDigest.NotReached _ ->
            new HttpError(
                503,
                String.valueOf(failure.getMessage()),
                Map.of("Retry-After", "1", "Skytile-Behind", "true"));
        default -> failure;
      };
    }
  }

  private record FormatKind(String mediaType, String codec, boolean progress, boolean matches) {
    FormatKind {
      BadInput.require(
          codec.equals("null") || !mediaType.equals(JsonLines.MEDIA_TYPE),
          "codec '" + codec + "' compresses Avro blocks; JSON lines have none");
      BadInput.require(
          !codec.equals("deflate") || !mediaType.equals(ArrowStream.MEDIA_TYPE),
          "Arrow has no codec 'deflate'; use zstandard");
    }

    StreamFormat of(AlertSchema schema, Optional<Schema> rows) {
      return switch (mediaType) {
        case JsonLines.MEDIA_TYPE -> new JsonLines(schema, progress, matches, rows);
        case ArrowStream.MEDIA_TYPE ->
            new ArrowStream(schema, codec.equals("zstandard"), progress, matches, rows);
        default -> new AvroContainer(codec, progress, matches, rows);
      };
    }
  }

  private static FormatKind kindOf(Call call, boolean progress, boolean matches) {
    String codec = call.query().oneOf("codec", "null", "deflate", "zstandard").orElse("null");
    String mediaType =
        call.preferred(AvroContainer.MEDIA_TYPE, JsonLines.MEDIA_TYPE, ArrowStream.MEDIA_TYPE);
    return new FormatKind(mediaType, codec, progress, matches);
  }

  private static Selection.Bounds bounds(Query query) {
    return new Selection.Bounds(
        // One past the last id, so that a reader can always resume from completeThrough + 1.
        query.whole("from", 0, Ids.MAX_EXPOSURE + 1),
        query.decimal("fromMjd", 0, MAX_MJD),
        query.whole("after", 0, Long.MAX_VALUE),
        query.text("digest").map(CatalogPin::without).map(ResumeDigest::parse),
        query.text("timeline").filter(it -> !it.isEmpty()),
        query.whole("until", 0, Ids.MAX_EXPOSURE).orElse(Long.MAX_VALUE),
        query.decimal("untilMjd", 0, MAX_MJD).orElse(Double.POSITIVE_INFINITY),
        query.flag("follow").orElse(true));
  }

  /** A parameter of the form I/N, which is 0/1 if it is absent. */
  private static <T> T pair(Query query, String name, BiFunction<Integer, Integer, T> make) {
    String text = query.text(name).orElse("0/1");
    Matcher pair = PAIR.matcher(text);
    if (!pair.matches()) {
      throw new BadInput(name + " '" + text + "' is not I/N, such as 0/4");
    }
    return make.apply(Integer.parseInt(pair.group(1)), Integer.parseInt(pair.group(2)));
  }

  static List<Part> distinct(List<Part> parts) {
    if (parts.isEmpty() || parts.stream().map(Part::name).distinct().count() < parts.size()) {
      throw new BadInput(
          "the body needs a part named watchlist, exclude or region, and at most one of each");
    }
    return parts;
  }
}
