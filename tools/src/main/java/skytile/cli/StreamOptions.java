package skytile.cli;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.ThreadLocalRandom;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;
import skytile.client.Subscription;

/** The parameters of the alert stream, as options. The cluster checks their values. */
final class StreamOptions {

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

  @Option(names = "--after", paramLabel = "ALERT", description = "Start just after this alert.")
  private @Nullable Long after;

  @Option(
      names = "--digest",
      paramLabel = "DIGEST",
      description = "Fail unless the survey still has the history that an earlier run read.")
  private @Nullable String digest;

  @Option(
      names = "--timeline",
      paramLabel = "ID",
      description = "The timeline that an earlier run read, which --after needs past a fork.")
  private @Nullable String timeline;

  @Option(names = "--no-follow", description = "End after what is published now.")
  private boolean noFollow;

  @Option(names = "--until", paramLabel = "EXPOSURE", description = "End with this exposure.")
  private @Nullable Long until;

  @Option(
      names = "--until-mjd",
      paramLabel = "MJD",
      description = "Only exposures up to this time.")
  private @Nullable Double untilMjd;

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

  @Option(names = "--matches", description = "Say which of the watchlist's rows hold each alert.")
  private boolean matches;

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

  @Option(names = "--part", paramLabel = "I/N", description = "One of N disjoint parts, from 0.")
  private @Nullable String part;

  @Option(names = "--light", description = "Leave the histories out.")
  private boolean light;

  @Option(
      names = "--connections",
      paramLabel = "N",
      description = "Read on this many. With 0, a far node gets several, and a near one just one.")
  private int connections;

  boolean hasMatches() {
    return matches;
  }

  /** It starts on any node, so that many listeners spread over the cluster. */
  Subscription subscription() throws IOException {
    Subscription subscription =
        Subscription.live()
            .onConnections(connections)
            .startingOn(ThreadLocalRandom.current().nextInt(1 << 20));
    Map<String, @Nullable Object> parameters = new TreeMap<>();
    parameters.put("from", from);
    parameters.put("fromMjd", fromMjd);
    parameters.put("after", after);
    parameters.put("digest", digest);
    parameters.put("timeline", timeline);
    parameters.put("follow", noFollow ? "false" : null);
    parameters.put("until", until);
    parameters.put("untilMjd", untilMjd);
    parameters.put("where", where);
    parameters.put("radius", radius);
    parameters.put("watchlistColumns", watchlistColumns);
    parameters.put("watchlistUnits", watchlistUnits);
    parameters.put("matches", matches ? "true" : null);
    parameters.put("part", part);
    parameters.put("history", !light);
    for (Map.Entry<String, @Nullable Object> each : parameters.entrySet()) {
      if (each.getValue() != null) {
        subscription = subscription.with(each.getKey(), each.getValue());
      }
    }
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
    return parts.isEmpty()
        ? subscription
        : subscription.narrowedBy(Subscription.Body.multipart(parts));
  }
}
