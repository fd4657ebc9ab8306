package skytile.telescope;

import static java.net.HttpURLConnection.HTTP_NOT_FOUND;
import static java.util.stream.Collectors.toSet;

import java.util.Set;
import skytile.client.Client;
import skytile.client.Reply;

/** The exposures that an operator has given up. This only foretells what the cluster will say. */
final class SurveySkips {
  private SurveySkips() {}

  /** A node of release 5.0 or earlier lacks the route. */
  static Set<Long> of(Client client) throws InterruptedException {
    Reply reply = client.get("/v1/skips", "skips");
    return reply.status() == HTTP_NOT_FOUND
        ? Set.of()
        : reply
            .succeeded()
            .json()
            .required("skips")
            .valueStream()
            .map(it -> it.required("exposureId").asLong())
            .collect(toSet());
  }
}
