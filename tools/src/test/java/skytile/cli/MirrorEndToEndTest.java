package skytile.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.apache.commons.io.file.PathUtils;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.api.io.TempDir;
import skytile.client.Client;
import skytile.client.Endpoints;
import skytile.client.Outcome;
import skytile.client.Reply;
import skytile.client.Subscription;
import skytile.client.Upload;
import skytile.cluster.security.Authority;
import skytile.cluster.security.NodeIdentity;
import skytile.exposure.Ids;
import skytile.node.TestCluster;
import skytile.node.TestMirror;
import skytile.serve.kafka.TopicReader;
import skytile.world.Await;
import skytile.world.LongRun;

/** Real mirrors through the life of a survey, which loses its cluster and is restored. */
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
@LongRun
class MirrorEndToEndTest {
  private static final Duration PATIENCE = Duration.ofSeconds(60);
  private static final Map<String, String> SETTINGS = Map.of("shards", "4");
  private static final int STARS = 3000;

  @TempDir static Path folder;
  private static TestCluster cluster;
  private static Client client;
  private static TestMirror mirror;
  private static TestMirror second;

  @BeforeAll
  static void start() throws Exception {
    mirror = new TestMirror(folder.resolve("mirror"));
    second = new TestMirror(folder.resolve("second"));
    cluster = TestCluster.start(folder.resolve("cluster"), 3, SETTINGS);
    client = cluster.client();
    save(1, 100);
    mirror.start(List.of(cluster.endpoints().nodes().getFirst()));
    second.start(List.of(mirror.url()), "--connections=3");
  }

  @AfterAll
  static void stop() throws IOException {
    mirror.close();
    second.close();
    client.close();
    cluster.close();
  }

  @Test
  @Order(1)
  void aMirrorAndItsMirrorGiveTheClustersBytes() throws Exception {
    second.awaitReady();
    assertThat(client.post("/v1/pointings?ra=10&dec=0&radiusDeg=2", PATIENCE).status())
        .isEqualTo(202);
    save(2, 200);
    save(3, 300);

    assertSameAlerts(3, mirror, second);
    String alert = "/v1/alerts/" + Ids.alertId(3, 7);
    String object = "/v1/objects/" + client.json(alert).get("objectId").asText();
    for (String target : List.of(alert, object, "/v1/objects?ra=10&dec=0&radius=900")) {
      Reply reply = get(second.client(), target).succeeded();
      assertThat(reply.body()).isEqualTo(get(client, target).body());
      assertThat(reply.headers().firstValue("Skytile-As-Of")).contains("3");
    }
    assertThat(mirror.client().json("/v1/objects?ra=10&dec=0&radius=9").get("asOf").asLong())
        .isEqualTo(3);
    assertThat(mirror.client().json("/v1/status").at("/nodes/0/address").asText())
        .isEqualTo(mirror.url().getAuthority());
    assertThat(CommandRun.of(asOperatorOfMirror("subscribers", "list")).succeeds())
        .containsPattern("127.0.0.1 +feed ");
    assertThat(get(second.client(), "/v1/objects/12345").status()).isEqualTo(404);
    assertThat(mirror.client().save(upload(4, 400), PATIENCE).toString())
        .contains("takes no upload");
  }

  /** A mirror of release 2 asks in this way, and shows the first 300 bytes of a refusal. */
  @Test
  @Order(1)
  void anOlderMirrorIsToldToUpgrade() throws Exception {
    Reply reply = get(client, "/v1/feed?after=1&waitsAfter=1&stripe=0&stripes=8&padding=12582912");

    assertThat(reply.status()).isEqualTo(410);
    assertThat(reply.body())
        .hasSizeLessThan(300)
        .asString(UTF_8)
        .contains("Upgrade it to skytile 4.1");
  }

  /** A replica that was asked would answer that it is catching up, and count itself as behind. */
  @Test
  @Order(1)
  void aPageAsOfAFutureExposureIsRefusedWithoutAskingAReplica() throws Exception {
    mirror.awaitReady();
    for (Client server : List.of(client, mirror.client())) {
      for (String page : List.of("curves", "visits")) {
        Reply reply =
            server.get(
                "/v1/feed/" + page + "/0?asOf=999999&from=0&size=1", "*/*", Duration.ofSeconds(1));
        assertThat(reply.status()).isEqualTo(503);
        assertThat(reply.message()).contains("exposure 999999 is not decided yet");
      }
      assertThat(get(server, "/readyz").status()).isEqualTo(200);
    }
  }

