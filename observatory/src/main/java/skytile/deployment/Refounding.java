package skytile.deployment;

import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.stream.IntStream;
import skytile.node.DataFolder;
import skytile.node.Wiring;
import skytile.node.settings.Setting;
import skytile.node.settings.Settings;
import skytile.save.raft.LogState;
import skytile.world.BadInput;

/**
 * Founds a cluster again in the folder of one that has lost every log. It keeps its ports, tokens
 * and certificates, but takes a new id. So an old data folder that turns up later is refused, and
 * its log can never mix with the new one.
 */
public final class Refounding {
  private Refounding() {}

  /**
   * Whether these nodes, which are all of a folder's, are on this machine and could not start as
   * they are: none has a log that was used, and a first voter has none at all.
   */
  public static boolean isNeeded(List<Settings> nodes) throws IOException {
    Set<Integer> unfounded = new HashSet<>(Wiring.firstMap(nodes.getFirst()).voters());
    for (Settings node : nodes) {
      LogState log = LogState.of(DataFolder.logOf(node));
      if (!node.isOnThisMachine() || log == LogState.USED) {
        return false;
      } else if (log == LogState.FOUNDED) {
        unfounded.remove(node.nodeId());
      }
    }
    return !unfounded.isEmpty();
  }

  /**
   * Refuses to fill or found a node that has lost the log of a cluster that ran. It would wait for
   * that log for ever, so the cluster needs a new id first.
   */
  public static void requireNewCluster(Settings node) throws IOException {
    if (LogState.of(DataFolder.logOf(node)) == LogState.UNFOUNDED && Wiring.hasVotedHere(node)) {
      throw new BadInput(
          "these settings are of a cluster that has run here, and a new one needs a new cluster-id."
              + " Run 'skytile cluster replan --dir PLAN', which keeps the certificates and tokens."
              + " Then copy each node.properties to its machine, and empty the data folders."
              + " A node that alone has lost its data needs none of this: just start it.");
    }
  }

  /**
   * Gives the nodes of a plan a new id, and returns their settings. It can be repeated. A log that
   * was only founded here for another machine, as by a promotion, says nothing of that machine's.
   */
  public static List<Settings> replan(ClusterFolder plan) throws IOException {
    for (Settings node : plan.nodes()) {
      LogState log = LogState.of(DataFolder.logOf(node));
      BadInput.require(
          log == LogState.UNFOUNDED || (log == LogState.FOUNDED && !node.isOnThisMachine()),
          "node %s still has its log, in %s. For a restore, first move its data folder away."
              .formatted(node.nodeId(), DataFolder.logOf(node)));
    }
    List<Settings> renewed = renewed(plan.nodes());

    for (Settings node : renewed) {
      node.write();
    }
    plan.describe();
    return renewed;
  }

  /** No log is written until every node has the new id, so this can be cut short and repeated. */
  public static List<Settings> run(ClusterFolder folder) throws IOException {
    List<Settings> old = folder.nodes();
    List<Settings> renewed = renewed(old);
    for (int at = 0; at < old.size(); at++) {
      DataFolder.unlabel(old.get(at));
      renewed.get(at).write();
    }
    for (Settings node : renewed) {
      Wiring.found(node);
    }
    folder.describe();
    return renewed;
  }

  /**
   * Every node that is left is a founder, under its old id. The port of {@code kafka=embedded}
   * stays.
   */
  private static List<Settings> renewed(List<Settings> nodes) {
    int end = nodes.getLast().get(Setting.NODES).size();
    List<Integer> removed = new ArrayList<>(IntStream.range(0, end).boxed().toList());
    removed.removeAll(nodes.stream().map(Settings::nodeId).toList());
    Map<String, String> changes = new HashMap<>();
    changes.put(Setting.CLUSTER_ID.key(), UUID.randomUUID().toString());
    changes.put(Setting.FOUNDERS.key(), String.valueOf(end));
    if (!removed.isEmpty()) {
      changes.put(Setting.REMOVED_NODES.key(), ClusterFolder.join(removed));
    }
    Settings last = nodes.getLast();
    if (last.embedsKafka() && last.get(Setting.FOUNDERS) < end) {
      changes.put(Setting.KAFKA_PORT.key(), String.valueOf(last.brokerAddress().port()));
    }
    return nodes.stream().map(node -> renewed(node, changes)).toList();
  }

  /**
   * Nodes found in the roles that they have now. With more founders, the low replicas that an
   * earlier release wrote by default would pass for a choice.
   */
  private static Settings renewed(Settings node, Map<String, String> changes) {
    Map<String, String> values = node.values();
    values.putAll(changes);
    values.remove(Setting.STREAM_ONLY_FOUNDERS.key());
    if (node.replication().mayBeUnmeant()) {
      values.remove(Setting.REPLICAS.key());
    }
    return new Settings(node.file(), values);
  }
}
