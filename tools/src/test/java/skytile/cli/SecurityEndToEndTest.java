package skytile.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.UUID;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import skytile.client.AlertStream;
import skytile.client.Client;
import skytile.client.Endpoints;
import skytile.client.Outcome;
import skytile.client.Subscription;
import skytile.cluster.security.Authority;
import skytile.cluster.security.NodeIdentity;
import skytile.cluster.transport.Addressee;
import skytile.cluster.transport.TlsNetwork;
import skytile.node.SteadyLoad;
import skytile.node.TestCluster;
import skytile.node.settings.Settings;
import skytile.world.BadInput;
import skytile.world.Folders;
import skytile.world.Network.Lane;
import skytile.world.Unavailable;

/** Who is let in, tried on a real node that serves HTTPS. */
class SecurityEndToEndTest {
  private static final Duration PATIENCE = Duration.ofMinutes(1);

  /** A whole frame that holds a request of one byte. A node replies to it, if only to refuse. */
  private static final byte[] FRAME =
      ByteBuffer.allocate(19).put((byte) 1).put((byte) 1).putLong(1).putInt(1).putInt(1).array();

  @TempDir static Path dir;
  private static TestCluster cluster;
  private static Settings node;

  @BeforeAll
  static void start() throws Exception {
    cluster = TestCluster.start(dir, 1, Map.of("https", "true"));
    node = cluster.local().node(0).settings();
  }

  @AfterAll
  static void stop() throws IOException {
    cluster.close();
  }

  @Test
  void onlyACurrentTokenOfTheRightRoleChangesAnything() throws Exception {
    Endpoints old = cluster.endpoints();
    Endpoints admin = old.withToken(cluster.local().adminToken());
    assertThat(old.nodes().getFirst()).hasScheme("https");
    assertThat(save(new Endpoints(old.nodes(), Optional.empty(), old.ca()), 1)).isEqualTo(401);
    assertThat(save(admin, 1)).isEqualTo(401);
    assertThat(dropUnknownNode(old)).isEqualTo(401);
    assertThat(dropUnknownNode(admin)).isEqualTo(200);
    assertThat(save(old, 1)).isEqualTo(201);

    String said = CommandRun.of("token rotate ingest", dir).succeeds();
    Endpoints fresh = cluster.endpoints();
    assertThat(save(old, 2)).isEqualTo(201);
    assertThat(save(fresh, 3)).isEqualTo(201);
    said += CommandRun.of("token retire ingest", dir).succeeds();
    assertThat(save(old, 4)).isEqualTo(401);
    assertThat(save(fresh, 4)).isEqualTo(201);

    assertThat(said + Files.readString(cluster.local().node(0).logFile()))
        .doesNotContain(
            Stream.of(old, fresh, admin).map(each -> each.token().orElseThrow()).toList());
  }

  @Test
  void aClientThatDoesNotTrustTheCertificateIsToldWhatToGive() {
    Endpoints all = cluster.endpoints();
    try (Client client = new Client(new Endpoints(all.nodes(), all.token(), Optional.empty()));
        AlertStream stream = client.alerts(Subscription.live())) {
      for (ThrowingCallable request : List.<ThrowingCallable>of(client::status, stream::next)) {
        assertThatThrownBy(request)
            .isInstanceOf(BadInput.class)
            .hasMessageContainingAll("is not trusted", "--ca");
      }
    }
  }

  @Test
  void everySecretIsItsOwnersAlone() throws IOException {
    assertThat(Folders.liveFilesUnder(dir))
        .filteredOn(file -> file.toString().matches(".*\\.(key|token|json)"))
        .hasSize(7)
        .allSatisfy(
            file ->
                assertThat(
                        PosixFilePermissions.toString(
                            Files.getPosixFilePermissions(dir.resolve(file))))
                    .isEqualTo("rw-------"));
  }

  @ParameterizedTest(name = "port + {0}")
  @ValueSource(ints = {1, 2})
  void onlyTheClustersOwnNodesAreAnsweredOnThePeerAndLogPorts(int offset, @TempDir Path other)
      throws Exception {
    int port = node.self().port() + offset;
    assertThat(call(node.identity(), port)).isNotEmpty();

    NodeIdentity foreign = Authority.create(other).issue(0, List.of(), other);
    NodeIdentity trusting =
        new NodeIdentity(node.identity().ca(), foreign.certificate(), foreign.key());
    assertThatThrownBy(() -> call(trusting, port)).hasCauseInstanceOf(Unavailable.class);

    InetAddress host = InetAddress.ofLiteral(node.self().host());
    try (Socket anonymous = cluster.endpoints().tls().getSocketFactory().createSocket(host, port)) {
      assertThatThrownBy(() -> exchange(anonymous)).isInstanceOf(IOException.class);
    }
    try (Socket plain = new Socket(host, port)) {
      assertThat(exchange(plain)).as("the end, or a TLS alert").isIn(-1, 21);
    }
  }

  @Test
  void everyMetricThatAnAlarmOrTheManualNamesIsServed() throws Exception {
    String named =
        Files.readString(Path.of("deploy/alarms.yml"))
            + Files.readString(Path.of("docs/reference/monitoring.md"));
    List<String> names =
        // The tests of the watcher, the mirror and lagging subscribers have the others.
        Pattern.compile("skytile_(?!watcher_|mirror_|stream_reader_lag)\\w+")
            .matcher(named)
            .results()
            .map(match -> match.group())
            .toList();
    try (Client client = cluster.client()) {
      assertThat(new String(client.get("/metrics", "text/plain", PATIENCE).body(), UTF_8))
          .contains(names.stream().map(name -> "\n" + name).toList());
    }
  }

  private static int exchange(Socket socket) throws IOException {
    socket.getOutputStream().write(FRAME);
    return socket.getInputStream().read();
  }

  private static byte[] call(NodeIdentity identity, int port) throws Exception {
    try (TlsNetwork network =
        new TlsNetwork(node.listenAt(0), identity, new Addressee(UUID.randomUUID(), 0))) {
      return network
          .call(node.self().host(), port, Lane.CONTROL, new byte[1])
          .get(60, SECONDS)
          .bytes();
    }
  }

  private static int save(Endpoints endpoints, long id) throws InterruptedException {
    try (Client client = new Client(endpoints)) {
      return switch (client.save(SteadyLoad.exposure(id), PATIENCE)) {
        case Outcome.Saved saved -> saved.repeat() ? 200 : 201;
        case Outcome.Refused refused -> refused.status();
        case Outcome other -> throw new AssertionError(other);
      };
    }
  }

  private static int dropUnknownNode(Endpoints endpoints) throws InterruptedException {
    try (Client client = new Client(endpoints)) {
      return client.post("/v1/admin/nodes/9/leave", PATIENCE).status();
    }
  }
}
