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
    if (nodes.size() != nodes.getFirst().members().size()) {
      throw new BadInput(
          "this cluster has lost its log, and cannot be founded again here because nodes were"
              + " removed from it. Use a new folder.");
    }
    return true;
  }

  /** The settings with which the nodes will found it. Nothing is written yet. */
  public static List<Settings> draft(List<Settings> nodes) {
    Map<String, String> founders = Map.of(Setting.FOUNDERS.key(), String.valueOf(nodes.size()));
    return nodes.stream().map(node -> node.with(founders)).toList();
  }

  /** No log is written until every node has the new id, so this can be cut short and repeated. */
  public static void run(List<Settings> draft) throws IOException {
    Map<String, String> id = Map.of(Setting.CLUSTER_ID.key(), UUID.randomUUID().toString());
    for (Settings node : draft) {
      DataFolder.unlabel(node);
      node.with(id).write();
    }
    for (Settings node : draft) {
      Wiring.found(node.with(id));
    }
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
