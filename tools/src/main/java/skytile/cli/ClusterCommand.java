package skytile.cli;

import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import skytile.cluster.Member;
import skytile.deployment.ClusterFolder;
import skytile.deployment.FolderLock;
import skytile.deployment.KubernetesPlan;
import skytile.deployment.LocalCluster;
import skytile.deployment.LocalNode;
import skytile.deployment.LocalSetup;
import skytile.deployment.Refounding;
import skytile.node.Wiring;
import skytile.node.settings.Address;
import skytile.node.settings.Setting;
import skytile.node.settings.Settings;
import skytile.world.BadInput;

@Command(
    name = "cluster",
    description = "Set up, start, stop and resize clusters.",
    subcommands = {MemberCommands.Add.class, MemberCommands.Remove.class, RekeyCommand.class})
final class ClusterCommand extends Subcommand {
  @Command(
      description = {
        "Start a cluster on this machine, or bring one back with its data.",
        "It returns once exposures are accepted, and the nodes keep running."
      })
  void up(
      @Mixin FolderOption folder,
      @Option(names = "--nodes", paramLabel = "N", description = "A new cluster has 3 by default.")
          Optional<Integer> nodes,
      @Option(
              names = "--base-port",
              paramLabel = "PORT",
              description = "Each node takes 10 ports from here up; 7400 by default.")
          Optional<Integer> basePort,
      @Mixin SetOption settings)
      throws IOException, InterruptedException {
    LocalCluster cluster;
    Map<Integer, String> late;
    try (var _ = new FolderLock(folder.dir)) {
      LocalSetup.prepare(folder.dir, nodes, basePort, settings.values, false);
      cluster = folder.local();
      late = cluster.start();
    }
    for (LocalNode node : cluster.nodes()) {
      String why = late.get(node.settings().nodeId());
      say(node, why == null ? "is ready" : "is not ready yet: " + why);
    }
    Settings first = cluster.nodes().getFirst().settings();
    if (first.embedsKafka()) {
      out().println("Kafka's consumers also find the nodes at " + first.brokerAddress());
    }
    out().println("Tokens and addresses: " + cluster.dir().resolve("cluster.json"));
  }

  @Command(
      name = "start-node",
      description = "Start one node again, whatever its data folder now holds.")
  void startNode(
      @Parameters(paramLabel = "N", description = "The node's id.") int id,
      @Mixin FolderOption folder)
      throws IOException, InterruptedException {
    LocalCluster cluster = folder.local();
    say(cluster.node(id), cluster.startNode(id) ? "listens" : "was running already");
  }

  @Command(description = "Restart the nodes one at a time, while exposures and alerts flow.")
  void restart(@Mixin FolderOption folder) throws IOException, InterruptedException {
    LocalCluster cluster = folder.local();
    for (LocalNode node : cluster.nodes()) {
      cluster.restartSafely(node.settings().nodeId());
      say(node, "has restarted, and is ready");
    }
  }

  @Command(description = "Stop every node. The data stays.")
  void down(@Mixin FolderOption folder) throws IOException, InterruptedException {
    folder.local().down();
    out().println("All nodes have stopped.");
  }

  /** The plan of a cluster of pods. */
  static final class PodOptions {
    @Option(names = "--kubernetes", required = true, description = "Plan a stateful set instead.")
    boolean kubernetes;

    @Option(
        names = "--namespace",
        paramLabel = "NAME",
        description = "Its namespace. Default: skytile.")
    String namespace = "skytile";

    @Option(names = "--nodes", paramLabel = "N", description = "Its pods. Default: 5.")
    int nodes = 5;
  }

  @Command(description = "Write the settings, certificates and tokens for several machines.")
  void plan(
      @Mixin FolderOption folder,
      @Parameters(
              arity = "0..*",
              paramLabel = "HOST[:PORT]",
              description = "Each node's address, as the others reach it. The usual port is 7400.")
          @Nullable List<String> hosts,
      @ArgGroup(exclusive = false) @Nullable PodOptions pods,
      @Mixin SetOption settings)
      throws IOException {
    ClusterFolder cluster = folder.get();
    if (pods != null) {
      BadInput.require(hosts == null, "--kubernetes names the nodes itself, so give no HOST");
      KubernetesPlan.create(cluster, pods.namespace, pods.nodes, settings.values);
      out()
          .println(
              """
              Set the image and the disk in %1$s/kubernetes.yaml, and run: kubectl apply -k %1$s
              Then found the cluster once, as docs/operators/kubernetes.md says.
              Keep %1$s safe: it can make nodes.\
              """
                  .formatted(cluster.dir()));
      return;
    } else if (hosts == null) {
      throw new BadInput("name each node's HOST, or give --kubernetes");
    }
    List<Settings> nodes =
        cluster.draft(hosts.stream().map(ClusterCommand::address).toList(), settings.values);
    cluster.create(nodes);
    cluster.finishCreate();
    for (Settings node : nodes) {
      out().println("Copy " + node.file().getParent() + " to " + node.self().host());
    }
    out()
        .println(
            """
            Then, on each machine:
              skytile cluster found --settings node.properties    # once, and never again
              skytile node --settings node.properties
            Keep %s safe: it can make nodes.\
            """
                .formatted(cluster.dir()));
  }

  @Command(
      description = {
        "Turn the plan of a cluster that has lost its data into that of a new one, for a restore.",
        "Addresses, certificates and tokens stay. The old cluster's data folders are then refused."
      })
  void replan(@Mixin FolderOption folder) throws IOException {
    List<Settings> nodes = folder.get().nodes();
    out().println("The old cluster-id was " + nodes.getFirst().get(Setting.CLUSTER_ID));
    for (Settings node : Refounding.replan(folder.get())) {
      Member self = node.self();
      out()
          .println(
              "Copy %s to %s%s%s"
                  .formatted(
                      node.file(),
                      self.host(),
                      self.zone().isEmpty() ? "" : ", in zone " + self.zone(),
                      self.holdsTiles() ? "" : ", which only serves clients"));
    }
    out()
        .println(
            """
            Then, on each machine, with the node stopped and its data folder empty:
              skytile restore BACKUP --settings node.properties
              skytile cluster found --settings node.properties
              skytile node --settings node.properties\
            """);
  }

  @Command(
      description = {
        "Let a node of a new cluster begin an empty log. Run it once on each machine.",
        "Never run it for a node that has lost its disk: such a node just starts, and catches up."
      })
  void found(@Mixin SettingsOption settings) throws IOException {
    Settings node = settings.read();
    Refounding.requireNewCluster(node);
    Wiring.found(node);
    out().println("Done. A new cluster begins once its first voters have all started.");
  }

  static Address address(String text) {
    try {
      return Address.parse(text.matches(".*:\\d+") ? text : text + ":" + LocalSetup.USUAL_PORT);
    } catch (IllegalArgumentException e) {
      throw new BadInput("'" + text + "' is not a node's address, such as sky1.example.org:7400");
    }
  }

  private void say(LocalNode node, String state) {
    out().printf("node %s at %s %s%n", node.settings().nodeId(), node.settings().url(), state);
  }
}
