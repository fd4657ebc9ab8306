package skytile.archive;

import static org.assertj.core.api.Assertions.assertThat;
import static skytile.archive.ArchiveEndToEndTest.clientOf;
import static skytile.archive.ArchiveEndToEndTest.start;
import static skytile.archive.ArchiveEndToEndTest.stream;
import static skytile.archive.ArchiveEndToEndTest.succeeds;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.BufferedReader;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.apache.commons.lang3.function.FailableConsumer;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import skytile.cli.CommandRun;
import skytile.client.Client;
import skytile.deployment.LocalCluster;
import skytile.deployment.LocalSetup;
import skytile.node.Ports;
import skytile.node.TestMirror;
import skytile.world.Folders;

/**
 * What a release stored must open in every later one, and give the same alerts. Never write a
 * fixture again: {@code python/tests/make_fixture.py} makes another for each new format.
 *
 * <p>It is one survey, of two recipes, as a node, a mirror, a backup and a watcher's folder hold
 * it. The node and the mirror were killed with the last three exposures in exposure files alone.
 * The node's log has been compacted, and the register has a page and a tail. The watcher saw one
 * more exposure renamed in, and did not send it. {@code test_upgrade.py} reads the position file.
 */
@Timeout(300)
abstract class StoredSurveyChecks {
  /**
   * One release's fixture, and what its maker printed.
   *
   * @param countsNewObjects whether that release did
   */
  record Fixture(
      String file, String clusterId, long last, String sha256OfAlerts, boolean countsNewObjects) {}

  static final Duration PATIENCE = Duration.ofSeconds(90);

  @TempDir Path dir;
  private final Fixture fixture;
  final long last;

  StoredSurveyChecks(Fixture fixture) {
    this.fixture = fixture;
    last = fixture.last();
  }

  /** The columns and withdrawals that each copy lists. Formats before 5 have none. */
  void checkRiders(Client client) throws Exception {}

  /** The alerts once the watcher's exposure has taken the riders that waited, if any did. */
  void checkNextExposure(Client client) throws Exception {}

  /** What the upgraded node and mirror say to resumes that have neither timeline nor digest. */
  void checkResumes(Client client) throws Exception {}

  /** The records of a cluster that holds just the fixture. Formats before 7 have no topics. */
  void checkTopics(Client client) throws Exception {}

  /** The offsets that Kafka's consumers had committed. */
  void checkCommits(Client node, Client mirror) throws Exception {}

  /** Those of a cluster that was restored from the backup. Formats before 8 kept none there. */
  void checkCommitsOfBackup(Client restored) throws Exception {}

  @BeforeEach
  void unpack() throws IOException {
    Folders.unzip(getClass().getResourceAsStream("../node/" + fixture.file()), dir);
  }

  @Test
  void aNodeGivesTheSameAlertsAndItsWatcherAndMirrorGoOn() throws Exception {
    Path home = dir.resolve("cluster");
    create(home);
    Path settings = home.resolve("node-0/node.properties");
    Files.writeString(
        settings,
        Files.readString(settings).replaceAll("cluster-id=.*", "cluster-id=" + fixture.clusterId())
            + "data-dir=../../node\n");
    try (LocalCluster cluster = start(home);
        Client client = clientOf(home);
        TestMirror mirror = new TestMirror(dir.resolve("mirror"))) {
      mirror.start(cluster.urls());
      assertThat(stream(client, last)).isEqualTo(fixture.sha256OfAlerts());
      checkRiders(client);
      checkTopics(client);
      assertThat(firstSentByTheWatcher(home)).startsWith("e%s.csv: saved 1".formatted(last + 1));
      checkNextExposure(client);
      JsonNode newest = client.get("/v1/exposures/" + last, "*/*", PATIENCE).json();
      assertThat(newest.path("waitSeconds").asDouble()).isPositive();
      assertThat(newest.path("newObjects").isNull()).isNotEqualTo(fixture.countsNewObjects());
      mirror.awaitReady();
      assertThat(stream(mirror.client(), last + 1)).isEqualTo(stream(client, last + 1));
      assertThat(mirror.client().json("/v1/exposures/" + (last + 1)).path("newObjects").isInt())
          .isTrue();
      assertThat(mirror.log()).doesNotContain("copied");
      checkResumes(client);
      checkResumes(mirror.client());
      checkCommits(client, mirror.client());
    }
    try (Stream<Path> all = Files.walk(dir)) {
      assertThat(all.map(Path::toString)).noneMatch(name -> name.contains("aside"));
    }
  }

  @Test
  void aBackupRestoresTheSameAlerts() throws Exception {
    assertThat(alertsRestoredFrom(dir.resolve("backup"), this::checkCommitsOfBackup))
        .isEqualTo(fixture.sha256OfAlerts());
  }

  /** With an upstream, a mirror would fetch again whatever it could not read. */
  @Test
  void aMirrorAloneHoldsTheSameAlerts() throws Exception {
    Path backup = dir.resolve("from-mirror");
    try (TestMirror mirror = new TestMirror(dir.resolve("mirror"))) {
      mirror.start(List.of());
      mirror.awaitListening(PATIENCE);
      assertThat(mirror.client().get("/healthz", "*/*", PATIENCE).status()).isEqualTo(200);
      assertThat(stream(mirror.client(), last)).isEqualTo(fixture.sha256OfAlerts());
      checkRiders(mirror.client());
      Path token = mirror.dir().resolve("secrets/admin.token");
      succeeds("backup", backup, "--url", mirror.url(), "--token-file", token);
    }
    assertThat(alertsRestoredFrom(backup, _ -> {})).isEqualTo(fixture.sha256OfAlerts());
  }

  @Test
  void aPromotedMirrorGivesTheSameAlerts() throws Exception {
    assertThat(alertsPromotedFrom(dir.resolve("mirror"), last)).isEqualTo(fixture.sha256OfAlerts());
  }

  String alertsPromotedFrom(Path mirror, long through) throws Exception {
    Path home = dir.resolve("promoted");
    assertThat(succeeds(PromotionStepsTest.promote(mirror, home, Ports.freeBase(1))))
        .contains("through exposure " + through);
    try (LocalCluster _ = start(home);
        Client client = clientOf(home)) {
      checkRiders(client);
      checkTopics(client);
      return stream(client, through);
    }
  }

  private static void create(Path home) throws IOException {
    LocalSetup.create(
        home,
        1,
        Ports.freeBase(1),
        Map.of("warm-up", "false", "shards", "2", "marks-dir", "marks"));
  }

  private String alertsRestoredFrom(Path backup, FailableConsumer<Client, Exception> check)
      throws Exception {
    Path home = dir.resolve("restored");
    create(home);
    succeeds("restore", backup, "--dir", home);
    try (LocalCluster _ = start(home);
        Client client = clientOf(home)) {
      checkRiders(client);
      checkTopics(client);
      check.accept(client);
      return stream(client, last);
    }
  }

  /** Before format 7, the folder's last exposure lacks a manifest. */
  private String firstSentByTheWatcher(Path home) throws Exception {
    Path inbox = dir.resolve("inbox");
    succeeds("seal", inbox.resolve("e%s.csv".formatted(last + 1)));
    Process watcher =
        CommandRun.process("ingest", "--watch", inbox.toString(), "--dir", home.toString())
            .redirectErrorStream(true)
            .start();
    try (BufferedReader said = watcher.inputReader()) {
      return said.lines().filter(line -> line.contains(".csv")).findFirst().orElseThrow();
    } finally {
      watcher.destroyForcibly().waitFor();
    }
  }
}
