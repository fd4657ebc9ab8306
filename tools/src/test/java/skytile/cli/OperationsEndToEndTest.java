package skytile.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import skytile.client.Client;
import skytile.client.Endpoints;
import skytile.client.Outcome;
import skytile.client.Upload;
import skytile.deployment.ClusterFolder;
import skytile.deployment.LocalCluster;
import skytile.deployment.LocalNode;
import skytile.node.DiskFaults;
import skytile.node.Ports;
import skytile.node.SteadyLoad;
import skytile.world.LongRun;

/** The operator's commands, on real processes. */
@LongRun
class OperationsEndToEndTest {
  @TempDir Path dir;
  private final int port = Ports.freeBase(4);
  private final String up =
      "cluster up --set warm-up=false --set marks-dir=marks --base-port " + port;

  @AfterEach
  void stopNodes() {
    if (new ClusterFolder(dir).exists()) {
      run("cluster down").succeeds();
    }
  }

  @Test
  void aClusterComesBackWithItsDataAndRefusesWhatCannotChange() throws Exception {
    try (var _ = new ServerSocket(port + 1, 1, InetAddress.getLoopbackAddress())) {
      run(up + " --nodes 1").failsSaying("port " + (port + 1) + ": Address already in use");
    }
    run(up + " --set tile-ordr=9").failsSaying("Did you mean 'tile-order'?");
    assertThat(dir).isEmptyDirectory();

    run(up + " --nodes 1 --set match-radius-arcsec=1.5").succeeds();
    try (Client client = new Client(Endpoints.ofDirectory(dir))) {
      assertThat(client.save(SteadyLoad.exposure(1), Duration.ofMinutes(1)))
          .isInstanceOf(Outcome.Saved.class);
    }
    List<Long> pids = pids();
    assertThat(Files.readString(dir.resolve("node-0/pid")).strip())
        .isEqualTo(pids.getFirst().toString());
    run(up + " --set match-radius-arcsec=1.50").succeeds();
    assertThat(pids()).isEqualTo(pids);
    run(up + " --set max-backlog-exposures=7").failsSaying("cluster down");
    run("cluster down").succeeds();

    run(up + " --set match-radius-arcsec=2").failsSaying("fixed at 1.5");
    run(up + " --nodes 3").failsSaying("has --nodes 1, not 3");
    run("cluster start-node 1").failsSaying("has no node 1");
    Path file = dir.resolve("node-0/node.properties");
    String settings = Files.readString(file);
    Files.writeString(file, settings.replace("tile-order=10", "tile-order=9"));
    run("cluster up").failsSaying("was founded with");
    Files.writeString(file, settings);
    run("cluster up --set max-backlog-exposures=7").succeeds();
    assertThat(run("status").succeeds()).contains("saved through 1, published through 1");
  }

  @Test
  void rollingRestartsWithANewAuthorityUnderLoadLoseAndRepeatNothing() throws Exception {
    run(up + " --set https=true").succeeds();
    List<Long> before = pids();
    try (SteadyLoad load = new SteadyLoad(Endpoints.ofDirectory(dir))) {
      for (String step : List.of("trust", "switch")) {
        run("cluster rekey " + step).succeeds();
        run("cluster restart").succeeds();
      }
      assertThat(load.finish()).isGreaterThan(3);
    }
    assertThat(pids()).hasSize(3).doesNotContainAnyElementsOf(before);

    local().node(1).kill();
    run("cluster restart").failsSaying("node 1 is down");
    local().node(2).kill();
    run("status").failsSaying("NO MAJORITY");
  }

  @Test
  void aDeadNodeAndALiveOneAreReplacedUnderLoad() throws Exception {
    run(up).succeeds();
    run("cluster remove-node 0").failsSaying("add a node first");
    try (SteadyLoad load = new SteadyLoad(Endpoints.ofDirectory(dir))) {
      addNodeCutShort();
      assertThat(run("cluster add-node").succeeds()).contains("node 3 at");
      run("cluster remove-node 0").succeeds();
      local().node(1).kill();
      run("cluster add-node 127.0.0.1:" + port).succeeds(); // node 0 comes back
      run("cluster remove-node 1").succeeds();
      load.finish();

      assertThat(run("cluster up").succeeds())
          .contains("node 0", "node 2", "node 3")
          .doesNotContain("node 1");
      assertThat(run("status").succeeds()).contains("256 healthy");
      local().node(2).kill(); // the last that has never moved
      load.checkReplay(Endpoints.ofDirectory(dir));
    }
  }

  @Test
  void aClusterOfTwoReplacesANodeWhoseAddressIsGone() throws Exception {
    run(up + " --nodes 2").succeeds();
    try (Client client = new Client(Endpoints.ofDirectory(dir))) {
      assertThat(client.save(SteadyLoad.exposure(1), Duration.ofMinutes(1)))
          .isInstanceOf(Outcome.Saved.class);
      local().node(1).kill();

      assertThat(run("go-on --accept-loss --without 1 --reopen").succeeds())
          .contains("saved exposure is 1", "add-node");
      byte[] oneRow = "ra,dec,flux,fluxErr\n10,0,100,10\n".getBytes(UTF_8);
      Upload small = new Upload(2, 61_000, "r", Upload.CSV, oneRow).with("jump", true);
      assertThat(client.save(small, Duration.ofSeconds(3)))
          .as("rows that fit in a log entry, while only one disk could take them")
          .isInstanceOf(Outcome.Unknown.class);
      run("cluster add-node").succeeds();
      run("cluster remove-node 1").succeeds();
      assertThat(client.save(small, Duration.ofMinutes(1))).isInstanceOf(Outcome.Saved.class);
      assertThat(client.save(SteadyLoad.exposure(3).with("jump", true), Duration.ofMinutes(1)))
          .isInstanceOf(Outcome.Saved.class);
    }
  }

