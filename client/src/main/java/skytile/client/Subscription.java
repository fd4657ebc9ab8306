package skytile.client;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.ByteArrayOutputStream;
import java.time.Duration;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.UUID;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import skytile.world.BadInput;

/**
 * What a subscriber asks of {@code /v1/alerts}.
 *
 * @param parameters such as {@code from}, {@code until} and {@code where}
 * @param body a multipart body with a watchlist or a region, which makes the request a POST
 * @param firstNode the node to try first, modulo their number
 * @param silence how long a node may send nothing, heartbeats included, before another is tried
 * @param connections how many a node is read on, or 0 for as many as its distance calls for
 * @param patience how long all nodes together may fail before the stream gives up
 */
public record Subscription(
    Map<String, String> parameters,
    Optional<Body> body,
    int firstNode,
    Duration silence,
    int connections,
    Duration patience) {
  private static final int SLOWEST_UPLOAD_BYTES_PER_SECOND = 32_000;
  private static final Pattern PART = Pattern.compile("(\\d{1,4})/([1-9]\\d{0,3})");

  public Subscription {
    BadInput.require(connections >= 0, "the number of connections cannot be " + connections);
  }

  public Subscription(
      Map<String, String> parameters,
      Optional<Body> body,
      int firstNode,
      Duration silence,
      Duration patience) {
    this(parameters, body, firstNode, silence, 0, patience);
  }

  public record Body(String contentType, byte[] bytes) {
    /**
     * Files by their parts' names: any of {@code watchlist}, {@code exclude} and {@code region}.
     */
    public static Body multipart(Map<String, byte[]> parts) {
      String boundary = UUID.randomUUID().toString();
      ByteArrayOutputStream body = new ByteArrayOutputStream();
      parts.forEach(
          (name, bytes) -> {
            String head = "--" + boundary + "\r\nContent-Disposition: form-data; name=" + name;
            body.writeBytes((head + "\r\n\r\n").getBytes(UTF_8));
            body.writeBytes(bytes);
            body.writeBytes("\r\n".getBytes(UTF_8));
          });
      body.writeBytes(("--" + boundary + "--\r\n").getBytes(UTF_8));
      return new Body("multipart/form-data; boundary=" + boundary, body.toByteArray());
    }
  }

  /** All alerts from now on, for ever. Nodes send a heartbeat every 10 s. */
  public static Subscription live() {
    return new Subscription(
        Map.of(), Optional.empty(), 0, Duration.ofSeconds(15), Duration.ofDays(36_500));
  }

  /** All alerts of these exposures, both included. */
  public static Subscription range(long fromExposure, long untilExposure) {
    return live().with("from", fromExposure).with("until", untilExposure);
  }

  public Subscription with(String parameter, Object value) {
    Map<String, String> more = new TreeMap<>(parameters);
    more.put(parameter, value.toString());
    return new Subscription(more, body, firstNode, silence, connections, patience);
  }

  public Subscription narrowedBy(Body multipart) {
    BadInput.require(body.isEmpty(), "it has a body already; put all the parts into one");
    return new Subscription(
        parameters, Optional.of(multipart), firstNode, silence, connections, patience);
  }

  public Subscription startingOn(int node) {
    return new Subscription(parameters, body, node, silence, connections, patience);
  }

  /**
   * A part's shards lie on the nodes that are as far through the cluster's list as the part is
   * through the stream. This starts on one of those, which {@link #firstNode} picks.
   */
  public Subscription startingAtItsPart(int nodes) {
    Matcher part = PART.matcher(parameters.getOrDefault("part", ""));
    if (!part.matches()) {
      return this;
    }
    int place = Integer.parseInt(part.group(1)) * nodes + Math.floorMod(firstNode, nodes);
    return startingOn(place / Integer.parseInt(part.group(2)));
  }

  public Subscription givingUpAfter(Duration outage) {
    return new Subscription(parameters, body, firstNode, silence, connections, outage);
  }

  public Subscription onConnections(int count) {
    return new Subscription(parameters, body, firstNode, silence, count, patience);
  }

  /** The whole seconds that the body may take to send. Socket buffers hide how far it has got. */
  Duration uploadTime() {
    int bytes = body.map(multipart -> multipart.bytes().length).orElse(0);
    return Duration.ofSeconds(bytes / SLOWEST_UPLOAD_BYTES_PER_SECOND);
  }
}
