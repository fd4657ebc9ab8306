package skytile.serve.kafka;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static skytile.serve.http.RawClient.assertRefused;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.FutureTask;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.common.errors.SaslAuthenticationException;
import org.apache.kafka.common.security.scram.ScramLoginModule;
import org.apache.kafka.common.serialization.ByteBufferDeserializer;
import org.apache.kafka.common.serialization.LongDeserializer;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import skytile.cli.CommandRun;
import skytile.client.AlertStream;
import skytile.client.Client;
import skytile.client.Subscription;
import skytile.node.TestCluster;
import skytile.node.TestMirror;
import skytile.serve.http.RawClient;
import skytile.serve.http.RawClient.Answer;
import skytile.world.Await;

/** Groups, topics and notices on three real nodes and a mirror, held against the HTTP stream. */
class TopicsEndToEndTest {
  private static final String BRIGHT = "snr > 15";
  private static final ObjectMapper JSON = new ObjectMapper();

  @TempDir private static Path dir;
  private static TestCluster cluster;
  private static Client client;
  private static StarField field;
  private static String brokers;

  @BeforeAll
  static void start() throws Exception {
    cluster = TestCluster.start(dir.resolve("cluster"), 3);
    client = cluster.client();
    field = new StarField(client, 700);
    brokers = StarField.addressesOf(cluster.local().urls());
    field.expose(6, 30);
  }

  @AfterAll
  static void stop() throws IOException {
    client.close();
    cluster.close();
  }

  @Test
  void theNodesAndAMirrorGiveEveryAlertAtTheSameOffsetAndAMirrorKeepsCommits() throws Exception {
    List<List<StarField.Keyed>> due = field.streamed(field.from(1), 8);
    List<Kcat.Read> ofNodes = Kcat.toEnd(brokers, "-C", "-t", "alerts");
    assertThat(StarField.byPart(ofNodes, 8)).isEqualTo(due);

    try (TestMirror mirror = new TestMirror(dir.resolve("mirror"))) {
      String[] inGroup = {"-X", "auto.offset.reset=earliest", "-G", "g", "alerts"};
      mirror.start(cluster.local().urls());
      mirror.awaitReady();
      assertThat(Set.copyOf(Kcat.toEnd(mirror.url().getAuthority(), inGroup)))
          .isEqualTo(Set.copyOf(ofNodes));

      field.expose(1, 30);
      mirror.start(cluster.local().urls());
      mirror.awaitReady();
      assertThat(StarField.byPart(Kcat.toEnd(mirror.url().getAuthority(), inGroup), 8))
          .isEqualTo(field.streamed(field.from(field.last()), 8));
    }
  }

  @Test
  void aTopicHasJustWhatTheStreamOfItsFilterAndWatchlistHas() throws Exception {
    String token = "--token=" + run("group", "add", "fink").strip();
    String cones =
        IntStream.range(0, 200)
            .mapToObj(it -> it + ",10\n")
            .collect(Collectors.joining("", "ra,dec\n", ""));
    Path watchlist = Files.writeString(dir.resolve("cones.csv"), cones);
    Object[] add = {
      "topic",
      "add",
      "near",
      token,
      "--from=4",
      "--partitions=3",
      "--where",
      BRIGHT,
      "--watchlist",
      watchlist,
      "--radius=2"
    };
    assertThat(run(add))
        .isEqualTo(run(add))
        .startsWith("near: 3 partitions of avro, from exposure 4");
    field.expose(1, 30);

    var body = Subscription.Body.multipart(Map.of("watchlist", cones.getBytes(UTF_8)));
    var due =
        field.streamed(field.from(4).with("where", BRIGHT).with("radius", 2).narrowedBy(body), 3);
    assertThat(StarField.byPart(Kcat.toEnd(brokers, "-C", "-t", "near"), 3)).isEqualTo(due);
    // It starts within an exposure, so the stream has to skip.
    List<StarField.Keyed> second = due.get(1);
    assertThat(
            StarField.byPart(
                    Kcat.toEnd(
                        brokers, "-C", "-t", "near", "-p", "1", "-o", "" + (7 - second.size())),
                    3)
                .get(1))
        .isNotEmpty()
        .isEqualTo(second.subList(7, second.size()));
    assertThat(client.json("/subjects").toString()).contains("near-value");
    assertThat(client.json("/subjects/near-value/versions").toString()).startsWith("[1,2,3");
  }

