package skytile.telescope;

import java.time.Duration;
import java.util.Optional;
import java.util.function.Consumer;
import skytile.client.AlertStream;
import skytile.client.Client;
import skytile.client.StreamEvent;
import skytile.client.Subscription;
import skytile.world.Unavailable;

/**
 * Reads the alerts of a few saved exposures, without their histories.
 *
 * @param patience how long it waits for the next alert
 */
record PublishedAlerts(Client client, Duration patience) {
  PublishedAlerts(Client client) {
    this(client, Duration.ofSeconds(30));
  }

  void read(long fromId, long toId, Consumer<StreamEvent.Alert> visitor)
      throws InterruptedException {
    Subscription light = Subscription.range(fromId, toId).with("history", false);
    try (AlertStream stream = client.alerts(light.givingUpAfter(patience))) {
      long lastNanos = System.nanoTime();
      for (Optional<StreamEvent> event = stream.next(); event.isPresent(); event = stream.next()) {
        if (event.get() instanceof StreamEvent.Alert alert) {
          visitor.accept(alert);
          lastNanos = System.nanoTime();
        } else if (event.get() instanceof StreamEvent.Progress progress
            && progress.completeThrough() < toId
            && System.nanoTime() - lastNanos > patience.toNanos()) {
          // While a shard is away, heartbeats keep the stream's own patience from running out.
          throw new Unavailable(
              "no alert of exposures %s to %s has come for %s s; see skytile status"
                  .formatted(fromId, toId, patience.toSeconds()));
        }
      }
    }
  }
}
