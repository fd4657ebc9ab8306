package skytile.archive;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static skytile.archive.ArchiveEndToEndTest.fails;
import static skytile.archive.ArchiveEndToEndTest.stream;
import static skytile.archive.ArchiveEndToEndTest.succeeds;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import skytile.cli.CommandRun;
import skytile.cli.Main;
import skytile.client.Client;
import skytile.client.Outcome;
import skytile.client.Upload;
import skytile.exposure.Band;
import skytile.exposure.Column;
import skytile.exposure.Exposure;
import skytile.exposure.ExposureFile;
import skytile.exposure.Extras;
import skytile.exposure.ExtrasBuffer;
import skytile.exposure.Ids;
import skytile.node.TestCluster;
import skytile.node.TestMirror;
import skytile.world.Await;

/** Declaring columns, and the ways in for their values, by the commands and on real nodes. */
@Timeout(300)
class ColumnsEndToEndTest {
  private static final Duration PATIENCE = Duration.ofSeconds(90);
  private static final Map<String, String> SMALL = Map.of("shards", "2");
  private static final String ODD_LONG = "9007199254740993";

  @TempDir Path folder;
  private final List<Process> watchers = new ArrayList<>();

  @AfterEach
  void stopWatchers() {
    watchers.forEach(it -> it.destroyForcibly().onExit().join());
  }

  @Test
  void aDeclarationTakesEffectWholeOrNotAtAll() throws Exception {
    Path dir = folder.resolve("cluster");
    try (TestCluster cluster = TestCluster.start(dir, 1, SMALL);
        Client client = cluster.client()) {
      succeeds("columns", "add", "real_bogus:float:history", "--dir", dir);
      Object[] remote = {"--url", cluster.local().urls().getFirst(), "--token"};
      assertThat(fails("columns", "add", "ok:int", remote, cluster.local().ingestToken()))
          .contains("token");
      succeeds(
          "columns",
          "add",
          "id:long",
          "real_bogus:float:history",
          "id:long",
          remote,
          cluster.local().adminToken());

      Map.of(
              "real_bogus:double:history", "cannot be changed",
              "real_bogus:float", "cannot be changed",
              "RealBogus:float:history", "more than letter case",
              "ok:long", "clashes with ok:int",
              "x:string", "not one of boolean",
              "x", "NAME:TYPE",
              "x:int:past", "NAME:TYPE",
              "2x:int", "starts with a letter",
              "a&b:int", "starts with a letter",
              "_:int", "starts with a letter")
          .forEach(
              (bad, cause) ->
                  assertThat(fails("columns", "add", "ok:int", bad, "--dir", dir)).contains(cause));
      for (String taken :
          "chip FLUX_ERR exposureId nHistory history withdrawnIds snr sqrt between null n_r meanFlux_y nDetections magErr withdrawn Npix"
              .split(" ", -1)) {
        assertThat(fails("columns", "add", "ok:int", taken + ":int", "--dir", dir))
            .contains(taken + " clashes with");
      }
      assertThat(fails("columns", "add", numbered(127), "--dir", dir)).contains("128", "129");
      assertThat(client.json("/v1/columns").get("columns").toString().replace('"', '\''))
          .isEqualTo(
              "[{'name':'real_bogus','type':'float','history':true,'firstExposureId':null},"
                  + "{'name':'id','type':'long','history':false,'firstExposureId':null}]");

      succeeds("columns", "add", numbered(126), "--dir", dir);
      assertThat(succeeds("columns", "list", "--dir", dir).lines()).hasSize(Column.MAX_COUNT);
      Path inbox = inbox();
      write(inbox, 1, "", ODD_LONG);
      write(inbox, 2, "", "");
      for (int run = 0; run < 2; run++) {
        succeeds("ingest", inbox, "--sent-log", folder.resolve("sent"), "--dir", dir);
      }
      assertThat(detection(client, 1).get("id").textValue()).isEqualTo(ODD_LONG);
      try (TestMirror mirror = new TestMirror(folder.resolve("mirror"))) {
        mirror.start(cluster.endpoints().nodes());
        mirror.awaitReady();
        assertThat(stream(mirror.client(), 2)).isEqualTo(stream(client, 2));
        assertThat(mirror.client().json("/v1/columns")).isEqualTo(client.json("/v1/columns"));
      }
    }
  }

  /** The longest declarations that there are. */
  private static Object[] numbered(int count) {
    return IntStream.range(1000, 1000 + count)
        .mapToObj(n -> "c".repeat(60) + n + ":boolean:history")
        .toArray();
  }

