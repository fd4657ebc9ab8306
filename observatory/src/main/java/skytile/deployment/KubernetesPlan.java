package skytile.deployment;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.yaml.snakeyaml.DumperOptions;
import org.yaml.snakeyaml.Yaml;
import skytile.cluster.security.PrivateFiles;
import skytile.node.Version;
import skytile.node.settings.Address;
import skytile.node.settings.Setting;
import skytile.node.settings.Settings;
import skytile.world.BadInput;

/**
 * Makes a cluster's folder one that {@code kubectl apply -k} takes. Node N is the pod {@code
 * skytile-N} of a stateful set. No secret is copied: the kustomization names the nodes' own files,
 * so every command that changes those is followed by the same {@code apply}.
 */
public final class KubernetesPlan {
  private static final String NAME = "skytile";
  private static final String VOLUME = "/var/lib/skytile";
  private static final String WORKLOAD = "kubernetes.yaml";
  private static final List<String> FILES_OF_A_NODE =
      List.of(
          "node.properties",
          "secrets/ca.pem",
          "secrets/node.pem",
          "secrets/node.key",
          "secrets/ingest.token",
          "secrets/admin.token");

  private KubernetesPlan() {}

  /** Writes a new cluster's folder. */
  public static void create(
      ClusterFolder cluster, String namespace, int nodes, Map<String, String> chosen)
      throws IOException {
    BadInput.require(
        namespace.matches("[a-z0-9]([-a-z0-9]{0,61}[a-z0-9])?"),
        "'" + namespace + "' is not a namespace: use lower-case letters, digits and hyphens");
    BadInput.require(
        nodes >= 1 && nodes <= Setting.MAX_NODES, "--nodes is from 1 to " + Setting.MAX_NODES);
    Map<String, String> values = new TreeMap<>();
    values.put(Setting.DATA_DIR.key(), VOLUME + "/data");
    values.put(Setting.RUN_DIR.key(), VOLUME);
    values.putAll(chosen);
    cluster.create(
        cluster.draft(
            IntStream.range(0, nodes).mapToObj(id -> addressOf(id, namespace)).toList(), values));
    try (InputStream workload =
        Objects.requireNonNull(KubernetesPlan.class.getResourceAsStream(WORKLOAD))) {
      PrivateFiles.write(
          cluster.dir().resolve(WORKLOAD),
          new String(workload.readAllBytes(), UTF_8).replace("@VERSION@", Version.NUMBER));
    }
    cluster.finishCreate();
  }

  static boolean isIn(Path dir) {
    return Files.exists(dir.resolve(WORKLOAD));
  }

  /** That of the pod which the set gains next. */
  static Address nextAddress(List<Settings> nodes) {
    return addressOf(nodes.getLast().nodeId() + 1, namespaceOf(nodes));
  }

  /** A stateful set numbers its pods without a gap. */
  static void requireLast(Settings node, List<Settings> nodes) {
    BadInput.require(
        node.nodeId() == nodes.getLast().nodeId(),
        "on Kubernetes only the last node can be removed. To replace node %s, delete its pod and its volume's claim."
            .formatted(node.nodeId()));
  }

  /** Writes the part that follows from the nodes. */
  static void describe(Path dir, List<Settings> nodes) throws IOException {
    List<String> sources = new ArrayList<>();
    List<Map<String, String>> items = new ArrayList<>();
    for (Settings node : nodes) {
      for (String file : FILES_OF_A_NODE) {
        String source = "node-" + node.nodeId() + "/" + file;
        String key = source.replace('/', '.');
        sources.add(key + "=" + source);
        items.add(sorted("key", key, "path", NAME + "-" + node.nodeId() + "/" + file));
      }
    }
    var addItems =
        Map.of("op", "add", "path", "/spec/template/spec/volumes/0/secret/items", "value", items);
    DumperOptions style = new DumperOptions();
    style.setDefaultFlowStyle(DumperOptions.FlowStyle.BLOCK);
    Yaml yaml = new Yaml(style);
    Map<String, Object> all = new TreeMap<>();
    all.put("apiVersion", "kustomize.config.k8s.io/v1beta1");
    all.put("kind", "Kustomization");
    all.put("namespace", namespaceOf(nodes));
    all.put("resources", List.of(WORKLOAD));
    all.put("replicas", List.of(sorted("name", NAME, "count", nodes.size())));
    // Under a constant name, a new token reaches the pods with no restart.
    all.put("generatorOptions", Map.of("disableNameSuffixHash", true));
    all.put("secretGenerator", List.of(sorted("name", NAME, "files", sources)));
    String patch = yaml.dump(List.of(new TreeMap<>(addItems)));
    all.put("patches", List.of(sorted("target", Map.of("kind", "StatefulSet"), "patch", patch)));
    PrivateFiles.write(
        dir.resolve("kustomization.yaml"),
        "# skytile writes this again as the nodes change. Edit %s instead.\n%s"
            .formatted(WORKLOAD, yaml.dump(all)));
  }

  private static <V> Map<String, V> sorted(String key, V value, String otherKey, V otherValue) {
    return new TreeMap<>(Map.of(key, value, otherKey, otherValue));
  }

  private static Address addressOf(int id, String namespace) {
    return new Address(
        String.join(".", NAME + "-" + id, NAME, namespace, "svc"), LocalSetup.USUAL_PORT);
  }

  private static String namespaceOf(List<Settings> nodes) {
    return nodes.getFirst().self().host().split("\\.", -1)[2];
  }
}
