package skytile.survey;

import java.util.function.LongFunction;
import skytile.client.Client;
import skytile.sky.Pointing;

/** Announces exposures' pointings, as a telescope would. */
public record Announcer(Client client, LongFunction<Pointing> pointings) {
  /** Returns at once, and ignores the answer: a hint must never hold up an exposure. */
  public void announce(long exposureId) {
    Pointing next = pointings.apply(exposureId);
    Thread.startVirtualThread(
        () -> {
          try {
            client.announce(next.raDeg(), next.decDeg(), next.radiusDeg());
          } catch (InterruptedException _) {
            Thread.currentThread().interrupt();
          }
        });
  }
}
