package skytile.cli;

import java.io.IOException;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import skytile.archive.Preload;
import skytile.deployment.ClusterFolder;
import skytile.deployment.FolderLock;
import skytile.deployment.LocalSetup;
import skytile.deployment.Refounding;
import skytile.node.settings.Setting;
import skytile.node.settings.Settings;
import skytile.world.BadInput;

/** Names nodes that have not started yet: all of a cluster's, or the one on this machine. */
final class NewNodesOptions {
  @Option(
      names = "--dir",
      paramLabel = "DIR",
      description = "A cluster's folder, for all its nodes. It is set up if it is not there.")
  private Optional<Path> dir = Optional.empty();

  @Option(names = "--nodes", paramLabel = "N", description = "A new cluster has 3 by default.")
  private Optional<Integer> nodes = Optional.empty();

  @Option(names = "--base-port", paramLabel = "PORT", description = "7400 by default.")
  private Optional<Integer> basePort = Optional.empty();

  @Mixin private SetOption chosen = new SetOption();

  @Option(
      names = "--settings",
      paramLabel = "FILE",
      description = "One node's settings, as 'cluster plan' wrote them, for that node alone.")
  private Optional<Path> settings = Optional.empty();

  /**
   * Keeps the nodes that are set up already from starting empty. It comes before the input is read,
   * which may fail or be cut short.
   */
  void announce() throws IOException {
    announce(_ -> {});
  }

  /** The same, unless a check refuses a node that is set up already. */
  void announce(Consumer<Settings> check) throws IOException {
    if (dir.isPresent() == settings.isPresent()) {
      throw new BadInput(
          "give either --dir DIR for a whole cluster, or --settings FILE for a node");
    }
    if (settings.isPresent()) {
      BadInput.require(
          nodes.isEmpty() && basePort.isEmpty() && chosen.values.isEmpty(),
          "this node is set up already, so leave out --nodes, --base-port and --set");
      Settings node = Settings.read(settings.get());
      BadInput.require(!LocalSetup.runs(node), "node " + node.nodeId() + " runs. Stop it first.");
      Refounding.requireNewCluster(node);
      check.accept(node);
      Preload.announce(List.of(node));
    } else if (new ClusterFolder(dir.get()).exists()) {
      List<Settings> all = new ClusterFolder(dir.get()).nodes();
      BadInput.require(
          all.getFirst().isOnThisMachine(),
          "the cluster in "
              + dir.get()
              + " is planned for several machines. Run this on each of them, with --settings and"
              + " its node.properties in place of --dir. For a trial here, name a new folder.");
      if (Refounding.isNeeded(all)) {
        LocalSetup.requireStopped(dir.get(), all, "without its log");
      }
      // Opening a folder of release 4 asks for the handover, which may only now be given.
      Map<String, String> handover = new HashMap<>(chosen.values);
      handover.keySet().retainAll(List.of(Setting.KAFKA.key(), Setting.KAFKA_HANDOVER.key()));
      List<Settings> next = all.stream().map(it -> it.with(handover)).toList();
      next.forEach(check);
      Preload.announce(next);
    }
  }

  /** Where the data will go, after {@link #announce}. It may not be there yet. */
  Path place() throws IOException {
    return settings.isPresent()
        ? Settings.read(settings.get()).path(Setting.DATA_DIR)
        : dir.orElseThrow();
  }

  /**
   * The nodes' settings, after {@link #announce}. A cluster that is set up here gets the defaults,
   * unless they are set. One that was wiped is founded again.
   */
  List<Settings> get(Map<String, String> defaults) throws IOException {
    if (settings.isPresent()) {
      return List.of(Settings.read(settings.get()));
    }
    ClusterFolder folder = new ClusterFolder(dir.orElseThrow());
    try (var _ = new FolderLock(folder.dir())) {
      Map<String, String> values = new HashMap<>(folder.exists() ? Map.of() : defaults);
      values.putAll(chosen.values);
      LocalSetup.prepare(folder.dir(), nodes, basePort, values, true);
      return Refounding.isNeeded(folder.nodes()) ? Refounding.run(folder) : folder.nodes();
    }
  }

  String nextStep() {
    return dir.map(folder -> "Start it with: skytile cluster up --dir " + folder)
        .orElse("Once every node has the same, found and start the cluster as usual.");
  }
}
