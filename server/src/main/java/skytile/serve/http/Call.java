package skytile.serve.http;

import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.QueryStringDecoder;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import skytile.limit.Holder;
import skytile.world.BadInput;
import skytile.world.Unavailable;

/** One request, as its handler sees it. {@link BodyReader} reads its body. */
public final class Call {
  private static final int PATIENCE_SECONDS = 60;
  private static final Pattern QUALITY = Pattern.compile(";\\s*q=([01](?:\\.[0-9]{0,3})?)");

  static final ScopedValue<Holder> HOLDER = ScopedValue.newInstance();

  private final Route route;
  private final HttpRequest request;
  private final QueryStringDecoder uri;
  private final String pathValue;
  private final RequestBody body;

  Call(
      Route route,
      HttpRequest request,
      QueryStringDecoder uri,
      String pathValue,
      RequestBody body) {
    this.route = route;
    this.request = request;
    this.uri = uri;
    this.pathValue = pathValue;
    this.body = body;
  }

  /** The client whose share of each limit the handler on this thread uses. */
  public static Holder holder() {
    return HOLDER.orElse(Holder.NODE);
  }

  /** Ends this thread's handler if its public client has closed the connection. */
  public static void requireWanted() {
    if (holder() instanceof Caller client && client.gone().isDone()) {
      throw new Unavailable("the client has left");
    }
  }

  public Caller caller() {
    return body.caller();
  }

  /** The query, checked against the route's parameters. */
  public Query query() {
    return new Query(rawQuery(), route.parameters());
  }

  /** The path's segment that the route has in braces. */
  public String pathText() {
    return pathValue;
  }

  /** The segment that the route has as {@code {name}}, for a route with several. */
  public String pathText(String name) {
    return Route.segmentsOf(uri.path())
        .get(Route.segmentsOf(route.path()).indexOf("{" + name + "}"));
  }

  public long pathWhole(String name, long min, long max) {
    return Query.parseWhole(name, pathText(name), min, max);
  }

  /** A header that has one value. Of two that differ, neither is taken. */
  public Optional<String> header(String name) {
    List<String> values = request.headers().getAll(name);
    if (values.stream().distinct().count() > 1) {
      throw new BadInput("the header " + name + " is given twice; leave out the wrong one");
    }
    return values.stream().findFirst();
  }

  /** A header that is a list, on any number of lines; "" if there is none. */
  String listed(String name) {
    return String.join(",", request.headers().getAll(name));
  }

  /** Some clients send an empty body in chunks, and only reading it shows that it is empty. */
  void requireNoBody() {
    if (HttpUtil.getContentLength(request, 0L) > 0
        || (HttpUtil.isTransferEncodingChunked(request) && body.read(new byte[1], 0, 1) >= 0)) {
      throw new BadInput(
          "%s %s reads no body; put parameters in the URL. A stream's watchlist or region needs POST"
              .formatted(route.method(), route.path()));
    }
  }

  /** Whether a proxy has left its mark on the request. */
  public boolean isProxied() {
    return Stream.of("X-Forwarded-For", "Forwarded", "Via").anyMatch(request.headers()::contains);
  }

  /** The body's type in lower case, without parameters; "" if there is none. */
  public String mediaType() {
    return mediaTypeOf(header("Content-Type").orElse(""));
  }

  /** The offered type that Accept names with the most weight; the first if it names none. */
  public String preferred(String... offered) {
    String best = offered[0];
    double bestQuality = 0;
    for (String range : listed("Accept").split(",", -1)) {
      Matcher weight = QUALITY.matcher(range);
      double quality = weight.find() ? Double.parseDouble(weight.group(1)) : 1;
      if (quality > bestQuality && List.of(offered).contains(mediaTypeOf(range))) {
        best = mediaTypeOf(range);
        bestQuality = quality;
      }
    }
    return best;
  }

  /** Waits for the cluster, for a bounded time, and throws what the future failed with. */
  public static <T> T await(CompletableFuture<T> future) {
    try {
      return future.copy().orTimeout(PATIENCE_SECONDS, TimeUnit.SECONDS).join();
    } catch (CompletionException e) {
      if (e.getCause() instanceof TimeoutException) {
        throw new Unavailable("the cluster gave no answer in " + PATIENCE_SECONDS + " s");
      }
      throw e.getCause() instanceof RuntimeException cause ? cause : e;
    }
  }

  static String mediaTypeOf(String contentType) {
    return contentType.split(";", 2)[0].strip().toLowerCase(Locale.ROOT);
  }

  public Map<String, List<String>> rawQuery() {
    try {
      return uri.parameters();
    } catch (IllegalArgumentException e) {
      throw new BadInput("the query has a % that two hexadecimal digits do not follow; use %25");
    }
  }

  Route route() {
    return route;
  }

  RequestBody body() {
    return body;
  }
}
