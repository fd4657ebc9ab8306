package skytile.cli;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Help.Visibility;
import picocli.CommandLine.Option;
import skytile.client.Client;
import skytile.client.Endpoints;
import skytile.client.QueryString;
import skytile.client.Reply;
import skytile.client.Subscription;
import skytile.cluster.security.Tokens;
import skytile.deployment.ClusterFolder;
import skytile.deployment.LocalCluster;
import skytile.world.BadInput;

/** The options that name a running cluster, for every command that talks to one. */
final class ClusterOptions {
  private static final Duration ORDER_PATIENCE = Duration.ofSeconds(30);

  @Option(names = "--dir", paramLabel = "DIR", description = "The folder of a local cluster.")
  private @Nullable Path dir;

  @Option(
      names = "--url",
      split = ",",
      paramLabel = "URL",
      description = "A node of a remote cluster. Name several, so that one may fail.")
  private List<URI> urls = new ArrayList<>();

  @Option(
      names = "--token",
      defaultValue = "${env:SKYTILE_TOKEN}",
      showDefaultValue = Visibility.NEVER,
      paramLabel = "TOKEN",
      description =
          "Without --token-file: the token for writing, or a group's. SKYTILE_TOKEN keeps it out of"
              + " 'ps'.")
  private @Nullable String token;

  @Option(names = "--token-file", paramLabel = "FILE", description = "A file that holds the token.")
  private @Nullable Path tokenFile;

  @Option(
      names = "--ca",
      paramLabel = "FILE",
      description = "The PEM certificate to trust for HTTPS.")
  private @Nullable Path ca;

  static ClusterOptions of(Path dir) {
    ClusterOptions options = new ClusterOptions();
    options.dir = dir;
    return options;
  }

  boolean isGiven() {
    return dir != null || !urls.isEmpty();
  }

  Optional<Path> dir() {
    return Optional.ofNullable(dir);
  }

  /** Its processes, if it is named by its folder. */
  Optional<LocalCluster> local() throws IOException {
    return dir == null
        ? Optional.empty()
        : Optional.of(LocalCluster.open(dir, LocalCluster.Lifetime.UNLIMITED));
  }

  /** What is given outright goes before what the folder says. */
  Endpoints endpoints() {
    if (!isGiven()) {
      throw new BadInput("name the cluster with --dir DIR, or with --url URL");
    }
    Optional<Endpoints> local = dir().map(Endpoints::ofDirectory);
    return new Endpoints(
        urls.isEmpty() ? local.orElseThrow().nodes() : urls,
        givenToken().or(() -> local.flatMap(Endpoints::token)),
        Optional.ofNullable(ca).or(() -> local.flatMap(Endpoints::ca)));
  }

  /** The token from the options or the environment, never from the cluster's folder. */
  Optional<String> givenToken() {
    try {
      return Optional.ofNullable(
          tokenFile == null ? token : Tokens.in(tokenFile).stream().findFirst().orElse(""));
    } catch (IOException e) {
      throw new BadInput("cannot read the token file: " + e);
    }
  }

  /** A client with the given token, or else with the folder's token for administration. */
  Client admin() {
    return new Client(adminEndpoints());
  }

  Endpoints adminEndpoints() {
    Endpoints endpoints = endpoints();
    return givenToken()
        .or(() -> dir().map(at -> new ClusterFolder(at).tokens().current(Tokens.Role.ADMIN)))
        .map(endpoints::withToken)
        .orElseThrow(() -> new BadInput("give the administration token, with --token-file"));
  }

  /** Posts an order that is safe to repeat, until some node answers, and gives that answer. */
  JsonNode order(String target) throws InterruptedException {
    return order("POST", target, Optional.empty());
  }

  JsonNode order(String method, String target, Optional<Subscription.Body> body)
      throws InterruptedException {
    try (Client admin = admin()) {
      Reply reply = admin.send(method, target, body, ORDER_PATIENCE);
      BadInput.require(
          reply.status() != 404 || !reply.json().path("error").asText().startsWith("no route"),
          "this needs this release on every node, and one does not know the order; give it again"
              + " once all have it");
      return (reply.status() == 201 ? reply : reply.succeeded()).json();
    }
  }

  /** The only declaration of a kind, or a null node. */
  JsonNode declared(String kind) throws InterruptedException {
    try (Client client = client()) {
      return client.json("/v1/" + kind, kind).required(kind);
    }
  }

  /** Sets the only declaration of a kind, and gives it as it then stands, or a null node. */
  JsonNode declare(String kind, Map<String, String> parameters) throws InterruptedException {
    return order("/v1/admin/" + kind + "?" + QueryString.encode(parameters)).required(kind);
  }

  Client client() {
    return new Client(endpoints());
  }
}