  @Test
  void ingestReadsEachExposureUnderTheColumnsOfItsTime() throws Exception {
    Path dir = folder.resolve("cluster");
    Path inbox = inbox();
    try (TestCluster cluster = TestCluster.start(dir, 1, SMALL);
        Client client = cluster.client()) {
      write(inbox, 1, "junk", "junk");
      assertThat(succeeds("ingest", inbox, "--dir", dir)).contains("leaving out the columns");
      succeeds("columns", "add", "rb:float", "--dir", dir);

      write(inbox, 2, "1e39", "junk");
      assertThat(fails("ingest", inbox, "--dir", dir)).contains("e2.csv", "column rb", "too large");
      write(inbox, 2, "-0.0", "junk");
      assertThat(succeeds("ingest", inbox, "--dry-run", "--dir", dir)).contains("rb=rb");
      assertThat(succeeds("ingest", inbox, "--skip-bad-rows", "--dir", dir))
          .contains("saved 1 exposure (id 2) with 1 detection; skipped 1 already")
          .doesNotContain("junk");

      Path third = write(inbox, 3, "0.25", ODD_LONG);
      assertThat(ingestWhileDeclaring(third, "id:long:history", dir)).contains("read again");
      assertThat(succeeds("ingest", inbox, "--dir", dir)).contains("skipped 3 already");
      for (int id = 1; id <= 3; id++) {
        byte[] file = Files.readAllBytes(inbox.resolve("e" + id + ".csv"));
        assertThat(client.save(new Upload(id, 61_000 + id, "r", Upload.CSV, file), PATIENCE))
            .isInstanceOfSatisfying(Outcome.Saved.class, it -> assertThat(it.repeat()).isTrue());
      }
      assertThat(detection(client, 1).has("rb")).isFalse();
      assertThat(detection(client, 2).get("rb").toString()).isEqualTo("-0.0");
      assertThat(detection(client, 3).get("id").textValue()).isEqualTo(ODD_LONG);
      assertThat(client.json("/v1/columns").findValuesAsText("firstExposureId"))
          .containsExactly("2", "3");

      ExtrasBuffer extras = new ExtrasBuffer();
      extras.put(0, 2, Column.parse("late:int"), 7);
      Exposure rows = Exposure.blank(4, 61_004, Band.R, 1).with(extras.build());
      Path file = Files.write(folder.resolve("rows-4"), ExposureFile.encode(rows));
      assertThat(fails("resend", folder, "--dir", dir)).contains("is a folder");
      assertThat(fails("resend", file, "--dir", dir)).contains("declare the lost columns again");
      succeeds("columns", "add", "late:int", "--dir", dir);
      Path twin =
          Files.write(folder.resolve("twin-4"), ExposureFile.encode(rows.with(Extras.NONE)));
      assertThat(fails("resend", file, twin, "--dir", dir)).contains(file + " has more");
      assertThat(fails("resend", twin, file, "--dir", dir)).contains(file + " has more");
      Files.write(twin, ExposureFile.encode(Exposure.blank(4, 61_004, Band.G, 1)));
      assertThat(fails("resend", twin, file, "--dir", dir))
          .contains("different uploads")
          .doesNotContain("has more");
      succeeds("resend", file, "--dir", dir);
      assertThat(detection(client, 4).get("late").intValue()).isEqualTo(7);
    }
  }

  @Test
  void aBurstAfterADeclarationLeavesOneFileOfEachExposure() throws Exception {
    Path dir = folder.resolve("cluster");
    try (TestCluster _ = TestCluster.start(dir, 1, SMALL)) {
      succeeds("columns", "add", "reliability:float", "--dir", dir);
      succeeds("simulate", "--exposures=6", "--detections=300", "--crowded-fields=0", "--dir", dir);
      try (Stream<Path> files = Files.list(dir.resolve("node-0/data/exposures"))) {
        Object[] rows =
            files.filter(it -> it.getFileName().toString().matches("rows-.*\\d")).toArray();
        assertThat(rows).hasSize(6);
        assertThat(succeeds("resend", rows, "--dir", dir)).contains("6 was saved already");
      }
    }
  }

  /** It declares once the command has read its file, and says what it leaves out. */
  private static String ingestWhileDeclaring(Path file, String column, Path dir) {
    StringWriter said =
        new StringWriter() {
          @Override
          public void flush() {
            if (toString().contains("leaving out")) {
              succeeds("columns", "add", column, "--dir", dir);
            }
          }
        };
    PrintWriter out = new PrintWriter(said, true);
    int status =
        Main.commandLine()
            .setOut(out)
            .setErr(out)
            .execute("ingest", file.toString(), "--dir=" + dir);
    assertThat(status).as(said.toString()).isZero();
    return said.toString();
  }

