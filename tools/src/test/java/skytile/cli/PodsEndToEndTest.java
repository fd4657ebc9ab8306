package skytile.cli;

import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.time.Duration;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.Collectors;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.yaml.snakeyaml.Yaml;
import skytile.client.Client;
import skytile.client.Endpoints;
import skytile.client.Outcome;
import skytile.deployment.ClusterFolder;
import skytile.node.Ports;
import skytile.node.SteadyLoad;
import skytile.node.settings.Settings;
import skytile.world.Await;
import skytile.world.LongRun;

/** Plays the kubelet to what {@code cluster plan --kubernetes} writes. */
@Timeout(600)
@LongRun
class PodsEndToEndTest {
  private static final int NODES = 3;
  private static final Duration PATIENCE = Duration.ofSeconds(20);

  private record Pod(String address, Process process) {}

  @TempDir Path dir;
  private final Map<Integer, Pod> pods = new TreeMap<>();
  private final Map<Integer, String> names = new TreeMap<>();
  private final int port = Ports.freeBase(1);
  private Path plan;
  private int podsMade;
  private int saved;

  @AfterEach
  void stop() {
    pods.values().forEach(pod -> pod.process.destroyForcibly().onExit().join());
  }

  @Test
  void eachPodIsReplacedTwiceWithNoManualStep() throws Exception {
    plan = dir.resolve("plan");
    CommandRun.of("cluster plan --kubernetes --namespace sky --nodes " + NODES, plan).succeeds();
    for (int node = 0; node < NODES; node++) {
      start(node);
    }
    for (int node = 0; node < NODES; node++) {
      awaitProbe(node, "livenessProbe");
      assertThat(passes(node, "readinessProbe")).as("ready on an empty disk").isFalse();
      Files.createFile(volume(node).resolve("found"));
    }
    for (int node = 0; node < NODES; node++) {
      delete(node);
      start(node);
    }
    for (int node = 0; node < NODES; node++) {
      awaitProbe(node, "readinessProbe");
      assertThat(volume(node).resolve("found")).doesNotExist();
    }

    assertThat(read("kubernetes.yaml").at("/spec/updateStrategy/type").asText())
        .as("only an eviction waits for all other pods, as this loop does")
        .isEqualTo("OnDelete");
    for (int turn = 2 * NODES - 1; turn >= 0; turn--) {
      delete(turn % NODES);
      saveOne();
      start(turn % NODES);
      awaitProbe(turn % NODES, "readinessProbe");
    }
    saveOne();
    for (int node = 0; node < NODES; node++) {
      try (Client client = clientOf(List.of(pods.get(node)))) {
        Await.until("the publication", () -> client.status().lastPublished() == saved);
        assertThat(client.status().json().get("timelines")).as("no fork").hasSize(1);
      }
    }
  }

  @Test
  void theSetGrowsAndShrinksOnlyAtItsEnd() throws Exception {
    plan = dir.resolve("plan");
    CommandRun.of("cluster plan --kubernetes a.example.org", plan).failsSaying("no HOST");
    CommandRun.of("cluster plan --kubernetes --namespace a.b", plan).failsSaying("not a namespace");
    CommandRun.of("cluster plan --kubernetes --namespace sky --nodes 3", plan).succeeds();
    ClusterFolder folder = new ClusterFolder(plan);
    Settings added = folder.draftNode(Optional.empty(), Optional.empty(), false);
    assertThat(added.self().host()).isEqualTo("skytile-3.skytile.sky.svc");
    folder.add(added);
    assertThat(read("kustomization.yaml").at("/replicas/0/count").asInt()).isEqualTo(4);
    assertThat(mountSecret(dir.resolve("mount")).resolve("skytile-3/secrets/node.key")).exists();
    CommandRun.of("cluster remove-node 1", plan).failsSaying("only the last node");
    folder.remove(added);
    assertThat(read("kustomization.yaml").at("/replicas/0/count").asInt()).isEqualTo(3);
  }

  /** The first document of a file of the plan. */
  private JsonNode read(String file) throws IOException {
    return parse(Files.readString(plan.resolve(file)));
  }

  private static JsonNode parse(String yaml) {
    return new ObjectMapper().valueToTree(new Yaml().loadAll(yaml).iterator().next());
  }

  private JsonNode container() throws IOException {
    return read("kubernetes.yaml").at("/spec/template/spec/containers/0");
  }

  private Path volume(int node) throws IOException {
    return Files.createDirectories(dir.resolve("volume-" + node));
  }

