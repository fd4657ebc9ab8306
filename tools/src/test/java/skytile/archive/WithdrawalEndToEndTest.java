package skytile.archive;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static skytile.archive.ArchiveEndToEndTest.fails;
import static skytile.archive.ArchiveEndToEndTest.stream;
import static skytile.archive.ArchiveEndToEndTest.succeeds;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import skytile.client.Client;
import skytile.client.Outcome;
import skytile.client.Subscription;
import skytile.client.Upload;
import skytile.exposure.Ids;
import skytile.node.Ports;
import skytile.node.TestCluster;
import skytile.node.TestMirror;
import skytile.verify.Audit;
import skytile.verify.Findings;
import skytile.verify.Promise;
import skytile.verify.Recorder;
import skytile.world.Await;
import skytile.world.LongRun;

/** Each of three chips has two stars. The second of each is missed by exposure 3 alone. */
@LongRun
@Timeout(600)
class WithdrawalEndToEndTest {
  private static final Duration PATIENCE = Duration.ofMinutes(2);
  private static final Map<String, String> SETTINGS = Map.of("shards", "8");
  private static final int BAD = 3;

  @TempDir Path folder;

  @Test
  void theRunbooksOrderHoldsOnNodesAndMirrorsAndOutlivesTheCluster() throws Exception {
    String first;
    String all;
    String receipt;
    Path dir = folder.resolve("condor");
    try (TestCluster cluster = TestCluster.start(dir, 3, SETTINGS);
        Client client = cluster.client();
        TestMirror mirror = new TestMirror(folder.resolve("mirror"))) {
      mirror.start(cluster.endpoints().nodes());
      for (int id = 1; id <= 4; id++) {
        save(client, upload(id));
      }
      first = stream(client, 4);
      refusesMistakes(cluster, dir);
      assertThat(client.json("/v1/exposures").findValues("withdrawn"))
          .hasSize(4)
          .allMatch(JsonNode::isNull);
      succeeds("backup", folder.resolve("before"), "--dir", dir);

      assertThat(succeeds((Object) runbooksOrder(dir)))
          .contains("chips 1, is withdrawn from the next exposure on");
      succeeds("withdraw", BAD, "--chips=1", "--reason=a repeat", "--dir", dir);
      for (int node = 0; node < 3; node++) {
        try (Client one = new Client(cluster.endpoints().only(node))) {
          assertThat(one.json("/v1/exposures/3").at("/withdrawn/reason").asText())
              .isEqualTo("failed subtraction");
        }
      }
      succeeds("backup", folder.resolve("waiting"), "--dir", dir);
      receipt = save(client, upload(5));
      all = stream(client, 5);
      assertThat(stream(client, 4)).isEqualTo(first);
      assertWithdrawn(client, all);
      assertWithdrawn(mirror.client(), all);
      mirror.kill();

      String odd = "<b>&chips=0 100% + \"n\u00e9bula\"\n";
      assertThat(succeeds("withdraw", BAD, "--chips=2,9", "--reason", odd, "--dir", dir))
          .contains("no coverage on chips 9");
      JsonNode both = client.json("/v1/exposures/3").get("withdrawn");
      assertThat(both.get("chips")).hasToString("[1,2,9]");
      assertThat(both.get("reason").asText()).isEqualTo("failed subtraction; " + odd);
    }
    for (String source : List.of("before", "waiting", "mirror")) {
      Path heir = heirOf(source);
      try (TestCluster cluster = TestCluster.open(heir)) {
        cluster.local().start();
        try (Client client = cluster.client()) {
          Upload again = upload(5).with("receipt", receipt);
          if (source.equals("before")) {
            assertThat(client.save(again, PATIENCE))
                .asString()
                .contains("the withdrawal of exposure 3, chips 1");
            succeeds((Object) runbooksOrder(heir));
          }
          save(client, again);
          assertWithdrawn(client, all);
        }
      }
    }
  }

