package skytile.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import skytile.client.Reply;
import skytile.exposure.Ids;
import skytile.node.TestMirror;
import skytile.serve.api.NextPages;
import skytile.world.Folders;

/**
 * A real mirror that was catching up when its cluster died. Its register has one exposure more than
 * its shards can reach, and its list of nodes cannot be read.
 */
class MirrorAloneEndToEndTest {
  private static final Duration PATIENCE = Duration.ofSeconds(90);
  private static final long HELD = 1036;

  @TempDir static Path folder;
  private static TestMirror mirror;
  private static JsonNode alert;

  @BeforeAll
  static void start() throws Exception {
    Folders.unzip(TestMirror.class.getResourceAsStream("format-2.zip"), folder);
    mirror = new TestMirror(folder.resolve("mirror"));
    try (DirectoryStream<Path> files =
        Files.newDirectoryStream(mirror.dir().resolve("exposures"), "*" + (HELD + 1) + "-*")) {
      for (Path file : files) {
        Files.delete(file);
      }
    }
    Path nodes = mirror.dir().resolve("register/nodes");
    Files.delete(nodes);
    Files.createDirectory(nodes);
    mirror.start(List.of(), "--kafka-topics="); // as the systemd unit does without Kafka
    Reply last = served("/v1/alerts?from=%s&until=%s".formatted(HELD, HELD));
    alert = new ObjectMapper().readTree(last.body());
  }

  @AfterAll
  static void stop() {
    mirror.close();
  }

  @Test
  void itsBackupEndsWithWhatAllShardsHold() {
    assertThat(
            CommandRun.of(
                    "backup",
                    folder.resolve("from-mirror").toString(),
                    "--url=" + mirror.url(),
                    "--token-file=" + mirror.dir().resolve("secrets/admin.token"))
                .succeeds())
        .contains("through exposure " + HELD);
  }

  @Test
  void withoutItsRegistersTailItGivesNoBackup(@TempDir Path copy) throws Exception {
    Folders.unzip(TestMirror.class.getResourceAsStream("format-2.zip"), copy);
    try (TestMirror damaged = new TestMirror(copy.resolve("mirror"))) {
      Files.delete(damaged.dir().resolve("register/tail"));
      damaged.start(List.of());
      damaged.client().get("/metrics", "*/*", PATIENCE);
      String token = Files.readString(damaged.dir().resolve("secrets/admin.token")).strip();

      HttpResponse<String> reply =
          send(
              HttpRequest.newBuilder(damaged.url().resolve("/v1/admin/backup/head"))
                  .header("Authorization", "Bearer " + token)
                  .POST(HttpRequest.BodyPublishers.noBody()));
      assertThat(reply.statusCode()).isEqualTo(503);
      assertThat(reply.body()).contains("register/tail");
    }
  }

  @Test
  void itsConesGoOnFromAPageOrFromAnId() throws Exception {
    String cone = "/v1/objects?ra=0&dec=0&radius=648000&limit=";
    JsonNode second = page(cone + 2).requiredAt("/objects/1");
    String next = page(cone + 1).get("next").asText();
    String id = second.get("objectId").asText();
    assertThat(page(cone + "1&next=" + id).at("/objects/0")).isEqualTo(second);
    assertThat(page(cone + "1&next=" + next).at("/objects/0")).isEqualTo(second);

    String ordered = "/v1/objects?ra=0&dec=0&radius=648000&orderBy=dec&limit=";
    assertThat(page(ordered + "1&next=" + page(ordered + 1).get("next").asText()).at("/objects/0"))
        .isEqualTo(page(ordered + 2).requiredAt("/objects/1"));
  }

  @Test
  void aLaterPageOfWhatItLacksIsNoLoss() throws Exception {
    String target = "/v1/exposures?next=" + NextPages.ofExposuresAsOf(1000);
    assertThat(send(HttpRequest.newBuilder(at(target))).statusCode()).isEqualTo(503);
  }

  private static JsonNode page(String target) throws Exception {
    return new ObjectMapper().readTree(served(target).body());
  }

