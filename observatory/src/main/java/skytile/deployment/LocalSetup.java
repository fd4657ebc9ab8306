package skytile.deployment;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.IntStream;
import skytile.node.DataFolder;
import skytile.node.Ports;
import skytile.node.Wiring;
import skytile.node.settings.Address;
import skytile.node.settings.Setting;
import skytile.node.settings.Settings;
import skytile.world.BadInput;

/** Prepares the folder of a cluster on this machine, while none of its processes runs. */
public final class LocalSetup {
  public static final int USUAL_PORT = 7400;
  private static final int USUAL_NODES = 3;

  private LocalSetup() {}

  /**
   * Creates the folder, or holds the one that is there against these options. So a command that
   * sets a cluster up can be run again with the same words.
   *
   * @param awaitsLoad whether new nodes must not start before a load or a restore has filled them
   */
  public static void prepare(
      Path dir,
      Optional<Integer> nodes,
      Optional<Integer> basePort,
      Map<String, String> settings,
      boolean awaitsLoad)
      throws IOException {
    ClusterFolder folder = new ClusterFolder(dir);
    if (!folder.exists()) {
      create(dir, nodes.orElse(USUAL_NODES), basePort.orElse(USUAL_PORT), settings, awaitsLoad);
      return;
    }
    Settings known = folder.nodes().getFirst();
    // A script may give the founding size for ever, or the size that the cluster has now.
    if (!nodes.equals(Optional.of(known.founders().size()))) {
      refuseChange("--nodes", nodes, folder.nodes().size());
    }
    refuseChange("--base-port", basePort, known.member(0).port());
    change(dir, settings);
  }

  private static void refuseChange(String option, Optional<Integer> given, int founded) {
    if (given.isPresent() && given.get() != founded) {
      throw new BadInput(
          "the cluster in this folder has %s %s, not %s. Leave the option out, or use a new folder."
              .formatted(option, founded, given.get()));
    }
  }

  /** Writes a new cluster's folder, and starts nothing. */
  public static void create(Path dir, int nodes, int basePort, Map<String, String> settings)
      throws IOException {
    create(dir, nodes, basePort, settings, false);
  }

  private static void create(
      Path dir, int nodes, int basePort, Map<String, String> settings, boolean awaitsLoad)
      throws IOException {
    if (nodes < 1 || nodes > Setting.MAX_NODES) {
      throw new BadInput("a cluster has 1 to %s nodes, not %s".formatted(Setting.MAX_NODES, nodes));
    }
    requirePorts(nodes, basePort);
    ClusterFolder folder = new ClusterFolder(dir);
    List<Address> addresses =
        IntStream.range(0, nodes)
            .mapToObj(id -> new Address(Address.LOOPBACK, basePort + id * Address.PORTS_APART))
            .toList();
    List<Settings> draft = folder.draft(addresses, settings);
    draft.forEach(Ports::requireFree);
    write(folder, draft, awaitsLoad);
  }

  /** Refuses a base port that leaves too few for so many nodes. */
  public static void requirePorts(int nodes, int basePort) {
    int maxBasePort = (1 << 16) - nodes * Address.PORTS_APART;
    if (basePort < 1 || basePort > maxBasePort) {
      throw new BadInput("the base port must be 1 to %s, not %s".formatted(maxBasePort, basePort));
    }
  }

  /** Writes a draft, and its nodes' empty logs. */
  public static void write(ClusterFolder folder, List<Settings> draft, boolean awaitsLoad)
      throws IOException {
    folder.create(draft);
    for (Settings node : draft) {
      if (awaitsLoad) {
        DataFolder.awaitLoad(node);
      }
      Wiring.found(node);
    }
    folder.finishCreate();
  }

  /** Changes settings of the stopped cluster in a folder. Giving the same values again is fine. */
  public static void change(Path dir, Map<String, String> settings) throws IOException {
    List<Settings> changed = new ClusterFolder(dir).changed(settings);
    requireStopped(dir, changed, "with other settings");
    for (Settings node : changed) {
      node.write();
    }
  }

  /** Whether this node's process runs on this machine, even if its data folder has gone. */
  public static boolean runs(Settings node) throws IOException {
    return new LocalNode(node).process().isPresent();
  }

  /** Refuses if one of these nodes runs, and says how. */
  public static void requireStopped(Path dir, List<Settings> nodes, String how) throws IOException {
    for (Settings node : nodes) {
      BadInput.require(
          !runs(node),
          "node %s runs %s. First run: skytile cluster down --dir %s"
              .formatted(node.nodeId(), how, dir));
    }
  }
}