  /** The files lie behind links, and have the mode that the pod asks for. */
  private Path mountSecret(Path mount) throws IOException {
    JsonNode kustomization = read("kustomization.yaml");
    Map<String, Path> secret = new HashMap<>();
    for (JsonNode source : kustomization.at("/secretGenerator/0/files")) {
      String[] sides = source.asText().split("=", 2);
      secret.put(sides[0], plan.resolve(sides[1]));
    }
    assertThat(
            read("kubernetes.yaml").at("/spec/template/spec/volumes/0/secret/defaultMode").asInt())
        .isEqualTo(0440);
    for (JsonNode item : parse(kustomization.at("/patches/0/patch").asText()).at("/0/value")) {
      Path path = Path.of(item.get("path").asText());
      Path file = mount.resolve("..data").resolve(path);
      Files.createDirectories(file.getParent());
      Files.copy(secret.get(item.get("key").asText()), file);
      if (!file.endsWith("node.properties")) {
        Files.setPosixFilePermissions(file, PosixFilePermissions.fromString("r--r-----"));
      }
      if (!Files.exists(mount.resolve(path.getName(0)))) {
        Files.createSymbolicLink(
            mount.resolve(path.getName(0)), Path.of("..data").resolve(path.getName(0)));
      }
    }
    return mount;
  }

  /** A pod has no namespaces here, so its paths, its ports and its address are rewritten. */
  private void start(int node) throws IOException {
    Path own = Files.createDirectory(dir.resolve("pod-" + podsMade));
    String address = "127.0.74." + ++podsMade;
    Path mount = mountSecret(own.resolve("etc"));
    Path settings = mount.resolve("skytile-" + node).resolve("node.properties");
    String inVolume = volume(node).toString();
    Files.writeString(
        settings,
        Files.readString(settings)
                .replace("/var/lib/skytile", inVolume)
                .replace(":7400", ":" + port)
                .replace("0.0.0.0", "skytile-" + node + ".skytile.sky.svc")
            + "marks-dir=%s\nmemory-mib=512\nwarm-up=false\njava-options=-Djdk.net.hosts.file=%s\n"
                .formatted(own.resolve("shm"), dir.resolve("hosts")));
    String script =
        container()
            .at("/command/2")
            .asText()
            .replace("/var/lib/skytile", inVolume)
            .replace("/etc/skytile", mount.toString());
    Path launcher = own.resolve("skytile");
    Files.writeString(
        launcher,
        CommandRun.process("-").command().stream()
            .map(word -> word.equals("-") ? "\"$@\"" : "'" + word + "'")
            .collect(Collectors.joining(" ", "#!/bin/sh\nexec ", "\n")));
    Files.setPosixFilePermissions(launcher, PosixFilePermissions.fromString("rwx------"));
    ProcessBuilder pod =
        new ProcessBuilder("sh", container().at("/command/1").asText(), script)
            .redirectErrorStream(true)
            .redirectOutput(own.resolve("node.log").toFile());
    pod.environment().put("POD", "skytile-" + node);
    pod.environment().merge("PATH", own.toString(), (old, first) -> first + ":" + old);
    names.put(node, address);
    publishNames();
    pods.put(node, new Pod(address, pod.start()));
  }

  private void delete(int node) throws IOException, InterruptedException {
    Process process = pods.remove(node).process;
    process.destroy();
    process.waitFor();
    names.remove(node);
    publishNames();
  }

  private void publishNames() throws IOException {
    StringBuilder hosts = new StringBuilder("127.0.0.1 localhost\n");
    names.forEach(
        (node, address) ->
            hosts.append("%s skytile-%s.skytile.sky.svc\n".formatted(address, node)));
    Files.move(
        Files.writeString(dir.resolve("hosts.new"), hosts), dir.resolve("hosts"), ATOMIC_MOVE);
  }

  private Client clientOf(Collection<Pod> some) {
    Endpoints planned = Endpoints.ofDirectory(plan);
    List<URI> urls =
        some.stream().map(it -> URI.create("https://" + it.address + ":" + port)).toList();
    return new Client(new Endpoints(urls, planned.token(), planned.ca()));
  }

  private boolean passes(int node, String probe) throws IOException, InterruptedException {
    try (Client client = clientOf(List.of(pods.get(node)))) {
      String path = container().get(probe).at("/httpGet/path").asText();
      return client.get(path, "*/*", Duration.ofSeconds(2)).status() == 200;
    }
  }

  private void awaitProbe(int node, String probe) throws Exception {
    Await.until(
        "the " + probe + " of pod " + node,
        () -> {
          assertThat(pods.get(node).process.isAlive()).as("pod %s runs", node).isTrue();
          return passes(node, probe);
        });
  }

  /** It must take less time than a name would to leave the JVM's usual cache. */
  private void saveOne() throws InterruptedException {
    try (Client client = clientOf(pods.values())) {
      assertThat(client.save(SteadyLoad.exposure(++saved), PATIENCE))
          .isInstanceOf(Outcome.Saved.class);
    }
  }
}
