package skytile.cli;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.net.URLEncoder;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import picocli.CommandLine.Command;
import picocli.CommandLine.Help.Visibility;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import skytile.client.Client;
import skytile.client.Reply;
import skytile.client.Subscription;
import skytile.serve.catalogs.CatalogRoutes;
import skytile.table.Mapping;
import skytile.table.input.WatchlistReader;
import skytile.world.BadInput;
import skytile.world.Unavailable;

@Command(name = "catalog", description = "Keep tables of the sky, for near() in filters.")
final class CatalogCommand extends Subcommand {
  static final class TableOptions {
    @Option(
        names = "--columns",
        paramLabel = "FIELD=NAME,...",
        showDefaultValue = Visibility.NEVER,
        description = "Name the columns of ra, dec and radius. radius= says that there is none.")
    private String columns = "";

    @Option(
        names = "--units",
        paramLabel = "FIELD=UNIT,...",
        showDefaultValue = Visibility.NEVER,
        description = "State their units, such as ra=deg,ICRS,radius=arcmin.")
    private String units = "";

    @Option(
        names = "--only",
        paramLabel = "NAME,...",
        showDefaultValue = Visibility.NEVER,
        description = "Keep only these of the other columns, and not all that hold numbers.")
    private Optional<String> only = Optional.empty();

    @Option(names = "--skip-bad-rows", description = "Leave out rows that are no cones.")
    private boolean skipBadRows;

    @Option(
        names = "--skip-other-tables",
        description = "Take only the file's first table that has positions.")
    private boolean skipOtherTables;

    CatalogFile of(Path file) {
      Mapping cones = WatchlistReader.mapping(columns, units);
      return new CatalogFile(
          file,
          new Mapping(cones.columns(), cones.units(), Map.of(), skipOtherTables),
          only.map(it -> it.isEmpty() ? List.of() : List.of(it.split(",", -1))),
          skipBadRows);
    }
  }

  private static final Duration PATIENCE = Duration.ofMinutes(1);

  /** The voters may be across an ocean. */
  private static final int LEAST_BYTES_PER_SECOND = 1 << 20;

  private long sentBytes;

  @Command(
      description =
          "Store a table of ra, dec, perhaps radius, and numbers. It needs the admin token.")
  void add(
      @Parameters(paramLabel = "NAME") String name,
      @Parameters(paramLabel = "FILE") Path file,
      @Mixin ClusterOptions cluster,
      @Mixin TableOptions options)
      throws IOException, InterruptedException {
    String target = CatalogRoutes.ORDERS + CatalogRoutes.requireName(name);
    BadInput.require(Files.isRegularFile(file), file + " is not a file");
    // A cluster that is down, or too old, says so before a long table is read.
    JsonNode stored = cluster.order("GET", CatalogRoutes.LIST, Optional.empty()).path("catalogs");
    CatalogFile table = asItWasAdded(options.of(file), name, stored);
    try (Client admin = cluster.admin()) {
      String hash = table.write((part, bytes) -> put(admin, part, bytes), err()::println);
      Duration patience = PATIENCE.plusSeconds(sentBytes / LEAST_BYTES_PER_SECOND);
      Reply reply = admin.send("PUT", target + "?hash=" + hash, Optional.empty(), patience);
      print((reply.status() == 201 ? reply : reply.succeeded()).json());
    }
  }

  /** A catalogue is added again to mend its files, and must then be read as it was at first. */
  private CatalogFile asItWasAdded(CatalogFile table, String name, JsonNode catalogs)
      throws IOException {
    for (JsonNode stored : catalogs) {
      if (stored.path("name").asText().equalsIgnoreCase(name)) {
        Optional<CatalogFile> earlier = table.asStoredByRelease50(stored.path("hash").asText());
        if (earlier.isPresent()) {
          err()
              .println(
                  "Release 5.0 stored this table, and read it otherwise. It is kept as it was. For"
                      + " today's reading, remove the catalog and add it again.");
          return earlier.get();
        }
      }
    }
    return table;
  }

  private void put(Client admin, String hash, byte[] bytes) {
    var body = Optional.of(new Subscription.Body("application/octet-stream", bytes));
    try {
      var _ = admin.send("PUT", CatalogRoutes.FILES + hash, body, PATIENCE).succeeded();
      sentBytes += bytes.length;
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
      throw new Unavailable("interrupted");
    }
  }

  @Command(description = "Remove a catalog that no topic uses. It needs the admin token.")
  void remove(@Parameters(paramLabel = "NAME") String name, @Mixin ClusterOptions cluster)
      throws InterruptedException {
    String target = CatalogRoutes.ORDERS + URLEncoder.encode(name, UTF_8);
    boolean wasThere =
        cluster.order("DELETE", target, Optional.empty()).path("removed").asBoolean();
    out().printf(wasThere ? "The catalog %s is removed.%n" : "There is no catalog %s.%n", name);
  }

  @Command(description = "List the catalogs, with their columns.")
  void list(@Mixin ClusterOptions cluster) throws InterruptedException {
    try (Client client = cluster.client()) {
      client.json(CatalogRoutes.LIST, "catalogs").required("catalogs").forEach(this::print);
    }
  }

  private void print(JsonNode catalog) {
    out()
        .printf(
            "%s: %s rows of %s, with the hash %s%n",
            catalog.path("name").asText(),
            catalog.path("rows"),
            String.join(", ", catalog.path("columns").findValuesAsText("name")),
            catalog.path("hash").asText());
  }
}