  @Test
  void plannedNodesWaitToBeFoundedAndOutliveNewCertificates() throws Exception {
    run("cluster plan 127.0.0.2:%s localhost:%s --set warm-up=false --set marks-dir=marks --set https=true"
            .formatted(port, port + 3))
        .succeeds();
    run("cluster plan 127.0.0.1").failsSaying("already holds a cluster");
    local().startNode(0);
    local().startNode(1);
    run("status").failsSaying("NO MAJORITY");
    local().down();
    for (LocalNode node : local().nodes()) {
      CommandRun.of("cluster", "found", "--settings", node.settings().file().toString()).succeeds();
    }
    String oldAuthority = Files.readString(dir.resolve("node-1/secrets/ca.pem"));
    run("cluster rekey leaked").succeeds();
    assertThat(dir.resolve("node-1/secrets/ca.pem")).content().isNotEqualTo(oldAuthority);
    assertThat(local().start()).isEmpty();
    try (SteadyLoad load = new SteadyLoad(Endpoints.ofDirectory(dir))) {
      assertThat(load.finish()).isPositive();
    }
    CommandRun.of(
            "cluster", "found", "--settings", dir.resolve("node-0/node.properties").toString())
        .failsSaying("in use by a running node");
  }

  @Test
  void aFirstStartOnAFullDiskIsRefusedInPlainWords() throws Exception {
    run("cluster plan 127.0.0.1:" + port + " --set warm-up=false").succeeds();
    Files.createSymbolicLink(dir.resolve("node-0/pid"), Path.of("/dev/full"));
    String file = dir.resolve("node-0/node.properties").toString();

    Process node = CommandRun.process("node", "--settings", file).redirectErrorStream(true).start();

    assertThat(node.getInputStream()).asString(UTF_8).contains("run-dir is full");
    assertThat(node.waitFor()).isEqualTo(78);
    Files.delete(dir.resolve("node-0/pid"));
  }

  @Test
  void aDiskErrorAtAStartIsNamedAndIsNoBug() throws Exception {
    run("cluster plan 127.0.0.1:" + port + " --set warm-up=false").succeeds();
    Path pid = dir.resolve("node-0/pid");
    Files.createSymbolicLink(pid, pid);
    String file = dir.resolve("node-0/node.properties").toString();

    Process node = CommandRun.process("node", "--settings", file).redirectErrorStream(true).start();

    assertThat(node.getInputStream()).asString(UTF_8).contains("an I/O error", pid.toString());
    assertThat(node.waitFor()).isEqualTo(74);
    Files.delete(pid);
  }

  @ParameterizedTest
  @ValueSource(strings = {"ingest.token", "node.key", "node.pem", "ca.pem"})
  void aFailedReadOfASecretIsADiskErrorThatNamesIt(String name) throws Exception {
    run("cluster plan 127.0.0.1:" + port + " --set warm-up=false").succeeds();
    DiskFaults faults = new DiskFaults(dir);
    faults.fail("node-0/secrets/" + name, DiskFaults.Errno.EIO, 1, DiskFaults.Call.READ);
    ProcessBuilder command =
        CommandRun.process("node", "--settings", dir.resolve("node-0/node.properties").toString());
    command.environment().putAll(faults.environment());

    Process node = command.redirectErrorStream(true).start();

    assertThat(node.getInputStream()).asString(UTF_8).contains("an I/O error", "secrets/" + name);
    assertThat(node.waitFor()).isEqualTo(74);
  }

  @Test
  void theNodeCommandBecomesTheNodeUnderItsOwnPidAndMemoryLimit() throws Exception {
    run("cluster plan 127.0.0.1:"
            + port
            + " --set warm-up=false --set marks-dir=marks --set memory-mib=1024")
        .succeeds();
    String file = dir.resolve("node-0/node.properties").toString();
    CommandRun.of("cluster", "found", "--settings", file).succeeds();
    ProcessBuilder command =
        CommandRun.process("node", "--settings", file).redirectErrorStream(true);
    Process node = command.start();
    try {
      local().awaitReady(0);
      assertThat(pids()).containsExactly(node.pid());
      assertThat(node.info().commandLine().orElseThrow()).contains("-Xmx512m");
      Process second = command.start();
      assertThat(second.getInputStream()).asString(UTF_8).contains("node 0 is already running");
      assertThat(second.waitFor()).isEqualTo(78);
      node.destroy();
      assertThat(node.waitFor()).isEqualTo(143);
    } finally {
      node.destroyForcibly();
    }
  }

  /** Kills the command once cluster.json lists the node, while it waits for that to start. */
  private void addNodeCutShort() throws Exception {
    Process command =
        CommandRun.process("cluster", "add-node", "--dir", dir.toString()).inheritIO().start();
    while (command.isAlive() && !Files.readString(dir.resolve("cluster.json")).contains("node-3")) {
      Thread.sleep(1);
    }
    assertThat(command.destroyForcibly().waitFor()).isEqualTo(137);
  }

  private CommandRun run(String words) {
    return CommandRun.of(words, dir);
  }

  private LocalCluster local() throws IOException {
    return LocalCluster.open(dir, LocalCluster.Lifetime.THIS_PROCESS);
  }

  private List<Long> pids() throws IOException {
    List<Long> pids = new ArrayList<>();
    for (LocalNode node : local().nodes()) {
      pids.add(node.process().orElseThrow().pid());
    }
    return pids;
  }
}
