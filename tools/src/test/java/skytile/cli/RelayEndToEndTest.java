package skytile.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import skytile.client.Client;
import skytile.client.Outcome;
import skytile.client.Upload;
import skytile.cluster.security.Authority;
import skytile.cluster.security.NodeIdentity;
import skytile.node.Ports;
import skytile.node.TestCluster;
import skytile.node.TestMirror;

/** Mirrors behind the shipped configuration of a relay, in nginx and Varnish. */
class RelayEndToEndTest {
  private static final Duration PATIENCE = Duration.ofSeconds(60);
  private static final Map<String, String> SETTINGS = Map.of("https", "true", "shards", "4");

  @TempDir Path dir;

  /** The relay's second node is another survey, which uses the same ids, as a restored one does. */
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
        ServerProgram _ = nginx(port, tls, first, restored);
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
      save(later, 1, 101);
      late.start(relay, "--ca=" + tls.ca());
      late.awaitReady();
      assertThat(alerts(late.client(), 1)).isEqualTo(alerts(later, 1));
      assertThat(late.log()).contains("is pulled again");
    }
  }

  private ServerProgram varnish(int port) throws IOException, InterruptedException {
    Path file = Files.writeString(dir.resolve("relay.vcl"), shipped("relay.vcl", port));
    return ServerProgram.start(
        port + 2,
        "/usr/sbin/varnishd -F -j none -T none -s malloc,16m -p vsl_space=1m -a 127.0.0.1:%s -n %s -f %s"
            .formatted(port + 2, dir.resolve("varnish"), file)
            .split(" "));
  }

  private ServerProgram nginx(int port, NodeIdentity tls, TestCluster first, TestCluster second)
      throws IOException, InterruptedException {
    Path both =
        Files.writeString(
            dir.resolve("nodes.pem"),
            Files.readString(first.endpoints().ca().orElseThrow())
                + Files.readString(second.endpoints().ca().orElseThrow()));
    return ServerProgram.nginx(
        dir,
        port,
        shipped("relay.conf", port)
            .replace("sky0.example.org:7400", first.endpoints().nodes().getFirst().getAuthority())
            .replaceAll(
                "sky\\d.example.org:7400", second.endpoints().nodes().getFirst().getAuthority())
            .replace("listen 443", "listen 127.0.0.1:" + port)
            .replace("/etc/skytile/public.pem", tls.certificate().toString())
            .replace("/etc/skytile/public.key", tls.key().toString())
            .replace("/etc/skytile/ca.pem", both.toString()));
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
