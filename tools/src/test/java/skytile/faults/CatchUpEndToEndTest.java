package skytile.faults;

import static java.util.concurrent.TimeUnit.MINUTES;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.MessageDigest;
import java.time.Duration;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import skytile.cli.CommandRun;
import skytile.client.AlertStream;
import skytile.client.Client;
import skytile.client.Outcome;
import skytile.client.StreamEvent;
import skytile.client.Subscription;
import skytile.client.Upload;
import skytile.exposure.Exposure;
import skytile.node.TestCluster;
import skytile.survey.Player;
import skytile.survey.SimulatedSurvey;
import skytile.survey.SurveyPlan;
import skytile.table.input.ExposureWriter;
import skytile.table.input.UploadFormat;
import skytile.telescope.Sealer;
import skytile.telescope.Uploads;
import skytile.world.LongRun;

/**
 * Both forms of catch-up give the bytes of a night with no outage. At full size, with an outage of
 * 20 minutes: {@code -Dskytile.cadenceSeconds=30 -Dskytile.detections=40000}.
 */
@LongRun
class CatchUpEndToEndTest {
  private static final Duration CADENCE =
      Duration.ofSeconds(Long.getLong("skytile.cadenceSeconds", 0));
  private static final SimulatedSurvey SURVEY =
      new SimulatedSurvey(
          new SurveyPlan(3, Integer.getInteger("skytile.detections", 300), 10, 1, 70, 1, false));
  private static final Duration PATIENCE = Duration.ofMinutes(3);
  private static final int BEFORE = 10;
  private static final int BACKLOG = 40;
  private static final int LAST_HELD_UP = BEFORE + BACKLOG;
  private static final int LAST = LAST_HELD_UP + 20;

  private static String undisturbed = "";

  @TempDir Path dir;

  @BeforeAll
  static void playANightWithNoOutage(@TempDir Path calm) throws Exception {
    try (TestCluster cluster = TestCluster.start(calm, 1);
        Client client = cluster.client()) {
      play(client, 1, LAST);
      undisturbed = subscribe(client).get(5, MINUTES);
    }
  }

  /** With one replica of each tile, a dead node stops the alerts and leaves the log a majority. */
  @Test
  void exposuresSavedWhileTilesCannotPublishStopAtTheBoundAndThenComeOutTheSame() throws Exception {
    Map<String, String> settings = Map.of("replicas", "1", "max-backlog-exposures", "" + BACKLOG);
    try (TestCluster cluster = TestCluster.start(dir, 3, settings);
        Client client = cluster.client()) {
      Future<String> live = subscribe(client);
      play(client, 1, BEFORE);
      awaitPublished(client, BEFORE);
      cluster.kill(2);
      for (int id = BEFORE + 1; id <= LAST_HELD_UP; id++) {
        Thread.sleep(CADENCE);
        play(client, id, id);
      }

      assertThat(client.save(upload(LAST_HELD_UP + 1), Duration.ofSeconds(6)))
          .isInstanceOf(Outcome.Backlogged.class);
      assertThat(client.save(upload(LAST_HELD_UP), PATIENCE))
          .isInstanceOfSatisfying(
              Outcome.Saved.class, again -> assertThat(again.repeat()).isTrue());
      assertThat(client.status())
          .extracting(
              Client.Status::lastSaved, Client.Status::lastPublished, Client.Status::backlog)
          .containsExactly((long) LAST_HELD_UP, (long) BEFORE, (long) BACKLOG);

      cluster.restart(2);
      play(client, LAST_HELD_UP + 1, LAST);
      assertThat(live.get(5, MINUTES)).isEqualTo(undisturbed);
      assertThat(subscribe(client).get(5, MINUTES)).isEqualTo(undisturbed);
    }
  }

  @Test
  void exposuresThatWaitedAtTheTelescopeComeOutTheSame(@TempDir Path inbox) throws Exception {
    try (TestCluster cluster = TestCluster.start(dir, 3);
        Client client = cluster.client()) {
      Future<String> live = subscribe(client);
      Process watcher = watch(inbox);
      try {
        drop(inbox, 1, BEFORE, Duration.ZERO);
        awaitPublished(client, BEFORE);
        for (int node = 0; node < 3; node++) {
          cluster.reboot(node);
        }
        drop(inbox, BEFORE + 1, LAST_HELD_UP, CADENCE);
        cluster.local().start();
        drop(inbox, LAST_HELD_UP + 1, LAST, Duration.ofMillis(50));
        assertThat(live.get(5, MINUTES)).isEqualTo(undisturbed);
        assertThat(subscribe(client).get(5, MINUTES)).isEqualTo(undisturbed);
      } finally {
        watcher.destroyForcibly().waitFor();
      }
    }
  }

  private static Upload upload(long id) {
    return Uploads.avro(SURVEY.observe(id).exposure());
  }

  private static void play(Client client, int from, int until) throws Exception {
    new Player(CatchUpEndToEndTest::upload, client::save).play(from, until);
  }

  private static void awaitPublished(Client client, int id) throws InterruptedException {
    try (AlertStream stream = client.alerts(Subscription.range(id, id).givingUpAfter(PATIENCE))) {
      assertThat(stream.nextAlerts()).isNotEmpty();
    }
    assertThat(client.status().lastPublished()).isEqualTo(id);
  }

  /** The digest of all the night's alerts, as one subscriber gets them from now on. */
  private static Future<String> subscribe(Client client) {
    FutureTask<String> digest =
        new FutureTask<>(
            () -> {
              MessageDigest sha = MessageDigest.getInstance("SHA-256");
              long alerts = 0;
              try (AlertStream stream = client.alerts(Subscription.range(1, LAST))) {
                for (var event = stream.next(); event.isPresent(); event = stream.next()) {
                  if (event.get() instanceof StreamEvent.Alert alert) {
                    sha.update(alert.bytes());
                    alerts++;
                  }
                }
              }
              assertThat(alerts)
                  .isEqualTo(client.exposures(1).stream().mapToLong(e -> e.alerts()).sum());
              return alerts + " alerts, " + HexFormat.of().formatHex(sha.digest());
            });
    Thread.ofPlatform().daemon().start(digest);
    return digest;
  }

  private Process watch(Path inbox) throws IOException {
    return CommandRun.process(
            "ingest", "--watch", inbox.toString(), "--coverage", "--dir", dir.toString())
        .redirectErrorStream(true)
        .redirectOutput(dir.resolve("watcher.log").toFile())
        .start();
  }

  private static void drop(Path inbox, int from, int until, Duration apart) throws Exception {
    for (int id = from; id <= until; id++) {
      Thread.sleep(apart);
      Exposure rows = SURVEY.observe(id).exposure();
      String name = "exposureId=%s mjd=%s band=%s".formatted(id, rows.mjd(), rows.band().letter());
      Path table = inbox.resolve(name + ".avro");
      Files.write(table, ExposureWriter.write(UploadFormat.AVRO, rows));
      Files.write(inbox.resolve(name + "-coverage.csv"), ExposureWriter.write(rows.coverage()));
      Sealer.DEFAULT.seal(List.of(table));
    }
  }
}
