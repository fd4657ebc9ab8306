package skytile.publish.stream;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.net.HttpURLConnection;
import java.net.URI;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.zip.CRC32C;
import java.util.zip.CheckedInputStream;
import javax.net.ssl.HttpsURLConnection;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.AfterParameterizedClassInvocation;
import org.junit.jupiter.params.BeforeParameterizedClassInvocation;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.ValueSource;
import skytile.client.Client;
import skytile.client.Outcome;
import skytile.client.Upload;
import skytile.node.TestCluster;
import skytile.world.LongRun;

/** A node with little memory, and pile-ups whose alerts are several times its caches. */
@Timeout(180)
@ParameterizedClass(name = "https={0}")
@ValueSource(booleans = {false, true})
@LongRun
class SlowReadersTest {
  private static final int TWINS = 2000;
  private static final long[] EXPOSURES = {1, 2, 1000, 1001};

  private record Sum(long bytes, long checksum) {}

  private static TestCluster cluster;
  private final List<HttpURLConnection> open = new ArrayList<>();

  SlowReadersTest(boolean https) {
    assertThat(cluster.endpoints().nodes().getFirst()).hasScheme(https ? "https" : "http");
  }

  @BeforeParameterizedClassInvocation
  static void pileUp(boolean https, @TempDir Path dir) throws Exception {
    cluster = TestCluster.start(dir, 1, Map.of("memory-mib", "1024", "https", "" + https));
    byte[] csv = ("ra,dec,flux,fluxErr\n" + "10,20,300,40\n".repeat(TWINS)).getBytes(US_ASCII);
    try (Client client = cluster.client()) {
      long previous = 0;
      for (long id : EXPOSURES) {
        Upload upload = new Upload(id, 61_000, "g", Upload.CSV, csv).with("previous", previous);
        assertThat(client.save(upload, Duration.ofSeconds(60))).isInstanceOf(Outcome.Saved.class);
        previous = id;
      }
    }
    drain(connect("from=1001&until=1001&history=false"));
  }

  @AfterEach
  void hangUp() {
    open.forEach(HttpURLConnection::disconnect);
  }

  @AfterParameterizedClassInvocation(injectArguments = false)
  static void stop() throws IOException {
    cluster.close();
  }

  @Test
  void readersThatStallAllOverAnExposureHoldNobodyUpAndLoseNothing() throws IOException {
    String query = "from=1001&until=1001";
    for (int i = 0; i < 100; i++) {
      open.add(connect(query + (i % 4 == 3 ? "&progress=true" : "")));
    }
    for (int source = 0; source < TWINS; source += 10) {
      open.add(connect("until=1001&after=" + ((1001L << 28) + source)));
    }
    Sum prompt = drain(connect(query));
    assertThat(prompt.bytes()).isGreaterThan(3L * TWINS * TWINS * 38);
    assertThat(drain(connect("from=1000&until=1000")).bytes()).isGreaterThan(prompt.bytes() / 2);
    assertThat(drain(open.get(0))).isEqualTo(prompt);
    assertThat(drain(open.get(98))).isEqualTo(prompt);
  }

  /** They share their chunks, but encryption gives each a copy of its own. */
  @Test
  void readersThatStallAtOnePlaceHoldNobodyUpAndLoseNothing() throws IOException {
    String query = "from=1001&until=1001";
    for (int i = 0; i < 400; i++) {
      open.add(connect(query));
    }
    Sum prompt = drain(connect(query));
    assertThat(prompt.bytes()).isGreaterThan(3L * TWINS * TWINS * 38);
    assertThat(drain(open.getFirst())).isEqualTo(prompt);
    assertThat(drain(open.getLast())).isEqualTo(prompt);
  }

  @Test
  void filteredReadersThatStallLoseNothingThoughTheirChunksLeaveTheCache() throws IOException {
    String query = "from=1001&until=1001&where=alertId%2520%3D";
    for (int rest = 0; rest < 20; rest++) {
      open.add(connect(query + rest));
    }
    Sum whole = drain(connect("from=1001&until=1001"));
    long bytes = 0;
    for (int rest = 0; rest < 20; rest++) {
      Sum stalled = drain(open.get(rest));
      assertThat(stalled).isEqualTo(drain(connect(query + rest)));
      bytes += stalled.bytes();
    }
    assertThat(bytes).isBetween(whole.bytes(), whole.bytes() + 20 * 8192);
  }

  /** Returns once the head of the answer has come. */
  private static HttpURLConnection connect(String query) throws IOException {
    URI target = cluster.endpoints().nodes().getFirst().resolve("/v1/alerts?" + query);
    HttpURLConnection connection = (HttpURLConnection) target.toURL().openConnection();
    if (connection instanceof HttpsURLConnection secured) {
      secured.setSSLSocketFactory(cluster.endpoints().tls().getSocketFactory());
    }
    assertThat(connection.getResponseCode()).isEqualTo(200);
    return connection;
  }

  private static Sum drain(HttpURLConnection connection) throws IOException {
    CRC32C checksum = new CRC32C();
    try (InputStream body = new CheckedInputStream(connection.getInputStream(), checksum)) {
      return new Sum(body.transferTo(OutputStream.nullOutputStream()), checksum.getValue());
    }
  }
}
