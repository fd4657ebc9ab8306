package skytile.serve.api;

import com.fasterxml.jackson.core.JsonParser;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.apache.avro.Schema;
import org.apache.commons.lang3.math.NumberUtils;
import skytile.alert.AlertSchema;
import skytile.alert.ReadersSchema;
import skytile.alert.Recipe;
import skytile.serve.http.BodyReader;
import skytile.serve.http.Call;
import skytile.serve.http.Json;
import skytile.serve.http.Response;
import skytile.serve.http.Route;

/**
 * As much of Confluent's schema registry as a Kafka consumer or a Kafka Connect sink asks for. A
 * schema's version is its place among the schemas, from 1. Each declared column makes a version.
 * Consumers read older alerts with {@code latest}, so that is its version's {@link ReadersSchema}.
 */
public final class RegistryRoutes {
  private static final int NO_SUCH_PATH = 404;
  private static final int NO_SUCH_SUBJECT = 40401;
  private static final int NO_SUCH_VERSION = 40402;
  private static final int NO_SUCH_SCHEMA = 40403;
  private static final int INVALID_SCHEMA = 42201;
  private static final int MAX_BODY_BYTES = 128 << 10;
  private static final int BUDGET_BYTES = 4 << 20;

  // Over twice what the widest alert's schema has.
  private static final int MAX_TOKENS = 8000;
  private static final int MAX_NAME_CHARS = 256;
  private static final int MAX_DEPTH = 40;

  record Version(String subject, int version, int id, String schema) {}

  /** A version's schema, as it is written or as it is for readers. Each form has its own id. */
  private record Form(int version, int id, Schema avro) {}

  private final BodyReader bodies = new BodyReader(MAX_BODY_BYTES, BUDGET_BYTES);
  private final Supplier<List<String>> topics;
  private final Supplier<CompletableFuture<Recipe>> nextRecipe;

  /** As last read. An id means one schema for ever, so a known one needs no quorum. */
  private volatile List<Form> known = formsOf(AlertSchema.all(List.of()));

  /** The latest version is that of the next exposure's recipe, which an upgrade holds back. */
  public RegistryRoutes(
      Supplier<List<String>> topics, Supplier<CompletableFuture<Recipe>> nextRecipe) {
    this.nextRecipe = nextRecipe;
    this.topics = topics;
  }

  private List<String> subjects() {
    return topics.get().stream().map(name -> name + "-value").toList();
  }

  public List<Route> routes() {
    Stream<Route> served =
        Stream.of(
            Route.get("/schemas/ids/{id}", this::schema),
            Route.get("/subjects", _ -> Response.json(200, subjects())),
            Route.get("/subjects/{subject}/versions", this::versions),
            Route.of("POST", "/subjects/{subject}", this::lookUp),
            Route.get("/subjects/{subject}/versions/{version}", this::version));
    Stream<Route> refused =
        Stream.of("/schemas/**", "/subjects/**", "/associations/**")
            .flatMap(
                path ->
                    Stream.of("GET", "POST", "PUT", "DELETE")
                        .map(method -> Route.of(method, path, _ -> other())));
    // Stock clients add parameters and bodies of their own, which select nothing here.
    return Stream.concat(served, refused)
        .map(Route::withQueryUnchecked)
        .map(Route::withBody)
        .toList();
  }

  private Response schema(Call call) {
    Predicate<Form> wanted = each -> String.valueOf(each.id()).equals(call.pathText());
    return schemasFor(wanted).stream()
        .filter(wanted)
        .findFirst()
        .map(found -> Response.json(200, Map.of("schema", found.avro().toString())))
        .orElseGet(() -> error(404, NO_SUCH_SCHEMA, "there is no schema " + call.pathText()));
  }

  private List<Form> schemasFor(Predicate<Form> wanted) {
    List<Form> schemas = known;
    return schemas.stream().anyMatch(wanted) ? schemas : schemasUpTo(latest());
  }

  private AlertSchema latest() {
    return Call.await(nextRecipe.get()).schema();
  }

  private List<Form> schemasUpTo(AlertSchema latest) {
    List<Form> schemas = formsOf(AlertSchema.all(latest.columns()));
    known = schemas;
    return schemas;
  }

