package skytile.faults;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.zip.CRC32C;
import skytile.client.AlertStream;
import skytile.client.Client;
import skytile.client.Outcome;
import skytile.client.StreamEvent;
import skytile.client.Subscription;
import skytile.client.Upload;
import skytile.node.Health;
import skytile.node.TestCluster;
import skytile.survey.SimulatedSurvey;
import skytile.survey.SurveyPlan;
import skytile.telescope.Uploads;
import skytile.world.Await;

/** For {@code scripts/check-full-disk}, which gives it a folder and mounts of its own. */
public final class FullDisks {
  private static final SimulatedSurvey SURVEY =
      new SimulatedSurvey(new SurveyPlan(9, 40_000, 20, 0, 20, 1, false));
  private static final Duration PATIENCE = Duration.ofSeconds(15);
  private static final int AWAY = 2;

  private final TestCluster cluster;
  private final Client client;
  private long saved;

  private FullDisks(TestCluster cluster, Client client) {
    this.cluster = cluster;
    this.client = client;
  }

  public static void main(String[] args) throws Exception {
    Path dir = Path.of(args[0]);
    try (TestCluster cluster = TestCluster.create(dir, 3, Map.of("reserve-mib", "64"))) {
      for (int node = 0; node < 3; node++) {
        Path data = cluster.dataDir(node);
        Path founded = Files.move(data, data.resolveSibling("founded"));
        run(
            "mount",
            "-t",
            "tmpfs",
            "-o",
            "size=400m",
            "disk",
            Files.createDirectory(data).toString());
        run("cp", "-a", founded + "/.", data.toString());
      }
      cluster.local().start();
      try (Client client = cluster.client()) {
        new FullDisks(cluster, client).play();
      }
    }
    System.out.println("all as promised");
  }

  private void play() throws Exception {
    cluster.kill(AWAY);
    while (waitingFor(AWAY).isEmpty()) {
      assertThat(saveNext()).isInstanceOf(Outcome.Saved.class);
    }
    report("the disks are short");
    assertThat(waitingFor(AWAY)).contains("short of disk");

    Outcome outcome;
    do {
      outcome = saveNext();
    } while (outcome instanceof Outcome.Saved);
    report("uploads are refused with " + outcome);
    assertThat(outcome.toString()).contains("503", "is full");
    assertThat(waitingFor(0) + waitingFor(1)).contains("reserve-mib");
    Await.until(
        "the publication", Duration.ofMinutes(2), () -> client.status().lastPublished() == saved);
    assertThat(List.of(0, 1)).allMatch(this::isReady);
    long sum = checksumAt(0);

    cluster.restart(AWAY);
    Await.until("the absent node", Duration.ofMinutes(2), () -> isReady(AWAY));
    report("the absent node is back");
    cluster.kill(0);
    assertThat(checksumAt(AWAY)).isEqualTo(sum);
    cluster.restart(0);
    Await.until("the restarted node", Duration.ofMinutes(2), () -> isReady(0));
    report("a full node has restarted");

    for (int node = 0; node < 3; node++) {
      run("mount", "-o", "remount,size=500m", cluster.dataDir(node).toString());
    }
    assertThat(saveNext()).isInstanceOf(Outcome.Saved.class);
    Await.until(
        "all waits to end",
        Duration.ofMinutes(2),
        () -> (waitingFor(0) + waitingFor(1) + waitingFor(2)).isEmpty());
    report("the disks have grown");
  }

  private Outcome saveNext() throws InterruptedException {
    Upload next = Uploads.avro(SURVEY.observe(saved + 1).exposure());
    Outcome outcome = client.save(next, PATIENCE);
    saved += outcome instanceof Outcome.Saved ? 1 : 0;
    return outcome;
  }

  private String waitingFor(int node) throws InterruptedException {
    return client.status().json().path("nodes").path(node).path("waitingFor").asText("");
  }

  private boolean isReady(int node) {
    try (Client alone = new Client(cluster.endpoints().only(node))) {
      return alone.get(Health.READY, "*/*", Duration.ofSeconds(1)).status() == 200;
    } catch (InterruptedException e) {
      throw new IllegalStateException(e);
    }
  }

  private long checksumAt(int node) throws InterruptedException {
    CRC32C sum = new CRC32C();
    long alerts = 0;
    try (Client alone = new Client(cluster.endpoints().only(node));
        AlertStream stream = alone.alerts(Subscription.range(1, saved).givingUpAfter(PATIENCE))) {
      for (var batch = stream.nextAlerts(); !batch.isEmpty(); batch = stream.nextAlerts()) {
        batch.stream().map(StreamEvent.Alert::bytes).forEach(sum::update);
        alerts += batch.size();
      }
    }
    assertThat(alerts).isEqualTo(client.exposures(1).stream().mapToLong(it -> it.alerts()).sum());
    return sum.getValue();
  }

  private void report(String what) throws IOException, InterruptedException {
    System.out.printf("after %d exposures, %s%n", saved, what);
    for (int node = 0; node < 3; node++) {
      long freeMib = Files.getFileStore(cluster.dataDir(node)).getUsableSpace() >> 20;
      System.out.printf("  node %d: %d MiB free; %s%n", node, freeMib, waitingFor(node));
    }
  }

  private static void run(String... command) throws IOException, InterruptedException {
    assertThat(new ProcessBuilder(command).inheritIO().start().waitFor()).isZero();
  }
}