  @Test
  @Order(1)
  void itHasEveryPublicRouteOfANode() throws Exception {
    mirror.awaitReady();

    assertThat(mirror.client().json("/v1"))
        .containsAll(
            client
                .json("/v1")
                .valueStream()
                .filter(route -> route.get("access").asText().equals("PUBLIC"))
                .toList());
  }

  @Test
  @Order(1)
  void itHasTheMetricsOfTheShippedAlarmsAndNoneOfACluster() throws Exception {
    mirror.awaitReady();
    assertThat(new String(get(mirror.client(), "/metrics").body(), UTF_8))
        .contains(
            "\nskytile_mirror_ready 1",
            "\nskytile_streams_open ",
            "\nskytile_streams_late ",
            "\nskytile_streams_refused_total ",
            "\nskytile_disk_free_bytes ",
            "\nskytile_disk_size_bytes ",
            "\nprocess_start_time_seconds ")
        .contains(
            Pattern.compile("skytile_mirror_\\w+")
                .matcher(
                    Files.readString(Path.of("deploy/alarms.yml"))
                        + Files.readString(Path.of("docs/reference/mirrors.md")))
                .results()
                .map(name -> "\n" + name.group())
                .toList())
        .containsPattern("\nskytile_mirror_age_seconds [0-9]")
        .doesNotContain("skytile_is_leader");
    assertThat(mirror.log()).doesNotContain("MeterRegistry");
  }

  @Test
  @Order(1)
  void itRefusesAFolderThatHoldsSomethingElse() throws Exception {
    try (TestMirror misplaced = new TestMirror(cluster.local().dir())) {
      misplaced.start(cluster.endpoints().nodes());

      assertThat(misplaced.awaitExit()).isEqualTo(78);
      assertThat(misplaced.log()).contains("holds something other than a mirror");
    }
  }

  @Test
  @Order(2)
  void itServesHttpsAndKafkaOverTlsWithATopicOfItsOwn() throws Exception {
    Path secrets = Files.createDirectory(folder.resolve("tls"));
    NodeIdentity tls = Authority.create(secrets).issue(0, List.of(), secrets);
    try (TestMirror secure = new TestMirror(folder.resolve("secure"))) {
      URI url = URI.create("https://" + secure.url().getAuthority());
      Map<String, String> kafka =
          Map.of(
              "bootstrap.servers",
              url.getAuthority(),
              "security.protocol",
              "SSL",
              "ssl.truststore.type",
              "PEM",
              "ssl.truststore.location",
              tls.ca().toString());
      secure.start(
          List.of(mirror.url()),
          "--certificate=" + tls.certificate(),
          "--key=" + tls.key(),
          "--kafka-topics=bright: flux >= 3000");
      second.start(List.of(url), "--ca=" + tls.ca());
      second.awaitReady();
      long last = client.status().lastSaved();

      try (Client reader =
          new Client(new Endpoints(List.of(url), Optional.empty(), Optional.of(tls.ca())))) {
        assertThat(Arrays.mismatch(alerts(reader, last), alerts(client, last))).isEqualTo(-1);
      }
      assertThat(TopicReader.read(kafka, "alerts"))
          .hasSize(STARS)
          .isEqualTo(TopicReader.streamed(client, Subscription.range(1, last)));
      assertThat(TopicReader.read(kafka, "bright"))
          .isNotEmpty()
          .isEqualTo(
              TopicReader.streamed(
                  client, Subscription.range(1, last).with("where", "flux >= 3000")));
    } finally {
      second.start(List.of(mirror.url()), "--connections=3");
    }
    second.awaitReady();
  }

  @Test
  @Order(2)
  void whatTheClusterHasJustSavedIsNeverDenied() throws Exception {
    for (int id = 4; id <= 6; id++) {
      save(id, 100 * id);
      assertThat(get(second.client(), "/v1/exposures/" + id).status()).isEqualTo(200);
    }
    Await.passing(
        PATIENCE,
        () ->
            assertThat(second.client().json("/v1/exposures"))
                .isEqualTo(client.json("/v1/exposures")));
  }

