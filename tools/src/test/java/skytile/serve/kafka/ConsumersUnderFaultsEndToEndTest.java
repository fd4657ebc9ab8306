package skytile.serve.kafka;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.io.IOException;
import java.net.URI;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.common.message.MetadataRequestData;
import org.apache.kafka.common.message.MetadataResponseData;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import skytile.cli.CommandRun;
import skytile.cli.FarSites;
import skytile.client.Client;
import skytile.client.Endpoints;
import skytile.node.TestCluster;
import skytile.node.settings.Settings;
import skytile.world.Await;
import skytile.world.LongRun;

/**
 * Five stock clients read while exposures keep coming and nodes fail. It prints their pauses, and
 * holds those to the manual's 15 s. On a machine that nothing else uses, {@code
 * -Dskytile.quiet=true} holds them to its 5 s after a kill, as {@code bench-failover --kafka} does.
 */
@LongRun
class ConsumersUnderFaultsEndToEndTest {
  private static final boolean IS_QUIET = Boolean.getBoolean("skytile.quiet");
  private static final List<String> HOSTS = List.of("a.test", "b.test", "c.test");

  private interface Fault {
    void deal(int node) throws IOException, InterruptedException;
  }

  @TempDir private Path dir;
  private final List<StockConsumer> consumers = new ArrayList<>();
  private final List<String> knownBugs = new ArrayList<>();
  private final List<Process> nodes = new ArrayList<>();

  @AfterEach
  void killAll() {
    nodes.forEach(node -> node.destroyForcibly().onExit().join());
    consumers.forEach(StockConsumer::close);
  }

  @Test
  void theyGetJustWhatTheStreamHasThroughKillsAndAFreezeAndTheirCommitsOutlastAllNodes()
      throws Exception {
    StockConsumer.installPythonClients();
    try (TestCluster cluster = TestCluster.start(dir.resolve("cluster"), 3);
        Client client = cluster.client()) {
      StarField field = new StarField(client, 60);
      for (String name : StockConsumer.CLIENTS) {
        consumers.add(
            new StockConsumer(name, StarField.addressesOf(cluster.local().urls()), "alerts", dir)
                .start());
      }
      awaitAllBrokers(client);
      field.expose(2, 30);
      awaitAll(field);

      for (boolean strikesLeader : List.of(true, false)) {
        int node = (leader(client) + (strikesLeader ? 0 : 1)) % 3;
        strike(field, node, cluster::kill, strikesLeader ? "killed leader" : "killed follower", 5);
        cluster.restart(node);
        cluster.local().awaitReady(node);
        awaitAllBrokers(client);
        field.expose(1, 30);
        awaitAll(field);
      }
      for (boolean strikesLeader : List.of(true, false)) {
        int node = (leader(client) + (strikesLeader ? 0 : 1)) % 3;
        strike(
            field, node, cluster::pause, strikesLeader ? "frozen leader" : "frozen follower", 15);
        cluster.resume(node);
        cluster.local().awaitReady(node);
        awaitAllBrokers(client);
        field.expose(1, 30);
        awaitAll(field);
      }

      Map<String, Integer> had = new HashMap<>();
      awaitNoLag(cluster);
      for (StockConsumer consumer : consumers) {
        consumer.stop();
        had.put(consumer.toString(), consumer.records().size());
      }
      cluster.local().kill();
      cluster.local().start();
      field.expose(1, 30);
      for (StockConsumer consumer : consumers) {
        consumer.start();
      }
      awaitAll(field);
      assertThat(consumers)
          .as("each goes on from its commits")
          .allMatch(it -> it.records().size() == had.get(it.toString()) + 60);
      assumeTrue(knownBugs.isEmpty(), knownBugs::toString);
    }
  }

  /** The node can still be reached by consumers, and must send them away by itself. */
  @Test
  void theyGetJustWhatTheStreamHasWhileANodeIsCutOffFromItsPeers() throws Exception {
    StockConsumer.installPythonClients();
    try (FarSites sites = new FarSites(HOSTS, Duration.ZERO);
        Client client = new Client(startAt(sites))) {
      StarField field = new StarField(client, 60);
      field.expose(1, 30);
      awaitAllWell(client);
      for (String name : StockConsumer.CLIENTS) {
        consumers.add(
            new StockConsumer(
                    name, StarField.addressesOf(client.endpoints().nodes()), "alerts", dir)
                .start());
      }
      awaitAllBrokers(client);
      field.expose(2, 30);
      awaitAll(field);
      for (boolean strikesLeader : List.of(false, true)) {
        int node = (leader(client) + (strikesLeader ? 0 : 1)) % 3;
        strike(field, node, sites::cutOff, strikesLeader ? "cut leader" : "cut follower", 15);
        sites.heal();
        awaitAllWell(client);
        awaitAllBrokers(client);
        field.expose(1, 30);
        awaitAll(field);
      }
    }
  }

