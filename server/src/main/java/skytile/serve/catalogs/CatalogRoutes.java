package skytile.serve.catalogs;

import static skytile.serve.api.Vocabulary.CATALOGS;

import java.util.List;
import java.util.Map;
import java.util.Optional;
import skytile.catalog.CatalogLabel;
import skytile.catalog.CatalogShelf;
import skytile.filter.Where;
import skytile.save.access.ClusterLedger;
import skytile.save.access.LedgerClient;
import skytile.save.ledger.SurveyDeclarations;
import skytile.serve.api.Vocabulary;
import skytile.serve.backup.BackupRoutes;
import skytile.serve.http.BodyReader;
import skytile.serve.http.Call;
import skytile.serve.http.HttpError;
import skytile.serve.http.Query;
import skytile.serve.http.Response;
import skytile.serve.http.Route;
import skytile.serve.topics.SurveyTopics;
import skytile.world.BadInput;

/**
 * Lists, adds and removes catalogues. One is added in two steps: its files are put on any nodes,
 * and then its hash is given a name. Every order may be repeated.
 */
public final class CatalogRoutes {
  public static final String LIST = "/v1/catalogs";
  public static final String ORDERS = "/v1/admin/catalogs/";
  public static final String FILES = "/v1/admin/catalog-files/";

  /** Of a backup's reading of a file, whose hash follows. */
  public static final String COPIES = BackupRoutes.PATH + "catalog/";

  /** Every node holds them all. */
  private static final int MAX_CATALOGS = 100;

  private record ColumnView(String name, String type) {}

  private record View(String name, String hash, int rows, long bytes, List<ColumnView> columns) {
    View(CatalogLabel of) {
      this(
          of.name(),
          of.hash(),
          of.rows(),
          of.bytes(),
          of.columns().stream().map(it -> new ColumnView(it.name(), it.type().label())).toList());
    }
  }

  private final ClusterLedger ledger;
  private final CatalogShelf shelf;
  private final CatalogPeers nodes;

  private final BodyReader bodies =
      new BodyReader(CatalogShelf.MAX_FILE_BYTES, 2L * CatalogShelf.MAX_FILE_BYTES);

  public CatalogRoutes(ClusterLedger ledger, CatalogShelf shelf, CatalogPeers nodes) {
    this.ledger = ledger;
    this.shelf = shelf;
    this.nodes = nodes;
  }

  public static Route listing(LedgerClient ledger) {
    return Route.get(
        LIST,
        _ -> {
          List<CatalogLabel> all = Vocabulary.catalogsIn(Call.await(ledger.outlook()));
          return Response.json(200, Map.of("catalogs", all.stream().map(View::new).toList()));
        });
  }

  /** Gives a file to a backup. The feed has the same for mirrors. */
  public static Route copying(CatalogShelf shelf) {
    return Route.of(
            "POST",
            COPIES + "{hash}",
            call -> Response.of("application/octet-stream", shelf.read(call.pathText())))
        .needing(Route.Access.ADMIN);
  }

  public List<Route> orders() {
    return List.of(
        Route.of("PUT", FILES + "{hash}", this::put).withBody().needing(Route.Access.ADMIN),
        Route.of("PUT", ORDERS + "{name}", this::add).taking("hash").needing(Route.Access.ADMIN),
        Route.of("DELETE", ORDERS + "{name}", this::remove).needing(Route.Access.ADMIN));
  }

  /** Throws {@link BadInput} unless a filter can use this name. */
  public static String requireName(String name) {
    BadInput.require(
        name.matches("[A-Za-z]\\w{0,63}"),
        "a catalog's name is up to 64 ASCII letters, digits and _, and starts with a letter; '%s' is not"
            .formatted(name));
    BadInput.require(
        Where.ownNames().stream().noneMatch(name::equalsIgnoreCase)
            && !name.matches("(?i)true|false|null"),
        "'%s' already has a meaning in filters; choose another name".formatted(name));
    return name;
  }

  private Response put(Call call) {
    String file = CatalogShelf.requireHash(call.pathText());
    try (BodyReader.Body body = bodies.open(call, 0)) {
      nodes.keeper().take(file, body.bytes());
    }
    return Response.json(200, Map.of("file", file));
  }

  /**
   * The voters vouch twice. Before, so that nothing is declared which cannot be had. And after,
   * since a node that loses its disk from then on reads the declaration before it is reachable.
   */
  private Response add(Call call) {
    String name = requireName(call.pathText());
    String hash =
        CatalogShelf.requireHash(
            call.query().text("hash").orElseThrow(() -> Query.missing("hash")));
    Map<String, CatalogLabel> before = CATALOGS.all(Call.await(ledger.declarations()));
    String key = CatalogLabel.keyOf(name);
    if (before.containsKey(key) && !before.get(key).hash().equals(hash)) {
      throw new HttpError(
          409,
          "there is another catalog '%s', and a catalog never changes; choose another name, or remove it"
              .formatted(name));
    }
    BadInput.require(
        before.containsKey(key) || before.size() < MAX_CATALOGS,
        "a survey may have " + MAX_CATALOGS + " catalogs; remove one");
    nodes.requireHeld(hash);
    CatalogLabel label = shelf.label(name, hash);
    var _ = CATALOGS.create(ledger, key, label);
    nodes.requireHeld(hash);
    return Response.json(before.containsKey(key) ? 200 : 201, new View(label));
  }

  /** It takes effect only if nothing has been declared since the topics were looked through. */
  private Response remove(Call call) {
    String key = CatalogLabel.keyOf(call.pathText());
    SurveyDeclarations all = Call.await(ledger.declarations());
    Optional<CatalogLabel> label = CATALOGS.find(all, key);
    List<String> topics = label.map(it -> SurveyTopics.pinning(it, all)).orElse(List.of());
    if (!topics.isEmpty()) {
      throw new HttpError(
          409,
          "the catalog '%s' is in the filters of the topics %s; delete those first"
              .formatted(call.pathText(), String.join(", ", topics)));
    }
    CATALOGS.removeUnlessChanged(ledger, all, key);
    return Response.json(200, Map.of("removed", label.isPresent()));
  }
}
