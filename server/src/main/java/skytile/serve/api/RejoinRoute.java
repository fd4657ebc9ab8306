package skytile.serve.api;

import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.Function;
import skytile.cluster.GivenUp;
import skytile.exposure.Ids;
import skytile.serve.http.Response;
import skytile.serve.http.Route;
import skytile.world.Futures;

/** The operator's way past voters that wait for one that will not come back. */
public final class RejoinRoute {
  /**
   * What the operator has stated.
   *
   * @param lastLostId or 0
   */
  public record Order(GivenUp without, long lastLostId) {}

  private RejoinRoute() {}

  /** It has no time limit of its own, since the whole log is read first. */
  public static Route of(Function<Order, CompletableFuture<String>> goOn) {
    return Route.of(
            "POST",
            "/v1/admin/go-on",
            call -> {
              Order order =
                  new Order(
                      call.query().text("without").map(GivenUp::parse).orElse(GivenUp.NOBODY),
                      call.query().whole("lastLost", 0, Ids.MAX_EXPOSURE).orElse(0L));
              try {
                return Response.json(200, Map.of("outcome", goOn.apply(order).join()));
              } catch (CompletionException e) {
                throw Futures.cause(e) instanceof RuntimeException cause ? cause : e;
              }
            })
        .taking("without", "lastLost")
        .needing(Route.Access.ADMIN);
  }
}
