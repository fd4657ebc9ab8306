package skytile.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import skytile.client.Client;
import skytile.client.Endpoints;
import skytile.client.Reply;
import skytile.node.Ports;
import skytile.node.TestCluster;
import skytile.node.settings.Settings;

/** A node that was given a public certificate late, behind the shipped configuration of nginx. */
class ProxyEndToEndTest {
  private static final int ROWS = 60_000;

  @TempDir static Path dir;
  private static TestCluster cluster;
  private static ServerProgram nginx;
  private static String proxy;
  private static Path table;

  @BeforeAll
  static void start() throws Exception {
    Process openssl =
        new ProcessBuilder(
                ("openssl req -x509 -newkey rsa:2048 -nodes -subj /CN=localhost -addext"
                        + " subjectAltName=DNS:localhost -out public.pem -keyout public.key")
                    .split(" "))
            .directory(dir.toFile())
            .start();
    assertThat(openssl.waitFor()).isZero();
    cluster = TestCluster.create(dir.resolve("sky"), 1, Map.of("https", "true"));
    Settings node = cluster.local().node(0).settings();
    node.with(Map.of("https-certificate", dir + "/public.pem", "https-key", dir + "/public.key"))
        .write();
    cluster.local().start();
    Files.copy(cluster.endpoints().ca().orElseThrow(), dir.resolve("ca.pem"));
    startNginx(node.self().port(), Ports.freeBase(1));
    table =
        Files.writeString(
            dir.resolve("stars.csv"),
            IntStream.range(0, ROWS)
                .mapToObj(
                    row ->
                        (10 + row % 300 / 100.0) + "," + (row / 30_000.0) + ",100,10,2,61409,r\n")
                .collect(Collectors.joining("", "ra,dec,flux,fluxErr,radius,mjd,band\n", "")));
    assertThat(Files.size(table)).as("over nginx's own limit").isGreaterThan(1 << 20);
  }

  /** Beside the shipped location, /stock/ has nginx's own limits and /away/ has no node. */
  private static void startNginx(int nodePort, int port) throws Exception {
    String site =
        Files.readString(Path.of("deploy/nginx.conf"))
            .replaceAll("sky\\d.example.org:7400", "127.0.0.1:" + nodePort)
            .replace("listen 443", "listen 127.0.0.1:" + port)
            .replace("/etc/skytile", dir.toString())
            .replace(
                "location /sky/",
                """
                location /stock/ { proxy_pass https://skytile/; proxy_http_version 1.1; }
                location /away/ { return 502; }
                location /sky/\
                """);
    nginx = ServerProgram.nginx(dir, port, site);
    proxy = "https://localhost:" + port;
  }

  @AfterAll
  static void stop() throws IOException {
    cluster.close();
    nginx.close();
  }

  @Test
  void largeUploadsAndStripedStreamsPassUnderAPrefix() {
    through("/sky", "ingest " + table + " --token " + cluster.local().ingestToken()).succeeds();
    String listen = "listen --from 1 --until 1";
    String direct = CommandRun.of(listen, cluster.local().dir()).succeeds();
    assertThat(direct).hasLineCount(1 + ROWS);
    for (String how : List.of(" --connections 4", " --watchlist " + table)) {
      assertThat(through("/sky/", listen + how).succeeds().equals(direct)).as(how).isTrue();
    }
    assertThat(through("/sky", "status").succeeds()).contains("saved through 1");
  }

  @Test
  void tapNamesItselfByThePublicUrl() throws InterruptedException {
    String direct = "https://localhost:" + cluster.local().node(0).settings().self().port();
    for (String base : List.of(proxy + "/sky", direct)) {
      assertThat(get(base, "/tap/capabilities").body())
          .asString()
          .contains(">" + base + "/tap<", ">" + base + "/tap/tables<");
    }
  }

  @Test
  void aTapJobIsFollowedThroughTheProxy() throws Exception {
    String form = "PHASE=RUN&QUERY=SELECT+ra+FROM+objects";
    String command =
        "curl -sSL --cacert %s/public.pem -d %s %s/sky/tap/async".formatted(dir, form, proxy);
    Process curl = new ProcessBuilder(command.split(" ")).start();
    assertThat(curl.inputReader().readAllAsString())
        .contains("COMPLETED", "href=\"" + proxy + "/sky/tap/async/");
  }

  @Test
  void aProxysRefusalIsNamedAsSuch() throws InterruptedException {
    through("/stock", "listen --no-follow --watchlist " + table)
        .failsSaying("answered 413, not skytile: raise its limit");
    through("/elsewhere", "status").failsSaying("answered 404, not skytile: check the URL's path");
    assertThat(get(proxy + "/away", "/v1/status").message()).contains("cannot reach a node");
    assertThat(get(proxy + "/sky", "/v1/exposures/9").message())
        .isEqualTo("no exposure 9 has been saved");
  }

  @Test
  void thePublicAndThoseWhoTrustTheClusterEachSeeTheirCertificate() throws InterruptedException {
    String byName = "https://localhost:" + cluster.local().node(0).settings().self().port();
    assertThat(get(byName, "/healthz").status()).isEqualTo(200);
    CommandRun.of("status --url " + byName, cluster.local().dir()).succeeds();
    CommandRun.of("cluster remove-node 0", cluster.local().dir()).failsSaying("add a node first");
  }

  private static CommandRun through(String path, String words) {
    return CommandRun.of(
        "%s --url %s%s --ca %s/public.pem".formatted(words, proxy, path, dir).split(" "));
  }

  private static Reply get(String url, String target) throws InterruptedException {
    Optional<Path> ca = Optional.of(dir.resolve("public.pem"));
    try (Client client =
        new Client(new Endpoints(List.of(URI.create(url)), Optional.empty(), ca))) {
      return client.get(target, "*/*", Duration.ofSeconds(2));
    }
  }
}
