package skytile.serve.api;

import java.io.OutputStream;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.LongUnaryOperator;
import java.util.stream.Stream;
import org.apache.commons.io.function.IOConsumer;
import skytile.arrow.TableWriter;
import skytile.catalog.CatalogLabel;
import skytile.catalog.CatalogShelf;
import skytile.catalog.Catalogs;
import skytile.filter.Where;
import skytile.limit.MemoryShare;
import skytile.publish.objects.ObjectSearch;
import skytile.publish.objects.ObjectView;
import skytile.publish.objects.Question;
import skytile.publish.objects.Question.Circle;
import skytile.publish.send.AvroContainer;
import skytile.serve.api.ObjectAnswers.Answer;
import skytile.serve.api.ObjectPlaces.Need;
import skytile.serve.api.ObjectPlaces.Place;
import skytile.serve.api.ObjectPlaces.Sent;
import skytile.serve.http.Call;
import skytile.serve.http.Query;
import skytile.serve.http.Response;
import skytile.serve.http.Route;
import skytile.serve.http.StreamConnection;
import skytile.sky.Cone;
import skytile.sky.Position;
import skytile.world.BadInput;

/** Queries on objects: {@code GET} and {@code POST /v1/objects}. */
final class ObjectRoutes {
  record Counted(long asOf, long count) {}

  private record Asked(
      ObjectView view,
      Question question,
      String wording,
      Place place,
      long[] after,
      ObjectFormats columns) {
    Asked within(Place wider) {
      return new Asked(view, question, wording, wider, after, columns);
    }
  }

  private static final int DEFAULT_PAGE = 1000;
  private static final int MAX_PAGE = 10_000;
  private static final int MAX_TABLE_ROWS = 10_000_000;

  /** A page that may be longer is sent as it is made. A failure then cuts it, and has no status. */
  private static final long WHOLE_PAGE_BYTES = MemoryShare.OBJECT_ANSWERS.statedBytes() / 6;

  private final ObjectAnswers answers;
  private final ObjectPlaces places = new ObjectPlaces();

  ObjectRoutes(ObjectAnswers answers) {
    this.answers = answers;
  }

  List<Route> routes() {
    return Stream.of(
            Route.get("/v1/objects", call -> answer(call, false)),
            Route.of("POST", "/v1/objects", call -> answer(call, true)).withBody())
        .map(
            route ->
                route.taking(
                    "where",
                    "orderBy",
                    "ra",
                    "dec",
                    "radius",
                    "columns",
                    "count",
                    "limit",
                    "next",
                    "format",
                    WatchlistOptions.COLUMNS,
                    WatchlistOptions.UNITS))
        .toList();
  }

  private Response answer(Call call, boolean hasBody) {
    Query query = call.query();
    Question question =
        new Question(
            query.text("where"), query.text("orderBy"), circle(query, hasBody), catalogsFor(query));
    WatchlistOptions given = WatchlistOptions.of(query);
    WatchlistOptions options = question.circle().isEmpty() ? given : given.withoutRadius();
    return hasBody
        ? places.handOver(call, options, sent -> answer(call, question, sent))
        : answer(call, question, Sent.NOTHING);
  }

  /** Those that the question names. If one is missing, all, so that the refusal can list them. */
  private List<CatalogLabel> catalogsFor(Query query) {
    List<String> names =
        Where.catalogNamesIn(
            query.text("where").orElse("") + " " + query.text("orderBy").orElse(""));
    if (names.isEmpty()) {
      return List.of();
    }
    var all =
        new Catalogs(
            Vocabulary.catalogsIn(Call.await(answers.ledger.outlook())), CatalogShelf.EMPTY);
    List<Optional<CatalogLabel>> named = names.stream().map(all::find).distinct().toList();
    return named.contains(Optional.empty())
        ? all.labels()
        : named.stream().map(Optional::orElseThrow).toList();
  }

  private Response answer(Call call, Question question, Sent sent) {
    Query query = call.query();
    String wording =
        question.wording() + sent.fingerprint() + (question.wasReadOtherwise() ? " 4.1" : "");
    // A plain cone can also go on from an id, and the web page begins with 0.
    boolean isFromId =
        question.isPlainCone()
            && query.text("next").filter(text -> text.matches("-?\\d+")).isPresent();
    Optional<NextPage> next =
        query.text("next").filter(_ -> !isFromId).map(text -> NextPage.parse(text, wording));
    long[] after =
        isFromId
            ? new long[] {query.whole("next", 0, Long.MAX_VALUE).orElseThrow() - 1}
            : next.map(NextPage::rank).orElse(new long[0]);
    ObjectView view = answers.view(next.map(it -> it.asOf().idIn(answers.ledger)));
    return places.within(
        sent,
        view,
        () -> need(call, question, after),
        place ->
            respond(
                call,
                new Asked(
                    view, question, wording, place, after, columns(query, view, question, place))));
  }

  /** A page by id needs only its own part of a watchlist. */
  private static Need need(Call call, Question question, long[] after) {
    return question.orderBy().isPresent() || isCount(call) || tableFormat(call).isPresent()
        ? Need.ALL
        : new Need(ObjectSearch.idAfter(after), call.query().pageSize(DEFAULT_PAGE, MAX_PAGE));
  }

  private static boolean isCount(Call call) {
    return call.query().flag("count").orElse(false);
  }

  private static Optional<String> format(Call call) {
    return call.query().oneOf("format", "json", "avro", "parquet", "arrow", "csv");
  }

