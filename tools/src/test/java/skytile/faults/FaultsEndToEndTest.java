package skytile.faults;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import skytile.client.Client;
import skytile.client.Outcome;
import skytile.client.Upload;
import skytile.deployment.LocalNode;
import skytile.node.TestCluster;
import skytile.survey.SimulatedSurvey;
import skytile.survey.SurveyPlan;
import skytile.telescope.Uploads;
import skytile.world.LongRun;

/**
 * Every kind of fault, dealt to real processes in a seeded order while clients are recorded. The
 * log is trimmed all the time, so a node that lost its data must copy its shards. {@code
 * -Dskytile.seed} gives another order, and other victims and bits.
 */
@LongRun
class FaultsEndToEndTest {
  private static final long SEED = Long.getLong("skytile.seed", 1);
  private static final SimulatedSurvey SURVEY =
      new SimulatedSurvey(new SurveyPlan(SEED, 400, 5, 1, 10, 3, true));
  private static final Map<String, String> SETTINGS =
      Map.of("log-slack-mib", "0", "flush-seconds", "1", "shards", "16");

  private record Fault(Mishaps.Kind kind, boolean toLeader) {}

  @Test
  void noFaultBreaksAPromise(@TempDir(cleanup = CleanupMode.ON_SUCCESS) Path dir) throws Exception {
    SplittableRandom random = new SplittableRandom(SEED);
    try (TestCluster cluster = TestCluster.start(dir.resolve("cluster"), 3, SETTINGS);
        Observatory observatory =
            new Observatory(
                cluster.endpoints(),
                dir.resolve("record"),
                FaultsEndToEndTest::upload,
                Duration.ofMillis(400))) {
      Mishaps mishaps = new Mishaps(cluster, observatory, dir.resolve("older"), random);
      for (Fault fault : faults(random)) {
        mishaps.deal(fault.kind(), fault.toLeader());
      }
      Observatory.Verdict verdict = observatory.finish();

      assertThat(verdict.broken()).as("seed %d: %s", SEED, verdict.audit()).isEmpty();
      assertThat(verdict.audit().toString()).doesNotContain("untested");
      assertThat(verdict.lookUps()).isGreaterThan(100);
      StringBuilder logs = new StringBuilder();
      for (LocalNode node : cluster.local().nodes()) {
        logs.append(Files.readString(node.logFile()));
      }
      assertThat(logs).contains("is damaged", "is copied from its peers", "OTHERS_WENT_ON");
      assertTheFirstExposureIsStillKnown(cluster);
    }
  }

  /** Its rows left the log long ago. */
  private static void assertTheFirstExposureIsStillKnown(TestCluster cluster) throws Exception {
    Upload first = upload(1);
    Upload second = upload(2);
    Upload other = new Upload(1, first.mjd(), first.band(), second.contentType(), second.body());
    try (Client client = cluster.client()) {
      assertThat(client.save(first, Duration.ofMinutes(1)))
          .isInstanceOfSatisfying(Outcome.Saved.class, it -> assertThat(it.repeat()).isTrue());
      assertThat(client.save(other, Duration.ofMinutes(1)))
          .isInstanceOfSatisfying(
              Outcome.Refused.class, it -> assertThat(it.status()).isEqualTo(409));
    }
  }

  private static Upload upload(long id) {
    return Uploads.avro(SURVEY.observe(id).exposure());
  }

  private static List<Fault> faults(SplittableRandom random) {
    List<Fault> faults = new ArrayList<>();
    for (Mishaps.Kind kind : Mishaps.Kind.values()) {
      faults.add(new Fault(kind, true));
      faults.add(new Fault(kind, false));
    }
    Collections.shuffle(faults, random);
    return faults;
  }
}
