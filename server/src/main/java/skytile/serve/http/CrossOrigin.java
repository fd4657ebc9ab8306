package skytile.serve.http;

import java.util.Map;
import java.util.Set;

/**
 * Lets a page of any site read the public routes (CORS). Browsers then send no cookie. A route that
 * needs a token stays closed to other sites.
 */
final class CrossOrigin {
  static final Map<String, String> HEADERS =
      Map.of("Access-Control-Allow-Origin", "*", "Access-Control-Expose-Headers", "*");

  private CrossOrigin() {}

  static boolean allows(Route route) {
    return route.access() == Route.Access.PUBLIC;
  }

  /** Answers a browser that asks what it may send. The wildcard leaves out Authorization. */
  static Response preflight(Set<String> methods) {
    return Response.text("text/plain", "")
        .withHeader("Access-Control-Allow-Methods", String.join(", ", methods))
        .withHeader("Access-Control-Allow-Headers", "*")
        .withHeader("Access-Control-Max-Age", "7200");
  }
}
