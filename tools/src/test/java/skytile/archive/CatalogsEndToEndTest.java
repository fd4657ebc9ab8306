package skytile.archive;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static skytile.cli.CommandRun.succeeding;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import skytile.client.AlertStream;
import skytile.client.Client;
import skytile.client.Outcome;
import skytile.client.StreamEvent;
import skytile.client.Subscription;
import skytile.client.Upload;
import skytile.node.Ports;
import skytile.node.TestCluster;
import skytile.node.TestMirror;
import skytile.table.FitsText;
import skytile.world.Await;
import skytile.world.FolderDisk;
import skytile.world.Folders;
import skytile.world.LongRun;
import skytile.world.Unavailable;

/** One catalogue of several files goes through damage and every kind of copy. */
@Timeout(600)
@LongRun
class CatalogsEndToEndTest {
  private static final Duration PATIENCE = Duration.ofSeconds(90);

  /** Rows of a grid with steps of half a degree. An alert lies beside every thousandth. */
  private static final int ROWS = 200_000;

  private static final int STEP = 1000;
  private static final String OBJECTS = "/v1/objects?count=true&where=near(grid,2)";

  @TempDir Path folder;
  private int last;

  @Test
  void aNodeThatLacksItsCopyFetchesItOrWaitsAndNeverAnswersFromLess() throws Exception {
    Path dir = folder.resolve("cluster");
    try (TestCluster cluster = TestCluster.start(dir, 3);
        Client client = cluster.client();
        Client third = new Client(cluster.endpoints().only(2))) {
      cluster.kill(2);
      add(dir);
      List<Path> files = filesOf(cluster.dataDir(0));
      assertThat(files).hasSizeGreaterThan(2).isEqualTo(filesOf(cluster.dataDir(1)));
      observe(client);
      cluster.wipe(0);
      cluster.restart(2);
      cluster.restart(0);
      check(third);
      awaitReachable(cluster, client);
      assertThat(filesOf(cluster.dataDir(0))).isEqualTo(files);

      // Node 2 runs on, and has nothing of the catalogue in memory. No node has a good copy.
      cluster.restart(2);
      awaitReachable(cluster, client);
      spoilAtOnce(cluster);
      observe(client);
      assertThatThrownBy(() -> rowsFound(third, Duration.ofSeconds(2)))
          .isInstanceOf(Unavailable.class);
      assertThat(count(third, Subscription.range(last, last).with("where", "flux >= 0")))
          .isEqualTo(ROWS / STEP);
      Await.passing(
          PATIENCE,
          () -> assertThat(client.status().json().toString()).contains("lacks the catalog grid"));

      assertThatThrownBy(() -> rowsFound(third, Duration.ofSeconds(2)))
          .hasMessageContaining("catalog");
      assertThatThrownBy(
              () -> third.get(OBJECTS, "application/json", Duration.ofSeconds(2)).succeeded())
          .isInstanceOf(Unavailable.class);

      FolderDisk.remove(cluster.dataDir(2).resolve("catalogs"));
      add(dir);
      check(third);
      assertThat(third.json(OBJECTS).path("count").asInt()).isEqualTo(ROWS / STEP);
      awaitReachable(cluster, client);
      succeeding(dir, "catalog", "remove", "grid");
      Await.passing(PATIENCE, () -> assertThat(filesOf(cluster.dataDir(1))).isEmpty());
    }
  }

