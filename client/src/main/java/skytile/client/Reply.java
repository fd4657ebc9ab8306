package skytile.client;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.MissingNode;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpHeaders;
import java.util.Map;
import skytile.world.BadInput;
import skytile.world.Unavailable;

/** What one node said to one request. The status is 0 if it said nothing, and the body says why. */
public record Reply(URI node, int status, HttpHeaders headers, byte[] body) {
  private static final ObjectMapper JSON = new ObjectMapper();

  static Reply none(URI node, String cause) {
    return new Reply(node, 0, HttpHeaders.of(Map.of(), (_, _) -> true), cause.getBytes(UTF_8));
  }

  /** Whether asking again, or asking another node, would be pointless. */
  public boolean isFinal() {
    return status != 0 && status < 500 && status != 408;
  }

  /** Whether the node did nothing, since it does not know a parameter of the request. */
  public boolean isOfUnknownParameter() {
    return status == 400 && message().startsWith("unknown parameter");
  }

  /** This reply if it is a 200; otherwise throws what went wrong. */
  public Reply succeeded() {
    if ((status == 200 || status == 202) && !isAPage()) {
      return this;
    }
    throw isFinal()
        ? new BadInput(message())
        : new Unavailable("no node can answer; the last was " + this);
  }

  /** The body as JSON, or a missing node if it is something else. */
  public JsonNode json() {
    try {
      return JSON.readTree(body);
    } catch (IOException e) {
      return MissingNode.getInstance();
    }
  }

  /**
   * The node's own words for what went wrong. A node's refusals are JSON, and a proxy's are not.
   */
  public String message() {
    JsonNode json = json();
    String text = new String(body, UTF_8).strip();
    if (status == 0 || json.isObject() || hasType("text/plain")) {
      return json.path("message").asText(json.path("error").asText(text));
    }
    return fromAStranger();
  }

  String fromAStranger() {
    return "a proxy or another server at %s answered %s, not skytile".formatted(node, status)
        + switch (status) {
          case 404 -> ": check the URL's path";
          case 413 -> ": raise its limit on bodies (client_max_body_size in nginx)";
          case 502, 504 -> ": it cannot reach a node";
          default -> headers.firstValue("Location").map(to -> ": it redirects to " + to).orElse("");
        };
  }

  /** Whether this is a web page, such as a proxy's form for signing in, which may come as a 200. */
  private boolean isAPage() {
    return hasType("text/html");
  }

  boolean hasType(String type) {
    return headers.firstValue("Content-Type").orElse("").startsWith(type);
  }

  @Override
  public String toString() {
    return "%s: %s (%s)".formatted(node, status == 0 ? "no answer" : status, message());
  }
}
