package skytile.cli;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.time.Duration;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.stream.Collectors;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import skytile.client.QueryString;
import skytile.cluster.Member;
import skytile.deployment.ClusterFolder;
import skytile.deployment.LocalCluster;
import skytile.node.settings.Settings;

/** The commands that grow and shrink a running cluster. Either may be run again if cut short. */
abstract class MemberCommands extends Subcommand implements Callable<Integer> {

  private static final Duration POLL = Duration.ofMillis(500);

  @Mixin FolderOption folder = new FolderOption();

  @Command(
      name = "add-node",
      description = "Add a node. Shards and votes move to it by themselves.")
  static final class Add extends MemberCommands {
    @Parameters(
        arity = "0..1",
        paramLabel = "HOST[:PORT]",
        description = "Its address. Leave it out for a cluster on this machine.")
    private Optional<String> address = Optional.empty();

    @Option(names = "--zone", paramLabel = "NAME", description = "Its failure domain.")
    private Optional<String> zone = Optional.empty();

    @Option(names = "--stream-only", description = "It serves clients, and holds no tiles.")
    private boolean streamOnly;

    @Override
    public Integer call() throws IOException, InterruptedException {
      ClusterFolder cluster = folder.get();
      Settings node = cluster.draftNode(address.map(ClusterCommand::address), zone, streamOnly);
      Member member = node.self();
      order(
          "%s/join?%s"
              .formatted(
                  member.id(),
                  QueryString.encode(
                      Map.of(
                          "host",
                          member.host(),
                          "port",
                          "" + member.port(),
                          "zone",
                          member.zone(),
                          "streamOnly",
                          "" + !member.holdsTiles()))));
      cluster.add(node);
      if (node.isOnThisMachine()) {
        LocalCluster local = folder.local();
        local.startNode(member.id());
        out().printf("node %s at %s has joined%n", member.id(), node.url());
      } else {
        out()
            .printf(
                "Copy %s to %s, and start it there with:%n",
                node.file().getParent(), member.host());
        out().println("  skytile node --settings node.properties");
      }
      cluster.finishAdd();
      return 0;
    }
  }

  @Command(
      name = "remove-node",
      description = "Move a node's shards and vote to the others, then forget it. It may be dead.")
  static final class Remove extends MemberCommands {
    @Parameters(paramLabel = "N", description = "The node's id.")
    private int id;

    @Override
    public Integer call() throws IOException, InterruptedException {
      Settings node = folder.get().node(id);
      folder.get().requireRemovable(node);
      String told = "";
      for (JsonNode left = order(id + "/leave");
          !left.path("gone").asBoolean();
          left = order(id + "/leave")) {
        String progress =
            left.path("problems")
                .valueStream()
                .map(problem -> "\n  " + problem.asText())
                .collect(
                    Collectors.joining(
                        "", "node " + id + " still holds " + left.path("shards") + " shards", ""));
        if (!progress.equals(told)) {
          out().println(progress);
          told = progress;
        }
        Thread.sleep(POLL);
      }
      if (node.isOnThisMachine()) {
        folder.local().node(id).stop();
      }
      folder.get().remove(node);
      out().println("node " + id + " has left. Its process and its data are no longer needed.");
      return 0;
    }
  }

  final JsonNode order(String target) throws InterruptedException {
    return ClusterOptions.of(folder.dir).order("/v1/admin/nodes/" + target);
  }
}
