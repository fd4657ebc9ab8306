package skytile.telescope;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static skytile.telescope.TestFiles.HEADER;
import static skytile.telescope.TestFiles.write;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import skytile.client.AlertStream;
import skytile.client.Client;
import skytile.client.Client.SavedExposure;
import skytile.client.Outcome;
import skytile.client.StreamEvent;
import skytile.client.Subscription;
import skytile.client.Upload;
import skytile.node.TestCluster;

@Timeout(300)
class IngestEndToEndTest {
  @TempDir Path dir;

  @Test
  void whatVersion2SavedWithMoreCoverageIsStillARepeat() throws Exception {
    Path home = dir.resolve("cluster");
    String chips =
        """
        chip,limitFlux [nJy],ra1,dec1,ra2,dec2,ra3,dec3,ra4,dec4
        0,9,0,0,2,0,2,2,0,2
        1,9,2,0,4,0,4,2,2,2
        """;
    Path night = dir.resolve("night");
    try (TestCluster cluster = TestCluster.start(home, 1);
        Client client = cluster.client()) {
      // The first lacks chip 1, the second lies elsewhere, and both were read with --unit flux=uJy.
      for (int id = 1; id <= 2; id++) {
        String place = id == 1 ? "1,1," : "50,1,";
        write(night, "e" + id + "/0.csv", HEADER + id + ",61000,r," + place + "1,1\n");
        write(night, "e" + id + "/coverage.csv", chips);
        byte[] rows = ("ra,dec,flux,fluxErr\n" + place + "1000,1000").getBytes(UTF_8);
        Upload asSaved =
            new Upload(id, 61_000, "r", Upload.CSV, rows)
                .withCoverage(chips.replace(",9,", ",9000,").getBytes(UTF_8));
        Duration patience = Duration.ofMinutes(1);
        assertThat(client.save(asSaved, patience))
            .isInstanceOf(id == 1 ? Outcome.Saved.class : Outcome.Refused.class);
        assertThat(client.save(asSaved.with("partialCoverage", true), patience))
            .isInstanceOf(Outcome.Saved.class);
        assertThat(client.save(asSaved, patience)).isInstanceOf(Outcome.Saved.class);
      }
      assertThat(IngestRun.ingest("--dir", home, night, "--unit=flux=uJy").results().getLast())
          .endsWith("skipped 2 already saved");
      write(night, "e2/coverage.csv", chips.replace(",9,", ",8,"));
      assertThat(IngestRun.ingest("--dir", home, night, "--unit=flux=uJy").refusal())
          .contains("exposure 2", "409");
    }
  }

  @Test
  void aSecondIdForOneTimeAndBandIsSavedOnlyIfItIsMeant() throws Exception {
    Path home = dir.resolve("cluster");
    try (TestCluster cluster = TestCluster.start(home, 1);
        Client client = cluster.client()) {
      String rows = "1,61000.25,r,1,1,1,1\n2,61000.25,g,1,1,1,1\n3,61001,r,1,1,1,1\n";
      IngestRun.ingest("--dir", home, write(dir, "night.csv", HEADER + rows)).results();
      Path twin = write(dir, "e4.csv", HEADER + "4,61000.25,r,2,2,1,1\n");
      assertThat(IngestRun.ingest("--dir", home, "--jump", twin).refusal())
          .contains("saved already as exposure 1", "--same-time");
      assertThat(client.status().lastSaved()).isEqualTo(3);
      assertThat(IngestRun.ingest("--dir", home, "--jump", "--same-time", twin).results())
          .containsExactly("saved 1 exposure (id 4) with 1 detection");
    }
  }