  @Test
  void aTopicInJsonHasTheStreamsLines() throws Exception {
    run("topic", "add", "lines", "--from=6", "--partitions=1", "--format=json", "--where", BRIGHT);
    String target = "/v1/alerts?from=6&until=%s&where=snr%%3E15".formatted(field.last());
    String lines =
        new String(
            client.get(target, "application/x-ndjson", StarField.PATIENCE).succeeded().body(),
            UTF_8);

    assertThat(Kcat.toEnd(brokers, "-C", "-t", "lines"))
        .map(it -> UTF_8.decode(it.value()).toString())
        .isNotEmpty()
        .isEqualTo(lines.lines().toList());
    assertThat(client.json("/subjects").toString()).doesNotContain("lines");
  }

  @Test
  void aGroupsLagIsTrueAndIsZeroAfterExposuresThatPassNothing() throws Exception {
    String token = run("group", "add", "lasair").strip();
    assertThat(order("PUT /v1/topics/rare?where=flux%3E9000", token).status()).isEqualTo(201);
    Map<String, Object> settings = login("lasair", token);
    try (Admin admin = Admin.create(settings);
        var consumer = consumer(settings)) {
      consumer.subscribe(List.of("rare"));
      field.expose(1, 10_000);
      new ConsumedRecords().readAtLeast(700, consumer).readToEnd(consumer);
      consumer.commitSync();

      field.expose(5, 30);
      assertThat(GroupLag.of(admin, "g")).hasSize(8).containsOnly(0L);
      field.expose(1, 10_000);
      Await.passing(
          StarField.PATIENCE,
          () ->
              assertThat(GroupLag.of(admin, "g").stream().mapToLong(it -> it).sum())
                  .isEqualTo(700));
    }
  }

  @Test
  void onlyItsOwnGroupOrTheOperatorChangesATopic() throws Exception {
    String own = run("group", "add", "alerce", "--topics=1").strip();
    String other = run("group", "add", "antares").strip();
    String make = "PUT /v1/topics/mine?where=snr%3E20";
    String admin = "Authorization: Bearer " + cluster.local().adminToken();
    String add = "POST /v1/admin/groups/antares/add";
    assertThat(
            RawClient.send(
                    port(2), add, other.substring("antares.".length()).getBytes(UTF_8), admin)
                .status())
        .as("a repeat")
        .isEqualTo(200);
    assertRefused(RawClient.send(port(2), add, new byte[0], admin), 409, "exists");

    assertRefused(RawClient.send(port(1), make, new byte[0]), 401, "group's valid token");
    assertRefused(order(make, "alerce." + "0".repeat(64)), 401, "group's valid token");
    assertRefused(order(make, cluster.local().ingestToken()), 401, "group's valid token");
    assertRefused(order(make + "r", own), 400, "where");
    assertRefused(order(make + "&until=9", own), 400, "unknown parameter");
    assertRefused(order("PUT /v1/topics/alerts", own), 403, "nobody may change");
    assertThat(order(make, own).status()).isEqualTo(201);
    assertThat(order(make, own).status()).isEqualTo(200);
    assertRefused(order(make + "1", own), 409, "never changes");
    assertRefused(order(make, other), 409, "never changes");
    assertRefused(order("PUT /v1/topics/second", own), 403, "may have 1 topics");
    assertRefused(order("DELETE /v1/topics/mine", other), 403, "not of the group");
    assertThat(order("DELETE /v1/topics/mine", own).status()).isEqualTo(200);
    assertRefused(order("DELETE /v1/topics/mine", own), 404, "no topic");

    assertThat(order(make, own).status()).isEqualTo(201);
    assertThat(run("group", "remove", "alerce")).contains("The topic mine is deleted");
    assertThat(run("topic", "list")).contains("alerts: 8").doesNotContain("mine");
    assertThat(run("group", "list")).contains("antares: 256 streams").doesNotContain("alerce");
  }

  @ParameterizedTest
  @ValueSource(strings = {"remove", "token"})
  void aTokenThatIsTakenBackWhileTheBodyComesMakesNoTopic(String order) throws Exception {
    String name = "late-" + order;
    String bearer = "Authorization: Bearer " + run("group", "add", name).strip();
    String watchlist =
        """
        --b
        Content-Disposition: form-data; name="watchlist"; filename="w.csv"

        name,ra,dec
        star,10,10
        --b--
        """
            .replace("\n", "\r\n");
    try (RawClient slow = new RawClient(port(1))) {
      slow.head(
          "PUT /v1/topics/" + name + "?radius=1",
          bearer,
          "Content-Type: multipart/form-data; boundary=b",
          "Expect: 100-continue",
          "Content-Length: " + watchlist.length());
      assertThat(slow.answer().status()).isEqualTo(100);

      run("group", order, name);

      assertRefused(slow.write(watchlist).answer(), 401, "group's valid token");
    }
    assertThat(run("topic", "list")).doesNotContain(name);
  }

