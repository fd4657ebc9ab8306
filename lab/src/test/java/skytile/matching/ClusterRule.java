package skytile.matching;

import java.time.Duration;
import java.util.Arrays;
import org.apache.avro.generic.GenericRecord;
import skytile.client.AlertStream;
import skytile.client.Client;
import skytile.client.Outcome;
import skytile.client.StreamEvent;
import skytile.client.Subscription;
import skytile.exposure.Decision;
import skytile.exposure.Exposure;
import skytile.exposure.Ids;
import skytile.telescope.Uploads;

/** Whatever rule an empty cluster has, as its light alerts tell it. Prints each exposure's wait. */
record ClusterRule(Client client) implements MatchRule {
  private static final Duration PATIENCE = Duration.ofMinutes(2);

  @Override
  public Decision decide(Exposure exposure) throws InterruptedException {
    Outcome outcome = client.save(Uploads.avro(exposure), PATIENCE);
    if (!(outcome instanceof Outcome.Saved)) {
      throw new IllegalStateException("not saved: " + outcome);
    }
    long savedNanos = System.nanoTime();
    Decision decision =
        new Decision(new long[exposure.size()], new byte[exposure.size()], new int[0]);
    Subscription one = Subscription.range(exposure.id(), exposure.id()).with("history", false);
    int alerts = 0;
    long firstNanos = savedNanos;
    try (AlertStream stream = client.alerts(one.givingUpAfter(PATIENCE))) {
      for (var event = stream.next(); event.isPresent(); event = stream.next()) {
        if (event.get() instanceof StreamEvent.Alert alert) {
          firstNanos = alerts++ == 0 ? System.nanoTime() : firstNanos;
          GenericRecord fields = alert.decode();
          int row = Arrays.binarySearch(exposure.keys(), Ids.keyOf(alert.alertId()));
          decision.objectIds()[row] = (Long) fields.get("objectId");
          if (fields.hasField("matchConfidence")) {
            decision.confidences()[row] =
                (byte) Math.round(255 * (Float) fields.get("matchConfidence"));
          }
        }
      }
    }
    if (alerts != exposure.size()) {
      throw new IllegalStateException(alerts + " alerts for " + exposure.size() + " detections");
    }
    System.err.printf(
        "exposure %d: the first of %d alerts after %.2f s, the last after %.2f s%n",
        exposure.id(),
        alerts,
        (firstNanos - savedNanos) / 1e9,
        (System.nanoTime() - savedNanos) / 1e9);
    return decision;
  }
}