  private static Optional<TableFormat> tableFormat(Call call) {
    return format(call).isPresent()
        ? format(call).flatMap(TableFormat::named)
        : TableFormat.accepted(call, Response.JSON);
  }

  private ObjectFormats columns(Query query, ObjectView view, Question question, Place place) {
    return new ObjectFormats(
        view.schema(),
        question.circle().map(it -> it.centre().vector()),
        place,
        query.text("columns"));
  }

  private Answer open(Asked asked, long limit, LongUnaryOperator ownBytes) {
    return answers.open(
        asked.view,
        asked.question,
        asked.place.ranges(),
        limit,
        rows -> ownBytes.applyAsLong(rows) + asked.place.memoryBytes());
  }

  private Response respond(Call call, Asked asked) {
    Query query = call.query();
    Optional<TableFormat> table = tableFormat(call);
    if (isCount(call)) {
      BadInput.require(
          Stream.of("orderBy", "columns", "limit", "next", "format")
              .allMatch(name -> query.text(name).isEmpty()),
          "count=true gives one number, so it takes no orderBy, columns, limit, next or format");
      return Response.json(200, new Counted(asked.view.asOf(), count(asked)));
    }
    return table.isPresent()
        ? table(call, asked, table.get())
        : page(
            asked,
            query.pageSize(DEFAULT_PAGE, MAX_PAGE),
            format(call).equals(Optional.of("avro")));
  }

  private long count(Asked asked) {
    try (Answer answer = open(asked, 0, _ -> 0)) {
      return answer.count();
    }
  }

  private Response page(Asked asked, int limit, boolean isAvro) {
    Answer answer = open(asked, limit, rows -> pageMemoryBytes(asked.columns, rows));
    try {
      if (answer.startAfter(asked.after).last().length > 0 || asked.place.wider().isEmpty()) {
        return page(asked, answer, isAvro);
      }
    } catch (RuntimeException refusal) {
      answer.close();
      throw refusal;
    }
    answer.close();
    return page(asked.within(asked.place.wider().get().get()), limit, isAvro);
  }

  private static long pageMemoryBytes(ObjectFormats columns, long rows) {
    return 2 * Math.min(WHOLE_PAGE_BYTES, columns.pageBytes(rows)) + columns.pageBytes(1);
  }

  /** Closes the answer once the page is made. */
  private Response page(Asked asked, Answer answer, boolean isAvro) {
    long[] last = answer.first().last();
    var page =
        new ObjectFormats.Page(
            asked.view.asOf(),
            taker -> answer.forEach(asked.columns.hasValues(), taker),
            last.length > 0 ? Optional.of(next(asked, last)) : Optional.empty());
    IOConsumer<OutputStream> content =
        isAvro
            ? out -> asked.columns.writeAvro(page, out)
            : out -> asked.columns.writeJson(page, out);
    String type = isAvro ? AvroContainer.MEDIA_TYPE : Response.JSON;
    Map<String, String> headers = Map.of(FixedExposure.HEADER, Long.toString(page.asOf()));
    if (asked.columns.pageBytes(answer.first().ids().length) <= WHOLE_PAGE_BYTES) {
      try (answer) {
        return new Response.Whole(200, type, headers, LongAnswer.whole(content));
      }
    }
    return new Response.Streamed(
        type,
        headers,
        body -> {
          try (answer) {
            LongAnswer.sender(content).accept(body);
          }
        });
  }

  private String next(Asked asked, long[] last) {
    return new NextPage(FixedExposure.of(asked.view.asOf(), answers.ledger), last)
        .text(asked.wording);
  }

  /** A table has no pages. One that would be too long is refused before it starts. */
  private Response table(Call call, Asked asked, TableFormat format) {
    long limit = call.query().whole("limit", 1, Long.MAX_VALUE).orElse(Long.MAX_VALUE);
    Answer answer =
        open(asked, limit, rows -> asked.columns.tableMemoryBytes(rows, asked.view.batchRows()));
    try {
      answer.startAfter(asked.after);
      if (limit > MAX_TABLE_ROWS
          && answer.first().last().length > 0
          && answer.count() > MAX_TABLE_ROWS) {
        throw new BadInput.TooLarge(
            "the answer has more than the limit of %s rows; narrow it, or give a limit"
                .formatted(MAX_TABLE_ROWS));
      }
      Consumer<StreamConnection> send =
          body -> {
            try (TableWriter table = format.writer(asked.columns.avroSchema())) {
              LongAnswer out = new LongAnswer(body);
              out.send(table.header());
              asked.columns.batches(
                  taker -> answer.forEach(asked.columns.hasValues(), taker),
                  table,
                  asked.view.threads(),
                  out::send);
              LongAnswer.sender(table::end).accept(body);
            }
          };
      return format.respond(
          call,
          Map.of(FixedExposure.HEADER, Long.toString(asked.view.asOf())),
          send,
          answer::close);
    } catch (RuntimeException refusal) {
      answer.close();
      throw refusal;
    }
  }

  /** In a POST, a radius alone is that of a watchlist's rows. */
  private static Optional<Circle> circle(Query query, boolean hasBody) {
    if (query.text("ra").isEmpty()
        && query.text("dec").isEmpty()
        && (hasBody || query.text("radius").isEmpty())) {
      return Optional.empty();
    }
    return Optional.of(
        new Circle(
            Position.wrapRa(query.requiredDecimal("ra", -360, 720)),
            query.requiredDecimal("dec", -90, 90),
            query.requiredDecimal("radius", 0, Cone.WHOLE_SKY_ARCSEC)));
  }
}
