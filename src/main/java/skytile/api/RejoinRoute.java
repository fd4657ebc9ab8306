package skytile.api;

import java.util.Map;
import skytile.http.Call;
import skytile.http.Response;
import skytile.http.Route;
import skytile.raft.RatisLog;

/** The operator's way past voters that wait for one that will not come back. */
public final class RejoinRoute {
  private RejoinRoute() {}

  public static Route of(RatisLog log) {
    return Route.of(
            "POST",
            "/v1/admin/go-on",
            _ -> Response.json(200, Map.of("outcome", Call.await(log.goOn()))))
        .needing(Route.Access.ADMIN);
  }
}
