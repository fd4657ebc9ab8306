package skytile.deployment;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.net.http.HttpClient;
import java.net.http.HttpResponse;
import java.time.Duration;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import skytile.client.NodeRequests;
import skytile.node.Health;
import skytile.node.NodeMain;
import skytile.node.settings.Settings;
import skytile.world.Unavailable;

/** A node's process on this machine, seen from outside. */
public final class LocalNode extends LocalProcess {
  private static final Duration PROBE = Duration.ofSeconds(3);
  private static final Pattern BUILD_INFO =
      Pattern.compile("skytile_build_info\\{version=\"(\\d+\\.\\d+)");

  private final Settings settings;

  LocalNode(Settings settings) {
    super(
        "node " + settings.nodeId(),
        NodeMain.pidFile(settings),
        settings.file().resolveSibling("node.log"));
    this.settings = settings;
  }

  public Settings settings() {
    return settings;
  }

  /** Whether it runs and is not dying: a killed process holds its pid file for a moment. */
  boolean isSettled() throws IOException, InterruptedException {
    return process().isPresent() && (probe(Health.LIVE).isEmpty() || !endsWithin(PROBE));
  }

  /** Empty if this route of {@link Health} answers 200, and otherwise what is wrong. */
  Optional<String> probe(String path) throws InterruptedException {
    try {
      HttpResponse<String> answer = get(path);
      return answer.statusCode() == 200 ? Optional.empty() : Optional.of(answer.body().strip());
    } catch (IOException e) {
      return Optional.of(e.toString());
    }
  }

  /** The release that it runs, such as 4.1. The earliest did not tell theirs. */
  Runtime.Version release() throws IOException, InterruptedException {
    HttpResponse<String> metrics = get("/metrics");
    if (metrics.statusCode() != 200) {
      throw new Unavailable(
          "node " + settings.nodeId() + " does not tell its release: " + metrics.body());
    }
    Matcher version = BUILD_INFO.matcher(metrics.body());
    return Runtime.Version.parse(version.find() ? version.group(1).replaceFirst("\\.0$", "") : "1");
  }

  private HttpResponse<String> get(String path) throws IOException, InterruptedException {
    try (HttpClient http =
        NodeRequests.client(
            Optional.of(settings.identity().ca()).filter(_ -> settings.usesHttps()))) {
      return http.send(
          NodeRequests.to(http, settings.url(), path).timeout(PROBE).build(),
          HttpResponse.BodyHandlers.ofString(UTF_8));
    }
  }
}
