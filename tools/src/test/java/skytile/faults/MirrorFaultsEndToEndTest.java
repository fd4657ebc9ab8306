package skytile.faults;

import static org.assertj.core.api.Assertions.assertThat;

import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.apache.commons.io.file.PathUtils;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import skytile.node.Health;
import skytile.node.TestCluster;
import skytile.node.TestMirror;
import skytile.survey.SimulatedSurvey;
import skytile.survey.SurveyPlan;
import skytile.telescope.Uploads;
import skytile.world.Await;
import skytile.world.LongRun;

/**
 * Faults of a real mirror and of its upstream, while its stream and its Kafka topic are recorded
 * beside the cluster's clients. The cluster keeps no spare files, so an absence needs pages.
 */
@LongRun
class MirrorFaultsEndToEndTest {
  private static final SimulatedSurvey SURVEY =
      new SimulatedSurvey(new SurveyPlan(1, 400, 5, 1, 10, 3, true));
  private static final Map<String, String> SETTINGS =
      Map.of("log-slack-mib", "0", "flush-seconds", "1", "shards", "4");
  private static final Duration OUTAGE = Duration.ofSeconds(4);

  @Test
  void noFaultOfAMirrorBreaksAPromise(@TempDir(cleanup = CleanupMode.ON_SUCCESS) Path dir)
      throws Exception {
    Path record = dir.resolve("record");
    try (TestCluster cluster = TestCluster.start(dir.resolve("cluster"), 3, SETTINGS);
        TestMirror mirror = new TestMirror(dir.resolve("mirror"));
        Observatory observatory =
            new Observatory(
                cluster.endpoints(),
                record,
                id -> Uploads.avro(SURVEY.observe(id).exposure()),
                Duration.ofMillis(400))) {
      List<URI> nodes = cluster.endpoints().nodes();
      // It learns of the others, and follows the node that will freeze.
      mirror.start(nodes.subList(0, 1), "--kafka=embedded");
      observatory.listenTo("mirror", mirror.client());
      mirror.awaitReady();
      mirror.client().get(Health.KAFKA, "*/*", Duration.ofMinutes(1)).succeeded();
      KafkaWitness kafka = new KafkaWitness("127.0.0.1:" + (mirror.url().getPort() + 9));

      cluster.pause(0);
      Thread.sleep(OUTAGE);
      cluster.resume(0);

      mirror.kill();
      Thread.sleep(OUTAGE);
      PathUtils.cleanDirectory(mirror.dir().resolve("exposures"));
      Files.write(mirror.dir().resolve("register/tail"), new byte[100]);
      mirror.start(nodes.subList(0, 1), "--kafka=embedded");
      mirror.awaitReady();

      cluster.restart(0);
      Observatory.Verdict verdict = observatory.finish();

      assertThat(verdict.broken()).as("%s%n%s", verdict.audit(), mirror.log()).isEmpty();
      assertThat(kafka.mistakes(Selections.file(record, Selections.FULL))).isEmpty();
      assertThat(mirror.log())
          .containsPattern(
              "(?s)tail is set aside as tail\\.aside-0.*is (being )?copied from its peers");
    }
  }

  @Test
  void lateLostDamagedAndStaleSlicesBreakNoPromise(
      @TempDir(cleanup = CleanupMode.ON_SUCCESS) Path dir) throws Exception {
    try (TestCluster cluster = TestCluster.start(dir.resolve("cluster"), 1, Map.of("shards", "4"));
        FaultyRelay one = new FaultyRelay(cluster.endpoints(), 0, 0, 1);
        FaultyRelay two = new FaultyRelay(cluster.endpoints(), 0, 0, 2);
        TestMirror mirror = new TestMirror(dir.resolve("mirror"));
        Observatory observatory =
            new Observatory(
                cluster.endpoints(),
                dir.resolve("record"),
                id -> Uploads.avro(SURVEY.observe(id).exposure()),
                Duration.ofMillis(400))) {
      mirror.start(List.of(one.url(), two.url()));
      observatory.listenTo("mirror", mirror.client());
      // One of the observatory's filters passes nothing before a field's seventh visit.
      Await.passing(
          Duration.ofMinutes(3),
          () -> {
            assertThat(Stream.of(one, two).flatMap(it -> it.dealt().keySet().stream()))
                .as(mirror.log())
                .contains(FaultyRelay.Fault.values());
            assertThat(observatory.acknowledged()).isGreaterThanOrEqualTo(7L * SURVEY.fieldCount());
          });
      Observatory.Verdict verdict = observatory.finish();

      assertThat(verdict.broken()).as("%s%n%s", verdict.audit(), mirror.log()).isEmpty();
    }
  }
}
