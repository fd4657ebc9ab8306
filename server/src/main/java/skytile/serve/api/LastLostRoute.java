package skytile.serve.api;

import java.util.Map;
import skytile.exposure.Ids;
import skytile.save.access.ClusterLedger;
import skytile.serve.http.Call;
import skytile.serve.http.Response;
import skytile.serve.http.Route;

/** The operator's word on how far the last go-on or restore lost exposures. */
public final class LastLostRoute {
  private LastLostRoute() {}

  public static Route of(ClusterLedger ledger) {
    return Route.of(
            "POST",
            "/v1/admin/last-lost/{exposureId}",
            call -> {
              long stated = call.pathWhole("exposureId", 1, Ids.MAX_EXPOSURE);
              long known = Call.await(ledger.stateLastLost(stated)).losses().getLast().lastLostId();
              return Response.json(200, Map.of("lastLost", known));
            })
        .needing(Route.Access.ADMIN);
  }
}