  @Test
  void aGroupsLimitsDelayOrRefuseOnlyItselfAndANewTokenCutsTheOldOneOff() throws Exception {
    String token = run("group", "add", "slow", "--streams=1", "--mib-per-second=0.05").strip();
    String bearer = "Authorization: Bearer " + token;
    List<List<StarField.Keyed>> due = field.streamed(Subscription.range(1, 2), 1);
    long bytes = due.getFirst().stream().mapToLong(it -> it.value().remaining() - 5).sum();
    // A second's worth comes at once, and the last write is not waited for.
    Duration least = Duration.ofMillis((long) (1000 * (bytes / (0.05 * (1 << 20)) - 1.2)));
    assertThat(least).isGreaterThan(Duration.ofMillis(500));

    try (Client member = new Client(cluster.endpoints().only(0).withToken(token))) {
      long startNanos = System.nanoTime();
      assertThat(new StarField(member, 0).streamed(Subscription.range(1, 2), 1)).isEqualTo(due);
      assertThat(Duration.ofNanos(System.nanoTime() - startNanos)).isGreaterThan(least);
    }
    try (Client member = new Client(cluster.endpoints().only(1).withToken(token));
        AlertStream open = member.alerts(Subscription.live())) {
      assertThat(open.next()).isPresent();
      assertRefused(RawClient.get(port(1), "/v1/alerts", bearer), 503, "may have 1 streams");
      assertThat(RawClient.get(port(1), "/v1/alerts?from=1&until=1&where=snr%3C0").status())
          .isEqualTo(200);

      String next = run("group", "token", "slow").strip();
      assertThatThrownBy(
              () -> {
                while (open.next().isPresent()) {}
              })
          .hasMessageContaining("valid token");
      try (var old = consumer(login("slow", token));
          var renewed = consumer(login("slow", next))) {
        Await.passing(
            StarField.PATIENCE,
            () ->
                assertThatThrownBy(old::listTopics)
                    .isInstanceOf(SaslAuthenticationException.class));
        assertThat(renewed.listTopics()).containsKeys("alerts", "notices");
      }
    }
  }

  @Test
  void noticesComeInOrderToOneWhoWaitsAndTheirTopicHasTheSame() throws Exception {
    String start = client.json("/v1/notices").required("next").asText();
    FutureTask<Answer> waiting =
        new FutureTask<>(() -> RawClient.get(port(2), "/v1/notices?wait=50&after=" + start));
    Thread.startVirtualThread(waiting);

    run("withdraw", 2, "--reason=a satellite");
    assertThat(waiting.get().json().at("/notices/0/reason").asText()).isEqualTo("a satellite");
    run("units", "flux=nJy");
    run("skip", 1_000_000);

    JsonNode all = client.json("/v1/notices").required("notices");
    assertThat(all)
        .map(it -> it.get("kind").asText())
        .containsExactly("withdrawal", "declaration", "skip");
    assertThat(
            client.json("/v1/notices?limit=1&after=" + all.at("/0/cursor").asText()).get("notices"))
        .containsExactly(all.get(1));
    assertRefused(RawClient.get(port(0), "/v1/notices?after=7"), 400, "not a notice's cursor");
    Await.passing(
        StarField.PATIENCE,
        () -> {
          List<JsonNode> records = new ArrayList<>();
          List<Kcat.Read> got = Kcat.toEnd(brokers, "-C", "-t", "notices");
          for (Kcat.Read read : got) {
            assertThat(read.offset()).isEqualTo(got.getFirst().offset() + records.size());
            records.add(JSON.readTree(UTF_8.decode(read.value()).toString()));
          }
          assertThat(records).containsExactlyElementsOf(all);
        });
  }

  private static Map<String, Object> login(String group, String token) {
    String jaas =
        "%s required username=\"%s\" password=\"%s\";"
            .formatted(ScramLoginModule.class.getName(), group, token);
    return Map.of(
        "bootstrap.servers",
        brokers,
        "group.id",
        "g",
        "auto.offset.reset",
        "earliest",
        "security.protocol",
        "SASL_PLAINTEXT",
        "sasl.mechanism",
        "SCRAM-SHA-512",
        "sasl.jaas.config",
        jaas);
  }

  private static KafkaConsumer<Long, ByteBuffer> consumer(Map<String, Object> settings) {
    return new KafkaConsumer<>(settings, new LongDeserializer(), new ByteBufferDeserializer());
  }

  private static Answer order(String line, String token) throws IOException {
    return RawClient.send(port(1), line, new byte[0], "Authorization: Bearer " + token);
  }

  private static int port(int node) {
    return cluster.local().urls().get(node).getPort();
  }

  private static String run(Object... words) {
    return CommandRun.succeeding(cluster.local().dir(), words);
  }
}
