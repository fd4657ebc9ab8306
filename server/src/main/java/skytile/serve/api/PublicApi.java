package skytile.serve.api;

import java.util.List;
import java.util.Optional;
import java.util.function.IntSupplier;
import java.util.stream.Stream;
import skytile.publish.kafka.Publisher;
import skytile.publish.lookup.Lookups;
import skytile.save.access.ClusterLedger;
import skytile.save.access.LedgerClient;
import skytile.serve.http.Route;

/** The routes of ingest, status, look-ups and the web page. */
public final class PublicApi {
  private PublicApi() {}

  public static Route ingest(ClusterLedger ledger, IntSupplier leastMemoryMib) {
    return new IngestRoute(ledger::save, id -> ledger.exposures(id, 0, 1), leastMemoryMib).route();
  }

  /** All but ingest, as a mirror serves them. */
  public static List<Route> reading(
      LedgerClient ledger, Lookups lookups, Optional<Publisher> kafka) {
    ObjectAnswers objects = new ObjectAnswers(ledger, lookups);
    return Stream.of(
            new StatusRoutes(ledger, kafka).routes(),
            List.of(ColumnRoutes.listing(ledger)),
            new LookupRoutes(lookups).routes(),
            new ObjectRoutes(objects).routes(),
            new TapRoutes(new TapAnswers(objects)).routes(),
            new ConeRoutes(ledger, lookups).routes(),
            List.of(new OutburstRoute(ledger, lookups).route()),
            List.of(new CoverageRoute(ledger, lookups).route()),
            PageRoutes.routes())
        .flatMap(List::stream)
        .toList();
  }
}
