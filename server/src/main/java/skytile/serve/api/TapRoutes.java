package skytile.serve.api;

import static java.util.function.Predicate.not;

import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import java.util.stream.Stream;
import skytile.serve.http.Call;
import skytile.serve.http.HttpError;
import skytile.serve.http.PublicUrl;
import skytile.serve.http.Response;
import skytile.serve.http.Route;
import skytile.world.Unavailable;

/** The IVOA's Table Access Protocol 1.1, under {@code /tap}. */
final class TapRoutes {
  private final TapAnswers answers;
  private final HandlerLimiter descriptions = new HandlerLimiter("descriptions of TAP", 4);

  TapRoutes(TapAnswers answers) {
    this.answers = answers;
  }

  List<Route> routes() {
    String[] parameters =
        TapRequest.PARAMETERS.stream()
            .filter(not(TapRequest.CLIENT::equals))
            .toArray(String[]::new);
    Stream<Route> own =
        Stream.of(
            Route.get("/tap/sync", this::query).taking(parameters),
            Route.of("POST", "/tap/sync", this::query).withBody().taking(parameters),
            document("/tap", TapRoutes::capabilities),
            document("/tap/capabilities", TapRoutes::capabilities),
            document("/tap/availability", _ -> Vosi.availability(problem())),
            document("/tap/tables", _ -> Vosi.tables(answers.tables())),
            document("/tap/tables/{table}", this::table));
    return Stream.concat(own, new TapJobs(answers).routes())
        .map(route -> route.withQueryUnchecked().handledBy(call -> handle(route, call)))
        .toList();
  }

  /** Clients look for an error in a VOTable. */
  private static Response handle(Route route, Call call) {
    try {
      return route.handler().handle(call);
    } catch (RuntimeException failure) {
      HttpError error = HttpError.of(failure);
      return error.response(
          TapRequest.VOTABLE,
          VoTable.error(VoTable.Version.V1_4, String.valueOf(error.getMessage())));
    }
  }

  private Response query(Call call) {
    return answers.answer(call, TapRequest.of(TapRequest.parameters(call)));
  }

  private static byte[] capabilities(Call call) {
    return Vosi.capabilities(PublicUrl.of(call) + "/tap", TapResult.MAX_ROWS);
  }

  private Optional<String> problem() {
    try {
      var _ = answers.tables();
      return Optional.empty();
    } catch (Unavailable why) {
      return Optional.of(VoTable.printable(String.valueOf(why.getMessage())));
    }
  }

  private byte[] table(Call call) {
    return answers.tables().tables().stream()
        .filter(table -> table.name().equalsIgnoreCase(call.pathText()))
        .map(Vosi::table)
        .findFirst()
        .orElseThrow(() -> new HttpError(404, "there is no table " + call.pathText()));
  }

  private Route document(String path, Function<Call, byte[]> content) {
    return Route.get(
        path,
        descriptions.guard(
            call -> Response.of("text/xml", content.apply(call)).withHeader("Server", "skytile")));
  }
}
