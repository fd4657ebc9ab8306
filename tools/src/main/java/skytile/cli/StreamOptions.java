package skytile.cli;

import java.io.IOException;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.ThreadLocalRandom;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import skytile.client.Subscription;

/** The parameters of the alert stream, as options. The cluster checks their values. */
final class StreamOptions {
  @Mixin private SelectionOptions selection = new SelectionOptions();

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
      names = "--matches",
      description =
          "Say which of the watchlist's rows hold each alert, and give the row that each near()"
              + " found.")
  private boolean matches;

  @Option(names = "--part", paramLabel = "I/N", description = "One of N disjoint parts, from 0.")
  private @Nullable String part;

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
    Map<String, @Nullable Object> parameters = new TreeMap<>(selection.parameters());
    parameters.put("after", after);
    parameters.put("digest", digest);
    parameters.put("timeline", timeline);
    parameters.put("follow", noFollow ? "false" : null);
    parameters.put("until", until);
    parameters.put("untilMjd", untilMjd);
    parameters.put("matches", matches ? "true" : null);
    parameters.put("part", part);
    for (Map.Entry<String, @Nullable Object> each : parameters.entrySet()) {
      if (each.getValue() != null) {
        subscription = subscription.with(each.getKey(), each.getValue());
      }
    }
    return selection.body().map(subscription::narrowedBy).orElse(subscription);
  }
}