  /** A version's written form comes first. */
  private static List<Form> formsOf(List<AlertSchema> versions) {
    List<Form> forms = new ArrayList<>();
    for (int at = 0; at < versions.size(); at++) {
      AlertSchema written = versions.get(at);
      ReadersSchema forReaders = ReadersSchema.of(written);
      forms.add(new Form(at + 1, written.id(), written.avro()));
      forms.add(new Form(at + 1, forReaders.id(), forReaders.avro()));
    }
    return forms;
  }

  private Response versions(Call call) {
    String subject = call.pathText();
    return subjects().contains(subject)
        ? Response.json(200, schemasUpTo(latest()).stream().map(Form::version).distinct().toList())
        : noSuchSubject(subject);
  }

  private static Response noSuchSubject(String subject) {
    return error(
        404, NO_SUCH_SUBJECT, "there is no subject '" + subject + "'; /subjects lists them");
  }

  private Response version(Call call) {
    String version = call.pathText("version");
    Response.Whole none = error(404, NO_SUCH_VERSION, "there is no version '" + version + "'");
    if (List.of("latest", "-1").contains(version)) {
      AlertSchema latest = latest();
      int id = ReadersSchema.of(latest).id();
      return answer(call, schemasUpTo(latest), each -> each.id() == id, none);
    }
    int number = NumberUtils.toInt(version);
    boolean hasNoColumns = number <= AlertSchema.all(List.of()).size();
    List<Form> schemas = hasNoColumns ? known : schemasUpTo(latest());
    return answer(call, schemas, each -> each.version() == number, none);
  }

  /** Finds the version of the schema in the body. It registers nothing. */
  private Response lookUp(Call call) {
    byte[] json;
    try (BodyReader.Body body = bodies.open(call, 0)) {
      json = body.bytes();
    }
    Optional<Schema> asked;
    try {
      asked = ifPlausible(Json.MAPPER.readTree(json).path("schema").asText());
    } catch (IOException | RuntimeException _) { // Avro's parser throws many kinds
      return error(422, INVALID_SCHEMA, "the body must be JSON whose 'schema' is an Avro schema");
    }
    Predicate<Form> wanted = each -> asked.filter(each.avro()::equals).isPresent();
    return answer(
        call, schemasFor(wanted), wanted, error(404, NO_SUCH_SCHEMA, "no alert has that schema"));
  }

  /**
   * Parses a schema, unless it is far too large to be ours. Avro's parser takes memory for each
   * name times its namespace, and exponential time to check defaults, which are only compared here.
   */
  private static Optional<Schema> ifPlausible(String schema) throws IOException {
    try (JsonParser tokens = Json.MAPPER.createParser(schema)) {
      tokens.enable(JsonParser.Feature.ALLOW_COMMENTS);
      for (int count = 0; tokens.nextToken() != null; count++) {
        boolean isLongName =
            !"doc".equals(tokens.currentName()) && tokens.getTextLength() > MAX_NAME_CHARS;
        if (count == MAX_TOKENS
            || isLongName
            || tokens.getParsingContext().getNestingDepth() > MAX_DEPTH) {
          return Optional.empty();
        }
      }
    }
    return Optional.of(new Schema.Parser().setValidateDefaults(false).parse(schema));
  }

  private Response answer(
      Call call, List<Form> schemas, Predicate<Form> wanted, Response.Whole ifNone) {
    String subject = call.pathText("subject");
    if (!subjects().contains(subject)) {
      return noSuchSubject(subject);
    }
    return schemas.stream()
        .filter(wanted)
        .findFirst()
        .map(it -> new Version(subject, it.version(), it.id(), it.avro().toString()))
        .map(found -> Response.json(200, found))
        .orElse(ifNone);
  }

  private static Response other() {
    return error(404, NO_SUCH_PATH, "this registry has no such path: it only gives out schemas");
  }

  /** The registry's form of an error, beside our own. */
  private static Response.Whole error(int status, int code, String message) {
    return Response.json(status, Map.of("error_code", code, "message", message, "error", message));
  }
}
