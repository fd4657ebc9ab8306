package skytile.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import skytile.client.Client;
import skytile.client.Endpoints;
import skytile.client.Outcome;
import skytile.client.Upload;
import skytile.cluster.security.Authority;
import skytile.cluster.security.NodeIdentity;
import skytile.node.Ports;
import skytile.node.TestCluster;
import skytile.node.TestMirror;
import skytile.world.Await;
import skytile.world.LongRun;

/** Mirrors behind the shipped configuration of a relay, in nginx and Varnish. */
@LongRun
class RelayEndToEndTest {
  private static final Duration PATIENCE = Duration.ofSeconds(60);
  private static final Map<String, String> SETTINGS = Map.of("https", "true", "shards", "4");

  @TempDir Path dir;

  /** Another survey with the same ids takes the first node's place, as a restored one does. */
  @Test
  void mirrorsShareOneFetchAndGetPastAStaleCopy() throws Exception {
    int port = Ports.freeBase(1);
    NodeIdentity tls = Authority.create(dir).issue(0, List.of(), dir);
    List<URI> relay = List.of(URI.create("https://127.0.0.1:" + port));
    try (TestCluster first = TestCluster.start(dir.resolve("first"), 1, SETTINGS);
        TestCluster restored = TestCluster.start(dir.resolve("restored"), 1, SETTINGS);
        Client telescope = first.client();
        Client later = restored.client();
        ServerProgram _ = varnish(port);
        ServerProgram before =
            nginx(port, tls, List.of(address(first, 0)), authorities(first), "");
        TestMirror one = new TestMirror(dir.resolve("one"));
        TestMirror two = new TestMirror(dir.resolve("two"));
        TestMirror late = new TestMirror(dir.resolve("late"))) {
      save(telescope, 1, 100);
      for (TestMirror mirror : List.of(one, two)) {
        mirror.start(relay, "--ca=" + tls.ca());
        mirror.awaitReady();
      }
      save(telescope, 2, 200);
      assertThat(alerts(one.client(), 2)).isEqualTo(alerts(telescope, 2)).hasLineCount(2000);
      assertThat(alerts(two.client(), 2)).isEqualTo(alerts(telescope, 2));
      assertThat(cacheHits()).as("of the 48 requests that each posted").isGreaterThan(24);

      one.kill();
      two.kill();
      first.kill(0);
      before.close();
      save(later, 1, 101);
      try (var _ = nginx(port, tls, List.of(address(restored, 0)), authorities(restored), "")) {
        late.start(relay, "--ca=" + tls.ca());
        late.awaitReady();
        assertThat(alerts(late.client(), 1)).isEqualTo(alerts(later, 1));
        assertThat(late.log()).contains("is pulled again");
      }
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aMirrorSoonGetsPastANodeThatIsFrozenOrKilled(boolean isKilled) throws Exception {
    int port = Ports.freeBase(1);
    NodeIdentity tls = Authority.create(dir).issue(0, List.of(), dir);
    try (TestCluster cluster = TestCluster.start(dir.resolve("cluster"), 3, SETTINGS);
        Client all = cluster.client()) {
      save(all, 1, 100);
      int leader = all.json("/v1/status").get("leader").asInt();
      int lost = (leader + 1) % 3;
      List<String> nodes =
          IntStream.range(0, 3).mapToObj(i -> address(cluster, (lost + i) % 3)).toList();
      try (Client telescope = new Client(cluster.endpoints().only(leader));
          ServerProgram _ = varnish(port);
          ServerProgram _ = nginx(port, tls, nodes, authorities(cluster), "");
          TestMirror mirror = new TestMirror(dir.resolve("mirror"))) {
        mirror.start(List.of(URI.create("https://127.0.0.1:" + port)), "--ca=" + tls.ca());
        mirror.awaitReady();
        for (int id = 2; id <= 3; id++) {
          save(telescope, id, 100 * id);
          assertThat(alerts(mirror.client(), id)).hasLineCount(1000 * id);
        }
        if (isKilled) {
          cluster.kill(lost);
        } else {
          cluster.pause(lost);
        }
        save(telescope, 4, 400);
        String published = alerts(telescope, 4);
        long startNanos = System.nanoTime();
        assertThat(alerts(mirror.client(), 4)).isEqualTo(published);
        assertThat(Duration.ofNanos(System.nanoTime() - startNanos))
            .isLessThan(Duration.ofSeconds(15));
      }
    }
  }

  /**
   * These nodes are stand-ins that answer the feed whatever their state, as a cut-off node does.
   */
  @Test
  void theFirstFitNodeIsUsedAndAnyIfNoneIs() throws Exception {
    int port = Ports.freeBase(1);
    NodeIdentity tls = Authority.create(dir).issue(0, List.of(), dir);
    List<String> nodes = new ArrayList<>();
    StringBuilder sites = new StringBuilder();
    for (int node = 0; node < 3; node++) {
      nodes.add("127.0.0.1:" + (port + 3 + node));
      sites.append(
          """
          server {
            listen %s ssl; ssl_protocols TLSv1.3; ssl_certificate %s; ssl_certificate_key %s;
            location = /readyz/streams { if (-f %s) { return 503; } return 200; }
            location / { add_header Cache-Control no-store; return 200 node%s; }
          }
          """
              .formatted(
                  nodes.getLast(),
                  tls.certificate(),
                  tls.key(),
                  dir.resolve("unfit" + node),
                  node));
    }
    Endpoints relay =
        new Endpoints(
            List.of(URI.create("https://127.0.0.1:" + port)),
            Optional.empty(),
            Optional.of(tls.ca()));
    try (ServerProgram _ = varnish(port);
        ServerProgram _ = nginx(port, tls, nodes, Files.readString(tls.ca()), sites.toString());
        Client mirror = new Client(relay)) {
      for (int node = 0; node < 3; node++) {
        awaitFeedFrom(mirror, node);
        Files.createFile(dir.resolve("unfit" + node));
      }
      awaitFeedFrom(mirror, 1);
      Files.delete(dir.resolve("unfit0"));
      awaitFeedFrom(mirror, 0);
      for (String path : List.of("/node", "/readyz/streams", "/v1/status")) {
        assertThat(mirror.get(path, "*/*", PATIENCE).status()).as(path).isEqualTo(404);
      }
    }
  }

  private static void awaitFeedFrom(Client relay, int node) throws InterruptedException {
    Await.passing(
        PATIENCE,
        () -> {
          for (String path : List.of("/v1/feed/news", "/v1/feed/slices")) {
            assertThat(relay.get(path, "*/*", PATIENCE).body())
                .as(path)
                .asString(UTF_8)
                .isEqualTo("node" + node);
          }
        });
  }

  private ServerProgram varnish(int port) throws IOException, InterruptedException {
    Path file = Files.writeString(dir.resolve("relay.vcl"), shipped("relay.vcl", port));
    return ServerProgram.start(
        port + 2,
        "/usr/sbin/varnishd -F -j none -T none -s malloc,16m -p vsl_space=1m -a 127.0.0.1:%s -n %s -f %s"
            .formatted(port + 2, dir.resolve("varnish"), file)
            .split(" "));
  }

  private static String address(TestCluster cluster, int node) {
    return cluster.endpoints().nodes().get(node).getAuthority();
  }

  private static String authorities(TestCluster cluster) throws IOException {
    return Files.readString(cluster.endpoints().ca().orElseThrow());
  }

  /** With fewer than three nodes, the other places get a port where nothing listens. */
  private ServerProgram nginx(
      int port, NodeIdentity tls, List<String> nodes, String authorities, String otherSites)
      throws IOException, InterruptedException {
    Path trusted = Files.writeString(dir.resolve("nodes.pem"), authorities);
    String site = shipped("relay.conf", port);
    for (int node = 0; node < 3; node++) {
      site =
          site.replace(
              "sky" + node + ".example.org:7400",
              node < nodes.size() ? nodes.get(node) : "127.0.0.1:" + (port + 3));
    }
    return ServerProgram.nginx(
        dir,
        port,
        otherSites
            + site.replace("listen 443", "listen 127.0.0.1:" + port)
                .replace("/etc/skytile/public.pem", tls.certificate().toString())
                .replace("/etc/skytile/public.key", tls.key().toString())
                .replace("/etc/skytile/ca.pem", trusted.toString()));
  }

  private static String shipped(String name, int port) throws IOException {
    return Files.readString(Path.of("deploy", name))
        .replaceAll("\\b6080\\b", Integer.toString(port + 1))
        .replaceAll("\\b6081\\b", Integer.toString(port + 2));
  }

  /** Varnish counts a thread's hits a moment after it falls idle. */
  private long cacheHits() throws IOException, InterruptedException {
    Thread.sleep(1000);
    Process stat =
        new ProcessBuilder("varnishstat", "-1", "-n", dir + "/varnish", "-f", "MAIN.cache_hit")
            .start();
    return Long.parseLong(
        new String(stat.getInputStream().readAllBytes(), UTF_8).split(" +", -1)[1]);
  }

  private static String alerts(Client from, long through) throws InterruptedException {
    return new String(
        from.get("/v1/alerts?from=1&until=" + through, "application/x-ndjson", PATIENCE)
            .succeeded()
            .body(),
        UTF_8);
  }

  private static void save(Client to, long id, int flux) throws InterruptedException {
    String rows =
        IntStream.range(0, 1000)
            .mapToObj(star -> (10 + star * 0.01) + ",0," + (flux + star) + ",10\n")
            .collect(Collectors.joining("", "ra,dec,flux,fluxErr\n", ""));
    assertThat(
            to.save(new Upload(id, 61_000 + id, "r", Upload.CSV, rows.getBytes(UTF_8)), PATIENCE))
        .isInstanceOf(Outcome.Saved.class);
  }
}
