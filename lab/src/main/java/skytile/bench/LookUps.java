package skytile.bench;

import com.fasterxml.jackson.databind.JsonNode;
import it.unimi.dsi.fastutil.doubles.DoubleArrayList;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import skytile.client.Client;
import skytile.client.Reply;
import skytile.exposure.Exposure;
import skytile.world.Unavailable;

/**
 * Keeps asking for a random old alert, its object and the cone around it, on each node in turn, and
 * checks that the three answers fit together.
 */
final class LookUps implements AutoCloseable {
  private static final int SAMPLED_EXPOSURES = 16;
  private static final Duration PAUSE = Duration.ofMillis(10);

  private final List<Client> nodes = new ArrayList<>();
  private final Map<String, DoubleArrayList> millis = new LinkedHashMap<>();
  private final FutureTask<Integer> asking;
  private volatile boolean stopped;

  LookUps(Client cluster, NumberedWorkload numbered) {
    for (int node = 0; node < cluster.endpoints().nodes().size(); node++) {
      nodes.add(new Client(cluster.endpoints().only(node)));
    }
    SplittableRandom random = new SplittableRandom(numbered.seed());
    List<Exposure> past =
        random
            .longs(SAMPLED_EXPOSURES, numbered.afterExposure() + 1, numbered.lastOfPast() + 1)
            .mapToObj(numbered::exposure)
            .filter(exposure -> exposure.size() > 0)
            .toList();
    asking = new FutureTask<>(() -> keepAsking(past, random));
    Thread.ofPlatform().name("look-ups").daemon().start(asking);
  }

  List<String> finish() throws InterruptedException, ExecutionException {
    stopped = true;
    int turns = asking.get();
    return millis.entrySet().stream()
        .map(
            each ->
                "look-up of %s: %s, of %s"
                    .formatted(
                        each.getKey(),
                        Percentiles.of(each.getValue().doubleStream()).in(" ms"),
                        turns))
        .toList();
  }

  private int keepAsking(List<Exposure> past, SplittableRandom random) throws InterruptedException {
    int turn = 0;
    for (; !stopped; turn++) {
      Exposure exposure = past.get(random.nextInt(past.size()));
      int row = random.nextInt(exposure.size());
      String alertId = Long.toString(exposure.alertId(row));
      // Each from another node than the last, whose cache that one has not warmed.
      JsonNode alert = timed(turn, "an alert", "/v1/alerts/" + alertId);
      String objectId = alert.required("objectId").asText();
      JsonNode object = timed(turn + 1, "a light curve", "/v1/objects/" + objectId);
      String cone =
          "/v1/objects?radius=60&ra=%s&dec=%s".formatted(exposure.ra()[row], exposure.dec()[row]);
      JsonNode near = timed(turn + 2, "a cone", cone);
      if (!alert.required("alertId").asText().equals(alertId)
          || !object.required("detections").findValuesAsText("detectionId").contains(alertId)
          || !(near.hasNonNull("next") || near.findValuesAsText("objectId").contains(objectId))) {
        throw new IllegalStateException("the look-ups around alert " + alertId + " disagree");
      }
      Thread.sleep(PAUSE);
    }
    return turn;
  }

  private JsonNode timed(int turn, String what, String target) throws InterruptedException {
    long startNanos = System.nanoTime();
    Reply reply =
        nodes.get(turn % nodes.size()).get(target, "application/json", Duration.ofMinutes(1));
    millis
        .computeIfAbsent(what, _ -> new DoubleArrayList())
        .add((System.nanoTime() - startNanos) / 1e6);
    if (reply.status() != 200) {
      throw new Unavailable("the look-up of " + target + " failed: " + reply);
    }
    return reply.json();
  }

  @Override
  public void close() {
    stopped = true;
    nodes.forEach(Client::close);
  }
}
