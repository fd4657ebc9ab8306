package skytile.deployment;

import static java.nio.file.FileVisitOption.FOLLOW_LINKS;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.stream.Stream;
import skytile.node.DataFolder;
import skytile.node.Wiring;
import skytile.node.settings.Setting;
import skytile.node.settings.Settings;
import skytile.world.BadInput;
import skytile.world.FolderDisk;

/**
 * Founds a cluster again in the folder of one that has lost every log. It keeps its ports, tokens
 * and certificates, but takes a new id. So an old data folder that turns up later is refused, and
 * its log can never mix with the new one.
 */
public final class Refounding {
  private Refounding() {}

  /** Whether these nodes, which are all of a folder's, run on this machine and have no log. */
  public static boolean isNeeded(List<Settings> nodes) throws IOException {
    for (Settings node : nodes) {
      if (!node.isOnThisMachine() || holdsFiles(DataFolder.logOf(node))) {
        return false;
      }
    }
    requireNoneRemoved(nodes);
    return true;
  }

  /**
   * Refuses to fill or found a node that has lost the log of a cluster that ran. It would wait for
   * that log for ever, so the cluster needs a new id first.
   */
  public static void requireNewCluster(Settings node) throws IOException {
    if (!holdsFiles(DataFolder.logOf(node)) && Wiring.hasVotedHere(node)) {
      throw new BadInput(
          "these settings are of a cluster that has run here, and a new one needs a new cluster-id."
              + " Run 'skytile cluster replan --dir PLAN', which keeps the certificates and tokens."
              + " Then copy each node.properties to its machine, and empty the data folders."
              + " A node that alone has lost its data needs none of this: just start it.");
    }
  }

  /** Gives the nodes of a plan a new id, and returns their settings. It can be repeated. */
  public static List<Settings> replan(List<Settings> nodes) throws IOException {
    for (Settings node : nodes) {
      BadInput.require(
          !holdsFiles(DataFolder.logOf(node)),
          "node %s still has its log, in %s".formatted(node.nodeId(), DataFolder.logOf(node)));
    }
    requireNoneRemoved(nodes);
    Map<String, String> id = newId();
    List<Settings> renewed = draft(nodes).stream().map(node -> node.with(id)).toList();
    for (Settings node : renewed) {
      node.write();
    }
    return renewed;
  }

  /** The settings with which the nodes will found it. Nothing is written yet. */
  public static List<Settings> draft(List<Settings> nodes) {
    Map<String, String> founders = Map.of(Setting.FOUNDERS.key(), String.valueOf(nodes.size()));
    return nodes.stream().map(node -> node.with(founders)).toList();
  }

  /** No log is written until every node has the new id, so this can be cut short and repeated. */
  public static void run(List<Settings> draft) throws IOException {
    Map<String, String> id = newId();
    for (Settings node : draft) {
      DataFolder.unlabel(node);
      node.with(id).write();
    }
    for (Settings node : draft) {
      Wiring.found(node.with(id));
    }
  }

  private static Map<String, String> newId() {
    return Map.of(Setting.CLUSTER_ID.key(), UUID.randomUUID().toString());
  }

  private static void requireNoneRemoved(List<Settings> nodes) {
    BadInput.require(
        nodes.size() == nodes.getFirst().members().size(),
        "this cluster cannot be founded again in this folder, because nodes were removed from it."
            + " Use a new folder.");
  }

  private static boolean holdsFiles(Path folder) throws IOException {
    if (!FolderDisk.exists(folder)) {
      return false;
    }
    try (Stream<Path> entries = Files.walk(folder, FOLLOW_LINKS)) {
      return entries.anyMatch(entry -> !Files.isDirectory(entry));
    }
  }
}
