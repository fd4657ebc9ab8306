package skytile.bench;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.net.URLEncoder;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import skytile.client.Client;
import skytile.client.Reply;
import skytile.exposure.Exposure;
import skytile.serve.http.Json;

/**
 * Times replays of single objects' first light alerts, and checks each against a look-up of the
 * light curve. Every replay takes other exposures, so that none finds its work in a cache.
 */
record ObjectReplay(Client client, NumberedWorkload numbered, Optional<Processes> processes) {
  static final int ALERTS = 100;

  Bench.Result run(int warmUps, int count) throws IOException, InterruptedException {
    Exposure founding = numbered.exposure(numbered.firstOfWorkload());
    List<Double> seconds = new ArrayList<>();
    List<Double> coreSeconds = new ArrayList<>();
    boolean right = true;
    // The timed ones come last, and the last of all is of the first exposures.
    for (int run = warmUps + count - 1; run >= 0; run--) {
      int row = run * founding.size() / (warmUps + count);
      String objectId =
          client
              .json(
                  "/v1/objects?radius=0.01&ra=%s&dec=%s"
                      .formatted(founding.ra()[row], founding.dec()[row]))
              .at("/objects/0/objectId")
              .asText();
      long from = numbered.firstOfWorkload() + (long) run * ALERTS;
      String target =
          "/v1/alerts?history=false&from=%s&until=%s&where=%s"
              .formatted(
                  from,
                  from + ALERTS - 1,
                  URLEncoder.encode("objectId = " + objectId, StandardCharsets.UTF_8));
      double coresBefore = coreSeconds();
      long startNanos = System.nanoTime();
      Reply reply = client.get(target, "application/x-ndjson", Duration.ofMinutes(5)).succeeded();
      if (run < count) {
        seconds.add((System.nanoTime() - startNanos) / 1e9);
        coreSeconds.add(coreSeconds() - coresBefore);
      }
      right &= isRight(reply, objectId, run * ALERTS);
    }
    return new Bench.Result(
        List.of(
            "wait: " + Percentiles.of(seconds.stream().mapToDouble(s -> s)).in(" s"),
            "core-seconds: " + Percentiles.of(coreSeconds.stream().mapToDouble(s -> s)).in("")),
        right);
  }

  private boolean isRight(Reply reply, String objectId, int skipped)
      throws IOException, InterruptedException {
    JsonNode curve = client.json("/v1/objects/" + objectId).required("detections");
    List<JsonNode> alerts =
        Json.MAPPER.readerFor(JsonNode.class).<JsonNode>readValues(reply.body()).readAll();
    boolean right = alerts.size() == ALERTS;
    for (int i = 0; i < alerts.size(); i++) {
      right &= alerts.get(i).get("detection").equals(curve.get(skipped + i));
      right &= alerts.get(i).get("nHistory").asInt() == skipped + i;
    }
    return right;
  }

  private double coreSeconds() throws IOException {
    return processes.isPresent() ? processes.get().usage().coreSeconds() : Double.NaN;
  }
}
