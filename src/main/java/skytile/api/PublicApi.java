package skytile.api;

import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import skytile.feed.Survey;
import skytile.http.Route;
import skytile.kafka.Publisher;
import skytile.lookup.Lookups;

/** The routes of ingest, status, look-ups and the web page. */
public final class PublicApi {
  private PublicApi() {}

  public static List<Route> routes(Survey survey, Lookups lookups, Optional<Publisher> kafka) {
    return Stream.of(
            List.of(new IngestRoute(survey::save).route()),
            new StatusRoutes(survey, lookups, kafka).routes(),
            new LookupRoutes(lookups).routes(),
            new ConeRoutes(lookups).routes(),
            PageRoutes.routes())
        .flatMap(List::stream)
        .toList();
  }
}
