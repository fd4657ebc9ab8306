package skytile.cli;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.ThreadLocalRandom;
import picocli.CommandLine.Option;
import skytile.client.Subscription;

/** The parameters of the alert stream, as options. The cluster checks their values. */
final class StreamOptions {
  private final Map<String, Object> parameters = new TreeMap<>();
  private final Map<String, Path> files = new TreeMap<>();

  @Option(
      names = "--from",
      paramLabel = "EXPOSURE",
      description = "Start here, however long ago. By default, only new alerts come.")
  void from(long exposureId) {
    parameters.put("from", exposureId);
  }

  @Option(names = "--from-mjd", paramLabel = "MJD", description = "Start at this time.")
  void fromMjd(double mjd) {
    parameters.put("fromMjd", mjd);
  }

  @Option(names = "--after", paramLabel = "ALERT", description = "Start just after this alert.")
  void after(long alertId) {
    parameters.put("after", alertId);
  }

  @Option(names = "--until", paramLabel = "EXPOSURE", description = "End with this exposure.")
  void until(long exposureId) {
    parameters.put("until", exposureId);
  }

  @Option(names = "--until-mjd", paramLabel = "MJD", description = "End at this time.")
  void untilMjd(double mjd) {
    parameters.put("untilMjd", mjd);
  }

  @Option(
      names = "--where",
      paramLabel = "CONDITION",
      description = "Such as \"snr > 10 AND band = 'r' AND nHistory >= 3\".")
  void where(String condition) {
    parameters.put("where", condition);
  }

  @Option(
      names = "--watchlist",
      paramLabel = "FILE",
      description = "Only near these places: a table of ra, dec and radius in arcsec.")
  void watchlist(Path file) {
    files.put("watchlist", file);
  }

  @Option(names = "--region", paramLabel = "FILE", description = "Only inside this MOC.")
  void region(Path file) {
    files.put("region", file);
  }

  @Option(names = "--part", paramLabel = "I/N", description = "One of N disjoint parts, from 0.")
  void part(String part) {
    parameters.put("part", part);
  }

  @Option(names = "--light", description = "Leave the histories out.")
  void light(boolean light) {
    parameters.put("history", !light);
  }

  /** It starts on any node, so that many listeners spread over the cluster. */
  Subscription subscription() throws IOException {
    Subscription subscription =
        Subscription.live().startingOn(ThreadLocalRandom.current().nextInt(1 << 20));
    for (Map.Entry<String, Object> each : parameters.entrySet()) {
      subscription = subscription.with(each.getKey(), each.getValue());
    }
    Map<String, byte[]> parts = new TreeMap<>();
    for (Map.Entry<String, Path> each : files.entrySet()) {
      parts.put(each.getKey(), Files.readAllBytes(each.getValue()));
    }
    return parts.isEmpty()
        ? subscription
        : subscription.narrowedBy(Subscription.Body.multipart(parts));
  }
}
