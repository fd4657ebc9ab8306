package skytile.cli;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.net.URLEncoder;
import java.util.Map;
import java.util.Optional;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import skytile.client.Client;
import skytile.client.QueryString;
import skytile.world.BadInput;

@Command(
    name = "topic",
    description = "Make, list and delete the topics that Kafka's consumers read from the nodes.")
final class TopicCommand extends Subcommand {
  @Command(
      description = "Make a topic, which never changes. It needs a group's or the admin token.")
  void add(
      @Parameters(paramLabel = "NAME") String name,
      @Mixin ClusterOptions cluster,
      @Mixin SelectionOptions which,
      @Option(
              names = "--partitions",
              paramLabel = "N",
              defaultValue = "8",
              description = "Partition I is the stream's part I/N.")
          String partitions,
      @Option(
              names = "--format",
              paramLabel = "FORMAT",
              defaultValue = "avro",
              description = "Of its values: avro or json.")
          String format)
      throws IOException, InterruptedException {
    Map<String, String> query = which.parameters();
    query.putAll(Map.of("partitions", partitions, "format", format));
    print(cluster.order("PUT", pathOf(name) + "?" + QueryString.encode(query), which.body()));
  }

  @Command(description = "Delete a topic. It needs its group's or the admin token.")
  void remove(@Parameters(paramLabel = "NAME") String name, @Mixin ClusterOptions cluster)
      throws InterruptedException {
    // A slow order is also put to another node, and the repeat finds no such topic.
    boolean existed =
        cluster
            .order("GET", "/v1/topics", Optional.empty())
            .findValuesAsText("name")
            .contains(name);
    try {
      var _ = cluster.order("DELETE", pathOf(name), Optional.empty());
    } catch (BadInput refusal) {
      if (!existed || !String.valueOf(refusal.getMessage()).contains("there is no topic")) {
        throw refusal;
      }
    }
    out().printf("The topic %s is deleted.%n", name);
  }

  @Command(description = "List the topics of alerts.")
  void list(@Mixin ClusterOptions cluster) throws InterruptedException {
    try (Client client = cluster.client()) {
      client.json("/v1/topics", "topics").required("topics").forEach(this::print);
    }
  }

  private static String pathOf(String name) {
    return "/v1/topics/" + URLEncoder.encode(name, UTF_8);
  }

  private void print(JsonNode topic) {
    StringBuilder line =
        new StringBuilder(
            "%s: %s partitions of %s, from exposure %s"
                .formatted(
                    topic.path("name").asText(),
                    topic.path("partitions"),
                    topic.path("format").asText(),
                    topic.path("from")));
    topic.path("parts").forEach(part -> line.append(", by ").append(part.asText()));
    if (topic.hasNonNull("group")) {
      line.append(", of the group ").append(topic.get("group").asText());
    }
    if (topic.hasNonNull("where")) {
      line.append(", where ").append(topic.get("where"));
    }
    out().println(line);
  }
}
