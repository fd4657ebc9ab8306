package skytile.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import skytile.client.Client;
import skytile.client.Outcome;
import skytile.client.Upload;
import skytile.deployment.LocalMirror;
import skytile.exposure.Ids;
import skytile.node.TestCluster;
import skytile.node.TestMirror;
import skytile.world.Await;
import skytile.world.LongRun;

/** A real mirror that holds the first exposure, and has too little memory for the second. */
@Timeout(240)
@LongRun
class MirrorBehindEndToEndTest {
  private static final Duration PATIENCE = Duration.ofSeconds(90);

  @TempDir static Path folder;
  private static TestCluster cluster;
  private static Client client;
  private static LocalMirror mirror;

  @BeforeAll
  static void start() throws Exception {
    mirror = new LocalMirror(folder.resolve("mirror"));
    cluster =
        TestCluster.start(
            folder.resolve("cluster"), 1, Map.of("shards", "4", "memory-mib", "2048"));
    client = cluster.client();
    save(1, "10,20,900,10\n");
    mirror.start(cluster.endpoints().nodes(), "--no-warm-up", "--memory-mib=512");
    mirror.awaitReady(PATIENCE);
    StringBuilder rows = new StringBuilder("30,40,900,10\n");
    new Random(1).doubles(460_000, 0, 360).forEach(ra -> rows.append(ra).append(",0,1,1\n"));
    save(2, rows.toString());
  }

  @AfterAll
  static void stop() throws IOException {
    mirror.close();
    client.close();
    cluster.close();
  }

  @Test
  void itWaitsForMoreMemoryAndSaysSo() throws Exception {
    Await.until(
        "the mirror to name the cause",
        () -> get("/readyz").body().contains("exposure 2 has 460001 detections"));
    assertThat(get("/v1/objects/" + objectOf(1)).statusCode()).isEqualTo(200);
  }

  @Test
  void lightCurvesDenyNoObjectThatTheClusterHas() throws Exception {
    assertThat(lightCurves("", "objects", "objectId\n" + objectOf(2)).statusCode()).isEqualTo(503);
    assertThat(lightCurves("", "objects", "objectId\n" + objectOf(1)).statusCode()).isEqualTo(200);
  }

  @Test
  void aWatchlistsEmptyConesAreVouchedFor() throws Exception {
    String both = "ra,dec\n10,20\n30,40";
    assertThat(lightCurves("&radius=2", "watchlist", "ra,dec\n30,40").statusCode()).isEqualTo(503);
    assertThat(lightCurves("&radius=2&unmatched=true", "watchlist", both).statusCode())
        .isEqualTo(503);
    assertThat(lightCurves("&radius=2", "watchlist", both).body()).contains(objectOf(1));
  }

  @Test
  void aListOfExposuresThatATimeEndsIsNotShort() throws Exception {
    assertThat(get("/v1/exposures?untilMjd=61005").statusCode()).isEqualTo(503);
  }

  /** A long light curve is written as it is made, like this range. */
  @Test
  void anAnswerThatIsWrittenAsItIsMadeNamesItsExposure() throws Exception {
    assertThat(get("/v1/alerts?from=1&until=1").headers().firstValue("Skytile-As-Of"))
        .contains("1");
  }

  @ParameterizedTest
  @ValueSource(strings = {"open", "damaged"})
  void noTokenIsReplacedAndABadAdminTokenIsNamed(String fault) throws Exception {
    try (TestMirror other = new TestMirror(folder.resolve(fault))) {
      other.start(List.of());
      other.awaitListening(PATIENCE);
      Path admin = other.dir().resolve("secrets/admin.token");
      String token = Files.readString(admin);
      spoil(admin.resolveSibling("ingest.token"), fault);
      other.start(List.of());
      other.awaitListening(PATIENCE);
      assertThat(admin).hasContent(token);

      spoil(admin, fault);
      other.start(List.of());
      assertThat(other.awaitExit()).isEqualTo(78);
      assertThat(other.log()).contains(admin.toString());
    }
  }

  private static void spoil(Path token, String fault) throws IOException {
    if (fault.equals("open")) {
      Files.setPosixFilePermissions(token, PosixFilePermissions.fromString("rw-r-----"));
    } else {
      byte[] bytes = Files.readAllBytes(token);
      bytes[0] ^= Byte.MIN_VALUE;
      Files.write(token, bytes);
    }
  }

  private static String objectOf(long exposureId) throws InterruptedException {
    return client
        .get("/v1/alerts/" + Ids.alertId(exposureId, 0), "application/json", PATIENCE)
        .succeeded()
        .json()
        .get("objectId")
        .asText();
  }

  private static void save(long id, String rows) throws InterruptedException {
    byte[] body = ("ra,dec,flux,fluxErr\n" + rows).getBytes(UTF_8);
    assertThat(client.save(new Upload(id, 61_000 + id, "r", Upload.CSV, body), PATIENCE))
        .isInstanceOf(Outcome.Saved.class);
    Await.until("the publication", () -> client.status().lastPublished() >= id);
  }

  private static HttpResponse<String> get(String target) throws Exception {
    return send(HttpRequest.newBuilder(mirror.url().resolve(target)));
  }

  private static HttpResponse<String> lightCurves(String query, String part, String table)
      throws Exception {
    URI url = mirror.url().resolve("/v1/light-curves?format=csv" + query);
    String body =
        String.join(
            "\r\n", "--b", "Content-Disposition: form-data; name=" + part, "", table, "--b--", "");
    return send(
        HttpRequest.newBuilder(url)
            .header("Content-Type", "multipart/form-data; boundary=b")
            .POST(HttpRequest.BodyPublishers.ofString(body)));
  }

  private static HttpResponse<String> send(HttpRequest.Builder request) throws Exception {
    try (HttpClient http = HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build()) {
      return http.send(request.timeout(PATIENCE).build(), HttpResponse.BodyHandlers.ofString());
    }
  }
}
