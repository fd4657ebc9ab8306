package skytile.cli;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;
import skytile.client.Subscription;

/** The options that choose the alerts of a stream or a topic. The cluster checks their values. */
final class SelectionOptions {
  @Option(
      names = "--from",
      paramLabel = "EXPOSURE",
      description = "Start here, however long ago. By default, only new alerts come.")
  private @Nullable Long from;

  @Option(
      names = "--from-mjd",
      paramLabel = "MJD",
      description = "Only exposures from this time on.")
  private @Nullable Double fromMjd;

  @Option(
      names = "--where",
      paramLabel = "CONDITION",
      description = "Such as \"brighteningMag < 21 AND band = 'r' AND nHistory >= 3\".")
  private @Nullable String where;

  @Option(
      names = "--watchlist",
      paramLabel = "FILE",
      description = "Only near these places: a table of ra, dec and radius, in any format.")
  private @Nullable Path watchlist;

  @Option(
      names = "--exclude",
      paramLabel = "FILE",
      description = "Not near these places: a table like a watchlist.")
  private @Nullable Path exclude;

  @Option(
      names = "--watchlist-columns",
      paramLabel = "FIELD=NAME,...",
      description =
          "The watchlist's columns of ra, dec, radius and name, if they have other names.")
  private @Nullable String watchlistColumns;

  @Option(
      names = "--watchlist-units",
      paramLabel = "FIELD=UNIT,...",
      description = "Its units and frame, such as ra=deg,ICRS,radius=arcmin.")
  private @Nullable String watchlistUnits;

  @Option(
      names = "--radius",
      paramLabel = "ARCSEC",
      description = "The radius for the rows of either list that have none.")
  private @Nullable Double radius;

  @Option(names = "--region", paramLabel = "FILE", description = "Only inside this MOC.")
  private @Nullable Path region;

  @Option(names = "--light", description = "Leave the histories out.")
  private boolean light;

  Map<String, String> parameters() {
    Map<String, @Nullable Object> all = new HashMap<>();
    all.put("from", from);
    all.put("fromMjd", fromMjd);
    all.put("where", where);
    all.put("radius", radius);
    all.put("watchlistColumns", watchlistColumns);
    all.put("watchlistUnits", watchlistUnits);
    all.put("history", !light);
    Map<String, String> given = new TreeMap<>();
    all.forEach(
        (name, value) ->
            Optional.ofNullable(value).ifPresent(it -> given.put(name, it.toString())));
    return given;
  }

  Optional<Subscription.Body> body() throws IOException {
    Map<String, byte[]> parts = new TreeMap<>();
    if (watchlist != null) {
      parts.put("watchlist", Files.readAllBytes(watchlist));
    }
    if (exclude != null) {
      parts.put("exclude", Files.readAllBytes(exclude));
    }
    if (region != null) {
      parts.put("region", Files.readAllBytes(region));
    }
    return parts.isEmpty() ? Optional.empty() : Optional.of(Subscription.Body.multipart(parts));
  }
}
