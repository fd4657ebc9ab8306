package skytile.client;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.util.List;
import java.util.Optional;
import javax.net.ssl.SSLContext;
import skytile.world.BadInput;

/**
 * Where a cluster is, and what a client needs to talk to it.
 *
 * @param token sent with writes, and with streams if it is a group's; reading needs none
 * @param ca a PEM file of the authorities to trust for HTTPS, in place of the system's. It is read
 *     again for each connection
 */
public record Endpoints(List<URI> nodes, Optional<String> token, Optional<Path> ca) {
  public Endpoints {
    nodes = List.copyOf(nodes);
    if (nodes.isEmpty()) {
      throw new BadInput("a cluster needs the URL of at least one node");
    }
    if (token.filter(text -> !text.matches("\\p{Graph}+")).isPresent()) {
      throw new BadInput("the token is empty, or holds a space or a character that no token has");
    }
    for (URI node : nodes) {
      if (node.getHost() == null || !String.valueOf(node.getScheme()).matches("https?")) {
        throw new BadInput("'" + node + "' is not a node's URL, such as http://127.0.0.1:7400");
      }
    }
  }

  /** The cluster that {@code cluster up} made in this folder. */
  public static Endpoints ofDirectory(Path dir) {
    Path file = dir.resolve("cluster.json");
    try {
      JsonNode cluster = new ObjectMapper().readTree(file.toFile());
      return new Endpoints(
          cluster.path("nodes").valueStream().map(n -> URI.create(n.path("url").asText())).toList(),
          Optional.ofNullable(cluster.path("ingestToken").textValue()),
          Optional.ofNullable(cluster.path("ca").textValue()).map(ca -> caIn(dir, ca)));
    } catch (IOException e) {
      throw new BadInput(
          "cannot read %s; make a cluster with: skytile cluster up --dir %s"
              .formatted(e.getMessage(), dir));
    }
  }

  /** A cluster's folder that was copied or renamed has its own, and names that of its old place. */
  private static Path caIn(Path dir, String named) {
    Path own = dir.resolve("secrets/ca.pem");
    return Path.of(named).endsWith("secrets/ca.pem") && Files.exists(own)
        ? own
        : dir.resolve(named);
  }

  /** The same cluster, reached through one of its nodes alone. */
  public Endpoints only(int node) {
    return new Endpoints(List.of(nodes.get(node)), token, ca);
  }

  public Endpoints withToken(String other) {
    return new Endpoints(nodes, Optional.of(other), ca);
  }

  public SSLContext tls() {
    try {
      return ca.isEmpty() ? SSLContext.getDefault() : new CaFile(ca.get()).context();
    } catch (GeneralSecurityException e) {
      throw new BadInput("cannot load the certificates to trust: " + e);
    }
  }

  /** A group's token begins with its name and a dot. */
  Optional<String> groupToken() {
    return token.filter(it -> it.matches("[a-z0-9_-]+\\.\\p{XDigit}{64}"));
  }

  /** Leaves the token out, so that it never reaches a log. */
  @Override
  public String toString() {
    return nodes.toString();
  }
}