  @Test
  void theWithdrawalOfALostExposureSparesItsSuccessorInAMirrorsHeirs() throws Exception {
    Upload good =
        new Upload(
            BAD,
            61_000.003,
            "r",
            Upload.CSV,
            "ra,dec,flux,fluxErr\n0.3,0,100,10\n".getBytes(UTF_8));
    String receipt;
    try (TestMirror mirror = new TestMirror(folder.resolve("mirror"))) {
      try (TestCluster cluster = TestCluster.start(folder.resolve("condor"), 1, SETTINGS);
          Client client = cluster.client()) {
        mirror.start(cluster.endpoints().nodes());
        save(client, upload(1));
        save(client, upload(2));
        succeeds("backup", folder.resolve("before"), "--dir", cluster.local().dir());
        save(client, upload(BAD));
        succeeds((Object) runbooksOrder(cluster.local().dir()));
        assertThat(stream(mirror.client(), BAD)).isEqualTo(stream(client, BAD));
        Await.until(
            "the mirror to hear of it",
            () -> !mirror.client().json("/v1/exposures/3").get("withdrawn").isNull());
        mirror.process().destroy();
        mirror.awaitExit();
      }
      try (TestCluster cluster = TestCluster.open(heirOf("before"))) {
        cluster.local().start();
        try (Client client = cluster.client()) {
          save(client, good);
          mirror.start(cluster.endpoints().nodes(), "--rewind");
          assertThat(stream(mirror.client(), BAD)).isEqualTo(stream(client, BAD));
          succeeds(
              "backup",
              folder.resolve("of-mirror"),
              "--url",
              mirror.url(),
              "--token-file",
              mirror.dir().resolve("secrets/admin.token"));
          mirror.kill();
          receipt = save(client, upload(4));
        }
      }
    }
    for (String source : List.of("of-mirror", "mirror")) {
      try (TestCluster cluster = TestCluster.open(heirOf(source))) {
        cluster.local().start();
        try (Client client = cluster.client()) {
          assertThat(save(client, upload(4))).as(source).isEqualTo(receipt);
        }
      }
    }
  }

  /** The folder of a new cluster, from a backup or from the mirror. */
  private Path heirOf(String source) throws Exception {
    Path heir = folder.resolve("from-" + source);
    Object[] command =
        source.equals("mirror") ? new Object[] {"promote"} : new Object[] {"restore", "--nodes=1"};
    succeeds(
        command,
        folder.resolve(source),
        "--reopen",
        "--dir",
        heir,
        "--base-port",
        Ports.freeBase(1),
        "--set=warm-up=false",
        "--set=marks-dir=marks");
    return heir;
  }

  @Test
  void ordersBesideUploadsAndADyingLeaderKeepEveryPromise() throws Exception {
    Path record = folder.resolve("record");
    try (TestCluster cluster = TestCluster.start(folder.resolve("condor"), 3, SETTINGS);
        Client client = cluster.client();
        Client admin = new Client(cluster.endpoints().withToken(cluster.local().adminToken()));
        Recorder recorder = new Recorder(record);
        ExecutorService operator = Executors.newSingleThreadExecutor()) {
      Subscription live = Subscription.live().with("from", 1);
      recorder.listen(client, "whole", live);
      recorder.listen(client, "light", live.with("history", false).startingOn(1));
      recorder.listen(client, "marked", live.with("where", "nWithdrawn > 0").startingOn(2));
      List<Future<?>> orders = new ArrayList<>();
      for (int id = 1; id <= 160; id++) {
        assertThat(recorder.save(client, upload(id), PATIENCE)).isInstanceOf(Outcome.Saved.class);
        int saved = id;
        orders.add(
            operator.submit(
                () -> {
                  switch (saved) {
                    case 5 -> recorder.withdraw(admin, BAD, List.of(1), PATIENCE);
                    case 20 -> recorder.declare(admin, "ssId:long", PATIENCE);
                    case 40 -> recorder.declare(admin, "real:float:history", PATIENCE);
                    case 70, 99, 120 ->
                        recorder.withdraw(admin, saved, List.of(saved % 3), PATIENCE);
                    case 140 -> recorder.withdraw(admin, BAD, List.of(), PATIENCE);
                    default -> {}
                  }
                  return saved;
                }));
        if (id == 100) {
          cluster.restart(client.status().json().get("leader").asInt());
        }
      }
      for (Future<?> order : orders) {
        order.get();
      }
      recorder.listen(client, "replay", live.startingOn(1));
      recorder.finish(client, PATIENCE);
      recorder.lookUpSample(client);
    }
    Findings findings = Audit.of(record, 2).findings();
    assertThat(findings.broken()).as("%s", findings).isEmpty();
    assertThat(Promise.values()).allMatch(it -> findings.checks(it) > 0);
    assertThat(
            brokenIf(record, "\"exposureId\":70,\"chips\":[1]", "\"exposureId\":70,\"chips\":[2]"))
        .containsExactlyInAnyOrder(Promise.SAVED, Promise.WITHDRAWAL);
    assertThat(brokenIf(record, "\"exposureId\":3,\"chips\":[1]", "\"exposureId\":3,\"chips\":[7]"))
        .contains(Promise.LAST_LIMIT);
    assertThat(brokenIf(record, "\"history\":true", "\"history\":false"))
        .containsExactlyInAnyOrder(Promise.SAVED, Promise.COLUMNS);
    assertThat(brokenIf(record, "long", "double")).containsExactly(Promise.COLUMNS);
  }