  @Test
  void itAnswersLookUpsAsOfThatExposure() throws Exception {
    String cone =
        "/v1/objects?radius=5&ra=%s&dec=%s"
            .formatted(alert.at("/detection/ra"), alert.at("/detection/dec"));
    String objectId = alert.get("objectId").asText();
    for (String target :
        List.of("/v1/alerts/" + alert.get("alertId").asText(), "/v1/objects/" + objectId, cone)) {
      HttpResponse<String> reply = send(HttpRequest.newBuilder(at(target)));
      assertThat(reply.body()).contains(objectId);
      assertThat(reply.headers().firstValue("Skytile-As-Of")).contains("" + HELD);
      assertThat(reply.headers().firstValue("Skytile-Stale")).contains("true");
    }
    assertThat(lightCurves(objectId).headers().firstValue("Skytile-Stale")).contains("true");
    assertThat(lightCurves(objectId).body()).contains(alert.get("alertId").asText());
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "notices",
        "topics",
        "catalogs",
        "columns",
        "camera",
        "units",
        "withdrawals",
        "exposures",
        "waits"
      })
  void whateverItHasHeardIsMarkedAsStale(String kind) throws Exception {
    assertThat(served("/v1/" + kind).headers().firstValue("Skytile-Stale")).contains("true");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "/readyz",
        "/v1/status",
        "/v1/objects/12345",
        "/v1/objects?where=declaredSince%3E0",
        "/v1/objects?columns=declaredSince",
        "/tap/sync?LANG=ADQL&QUERY=SELECT+declaredSince+FROM+objects",
        "/v1/alerts?from=1&until=1&where=declaredSince%3E0",
        "/v1/exposures/9999",
        "/v1/alerts",
        "/v1/alerts?from=1",
        "/v1/alerts?from=1&until=1037",
        "/v1/alerts?from=1&until=1037&follow=false",
        "/v1/alerts?from=1&follow=false",
        "/v1/alerts?from=1&untilMjd=61002"
      })
  void whatItCannotVouchForIsUnavailable(String target) throws Exception {
    assertThat(send(HttpRequest.newBuilder(at(target))).statusCode()).isEqualTo(503);
  }

  @Test
  void anUnknownIdIsNeverDeniedOrLeftOut() throws Exception {
    for (long exposure : List.of(HELD, HELD + 1, HELD + 2)) {
      long id = Ids.alertId(exposure, 999_999);
      for (String target : List.of("/v1/alerts/" + id, "/v1/alerts?until=1036&after=" + id)) {
        assertThat(send(HttpRequest.newBuilder(at(target))).statusCode()).isEqualTo(503);
      }
    }
    assertThat(lightCurves(alert.get("objectId").asText() + "\n12345").statusCode()).isEqualTo(503);
  }

  @Test
  void itsFolderKeepsItsIdAndIsClosedToTheEarlierRelease() {
    assertThat(mirror.dir().toFile().list((_, name) -> name.startsWith("skytile-mirror-format")))
        .containsExactly("skytile-mirror-format-8-a8c974ab-6b8f-4a2a-9bad-4ef4716f2e3b");
  }

  @Test
  void itNamesTheFileThatItCannotRead() throws IOException {
    assertThat(mirror.log()).contains("file nodes cannot be read");
  }

  private static Reply served(String target) throws InterruptedException {
    return mirror.client().get(target, "application/x-ndjson", PATIENCE).succeeded();
  }

  private static HttpResponse<String> lightCurves(String ids) throws Exception {
    String body =
        String.join(
            "\r\n",
            "--b",
            "Content-Disposition: form-data; name=objects",
            "",
            "objectId",
            ids,
            "--b--",
            "");
    return send(
        HttpRequest.newBuilder(at("/v1/light-curves?format=csv"))
            .header("Content-Type", "multipart/form-data; boundary=b")
            .POST(HttpRequest.BodyPublishers.ofString(body)));
  }

  private static URI at(String target) {
    return mirror.url().resolve(target);
  }

  private static HttpResponse<String> send(HttpRequest.Builder request) throws Exception {
    try (HttpClient http = HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build()) {
      return http.send(request.timeout(PATIENCE).build(), HttpResponse.BodyHandlers.ofString());
    }
  }
}
