package skytile.faults;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.URI;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.apache.avro.file.DataFileStream;
import org.apache.avro.generic.GenericDatumReader;
import org.apache.avro.generic.GenericRecord;
import skytile.client.Client;
import skytile.client.Endpoints;
import skytile.client.Outcome;
import skytile.client.Upload;
import skytile.deployment.LocalCluster;
import skytile.exposure.Coverage;
import skytile.node.Health;
import skytile.node.Ports;
import skytile.survey.SimulatedSurvey;
import skytile.survey.SurveyPlan;
import skytile.telescope.Uploads;
import skytile.world.Await;

/**
 * For {@code scripts/check-upgrade}: WORK OLD NEW, where OLD is the launcher of a release before
 * 4.1. A rolling restart must be refused, and so must one new node among old ones. All are then
 * killed and started on the new build. The old alerts must be unchanged, and the fault tests'
 * clients, which read from the first exposure on, must find every promise kept.
 */
public final class StoppingUpgrade {
  private static final SimulatedSurvey SURVEY =
      new SimulatedSurvey(new SurveyPlan(1, 2000, 5, 1, 10, 3, false));
  private static final Duration PATIENCE = Duration.ofMinutes(2);
  private static final int OLD_EXPOSURES = 30;

  private StoppingUpgrade() {}

  public static void main(String[] args) throws Exception {
    Path work = Path.of(args[0]);
    Path dir = work.resolve("cluster");
    String next = args[2];
    String settings =
        " --set=log-slack-mib=0 --set=flush-seconds=1 --set=shards=16 --set=warm-up=false";
    run(args[1], "up --nodes=3 --base-port=" + Ports.freeBase(3) + settings, dir, 0);
    try (LocalCluster cluster = LocalCluster.open(dir, LocalCluster.Lifetime.UNLIMITED);
        Client client = new Client(Endpoints.ofDirectory(dir));
        Client first = new Client(Endpoints.ofDirectory(dir).only(0))) {
      save(client, 1, OLD_EXPOSURES / 2);
      assertThat(run(next, "restart", dir, 1))
          .contains("cannot share a cluster", "'cluster down' and 'cluster up'");

      cluster.node(0).stop();
      run(next, "start-node 0", dir, 0);
      Await.passing(
          PATIENCE,
          () ->
              assertThat(first.get(Health.READY, "*/*", Duration.ofSeconds(10)).message())
                  .contains("A rolling upgrade starts from release 4.1"));
      save(client, OLD_EXPOSURES / 2 + 1, OLD_EXPOSURES);
      List<GenericRecord> before = alerts(cluster.urls().get(1));

      cluster.kill();
      run(next, "up", dir, 0);
      for (URI node : cluster.urls()) {
        assertThat(alerts(node)).isNotEmpty().isEqualTo(before);
      }
      goOn(dir, work.resolve("record"));
    }
  }

  /** The telescope begins by sending the old exposures again. */
  private static void goOn(Path dir, Path record) throws Exception {
    try (Observatory observatory =
        new Observatory(
            Endpoints.ofDirectory(dir), record, StoppingUpgrade::upload, Duration.ofMillis(200))) {
      Await.until("the new exposures", () -> observatory.acknowledged() >= 2 * OLD_EXPOSURES);
      Observatory.Verdict verdict = observatory.finish();
      System.out.println(verdict.audit());
      assertThat(verdict.broken()).isEmpty();
      System.out.println("no promise was broken");
    }
  }

  /** Release 1 takes no coverage. */
  private static Upload upload(long id) {
    return Uploads.avro(SURVEY.observe(id).exposure().with(Coverage.NONE));
  }

  private static void save(Client client, long from, long through) throws InterruptedException {
    for (long id = from; id <= through; id++) {
      assertThat(client.save(upload(id), PATIENCE)).isInstanceOf(Outcome.Saved.class);
    }
  }

  /** By a stock reader, which every release serves. */
  private static List<GenericRecord> alerts(URI node) throws IOException {
    URI old = node.resolve("/v1/alerts?from=1&until=" + OLD_EXPOSURES);
    try (var stream =
        new DataFileStream<GenericRecord>(old.toURL().openStream(), new GenericDatumReader<>())) {
      List<GenericRecord> all = new ArrayList<>();
      stream.forEach(all::add);
      return all;
    }
  }

  private static String run(String build, String words, Path dir, int status)
      throws IOException, InterruptedException {
    List<String> command = new ArrayList<>(List.of(build, "cluster"));
    command.addAll(List.of(words.split(" ")));
    command.add("--dir=" + dir);
    Process process = new ProcessBuilder(command).redirectErrorStream(true).start();
    String said = new String(process.getInputStream().readAllBytes(), UTF_8);
    System.out.print(said);
    assertThat(process.waitFor()).isEqualTo(status);
    return said;
  }
}
