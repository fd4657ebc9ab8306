package skytile.faults;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.net.URI;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import skytile.client.Client;
import skytile.client.Endpoints;
import skytile.client.Outcome;
import skytile.client.Upload;
import skytile.exposure.Ids;
import skytile.node.TestCluster;
import skytile.world.Await;
import skytile.world.LongRun;

/** A worker for each chip, which knows of no other. Some die, then the leader, and nobody acts. */
@LongRun
@Timeout(600)
class ChipWorkersEndToEndTest {
  private static final int CHIPS = 200;
  private static final int EXPOSURES = 100;
  private static final int WORKERS_DIE_AT = 70;
  private static final int LEADER_DIES_AT = 85;
  private static final Duration DEADLINE = Duration.ofSeconds(1);
  private static final Duration PATIENCE = Duration.ofMinutes(2);

  /** The one alert of each chip that was acknowledged. */
  private final Set<Long> acknowledged = ConcurrentHashMap.newKeySet();

  private final Map<Long, Long> lastSentNanos = new ConcurrentHashMap<>();
  private final Map<Long, Long> firstAnswerNanos = new ConcurrentHashMap<>();

  @Test
  void theSurveyGoesOnAndEveryAcknowledgedChipHasItsAlerts(@TempDir Path folder) throws Exception {
    try (TestCluster cluster = TestCluster.start(folder, 3);
        Client client = new Client(cluster.endpoints().withToken(cluster.local().adminToken()));
        ExecutorService threads = Executors.newCachedThreadPool()) {
      client
          .post(
              "/v1/admin/camera?chips=0-199&atLeast=100&deadline=" + DEADLINE.toSeconds(), PATIENCE)
          .succeeded();
      List<Future<?>> workers = new ArrayList<>();
      for (int chip = 0; chip < CHIPS; chip++) {
        int own = chip;
        workers.add(threads.submit(() -> work(cluster.endpoints(), own)));
      }
      Await.until("the workers' end", () -> lastSentNanos.containsKey((long) WORKERS_DIE_AT));
      workers.subList(0, 50).forEach(it -> it.cancel(true));
      int leader = client.status().json().required("leader").asInt();
      Await.until("the leader's end", () -> lastSentNanos.containsKey((long) LEADER_DIES_AT));
      long killedNanos = System.nanoTime();
      cluster.kill(leader);
      Await.until(
          "a new leader", () -> client.status().json().path("leader").asInt(leader) != leader);
      long electedNanos = System.nanoTime();
      for (Future<?> worker : workers.subList(50, CHIPS)) {
        worker.get();
      }

      List<Client.SavedExposure> saved = client.exposures(1);
      assertThat(saved)
          .hasSize(EXPOSURES)
          .allMatch(it -> it.alerts() >= 100 && it.alerts() + it.missingChips().size() == CHIPS);
      assertThat(alertIds(client))
          .hasSizeGreaterThanOrEqualTo(acknowledged.size())
          .matches(all -> all.containsAll(acknowledged));
      Duration longest =
          LongStream.rangeClosed(1, EXPOSURES)
              .mapToObj(id -> waitOf(id, killedNanos, electedNanos).minus(DEADLINE))
              .max(Duration::compareTo)
              .orElseThrow();
      assertThat(longest).isLessThan(Duration.ofSeconds(5));
    }
  }

  /** From its last chip to its first answer, apart from the election. */
  private Duration waitOf(long id, long killedNanos, long electedNanos) {
    long from = lastSentNanos.get(id);
    long to = firstAnswerNanos.get(id);
    return Duration.ofNanos(
        to - from - Math.max(0, Math.min(to, electedNanos) - Math.max(from, killedNanos)));
  }

  private Void work(Endpoints all, int chip) throws InterruptedException {
    List<URI> nodes = new ArrayList<>(all.nodes());
    Collections.rotate(nodes, chip);
    byte[] table = "ra,dec,flux,fluxErr\n%s,1,100,5\n".formatted(10 + chip / 100.0).getBytes(UTF_8);
    try (Client client = new Client(new Endpoints(nodes, all.token(), all.ca()))) {
      for (long id = 1; id <= EXPOSURES; id++) {
        if (!firstAnswerNanos.containsKey(id)) {
          lastSentNanos.put(id, System.nanoTime());
        }
        Upload upload = new Upload(id, 61_409 + id / 1000.0, "r", Upload.CSV, table);
        Outcome outcome = client.save(upload.ofChips(Integer.toString(chip)), PATIENCE);
        if (outcome instanceof Outcome.Saved) {
          firstAnswerNanos.putIfAbsent(id, System.nanoTime());
          acknowledged.add(Ids.alertId(id, Ids.key(chip, 0)));
        } else {
          assertThat(outcome.toString()).contains("409", "without chip " + chip);
        }
      }
    }
    return null;
  }

  private static Set<Long> alertIds(Client client) throws Exception {
    byte[] lines =
        client
            .get("/v1/alerts?from=1&until=" + EXPOSURES, "application/x-ndjson", PATIENCE)
            .succeeded()
            .body();
    Set<Long> ids = ConcurrentHashMap.newKeySet();
    new ObjectMapper()
        .readerFor(JsonNode.class)
        .<JsonNode>readValues(lines)
        .forEachRemaining(alert -> ids.add(alert.required("alertId").asLong()));
    return ids;
  }
}