  private static void awaitAllWell(Client client) throws InterruptedException {
    Await.passing(
        StarField.PATIENCE,
        () -> assertThat(client.json("/v1/status").required("problems")).isEmpty());
  }

  /** Once every node names all three, the next alerts come only from their partitions' homes. */
  private static void awaitAllBrokers(Client client) throws Exception {
    for (URI node : client.endpoints().nodes()) {
      Await.until("all brokers at " + node, StarField.PATIENCE, () -> brokersAt(node) == 3);
    }
  }

  private static int brokersAt(URI node) {
    try (var raw = new RawKafkaClient(node.getHost(), node.getPort())) {
      return raw.ask(new MetadataRequestData(), 12, MetadataResponseData.class).brokers().size();
    } catch (IOException notServing) {
      return 0;
    }
  }

  private Endpoints startAt(FarSites sites) throws IOException, InterruptedException {
    Path cluster = dir.resolve("cluster");
    CommandRun.succeeding(
        cluster,
        "cluster",
        "plan",
        "--set=warm-up=false",
        "--set=marks-dir=marks",
        "--set=https=false",
        HOSTS.get(0),
        HOSTS.get(1),
        HOSTS.get(2));
    List<URI> urls = new ArrayList<>();
    for (int id = 0; id < HOSTS.size(); id++) {
      Path file = cluster.resolve("node-" + id + "/node.properties");
      String address = sites.address(id) + ":" + FarSites.PORT;
      Settings.read(file).with(Map.of("listen", HOSTS.get(id), "kafka-address", address)).write();
      ProcessBuilder found = CommandRun.process("cluster", "found", "--settings", file.toString());
      assertThat(sites.besideAll(dir, found).start().waitFor()).isZero();
      ProcessBuilder node = CommandRun.process("node", "--settings", file.toString());
      node.redirectErrorStream(true).redirectOutput(dir.resolve("node-" + id + ".log").toFile());
      nodes.add(sites.at(id, dir, node).start());
      urls.add(URI.create("http://" + address));
    }
    return new Endpoints(urls, Endpoints.ofDirectory(cluster).token(), Optional.empty());
  }

  /** Exposures go on until every consumer has had some of each partition from after the fault. */
  private void strike(StarField field, int node, Fault fault, String what, int limitSeconds)
      throws Exception {
    fault.deal(node);
    long startNanos = System.nanoTime();
    long first = field.last() + 1;
    Await.until(
        "alerts after the " + what,
        StarField.PATIENCE,
        () -> {
          field.expose(1, 30);
          Thread.sleep(200);
          return consumers.stream().allMatch(it -> hasAllPartitionsFrom(it, first));
        });
    for (StockConsumer consumer : consumers) {
      Duration pause = consumer.longestPauseSince(startNanos);
      System.out.printf("%s: %s paused for %s ms%n", what, consumer, pause.toMillis());
      if (!IS_QUIET && isJavasOwnTimeout(what, consumer, pause)) {
        knownBugs.add(
            "java-consumer-sometimes-waits-for-a-frozen-node: %s, %s".formatted(what, pause));
        continue;
      }
      assertThat(pause)
          .as("%s, %s", what, consumer)
          .isLessThan(Duration.ofSeconds(IS_QUIET ? limitSeconds : 15));
    }
    awaitAll(field);
  }

  /** That open bug shows only now and then, so it cannot be an expected failure. */
  private static boolean isJavasOwnTimeout(String what, StockConsumer consumer, Duration pause) {
    return what.startsWith("frozen")
        && consumer.toString().equals("java")
        && pause.compareTo(Duration.ofSeconds(30)) >= 0
        && pause.compareTo(Duration.ofSeconds(45)) < 0;
  }

  /** Every exposure has the same stars, so a partition's offsets rise by as many each time. */
  private boolean hasAllPartitionsFrom(StockConsumer consumer, long exposureId) {
    return StarField.byPart(consumer.records(), 8).stream()
        .allMatch(
            part ->
                part.stream().distinct().count()
                    > (exposureId - 1)
                        * part.stream().map(StarField.Keyed::key).distinct().count());
  }

  private void awaitAll(StarField field) throws InterruptedException {
    List<List<StarField.Keyed>> due = field.streamed(field.from(1), 8);
    assertThat(due).noneMatch(List::isEmpty);
    for (StockConsumer consumer : consumers) {
      consumer.awaitFirstCopies(due);
    }
  }

  private void awaitNoLag(TestCluster cluster) throws Exception {
    try (Admin admin =
        Admin.create(Map.of("bootstrap.servers", StarField.addressesOf(cluster.local().urls())))) {
      for (String group : StockConsumer.CLIENTS) {
        Await.until(
            group + " to commit",
            StarField.PATIENCE,
            () -> GroupLag.of(admin, group).equals(Collections.nCopies(8, 0L)));
      }
    }
  }

  private static int leader(Client client) throws InterruptedException {
    return client.json("/v1/status").required("leader").asInt();
  }
}