  @Test
  void aMirrorFollowsAnExposureThatCarriesManyOrders() throws Exception {
    try (TestCluster cluster = TestCluster.start(folder.resolve("condor"), 1, SETTINGS);
        Client client = cluster.client();
        TestMirror mirror = new TestMirror(folder.resolve("mirror"))) {
      mirror.start(cluster.endpoints().nodes());
      save(client, upload(1));
      for (int chip = 0; chip < 30; chip++) {
        succeeds(
            "withdraw",
            1,
            "--chips",
            chip,
            "--even-if-empty",
            "--reason",
            "\u96f2".repeat(1000),
            "--dir",
            cluster.local().dir());
      }
      stream(client, 1);
      // The tiles can now tell that the chip is empty, but a logged order is no typo.
      succeeds("withdraw", 1, "--chips", 29, "--reason", "again", "--dir", cluster.local().dir());
      save(client, upload(2));
      assertThat(stream(mirror.client(), 2)).isEqualTo(stream(client, 2));
    }
  }

  /** What the verifier makes of the same alerts, if the record's notes say something else. */
  private static Collection<Promise> brokenIf(Path record, String truth, String lie)
      throws IOException {
    Path notes = record.resolve("notes.jsonl");
    String text = Files.readString(notes);
    Files.writeString(notes, text.replace(truth, lie));
    Findings findings = Audit.of(record, 2).findings();
    Files.writeString(notes, text);
    return findings.broken();
  }

  private static void refusesMistakes(TestCluster cluster, Path dir) {
    Object[] order = {"withdraw", "--dir", dir};
    assertThat(fails(order, 5, "--reason=x")).contains("no exposure 5 has been saved");
    assertThat(fails(order, BAD, "--reason= ")).contains("the reason is empty");
    assertThat(fails(order, BAD, "--reason", "x".repeat(100_000))).contains("may have 1000");
    assertThat(fails(order, BAD, "--reason=x", "--chips=256")).contains("from 0 to 255");
    assertThat(fails(order, BAD, "--reason=x", "--chips=")).contains("--chips");
    assertThat(fails(order, BAD, "--reason=x", "--chips=7-9")).contains("no coverage on chips 7-9");
    assertThat(
            fails(
                "withdraw",
                BAD,
                "--reason=x",
                "--url",
                cluster.endpoints().nodes().getFirst(),
                "--token",
                cluster.endpoints().token().orElseThrow()))
        .contains("token");
  }

