package skytile.cli;

import java.io.IOException;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import picocli.CommandLine.Help.Visibility;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import skytile.deployment.ClusterFolder;
import skytile.deployment.LocalSetup;
import skytile.deployment.Refounding;
import skytile.node.settings.Settings;
import skytile.world.BadInput;

/** Names nodes that have not started yet: all of a cluster's, or the one on this machine. */
final class NewNodesOptions {
  @Option(
      showDefaultValue = Visibility.NEVER,
      names = "--dir",
      paramLabel = "DIR",
      description = "A cluster's folder, for all its nodes. It is set up if it is not there.")
  private Optional<Path> dir = Optional.empty();

  @Option(
      showDefaultValue = Visibility.NEVER,
      names = "--nodes",
      paramLabel = "N",
      description = "A new cluster has 3 by default.")
  private Optional<Integer> nodes = Optional.empty();

  @Option(
      showDefaultValue = Visibility.NEVER,
      names = "--base-port",
      paramLabel = "PORT",
      description = "7400 by default.")
  private Optional<Integer> basePort = Optional.empty();

  @Mixin private SetOption chosen = new SetOption();

  @Option(
      showDefaultValue = Visibility.NEVER,
      names = "--settings",
      paramLabel = "FILE",
      description = "One node's settings, as 'cluster plan' wrote them, for that node alone.")
  private Optional<Path> settings = Optional.empty();

  /** The nodes' settings. A cluster that is set up here gets the defaults, unless they are set. */
  List<Settings> get(Map<String, String> defaults) throws IOException {
    if (dir.isPresent() == settings.isPresent()) {
      throw new BadInput(
          "give either --dir DIR for a whole cluster, or --settings FILE for a node");
    }
    if (dir.isPresent()) {
      Map<String, String> values =
          new HashMap<>(new ClusterFolder(dir.get()).exists() ? Map.of() : defaults);
      values.putAll(chosen.values);
      LocalSetup.prepare(dir.get(), nodes, basePort, values);
    } else if (nodes.isPresent() || basePort.isPresent() || !chosen.values.isEmpty()) {
      throw new BadInput(
          "this node is set up already, so leave out --nodes, --base-port and --set");
    }
    if (dir.isEmpty()) {
      Settings node = Settings.read(settings.orElseThrow());
      Refounding.requireNewCluster(node);
      return List.of(node);
    }
    List<Settings> all = new ClusterFolder(dir.get()).nodes();
    return Refounding.isNeeded(all) ? Refounding.draft(all) : all;
  }

  /** Follows a load or a restore of these nodes, whose cluster may have been wiped. */
  void foundIfWiped(List<Settings> filled) throws IOException {
    if (dir.isPresent() && Refounding.isNeeded(filled)) {
      Refounding.run(filled);
    }
  }

  String nextStep() {
    return dir.map(folder -> "Start it with: skytile cluster up --dir " + folder)
        .orElse("Once every node has the same, found and start the cluster as usual.");
  }
}
