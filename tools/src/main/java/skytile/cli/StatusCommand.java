package skytile.cli;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.PrintWriter;
import java.time.Duration;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import skytile.client.Client;
import skytile.client.Reply;
import skytile.serve.http.Response;
import skytile.world.Unavailable;

@Command(
    name = "status",
    description = "Show how far exposures have come, and the health of nodes and tiles.",
    exitCodeListHeading = "%nExit status:%n",
    exitCodeList = {
      "0:all is well",
      "1:no majority, or no answer",
      "3:a node is away, uploads are refused or alerts are late"
    })
final class StatusCommand extends Subcommand implements Callable<Integer> {
  private static final Duration PATIENCE = Duration.ofSeconds(8);
  private static final String ROW = "%-5s %-24s %-8s %-8s %-7s %6s  %s%n";

  @Mixin private ClusterOptions cluster = new ClusterOptions();

  @Option(names = "--json", description = "Print the answer of /v1/status as it is.")
  private boolean json;

  @Override
  public Integer call() throws InterruptedException {
    JsonNode status = ask();
    PrintWriter out = out();
    if (json) {
      out.println(status.toPrettyString());
    } else {
      print(status, out);
    }
    out.flush();
    boolean whole =
        status.path("nodes").valueStream().allMatch(n -> n.path("reachable").asBoolean())
            && status.path("tiles").path("degraded").asInt() == 0
            && status.path("problems").isEmpty();
    return status.has("error") ? 1 : whole ? 0 : 3;
  }

  private JsonNode ask() throws InterruptedException {
    try (Client client = cluster.client()) {
      Reply reply = client.get("/v1/status", Response.JSON, PATIENCE);
      if (reply.status() != 200 && reply.status() != 503) {
        throw new Unavailable("no node gives its status; the last was " + reply);
      }
      return reply.json();
    }
  }

  private static void print(JsonNode status, PrintWriter out) {
    if (status.has("error")) {
      out.println("NO MAJORITY: " + status.path("error").asText());
      out.println("This is what one node last heard.");
    }
    status.path("problems").forEach(problem -> out.println("PROBLEM: " + problem.asText()));
    out.printf(
        "exposures  saved through %s, published through %s, backlog %s%n",
        status.path("lastSaved"), status.path("lastPublished"), status.path("backlog"));
    if (status.path("awaitsReopen").asBoolean()) {
      out.println("forked     " + ReopenOption.CLOSED);
    }
    for (JsonNode one : status.path("waiting")) {
      String chips = one.path("chips").asText();
      out.printf(
          "waiting    exposure %s, for %s%s%n",
          one.path("exposureId"),
          one.hasNonNull("previous")
              ? "exposure " + one.path("previous")
              : chips.isEmpty() ? "its coverage" : "chips " + chips,
          one.hasNonNull("deadlineHeld")
              ? "; its deadline waits, since " + one.path("deadlineHeld").asText()
              : "");
    }
    JsonNode tiles = status.path("tiles");
    out.printf(
        "shards     %s healthy, %s degraded, %s unavailable%n",
        tiles.path("healthy"), tiles.path("degraded"), tiles.path("unavailable"));
    out.println();
    out.printf(ROW, "node", "address", "zone", "version", "log", "shards", "state");
    for (JsonNode node : status.path("nodes")) {
      String voter = node.path("voter").asBoolean() ? "voter" : "";
      out.printf(
          ROW,
          node.path("id"),
          node.path("address").asText(),
          node.path("zone").asText(),
          node.path("version").asText(""),
          node.path("id").equals(status.path("leader")) ? "leader" : voter,
          node.path("shards"),
          stateOf(node));
    }
  }

  private static String stateOf(JsonNode node) {
    if (!node.path("connected").asBoolean()) {
      return "NOT CONNECTED";
    }
    return node.path("reachable").asBoolean() ? "ok" : node.path("waitingFor").asText();
  }
}
