package skytile.serve.http;

import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.QueryStringDecoder;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import skytile.world.BadInput;

/** Finds a request's route, the first that matches. */
final class Router {
  record Listed(String method, String path, Route.Access access, List<String> parameters) {}

  private final List<Route> routes = new ArrayList<>();

  Router(List<Route> table) {
    routes.addAll(table);
    routes.add(Route.get("/v1", _ -> listing()));
  }

  private Response listing() {
    return Response.json(
        200,
        routes.stream()
            .map(
                route ->
                    new Listed(route.method(), route.path(), route.access(), route.parameters()))
            .toList());
  }

  Call route(HttpRequest request, RequestBody body) {
    // A proxy's client may name the scheme and the host too.
    String target = request.uri().replaceFirst("^(?i)https?://[^/?]*", "");
    // The decoder would drop all that follows it.
    BadInput.require(!target.contains("#"), "the URL has a #; write it as %23");
    QueryStringDecoder uri = QueryStringDecoder.builder().semicolonIsNormalChar(true).build(target);
    List<String> segments;
    try {
      segments = Route.segmentsOf(uri.path());
    } catch (IllegalArgumentException e) {
      throw new BadInput("the path has a % that two hexadecimal digits do not follow");
    }
    String method = request.method().name().equals("HEAD") ? "GET" : request.method().name();
    Set<String> allowed = new TreeSet<>();
    Set<String> forPages = new TreeSet<>();
    for (Route route : routes) {
      Optional<String> value = route.match(segments);
      if (value.isPresent() && route.method().equals(method)) {
        return new Call(route, request, uri, value.get(), body);
      }
      value.ifPresent(_ -> allowed.add(route.method()));
      value.filter(_ -> CrossOrigin.allows(route)).ifPresent(_ -> forPages.add(route.method()));
    }
    if (method.equals("OPTIONS") && !forPages.isEmpty()) {
      Route preflight = Route.of(method, uri.path(), _ -> CrossOrigin.preflight(forPages));
      return new Call(preflight.withQueryUnchecked(), request, uri, "", body);
    }
    if (allowed.isEmpty()) {
      throw new HttpError(404, "no route " + uri.rawPath() + "; /v1 lists them");
    }
    String methods = String.join(", ", allowed);
    throw new HttpError(405, uri.rawPath() + " takes only " + methods, Map.of("Allow", methods));
  }
}
