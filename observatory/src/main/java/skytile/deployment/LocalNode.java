package skytile.deployment;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.net.http.HttpClient;
import java.net.http.HttpResponse;
import java.time.Duration;
import java.util.Optional;
import skytile.client.NodeRequests;
import skytile.node.Health;
import skytile.node.NodeMain;
import skytile.node.settings.Settings;

/** A node's process on this machine, seen from outside. */
public final class LocalNode extends LocalProcess {
  private static final Duration PROBE = Duration.ofSeconds(3);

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
    try (HttpClient http =
        NodeRequests.client(
            Optional.of(settings.identity().ca()).filter(_ -> settings.usesHttps()))) {
      HttpResponse<String> answer =
          http.send(
              NodeRequests.to(http, settings.url(), path).timeout(PROBE).build(),
              HttpResponse.BodyHandlers.ofString(UTF_8));
      return answer.statusCode() == 200 ? Optional.empty() : Optional.of(answer.body().strip());
    } catch (IOException e) {
      return Optional.of(e.toString());
    }
  }
}