  private static void assertWithdrawn(Client client, String alerts) throws Exception {
    assertThat(stream(client, 5)).isEqualTo(alerts);
    assertThat(client.json("/v1/exposures/3").at("/withdrawn/orders"))
        .hasToString("[{\"reason\":\"failed subtraction\",\"chips\":[1],\"since\":5}]");
    long gone = Ids.alertId(BAD, 1 << 20);
    JsonNode alert = client.json("/v1/alerts/" + Ids.alertId(5, 1 << 20));
    assertThat(alert.get("withdrawnIds")).hasToString("[\"" + gone + "\"]");
    assertThat(alert.get("history")).hasSize(4);
    assertThat(alert.get("peakFlux").asInt()).isEqualTo(105);
    assertThat(client.json("/v1/alerts/" + Ids.alertId(5, 0)).get("peakFlux").asInt())
        .isEqualTo(9000);
    assertThat(lines(client, "/v1/alerts?from=1&until=5&history=false&where=nWithdrawn%3E0"))
        .singleElement()
        .asString()
        .contains("\"nWithdrawn\":1,\"withdrawnIds\":[]");

    String object = "/v1/objects/" + alert.get("objectId").asText();
    assertThat(client.json(object).findParents("withdrawn"))
        .map(it -> it.get("detectionId").asLong())
        .containsExactly(gone);
    assertThat(lines(client, object + "?format=csv"))
        .filteredOn(it -> it.endsWith(",true"))
        .singleElement()
        .asString()
        .startsWith(gone + ",");
    assertThat(String.join("", lines(client, object + "?format=votable")))
        .containsOnlyOnce(">true<");
    for (int chip = 0; chip < 2; chip++) {
      JsonNode missed = client.json("/v1/alerts/" + Ids.alertId(5, chip << 20 | 1));
      assertThat(missed.get("lastLimitMjd").isNull()).isEqualTo(chip == 1);
      assertThat(client.json("/v1/objects/" + missed.get("objectId").asText()).get("limits"))
          .hasSize(1 - chip);
    }
  }

  private static List<String> lines(Client client, String target) throws InterruptedException {
    return new String(
            client.get(target, "application/x-ndjson, */*;q=0.1", PATIENCE).succeeded().body(),
            UTF_8)
        .lines()
        .toList();
  }

  private static Object[] runbooksOrder(Path dir) throws IOException {
    String line =
        BackupGuideEndToEndTest.words("docs/operators/runbook.md", "withdraw")
            .collect(Collectors.joining(" "));
    return Pattern.compile("'[^']*'|\\S+")
        .matcher(line)
        .results()
        .map(it -> it.group().equals("condor") ? dir.toString() : it.group().replace("'", ""))
        .toArray();
  }

  private static String save(Client client, Upload upload) throws InterruptedException {
    Outcome outcome = client.save(upload, PATIENCE);
    assertThat(outcome).isInstanceOf(Outcome.Saved.class);
    return ((Outcome.Saved) outcome).answer().get("receipt").textValue();
  }

  private static Upload upload(int id) {
    StringBuilder rows = new StringBuilder("chip,source,ra,dec,flux,fluxErr,ssId,real\n");
    StringBuilder chips = new StringBuilder("chip,limitFlux,ra1,dec1,ra2,dec2,ra3,dec3,ra4,dec4\n");
    for (int chip = 0; chip < 3; chip++) {
      chips.append("%s,50,%1$s.1,-1,%1$s.9,-1,%1$s.9,1,%1$s.1,1\n".formatted(chip));
      for (int star = 0; star < (id == BAD ? 1 : 2); star++) {
        rows.append(
            "%s,%s,%s.%s,0,%s,10,%s,0.%s\n"
                .formatted(
                    chip,
                    star,
                    chip,
                    3 + star,
                    id == BAD ? 9000 : 100 + id % 7,
                    id % 2 == 0 ? "" : Long.MAX_VALUE - id,
                    id));
      }
    }
    return new Upload(id, 61_000 + id / 1000.0, "r", Upload.CSV, rows.toString().getBytes(UTF_8))
        .withCoverage(chips.toString().getBytes(UTF_8));
  }
}
