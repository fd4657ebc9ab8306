package skytile.serve.api;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.DeserializationFeature;
import java.io.UncheckedIOException;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;
import skytile.save.access.ClusterLedger;
import skytile.save.access.LedgerClient;
import skytile.save.ledger.DeclarationService.Declare;
import skytile.save.ledger.LoggedDeclaration;
import skytile.save.ledger.SurveyDeclarations;
import skytile.serve.http.Call;
import skytile.serve.http.HttpError;
import skytile.serve.http.Json;
import skytile.serve.http.Query;
import skytile.serve.http.Response;
import skytile.serve.http.Route;
import skytile.world.Unavailable;

/**
 * One kind of {@link SurveyDeclarations}, whose documents are the JSON of a type. The names of that
 * type's components are stored, so none may be renamed. The calls that change something block.
 */
public record DeclarationKind<T>(String kind, Class<T> type) {
  /** The name of the document of a kind that has only one, such as the camera. */
  public static final String ONLY = "";

  public Optional<T> find(SurveyDeclarations all, String name) {
    return all.find(kind, name).map(this::read);
  }

  /** By name, oldest first. */
  public Map<String, T> all(SurveyDeclarations all) {
    Map<String, T> named = new LinkedHashMap<>();
    all.of(kind).forEach(it -> named.put(it.name(), read(it)));
    return named;
  }

  /** With those that were replaced or removed, as far as they are still kept. */
  public List<T> allKept(SurveyDeclarations all, String name) {
    return all.changes().stream()
        .filter(it -> it.isOf(kind, name) && it.document().isPresent())
        .map(this::read)
        .toList();
  }

  public SurveyDeclarations set(ClusterLedger ledger, String name, T value) {
    return change(ledger, new Declare(kind, name, Optional.of(write(value)), Optional.empty()));
  }

  /** Sets a document that never changes. Another under that name is a 409. */
  public SurveyDeclarations create(ClusterLedger ledger, String name, T value) {
    return change(ledger, new Declare(kind, name, Optional.of(write(value)), Optional.of(0L)));
  }

  /** The same, but another document stays as it is, with no failure. */
  public SurveyDeclarations createUnlessTaken(ClusterLedger ledger, String name, T value) {
    return Call.await(
        ledger.declare(new Declare(kind, name, Optional.of(write(value)), Optional.of(0L))));
  }

  /** Replaces or removes the document that was read. If another stands by now, that is a 409. */
  public void replace(
      ClusterLedger ledger, SurveyDeclarations read, String name, Optional<T> value) {
    long number = read.find(kind, name).map(LoggedDeclaration::number).orElse(0L);
    Declare order = new Declare(kind, name, value.map(this::write), Optional.of(number));
    if (!order.isMetBy(Call.await(ledger.declare(order)))) {
      throw new HttpError(409, "the %s '%s' has just changed; try again".formatted(kind, name));
    }
  }

  /** Removes a document, unless anything at all has been declared since that reading. */
  public void removeUnlessChanged(ClusterLedger ledger, SurveyDeclarations read, String name) {
    Declare order =
        new Declare(kind, name, Optional.empty(), Optional.empty(), Optional.of(read.last()));
    if (!order.isMetBy(Call.await(ledger.declare(order)))) {
      throw new Unavailable("something else has just been declared; try again");
    }
  }

  public SurveyDeclarations remove(ClusterLedger ledger, String name) {
    return change(ledger, new Declare(kind, name, Optional.empty(), Optional.empty()));
  }

  /**
   * {@code POST /v1/admin/KIND} sets the only document from its query, or removes it if that gives
   * none, and answers as {@link #showing} does.
   */
  public Route setting(
      ClusterLedger ledger, Function<Query, Optional<T>> parse, String... parameters) {
    Route.Handler handler =
        call ->
            answer(
                parse
                    .apply(call.query())
                    .map(value -> set(ledger, ONLY, value))
                    .orElseGet(() -> remove(ledger, ONLY)));
    return Route.of("POST", "/v1/admin/" + kind, handler)
        .taking(parameters)
        .needing(Route.Access.ADMIN);
  }

  /** {@code GET /v1/KIND} gives the only document, or null, under the kind's name. */
  public Route showing(LedgerClient ledger) {
    return Route.get("/v1/" + kind, _ -> answer(Call.await(ledger.declarations()))).asVital();
  }

  private Response answer(SurveyDeclarations all) {
    return Response.json(200, Map.of(kind, find(all, ONLY)));
  }

  private static SurveyDeclarations change(ClusterLedger ledger, Declare order) {
    SurveyDeclarations all = Call.await(ledger.declare(order));
    if (!order.isMetBy(all)) {
      throw new HttpError(
          409,
          "the %s '%s' is already declared otherwise, and never changes; choose another name"
              .formatted(order.kind(), order.name()));
    }
    return all;
  }

  public String write(T value) {
    return new String(Json.bytes(value), UTF_8);
  }

  private T read(LoggedDeclaration standing) {
    return read(standing.document().orElseThrow());
  }

  public T read(String document) {
    try {
      return Json.MAPPER
          .readerFor(type)
          .without(DeserializationFeature.FAIL_ON_UNKNOWN_PROPERTIES)
          .readValue(document);
    } catch (JsonProcessingException e) {
      throw new UncheckedIOException(e);
    }
  }
}
