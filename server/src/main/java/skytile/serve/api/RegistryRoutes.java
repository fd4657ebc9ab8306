package skytile.serve.api;

import com.fasterxml.jackson.core.JsonParser;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.IntSupplier;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.apache.avro.Schema;
import skytile.alert.AlertSchema;
import skytile.alert.Recipe;
import skytile.publish.kafka.Topic;
import skytile.serve.http.BodyReader;
import skytile.serve.http.Call;
import skytile.serve.http.Json;
import skytile.serve.http.Response;
import skytile.serve.http.Route;

/**
 * As much of Confluent's schema registry as a Kafka consumer or a Kafka Connect sink asks for. A
 * schema's version is its place among the schemas, from 1.
 */
public final class RegistryRoutes {
  private static final int NO_SUCH_PATH = 404;
  private static final int NO_SUCH_SUBJECT = 40401;
  private static final int NO_SUCH_VERSION = 40402;
  private static final int NO_SUCH_SCHEMA = 40403;
  private static final int INVALID_SCHEMA = 42201;
  private static final int MAX_BODY_BYTES = 128 << 10;
  private static final int BUDGET_BYTES = 4 << 20;

  // Several times what an alert's schema has.
  private static final int MAX_TOKENS = 4000;
  private static final int MAX_NAME_CHARS = 256;
  private static final int MAX_DEPTH = 40;

  private static final List<AlertSchema> SCHEMAS = AlertSchema.all();

  record Version(String subject, int version, int id, String schema) {}

  private final BodyReader bodies = new BodyReader(MAX_BODY_BYTES, BUDGET_BYTES);
  private final List<String> subjects;
  private final IntSupplier nextRecipe;

  /** The latest version is that of the next exposure's recipe, which an upgrade holds back. */
  public RegistryRoutes(List<Topic> topics, IntSupplier nextRecipe) {
    this.nextRecipe = nextRecipe;
    subjects = topics.stream().map(topic -> topic.name() + "-value").toList();
  }

  public List<Route> routes() {
    Stream<Route> served =
        Stream.of(
            Route.get("/schemas/ids/{id}", RegistryRoutes::schema),
            Route.get("/subjects", _ -> Response.json(200, subjects)),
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

  private static Response schema(Call call) {
    return SCHEMAS.stream()
        .filter(each -> String.valueOf(each.id()).equals(call.pathText()))
        .findFirst()
        .map(found -> Response.json(200, Map.of("schema", found.avro().toString())))
        .orElseGet(() -> error(404, NO_SUCH_SCHEMA, "there is no schema " + call.pathText()));
  }

  private Response version(Call call) {
    String version = call.pathText("version");
    String number =
        List.of("latest", "-1").contains(version)
            ? "" + versionOf(Recipe.of(nextRecipe.getAsInt()).schema())
            : version;
    return answer(
        call,
        each -> String.valueOf(versionOf(each)).equals(number),
        error(404, NO_SUCH_VERSION, "there is no version '" + version + "'"));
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
    return answer(
        call,
        each -> asked.filter(each.avro()::equals).isPresent(),
        error(404, NO_SUCH_SCHEMA, "no alert has that schema"));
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

  private Response answer(Call call, Predicate<AlertSchema> wanted, Response.Whole ifNone) {
    String subject = call.pathText("subject");
    if (!subjects.contains(subject)) {
      return error(
          404, NO_SUCH_SUBJECT, "there is no subject '" + subject + "'; /subjects lists them");
    }
    return SCHEMAS.stream()
        .filter(wanted)
        .findFirst()
        .map(it -> new Version(subject, versionOf(it), it.id(), it.avro().toString()))
        .map(found -> Response.json(200, found))
        .orElse(ifNone);
  }

  private static Response other() {
    return error(404, NO_SUCH_PATH, "this registry has no such path: it only gives out schemas");
  }

  private static int versionOf(AlertSchema schema) {
    return SCHEMAS.indexOf(schema) + 1;
  }

  /** The registry's form of an error, beside our own. */
  private static Response.Whole error(int status, int code, String message) {
    return Response.json(status, Map.of("error_code", code, "message", message, "error", message));
  }
}
