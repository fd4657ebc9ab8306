package skytile.telescope;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import skytile.cli.CommandRun;
import skytile.client.Client;
import skytile.node.TestCluster;
import skytile.world.Await;

/** Two hundred processes write a chip each, straight into a real watcher's folder. */
@Timeout(300)
class ChipDeadlineEndToEndTest {
  private static final int CHIPS = 200;
  private static final int VICTIM = 17;
  private static final Duration DEADLINE = Duration.ofSeconds(3);

  /** For reading 200 files, and for saving and publishing them. */
  private static final Duration WORK = Duration.ofSeconds(8);

  private static final Duration DOWN = Duration.ofSeconds(Long.getLong("skytile.down", 10));

  /** It sees one star. Chip 18's star fades after the first exposure, and so gets true limits. */
  private static final String WRITER =
      """
      while read id pause; do
        echo exposureId,mjd,band,ra,dec,flux,fluxErr > e$id/$0.csv
        [ -z "$pause" ] || read never
        [ $0 = 18 -a $id != 1 ] || echo $id,$((60000 + id)),r,$0.5,0.5,900,9 >> e$id/$0.csv
        (cd e$id && echo exposure $id && echo chip $0 && sha256sum $0.csv && echo end) > e$id/$0.csv.done
      done
      """;

  @TempDir Path dir;
  private Path inbox;
  private final List<Process> processes = new ArrayList<>();

  @AfterEach
  void stop() {
    processes.forEach(Process::destroyForcibly);
  }

  @Test
  void aWriterThatIsKilledAndStartedLaterCostsOnlyItsOwnChip() throws Exception {
    inbox = Files.createDirectory(dir.resolve("inbox"));
    for (int chip = 0; chip < CHIPS; chip++) {
      processes.add(writer(chip));
    }
    Path home = dir.resolve("cluster");
    Path said = dir.resolve("watcher.txt");
    try (TestCluster cluster = TestCluster.start(home, 1);
        Client client = cluster.client()) {
      IngestRun.succeeds(
          "camera",
          "--chips=0-199",
          "--coverage",
          "--deadline",
          DEADLINE.toSeconds(),
          "--dir",
          home);
      processes.add(
          CommandRun.process("ingest", inbox.toString(), "--watch", "--dir=" + home)
              .redirectErrorStream(true)
              .redirectOutput(said.toFile())
              .start());
      expose(1, "1");
      Await.until("the next step", () -> client.status().lastPublished() == 1);
      assertThat(metrics(client)).contains("\nskytile_missing_chips 0");

      expose(2, "2 and hang");
      Await.until("the next step", () -> inbox.resolve("e2/17.csv").toFile().length() > 0);
      processes.get(VICTIM).destroyForcibly().waitFor();
      Instant killed = Instant.now();
      int id = 2;
      while (true) {
        awaitWithoutTheVictim(client, id++);
        if (Instant.now().isAfter(killed.plus(DOWN))) {
          break;
        }
        expose(id, "");
      }
      Await.passing(WORK, () -> assertThat(metrics(client)).contains("\nskytile_missing_chips 1"));

      processes.set(VICTIM, writer(VICTIM));
      for (int late = 2; late < id; late++) {
        tell(VICTIM, "" + late);
      }
      int last = id;
      expose(last, "" + last);
      Await.until("the next step", () -> client.status().lastPublished() == last);
      String late = "(mjd %s.0, band r) was saved without chip 17".formatted(60_000 + last - 1);
      Await.until("the next step", () -> Files.readString(said).contains(late));
      assertThat(client.json("/v1/exposures/" + last).get("missingChips")).isEmpty();
      assertThat(firstSeenOn(client, VICTIM).get("limits")).isEmpty();
      assertThat(firstSeenOn(client, VICTIM).get("detections")).hasSize(2);
      assertThat(firstSeenOn(client, 18).get("limits")).hasSize(last - 1);
      assertThat(said).content().doesNotContain("holding the queue");

      IngestRun again = IngestRun.ingest("--dir", home, inbox);
      assertThat(again.out().strip()).endsWith("skipped " + last + " already saved");
      assertThat(again.refusal()).contains("without chip 17, which can never be added");
    }
  }

  private void awaitWithoutTheVictim(Client client, int id) throws Exception {
    Instant due = Instant.now().plus(DEADLINE).plus(WORK);
    Await.until("the next step", () -> client.status().lastPublished() == id);
    assertThat(Instant.now()).isBefore(due);
    JsonNode saved = client.json("/v1/exposures/" + id);
    assertThat(saved.get("missingChips")).hasToString("[17]");
    assertThat(saved.get("alerts").asInt()).isEqualTo(CHIPS - 2);
  }

  private static JsonNode firstSeenOn(Client client, int chip) throws InterruptedException {
    JsonNode cone = client.json("/v1/objects?ra=%s.5&dec=0.5&radius=2".formatted(chip));
    return client.json("/v1/objects/" + cone.findValue("objectId").asText());
  }

  /** The victim gets its own order, or none if that is empty. */
  private void expose(int id, String forTheVictim) throws IOException {
    StringBuilder coverage = new StringBuilder(WatchRig.COVERAGE.lines().findFirst().orElseThrow());
    for (int chip = 0; chip < CHIPS; chip++) {
      coverage.append("\n%1$s,900,%1$s,0,%2$s,0,%2$s,1,%1$s,1".formatted(chip, chip + 1));
    }
    Path table = TestFiles.write(inbox, "e" + id + "/coverage.csv", coverage + "\n");
    IngestRun.succeeds("seal", table, "--exposure", id);
    for (int chip = 0; chip < CHIPS; chip++) {
      if (chip != VICTIM || !forTheVictim.isEmpty()) {
        tell(chip, chip == VICTIM ? forTheVictim : "" + id);
      }
    }
  }

  private void tell(int chip, String order) throws IOException {
    processes.get(chip).outputWriter().append(order).append('\n').flush();
  }

  private Process writer(int chip) throws IOException {
    return new ProcessBuilder("sh", "-c", WRITER, "" + chip).directory(inbox.toFile()).start();
  }

  private static String metrics(Client client) throws InterruptedException {
    return new String(client.get("/metrics", "*/*", WORK).body(), UTF_8);
  }
}
