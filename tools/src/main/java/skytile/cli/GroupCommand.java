package skytile.cli;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import java.net.URLEncoder;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import skytile.client.QueryString;
import skytile.client.Subscription;
import skytile.cluster.security.Tokens;

@Command(
    name = "group",
    description = "Give groups of subscribers their tokens and limits. It needs the admin token.")
final class GroupCommand extends Subcommand {
  /** The cluster checks their values, and has the defaults. */
  static final class LimitOptions {
    @Option(
        names = "--streams",
        paramLabel = "N",
        description = "Its streams and fetching Kafka connections on each node. At first 256.")
    private Optional<String> streams = Optional.empty();

    @Option(
        names = "--topics",
        paramLabel = "N",
        description = "The topics that it may have. At first 16.")
    private Optional<String> topics = Optional.empty();

    @Option(
        names = "--mib-per-second",
        paramLabel = "RATE",
        description = "The alerts that each node sends it. At first 0, which is no limit.")
    private Optional<String> mibPerSecond = Optional.empty();

    String query() {
      Map<String, String> given = new TreeMap<>();
      streams.ifPresent(it -> given.put("streams", it));
      topics.ifPresent(it -> given.put("topics", it));
      mibPerSecond.ifPresent(it -> given.put("mibPerSecond", it));
      return "?" + QueryString.encode(given);
    }
  }

  private static final String PATH = "/v1/admin/groups";

  @Command(description = "Add a group, and print its token, which is shown only this once.")
  void add(
      @Parameters(paramLabel = "NAME") String name,
      @Mixin ClusterOptions cluster,
      @Mixin LimitOptions limits)
      throws InterruptedException {
    out().println(newToken(cluster, name, "add" + limits.query()));
  }

  @Command(description = "Change a group's limits.")
  void limit(
      @Parameters(paramLabel = "NAME") String name,
      @Mixin ClusterOptions cluster,
      @Mixin LimitOptions limits)
      throws InterruptedException {
    print(order(cluster, name, "limit" + limits.query()));
  }

  @Command(description = "Print a new token for a group. Whoever uses the old one is cut off.")
  void token(@Parameters(paramLabel = "NAME") String name, @Mixin ClusterOptions cluster)
      throws InterruptedException {
    out().println(newToken(cluster, name, "token"));
  }

  @Command(description = "Remove a group, and delete its topics.")
  void remove(@Parameters(paramLabel = "NAME") String name, @Mixin ClusterOptions cluster)
      throws InterruptedException {
    // A slow order is also put to another node, and a repeat's answer says that nothing was there.
    boolean existed =
        cluster.order("GET", PATH, Optional.empty()).findValuesAsText("name").contains(name);
    Set<String> topics = new TreeSet<>();
    for (JsonNode topic : cluster.order("GET", "/v1/topics", Optional.empty()).path("topics")) {
      if (name.equals(topic.path("group").textValue())) {
        topics.add(topic.path("name").asText());
      }
    }
    JsonNode answer = order(cluster, name, "remove");
    answer.path("topics").forEach(it -> topics.add(it.asText()));
    topics.forEach(it -> out().printf("The topic %s is deleted.%n", it));
    out()
        .printf(
            existed || answer.path("removed").asBoolean()
                ? "The group %s is removed.%n"
                : "There is no group %s.%n",
            name);
  }

  @Command(description = "List the groups, with their limits.")
  void list(@Mixin ClusterOptions cluster) throws InterruptedException {
    cluster.order("GET", PATH, Optional.empty()).required("groups").forEach(this::print);
  }

  private static JsonNode order(ClusterOptions cluster, String name, String action)
      throws InterruptedException {
    return cluster.order(pathOf(name, action));
  }

  /** The secret is drawn here, since the order may reach two nodes. */
  private static String newToken(ClusterOptions cluster, String name, String action)
      throws InterruptedException {
    var secret = new Subscription.Body("text/plain", Tokens.generate().getBytes(UTF_8));
    return cluster
        .order("POST", pathOf(name, action), Optional.of(secret))
        .required("token")
        .asText();
  }

  private static String pathOf(String name, String action) {
    return PATH + "/" + URLEncoder.encode(name, UTF_8) + "/" + action;
  }

  private void print(JsonNode group) {
    out()
        .printf(
            "%s: %s streams a node, %s topics%s%n",
            group.path("name").asText(),
            group.path("streams"),
            group.path("topics"),
            group.hasNonNull("mibPerSecond")
                ? ", " + group.get("mibPerSecond") + " MiB/s a node"
                : "");
  }
}
