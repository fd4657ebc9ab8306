package skytile.deployment;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Collectors;
import skytile.cluster.security.Tokens;
import skytile.node.NodeMain;
import skytile.node.settings.Setting;
import skytile.node.settings.Settings;

/** The text of cluster.json, from which clients and scripts learn of a cluster. */
final class ClusterJson {
  private ClusterJson() {}

  static String of(List<Settings> nodes, Tokens tokens, Path ca) {
    ObjectNode json = JsonNodeFactory.instance.objectNode();
    json.put("ingestToken", tokens.current(Tokens.Role.INGEST));
    json.put("adminToken", tokens.current(Tokens.Role.ADMIN));
    if (nodes.getFirst().usesHttps()) {
      json.put("ca", ca.toString());
    }
    json.put(
        "kafka",
        nodes.stream()
            .map(node -> node.kafkaAddress().toString())
            .collect(Collectors.joining(",")));
    ArrayNode list = json.putArray("nodes");
    for (Settings node : nodes) {
      list.addObject()
          .put("id", node.nodeId())
          .put("url", node.url().toString())
          .put("dataDir", node.path(Setting.DATA_DIR).toString())
          .put("pidFile", NodeMain.pidFile(node).toString());
    }
    return json.toPrettyString() + "\n";
  }
}
