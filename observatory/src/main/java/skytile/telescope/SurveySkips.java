package skytile.telescope;

import static java.net.HttpURLConnection.HTTP_NOT_FOUND;
import static java.util.stream.Collectors.toMap;

import java.util.Map;
import skytile.client.Client;
import skytile.client.Reply;

/**
 * The exposures that an operator has given up. This only foretells what the cluster will say.
 *
 * @param previous by the id of each, the one that it would have followed
 */
record SurveySkips(Map<Long, Long> previous) {
  static final SurveySkips NONE = new SurveySkips(Map.of());

  /** A node of release 5.0 or earlier lacks the route. */
  static SurveySkips of(Client client) throws InterruptedException {
    Reply reply = client.get("/v1/skips", "skips");
    return reply.status() == HTTP_NOT_FOUND
        ? NONE
        : new SurveySkips(
            reply
                .succeeded()
                .json()
                .required("skips")
                .valueStream()
                .collect(
                    toMap(
                        it -> it.required("exposureId").asLong(),
                        it -> it.required("previous").asLong())));
  }

  boolean contains(long id) {
    return previous.containsKey(id);
  }

  /** What an exposure follows that names this as its previous. */
  long before(long named) {
    long id = named;
    while (contains(id)) {
      id = previous.getOrDefault(id, 0L);
    }
    return id;
  }

  /** The lowest id past this one that can be saved. */
  long after(long id) {
    long next = id + 1;
    while (contains(next)) {
      next++;
    }
    return next;
  }
}
