package skytile.cli;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import java.net.URI;
import java.net.URLEncoder;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import skytile.client.Client;
import skytile.client.Endpoints;
import skytile.client.Reply;
import skytile.serve.http.Json;
import skytile.world.BadInput;
import skytile.world.Unavailable;

@Command(
    name = "subscribers",
    description = "List the open streams of every node, limit an address, or drop a stream.",
    subcommands = {
      SubscribersCommand.Show.class,
      SubscribersCommand.Limit.class,
      SubscribersCommand.Drop.class
    })
final class SubscribersCommand {
  private static final String ROUTE = "/v1/admin/subscribers";
  private static final Duration PATIENCE = Duration.ofSeconds(5);

  /** Each node knows only its own subscribers, so every one is asked. */
  abstract static class OnEveryNode extends Subcommand implements Callable<Integer> {
    @Mixin private ClusterOptions cluster = new ClusterOptions();

    abstract Reply ask(Client node) throws InterruptedException;

    abstract void report(Map<URI, JsonNode> answers, boolean areAll);

    @Override
    public Integer call() throws InterruptedException {
      Endpoints all = cluster.adminEndpoints();
      Map<URI, JsonNode> answers = new LinkedHashMap<>();
      for (URI url : all.nodes()) {
        try (Client node = new Client(new Endpoints(List.of(url), all.token(), all.ca()))) {
          answers.put(url, ask(node).succeeded().json());
        } catch (Unavailable silent) {
          err().println("skytile: " + url + " is left out: " + silent.getMessage());
        }
      }
      boolean areAll = answers.size() == all.nodes().size();
      report(answers, areAll);
      out().flush();
      return areAll ? 0 : 1;
    }

    static int dropped(Map<URI, JsonNode> answers) {
      return answers.values().stream().mapToInt(answer -> answer.path("dropped").asInt()).sum();
    }
  }

  @Command(name = "list", description = "Show each stream's address, filter, bytes and lag.")
  static final class Show extends OnEveryNode {
    private static final String ROW = "%-12s  %-21s %-24s %-8s %14s %8s  %s%n";

    @Option(names = "--json", description = "Print each node's answer as it is, under its URL.")
    private boolean json;

    @Override
    Reply ask(Client node) throws InterruptedException {
      return node.getWithToken(ROUTE, PATIENCE);
    }

    @Override
    void report(Map<URI, JsonNode> answers, boolean areAll) {
      if (json) {
        out().println(Json.MAPPER.valueToTree(answers).toPrettyString());
        return;
      }
      out().printf(ROW, "id", "node", "address", "state", "bytes", "lag (s)", "filter");
      answers.forEach((url, answer) -> answer.path("subscribers").forEach(each -> row(url, each)));
      answers.forEach(
          (url, answer) ->
              answer
                  .path("limits")
                  .forEachEntry(
                      (address, most) ->
                          out()
                              .printf(
                                  "%s limits %s to %s streams%n",
                                  url.getAuthority(), address, most)));
    }

    private void row(URI node, JsonNode stream) {
      String forwarded = stream.path("forwardedFor").asText();
      String filter = stream.path("filter").asText();
      out()
          .printf(
              ROW,
              stream.path("id").asText(),
              node.getAuthority(),
              (forwarded.isEmpty() ? "" : forwarded + " via ") + stream.path("address").asText(),
              stream.path("state").asText(),
              stream.path("sentBytes"),
              stream.path("lagSeconds"),
              // A filter is a stranger's text, and must not steer the terminal.
              filter.replaceAll("\\p{C}", " "));
    }
  }

  @Command(
      name = "limit",
      description = "Limit an address's streams on each node, until that node restarts.")
  static final class Limit extends OnEveryNode {
    @Parameters(index = "0", paramLabel = "ADDRESS", description = "As 'list' shows it.")
    private String address = "";

    @Parameters(
        index = "1",
        paramLabel = "STREAMS",
        description =
            "The newest past this many are cut. 0 allows no stream; 'none' lifts the limit.")
    private String streams = "";

    @Override
    Reply ask(Client node) throws InterruptedException {
      String most = streams.equals("none") ? "" : "&streams=" + URLEncoder.encode(streams, UTF_8);
      return node.post(
          ROUTE + "/limit?address=" + URLEncoder.encode(address, UTF_8) + most, PATIENCE);
    }

    @Override
    void report(Map<URI, JsonNode> answers, boolean areAll) {
      out().printf("set on %s nodes; %s streams were cut%n", answers.size(), dropped(answers));
    }
  }

  @Command(name = "drop", description = "Cut one stream. Its client may resume, unless limited.")
  static final class Drop extends OnEveryNode {
    @Parameters(paramLabel = "ID", description = "As 'list' shows it.")
    private String id = "";

    @Override
    Reply ask(Client node) throws InterruptedException {
      return node.post(ROUTE + "/" + URLEncoder.encode(id, UTF_8) + "/drop", PATIENCE);
    }

    @Override
    void report(Map<URI, JsonNode> answers, boolean areAll) {
      if (dropped(answers) > 0) {
        out().println("stream " + id + " was cut");
      } else if (areAll) {
        throw new BadInput("no node has a stream " + id);
      }
    }
  }
}