  @Test
  void backupsMirrorsPromotionsAndNewVotersHaveIt() throws Exception {
    Path backup = folder.resolve("backup");
    Path first = folder.resolve("first");
    try (TestCluster cluster = TestCluster.start(first, 1, Map.of("shards", "2"));
        Client client = cluster.client()) {
      observe(client);
      succeeding(first, "backup", backup);
      add(first);
      succeeding(first, "backup", backup);
      spoil(backup);
      assertThatThrownBy(
              () ->
                  succeeding(
                      folder.resolve("refused"),
                      "restore",
                      backup,
                      "--nodes=1",
                      "--base-port",
                      Ports.freeBase(1)))
          .hasMessageContaining("the backup's catalog grid is not whole");
      succeeding(first, "backup", backup);
    }

    Path restored = folder.resolve("restored");
    Path promoted = folder.resolve("promoted");
    try (TestCluster cluster = TestCluster.create(restored, 1, Map.of("shards", "2"));
        TestMirror mirror = new TestMirror(folder.resolve("mirror"))) {
      succeeding(restored, "restore", backup, "--reopen");
      cluster.local().start();
      mirror.start(cluster.endpoints().nodes(), "--kafka-topics=near: near(grid, 2)");
      mirror.awaitReady();
      check(mirror.client());
      assertThat(mirror.client().json("/v1/topics/near").path("catalogs").has("grid")).isTrue();
      mirror.kill();
      succeeding(
          promoted,
          "promote",
          mirror.dir(),
          "--reopen",
          "--base-port",
          Ports.freeBase(2),
          "--set=warm-up=false",
          "--set=marks-dir=marks");
    }

    try (TestCluster cluster = TestCluster.open(promoted)) {
      cluster.local().start();
      succeeding(promoted, "cluster", "add-node");
      succeeding(promoted, "cluster", "remove-node", 0);
      try (Client client = cluster.client()) {
        check(client);
      }
    } finally {
      succeeding(promoted, "cluster", "down");
    }
  }

  @Test
  void aPositionOutlivesItsCatalogsRemovalOnlyIfTheSameTableComesBack() throws Exception {
    Path dir = folder.resolve("cluster");
    try (TestCluster cluster = TestCluster.start(dir, 1, Map.of("shards", "2"));
        Client client = cluster.client();
        TestMirror mirror = new TestMirror(folder.resolve("mirror"))) {
      mirror.start(cluster.endpoints().nodes());
      addRow(dir, "hosts", "0,-70");
      addRow(dir, "stars", "0,-70");
      observe(client);
      Subscription near = Subscription.range(1, 1).with("where", "near(hosts, 2)");
      String digest = digestOf(client, near);
      mirror.awaitReady();
      assertThat(digestOf(mirror.client(), near)).isEqualTo(digest);
      Subscription resumed = near.with("digest", digest);

      succeeding(dir, "catalog", "remove", "hosts");
      addRow(dir, "hosts", "9,9");
      assertThatThrownBy(() -> count(client, resumed)).hasMessageContaining("catalog hosts");
      assertThat(count(client, resumed.with("where", "near(stars, 2)"))).isOne();
      assertThat(count(client, resumed.with("where", "flux >= 0"))).isEqualTo(ROWS / STEP);

      succeeding(dir, "catalog", "remove", "hosts");
      addRow(dir, "hosts", "0,-70");
      assertThat(count(client, resumed)).isOne();
    }
  }

  private void addRow(Path dir, String name, String place) throws IOException {
    Path table = Files.writeString(folder.resolve("row.csv"), "ra,dec\n" + place + "\n");
    succeeding(dir, "catalog", "add", name, table);
  }

  @Test
  void eachRefusalOfATableNamesAWayInThatWorks() throws Exception {
    String sources = FitsText.primary("") + FitsText.table("ra,dec", "", 1, 2);
    Map<String, String> ways =
        Map.of(
            sources + FitsText.table("GLON,GLAT", "", 3.5, 4.5),
            "--skip-other-tables",
            sources + FitsText.table("ra,dec", "", 3, 4),
            "--skip-other-tables",
            "ra,dec\n1,2\n3,99\n",
            "--skip-bad-rows",
            "# radius in solar radii\nra,dec,radius\n1,2,3\n",
            "--columns radius=");
    Path dir = folder.resolve("cluster");
    try (TestCluster cluster = TestCluster.start(dir, 1, Map.of("shards", "2"));
        Client client = cluster.client()) {
      for (Map.Entry<String, String> way : ways.entrySet()) {
        Path table = Files.writeString(folder.resolve("table"), way.getKey(), ISO_8859_1);
        assertThatThrownBy(() -> succeeding(dir, "catalog", "add", "c", table))
            .hasMessageContaining(way.getValue());
        succeeding(dir, "catalog", "add", "c", table, way.getValue().replace(' ', '='));
        assertThat(client.json("/v1/catalogs", "catalogs").findValuesAsText("rows"))
            .containsExactly("1");
        succeeding(dir, "catalog", "remove", "c");
      }
    }
  }