  @Test
  void everyFormatIsTheSameExposureAndARefusalSavesNothing() throws Exception {
    Path home = dir.resolve("cluster");
    try (TestCluster cluster = TestCluster.start(home, 1);
        Client client = cluster.client()) {
      List<Path> formats = IngestRun.formats();
      assertThat(IngestRun.ingest("--dir", home, formats.getFirst()).results())
          .containsExactly("saved 1 exposure (id 1) with 4 detections");
      List<String> alerts = alerts(client, 1);
      assertThat(alerts).hasSize(4);
      // The cluster answers a repeat only for the same content, and alerts follow from content.
      for (Path file : formats) {
        assertThat(IngestRun.ingest("--dir", home, file).results().getLast())
            .endsWith("skipped 1 already saved");
      }

      Path changed =
          write(dir, "changed.csv", HEADER + "1,61409.25,r,1,1,1,1\n2,61410,r,1,1,1,1\n");
      assertThat(IngestRun.ingest("--dir", home, changed).refusal()).contains("exposure 1", "409");
      Path lateFault = write(dir, "late.csv", HEADER + "2,61410,r,1,1,1,1\n3,61411,r,1,91,1,1\n");
      assertThat(IngestRun.ingest("--dir", home, lateFault).refusal())
          .contains("row 2 (line 3), column dec");
      Path good = write(dir, "good.csv", HEADER + "2,61410,r,1,1,1,1\n");
      assertThat(
              IngestRun.ingest(
                      "--url", cluster.endpoints().nodes().getFirst(), "--token=wrong", good)
                  .refusal())
          .contains("401");
      assertThat(IngestRun.ingest("--dir", home, "--dry-run", good).results().getLast())
          .startsWith("would save 1");
      assertThat(client.status().lastSaved()).isOne();
      assertThat(alerts(client, 1)).isEqualTo(alerts);

      Path rubin = write(dir, "rubin.csv", HEADER + "2026010500123,61412,r,1,1,1,1\n");
      for (int run = 0; run < 2; run++) {
        assertThat(IngestRun.ingest("--dir", home, rubin).results())
            .contains("renumbered 2026010500123 -> 2");
      }

      Path leap = write(dir, "leap.csv", HEADER + "3,61800,r,1,1,1,1\n");
      assertThat(IngestRun.ingest("--dir", home, leap).refusal()).contains("366 days", "--jump");
      assertThat(IngestRun.ingest("--dir", home, "--jump", leap).results()).hasSize(1);

      Path chips = dir.resolve("e4");
      for (int chip = 0; chip < 200; chip++) {
        write(chips, chip + ".csv", HEADER + "4,61801,r," + chip + ",1,1,1\n");
      }
      assertThat(IngestRun.ingest("--dir", home, chips).refusal()).contains("--whole");
      assertThat(IngestRun.ingest("--dir", home, "--whole", chips).results()).hasSize(1);
      assertThat(alerts(client, 4)).hasSize(206);

      aVisitIsSavedOnceThoughItsEarliestChipComesLate(home);
      assertThat(client.status().lastSaved()).isEqualTo(5);
    }
  }

  private void aVisitIsSavedOnceThoughItsEarliestChipComesLate(Path home) throws IOException {
    Path mark = write(dir, "visit/0.csv.missing", "");
    Path visit = mark.getParent();
    for (int chip = 3; chip >= 0; chip--) {
      String row = "2027010500100,61802.00000%s,r,%1$s,1,1,1\n".formatted(chip);
      write(visit, chip + ".csv", HEADER + row);
      if (chip == 0) {
        Files.delete(mark);
      }
      if (chip <= 1) {
        IngestRun run = IngestRun.ingest("--dir", home, "--whole", visit);
        assertThat(run.out().lines()).contains("renumbered 2027010500100 -> 5");
        assertThat(run.exitCode()).as(run.err()).isEqualTo(chip == 0 ? 1 : 0);
      }
    }
    assertThat(IngestRun.ingest("--dir", home, visit.resolve("3.csv")).refusal())
        .contains("sent as 5", "409");
  }

  @Test
  void aLongTableArrivesInOrderThroughAFullBacklogAndADeadNode() throws Exception {
    int exposures = 600;
    Path home = dir.resolve("cluster");
    String rows =
        IntStream.rangeClosed(1, exposures)
            .mapToObj(at -> (60_000 + exposures - at) + ",g,10,10," + at + ",1\n")
            .collect(Collectors.joining());
    Path table = write(dir, "night.csv", "mjd,band,ra,dec,flux,flux_err\n" + rows);
    try (TestCluster cluster = TestCluster.start(home, 3, Map.of("max-backlog-exposures", "30"));
        Client client = cluster.client()) {
      CompletableFuture<IngestRun> running =
          CompletableFuture.supplyAsync(
              () -> IngestRun.ingest("--dir", home, table), Thread::startVirtualThread);
      while (client.status().lastSaved() < 20 && !running.isDone()) {
        Thread.sleep(10);
      }
      cluster.kill(0);
      assertThat(running.get().results())
          .containsExactly("saved 600 exposures (ids 1 to 600) with 600 detections");
      assertThat(client.exposures(1))
          .isEqualTo(
              IntStream.rangeClosed(1, exposures)
                  .mapToObj(id -> new SavedExposure(id, 59_999 + id, "g", 1))
                  .toList());
      assertThat(alerts(client, exposures)).hasSize(exposures);
      assertThat(IngestRun.ingest("--dir", home, table).results().getLast())
          .endsWith("skipped 600 already saved");
      assertThat(client.status().lastSaved()).isEqualTo(exposures);
    }
  }

  private static List<String> alerts(Client client, long untilId) throws Exception {
    List<String> alerts = new ArrayList<>();
    try (AlertStream stream = client.alerts(Subscription.range(1, untilId))) {
      for (Optional<StreamEvent> event = stream.next(); event.isPresent(); event = stream.next()) {
        if (event.get() instanceof StreamEvent.Alert alert) {
          alerts.add(HexFormat.of().formatHex(alert.bytes()));
        }
      }
    }
    return alerts;
  }
}
