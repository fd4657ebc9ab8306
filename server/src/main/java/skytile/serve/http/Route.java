package skytile.serve.http;

import java.util.List;
import java.util.Optional;

/**
 * One line of the route table.
 *
 * @param path segments, of which one in braces matches any, and a final {@code **} all the rest
 * @param parameters the query parameters that it takes; others are refused
 * @param checksQueryFirst false if the handler calls {@link Call#query} itself, late or never
 * @param vital whether it has a limit apart from other public routes, because the telescope or a
 *     monitor needs it
 * @param takesBody false if a request with a body is refused, since nothing would read it
 */
public record Route(
    String method,
    String path,
    Access access,
    List<String> parameters,
    boolean checksQueryFirst,
    boolean vital,
    boolean takesBody,
    Handler handler) {

  /** Which bearer token a route needs. */
  public enum Access {
    PUBLIC,
    INGEST,
    ADMIN,
    /** The admin token, over loopback alone, since it would cross a network in the clear. */
    LOCAL_ADMIN
  }

  /** Runs on a thread of its own, and may block. {@link HttpError#of} maps what it throws. */
  @FunctionalInterface
  public interface Handler {
    Response handle(Call call);
  }

  public static Route get(String path, Handler handler) {
    return of("GET", path, handler);
  }

  public static Route of(String method, String path, Handler handler) {
    return new Route(method, path, Access.PUBLIC, List.of(), true, false, false, handler);
  }

  public Route taking(String... names) {
    return new Route(
        method, path, access, List.of(names), checksQueryFirst, vital, takesBody, handler);
  }

  public Route needing(Access token) {
    return new Route(method, path, token, parameters, checksQueryFirst, vital, takesBody, handler);
  }

  public Route withQueryUnchecked() {
    return new Route(method, path, access, parameters, false, vital, takesBody, handler);
  }

  public Route withBody() {
    return new Route(method, path, access, parameters, checksQueryFirst, vital, true, handler);
  }

  public Route handledBy(Handler other) {
    return new Route(method, path, access, parameters, checksQueryFirst, vital, takesBody, other);
  }

  public Route asVital() {
    return new Route(method, path, access, parameters, checksQueryFirst, true, takesBody, handler);
  }

  /** The value of the segment in braces, or "" if there is none; empty if the path differs. */
  Optional<String> match(List<String> segments) {
    List<String> pattern = segmentsOf(path);
    String value = "";
    for (int i = 0; i < Math.min(pattern.size(), segments.size()); i++) {
      if (pattern.get(i).equals("**")) {
        return Optional.of(value);
      } else if (pattern.get(i).startsWith("{")) {
        value = segments.get(i);
      } else if (!pattern.get(i).equals(segments.get(i))) {
        return Optional.empty();
      }
    }
    return pattern.size() == segments.size() ? Optional.of(value) : Optional.empty();
  }

  static List<String> segmentsOf(String path) {
    return List.of(path.split("/", -1));
  }
}