  @Test
  @Order(3)
  void itOutlivesAKillAndTheOnlyNodeThatItWasGiven() throws Exception {
    mirror.kill();
    cluster.kill(0);
    save(7, 700);
    mirror.start(List.of(cluster.endpoints().nodes().getFirst()));

    assertSameAlerts(7, mirror, second);
  }

  @Test
  @Order(4)
  void itsBackupRestoresAClusterFromWhichANewMirrorCopiesPages() throws Exception {
    byte[] alerts = alerts(client, 7);
    second.kill();
    CommandRun.of(backupOfMirror("backup")).succeeds();
    save(8, 800);
    assertSameAlerts(8, mirror);
    client.close();
    cluster.close();

    cluster = TestCluster.create(folder.resolve("restored"), 1, SETTINGS);
    CommandRun.of("restore --reopen " + folder.resolve("backup"), folder.resolve("restored"))
        .succeeds();
    cluster.local().start();
    client = cluster.client();
    assertThat(alerts(client, 7)).isEqualTo(alerts);

    mirror.start(cluster.endpoints().nodes(), "--rewind");
    assertThat(CommandRun.of(backupOfMirror("ahead")).succeeds()).contains("through exposure 8");
    assertThat(mirror.log()).contains("nothing is rewound");
    mirror.kill();

    PathUtils.deleteDirectory(second.dir());
    second.start(cluster.endpoints().nodes());
    save(8, 801);
    assertSameAlerts(8, second);
    assertThat(second.log()).contains("is copied");
  }

  @Test
  @Order(5)
  void anotherHistoryStopsItWithAllThatItHasUntilItIsRewound() throws Exception {
    mirror.start(cluster.endpoints().nodes());
    assertThat(mirror.awaitExit()).isEqualTo(78);
    assertThat(mirror.log()).contains("history differs from this mirror's by exposure 8");

    mirror.start(List.of());
    assertThat(CommandRun.of(backupOfMirror("given-up")).succeeds()).contains("through exposure 8");
    assertThat(mirror.client().get("/readyz", "*/*", Duration.ofSeconds(1)).message())
        .contains("lost touch");

    mirror.start(cluster.endpoints().nodes(), "--rewind");
    assertSameAlerts(8, mirror);
    assertThat(mirror.log()).contains("rewound to exposure 7");
  }

  private static String[] backupOfMirror(String name) {
    return asOperatorOfMirror("backup", folder.resolve(name).toString());
  }

  private static String[] asOperatorOfMirror(String command, String argument) {
    return new String[] {
      command,
      argument,
      "--url=" + mirror.url(),
      "--token-file=" + mirror.dir().resolve("secrets/admin.token")
    };
  }

  private static void assertSameAlerts(long through, TestMirror... mirrors) throws Exception {
    byte[] expected = alerts(client, through);
    assertThat(new String(expected, UTF_8).lines()).hasSize((int) through * STARS);
    for (TestMirror each : mirrors) {
      each.awaitReady();
      assertThat(Arrays.mismatch(alerts(each.client(), through), expected))
          .as(each.log())
          .isEqualTo(-1);
    }
  }

  private static byte[] alerts(Client from, long through) throws InterruptedException {
    return from.get("/v1/alerts?from=1&until=" + through, "application/x-ndjson", PATIENCE)
        .succeeded()
        .body();
  }

  private static Reply get(Client from, String target) throws InterruptedException {
    return from.get(target, "application/json", PATIENCE);
  }

  private static void save(long id, int flux) throws InterruptedException {
    assertThat(client.save(upload(id, flux), PATIENCE)).isInstanceOf(Outcome.Saved.class);
  }

  private static Upload upload(long id, int flux) {
    String rows =
        IntStream.range(0, STARS)
            .mapToObj(star -> (10 + star * 0.01) + ",0," + (flux + star) + ",10\n")
            .collect(Collectors.joining());
    return new Upload(
        id, 61_000 + id, "r", Upload.CSV, ("ra,dec,flux,fluxErr\n" + rows).getBytes(UTF_8));
  }
}