  private static String digestOf(Client client, Subscription wanted) throws Exception {
    try (AlertStream stream = client.alerts(wanted.givingUpAfter(PATIENCE))) {
      while (stream.next().isPresent()) {}
      return stream.position().get("digest");
    }
  }

  private void add(Path dir) throws IOException {
    Path table = folder.resolve("grid.csv");
    Files.writeString(table, table("ra,dec,n", 1, 0));
    assertThat(succeeding(dir, "catalog", "add", "grid", table)).startsWith("grid: 200000 rows");
  }

  private static String table(String header, int step, double offsetDeg) {
    return IntStream.iterate(0, row -> row < ROWS, row -> row + step)
        .mapToObj(
            row ->
                (row % 720 / 2.0)
                    + ","
                    + (Math.floorDiv(row, 720) * 0.5 - 70 + offsetDeg)
                    + ","
                    + row
                    + (step == 1 ? "" : ",1"))
        .collect(Collectors.joining("\n", header + "\n", "\n"));
  }

  private void observe(Client client) throws InterruptedException {
    byte[] rows = table("ra,dec,flux,fluxErr", STEP, 1 / 3600.0).getBytes(UTF_8);
    last++;
    assertThat(client.save(new Upload(last, 61_000 + last, "r", Upload.CSV, rows), PATIENCE))
        .isInstanceOf(Outcome.Saved.class);
  }

  private void check(Client client) throws Exception {
    assertThat(rowsFound(client, PATIENCE))
        .isEqualTo(IntStream.range(0, ROWS / STEP).mapToObj(at -> (long) at * STEP).toList());
  }

  private List<Long> rowsFound(Client client, Duration patience) throws Exception {
    Subscription wanted =
        Subscription.range(last, last).with("where", "near(grid, 2)").with("matches", true);
    return alerts(client, wanted.givingUpAfter(patience)).stream()
        .map(alert -> (Long) alert.catalogRows().get("grid").get("n"))
        .sorted()
        .toList();
  }

  private static int count(Client client, Subscription wanted) throws Exception {
    return alerts(client, wanted.givingUpAfter(PATIENCE)).size();
  }

  private static List<StreamEvent.Alert> alerts(Client client, Subscription wanted)
      throws Exception {
    List<StreamEvent.Alert> alerts = new ArrayList<>();
    try (AlertStream stream = client.alerts(wanted)) {
      for (var event = stream.next(); event.isPresent(); event = stream.next()) {
        if (event.get() instanceof StreamEvent.Alert alert) {
          alerts.add(alert);
        }
      }
    }
    return alerts;
  }

  /** The status alone could still be of a node's last life. */
  private static void awaitReachable(TestCluster cluster, Client client) throws Exception {
    for (int node = 0; node < 3; node++) {
      cluster.local().awaitReady(node);
    }
    Await.passing(
        PATIENCE,
        () ->
            assertThat(client.status().json().path("nodes").findValuesAsText("reachable"))
                .containsExactly("true", "true", "true"));
  }

  private static List<Path> filesOf(Path data) throws IOException {
    return Folders.liveFilesUnder(data.resolve("catalogs"));
  }

  /** They are frozen, or one's scrub could mend its copy from another that is yet to be spoilt. */
  private static void spoilAtOnce(TestCluster cluster) throws Exception {
    for (int node = 0; node < 3; node++) {
      cluster.pause(node);
      spoil(cluster.dataDir(node));
    }
    for (int node = 0; node < 3; node++) {
      cluster.resume(node);
    }
  }

  /** Fills the full files with zeros. */
  private static void spoil(Path data) throws IOException {
    for (Path name : filesOf(data)) {
      Path file = data.resolve("catalogs").resolve(name);
      if (Files.size(file) > 3 << 20) {
        Files.write(file, new byte[(int) Files.size(file)]);
      }
    }
  }
}
