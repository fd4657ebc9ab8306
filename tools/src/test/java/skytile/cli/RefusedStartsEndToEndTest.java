package skytile.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.apache.commons.io.file.PathUtils;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import skytile.client.Client;
import skytile.client.Endpoints;
import skytile.client.Outcome;
import skytile.cluster.security.Authority;
import skytile.cluster.security.NodeIdentity;
import skytile.deployment.LocalCluster;
import skytile.node.Ports;
import skytile.node.SteadyLoad;
import skytile.node.TestCluster;

/** What could never work is refused at once, with its remedy. */
@Timeout(300)
class RefusedStartsEndToEndTest {
  private static final Duration PATIENCE = Duration.ofMinutes(1);

  @TempDir Path dir;
  @TempDir Path other;

  @Test
  void aKeyThatIsNotTheCertificatesStopsARollingRestartAtTheFirstNode() throws Exception {
    Authority authority = Authority.create(other);
    NodeIdentity shown =
        authority.issue(0, List.of(), Files.createDirectory(other.resolve("shown")));
    NodeIdentity renewed =
        authority.issue(0, List.of(), Files.createDirectory(other.resolve("renewed")));
    Map<String, String> settings =
        Map.of(
            "https-certificate",
            shown.certificate().toString(),
            "https-key",
            shown.key().toString());
    try (TestCluster cluster = TestCluster.start(dir, 2, settings)) {
      long second = cluster.local().node(1).process().orElseThrow().pid();
      Files.copy(renewed.certificate(), shown.certificate(), StandardCopyOption.REPLACE_EXISTING);

      CommandRun.of("cluster restart", dir).failsSaying("must be the key of the first certificate");

      assertThat(cluster.local().node(0).process()).isEmpty();
      assertThat(cluster.local().node(1).process().orElseThrow().pid()).isEqualTo(second);
    }
  }

  @Test
  void aNodeThatCannotLoadZstandardDoesNotStart() throws Exception {
    Map<String, String> settings =
        Map.of("java-options", "-DZstdTempFolder=" + other.resolve("absent"));
    try (TestCluster _ = TestCluster.create(dir, 1, settings)) {
      CommandRun.of("cluster up", dir).failsSaying("the Zstandard library cannot be loaded");
    }
  }

  /** The nodes run from a copy of the plan, as they would on their own machines. */
  @Test
  void aRestoreIntoThePlanOfAClusterThatRanNeedsAReplanAndKeepsItsSecrets() throws Exception {
    int port = Ports.freeBase(2);
    Path plan = other.resolve("plan");
    Path backup = other.resolve("backup");
    CommandRun.of(
            "cluster plan 127.0.0.1:%s 127.0.0.1:%s --set warm-up=false --set marks-dir=marks --set https=true --set shards=4"
                .formatted(port, port + 10),
            plan)
        .succeeds();
    PathUtils.copyDirectory(plan, dir, StandardCopyOption.COPY_ATTRIBUTES);
    List<String> files = List.of("node-0/node.properties", "node-1/node.properties");
    try (LocalCluster cluster = LocalCluster.open(dir, LocalCluster.Lifetime.THIS_PROCESS);
        Client client = new Client(Endpoints.ofDirectory(plan))) {
      files.forEach(file -> onNode(file, "cluster", "found").succeeds());
      cluster.start();
      assertThat(client.save(SteadyLoad.exposure(1), PATIENCE)).isInstanceOf(Outcome.Saved.class);
      CommandRun.of("backup " + backup, plan).succeeds();
      cluster.kill();
      CommandRun.of("cluster replan", dir).failsSaying("still has its log");
      List<Path> data = List.of(dir.resolve("node-0/data"), dir.resolve("node-1/data"));
      for (Path folder : data) {
        PathUtils.deleteDirectory(folder);
      }
      onNode(files.getFirst(), "restore", backup.toString()).failsSaying("cluster replan");
      onNode(files.getFirst(), "cluster", "found").failsSaying("cluster replan");

      CommandRun.of("cluster replan", plan).succeeds();
      for (String file : files) {
        Files.copy(plan.resolve(file), dir.resolve(file), StandardCopyOption.REPLACE_EXISTING);
        onNode(file, "restore", backup.toString()).succeeds();
        onNode(file, "cluster", "found").succeeds();
      }
      cluster.start();

      assertThat(client.status().lastPublished()).isEqualTo(1);
      CommandRun.of("reopen", dir).succeeds();
      assertThat(client.save(SteadyLoad.exposure(2), PATIENCE)).isInstanceOf(Outcome.Saved.class);
    }
  }

  private CommandRun onNode(String settings, String command, String argument) {
    return CommandRun.of(command, argument, "--settings", dir.resolve(settings).toString());
  }

  @Test
  void settingsThatAreRefusedEndTheNodeWithTheStatusThatNeedsAPerson() throws Exception {
    Path misspelt = Files.writeString(dir.resolve("node.properties"), "memory-mb=1024\n");
    for (Path file : List.of(misspelt, dir.resolve("absent.properties"))) {
      Process node =
          CommandRun.process("node", "--settings", file.toString())
              .redirectErrorStream(true)
              .start();
      assertThat(node.inputReader().readAllAsString()).contains("skytile: ");
      assertThat(node.waitFor()).isEqualTo(78);
    }
  }
}