  @Test
  void afterARestoreTheWatcherWaitsForLostColumnsAndThenGivesTheSameAlerts() throws Exception {
    Path first = folder.resolve("first");
    Path backup = folder.resolve("backup");
    Path inbox = inbox();
    String alerts;
    try (TestCluster cluster = TestCluster.start(first, 1, SMALL);
        Client client = cluster.client()) {
      watch(inbox, first);
      observe(client, inbox, 1, "junk", "junk");
      succeeds("backup", backup, "--dir", first);
      observe(client, inbox, 2, "0.5", "junk");
      succeeds("columns", "add", "rb:float", "--dir", first);
      observe(client, inbox, 3, "0.75", "junk");
      succeeds("columns", "add", "id:long:history", "--dir", first);
      observe(client, inbox, 4, "", ODD_LONG);
      assertThat(detection(client, 3).get("rb").doubleValue()).isEqualTo(0.75);
      assertThat(detection(client, 4).get("id").textValue()).isEqualTo(ODD_LONG);
      alerts = stream(client, 4);
      awaitSaying(first, "e4.csv: saved");
      stopWatchers();
    }

    Path second = folder.resolve("second");
    try (TestCluster cluster = TestCluster.create(second, 1, SMALL)) {
      succeeds("restore", backup, "--dir", second);
      cluster.local().start();
      watch(inbox, second);
      awaitSaying(second, "names the column rb:float, which this cluster lacks");
      succeeds("columns", "add", "extra:int", "id:long:history", "rb:float", "--dir", second);
      try (Client client = cluster.client()) {
        assertThat(stream(client, 4)).isEqualTo(alerts);
        succeeds("reopen", "--dir", second);
        observe(client, inbox, 5, "1", "2");
        assertThat(client.json("/v1/columns").findValuesAsText("name"))
            .containsExactly("rb", "id", "extra");
      }
    }
  }

  @Test
  void aLoadWithDeclarationsGivesWhatIngestingWould() throws Exception {
    Object[] survey = {"--exposures", 3, "--detections", 100, "--fields", 1, "--crowded-fields", 0};
    String columns = "ssObjectId:long,absent:boolean,reliability:double:history";
    Path sent = folder.resolve("sent");
    String alerts;
    try (TestCluster cluster = TestCluster.start(sent, 1, SMALL);
        Client client = cluster.client()) {
      succeeds("columns", "add", columns.split(",", -1), "--dir", sent);
      succeeds("simulate", survey, "--dir", sent);
      alerts = stream(client, 3);
      succeeds("export", folder.resolve("export"), "--dir", sent);
    }
    Object[] files = {
      "files", folder.resolve("export/detections"), folder.resolve("export/coverage")
    };
    assertThat(fails("load", files, "--declare=a:int,A:int", "--dir", folder.resolve("no")))
        .contains("clashes");
    for (Object[] input :
        List.of(files, Stream.concat(Stream.of("survey"), Stream.of(survey)).toArray())) {
      Path dir = folder.resolve(input[0].toString());
      try (TestCluster cluster = TestCluster.create(dir, 1, SMALL)) {
        succeeds("load", input, "--declare", columns, "--dir", dir);
        cluster.local().start();
        try (Client client = cluster.client()) {
          assertThat(stream(client, 3)).isEqualTo(alerts);
          succeeds("simulate", survey, "--dir", dir);
        }
      }
    }
  }

  private Path inbox() throws IOException {
    return Files.createDirectory(folder.resolve("inbox"));
  }

  private static Path write(Path inbox, int id, String rb, String ownId) throws IOException {
    return Files.writeString(
        inbox.resolve("e" + id + ".csv"),
        "exposureId,mjd,band,ra,dec,flux,fluxErr,rb,id\n%s,%s,r,10,0,100,10,%s,%s\n"
            .formatted(id, 61_000 + id, rb, ownId));
  }

  private static void observe(Client client, Path inbox, int id, String rb, String ownId)
      throws Exception {
    succeeds("seal", write(inbox, id, rb, ownId));
    stream(client, id);
  }

  private static JsonNode detection(Client client, long id) throws Exception {
    stream(client, id);
    return client.json("/v1/alerts/" + Ids.alertId(id, 0)).get("detection");
  }

  private void watch(Path inbox, Path dir) throws IOException {
    watchers.add(
        CommandRun.process("ingest", inbox.toString(), "--watch", "--no-coverage", "--dir=" + dir)
            .redirectErrorStream(true)
            .redirectOutput(dir.resolve("watcher.txt").toFile())
            .start());
  }

  private static void awaitSaying(Path dir, String words) throws Exception {
    Path said = dir.resolve("watcher.txt");
    Await.passing(PATIENCE, () -> assertThat(said).content(UTF_8).contains(words));
  }
}
