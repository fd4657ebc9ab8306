package skytile.serve.api;

import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.Function;
import skytile.cluster.GivenUp;
import skytile.serve.http.Response;
import skytile.serve.http.Route;
import skytile.world.Futures;

/** The operator's way past voters that wait for one that will not come back. */
public final class RejoinRoute {
  private RejoinRoute() {}

  /** It has no time limit of its own, since the whole log is read first. */
  public static Route of(Function<GivenUp, CompletableFuture<String>> goOn) {
    return Route.of(
            "POST",
            "/v1/admin/go-on",
            call -> {
              GivenUp without =
                  call.query().text("without").map(GivenUp::parse).orElse(GivenUp.NOBODY);
              try {
                return Response.json(200, Map.of("outcome", goOn.apply(without).join()));
              } catch (CompletionException e) {
                throw Futures.cause(e) instanceof RuntimeException cause ? cause : e;
              }
            })
        .taking("without")
        .needing(Route.Access.ADMIN);
  }
}
