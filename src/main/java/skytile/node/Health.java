package skytile.node;

import io.micrometer.prometheusmetrics.PrometheusMeterRegistry;
import java.util.List;
import skytile.http.Response;
import skytile.http.Route;

/** The routes that monitors and load balancers poll. */
final class Health {
  static final String LIVE = "/healthz";
  static final String READY = "/readyz";

  private Health() {}

  /** The checks throw {@code Unavailable} with the reason when they fail. */
  static List<Route> routes(
      Runnable requireLive, Runnable requireReady, PrometheusMeterRegistry meters) {
    return List.of(
        Route.get(LIVE, _ -> passing(requireLive)),
        Route.get(READY, _ -> passing(requireReady)),
        Route.get("/metrics", _ -> Response.text("text/plain; version=0.0.4", meters.scrape())));
  }

  private static Response passing(Runnable check) {
    check.run();
    return Response.text("text/plain", "ok\n");
  }
}
