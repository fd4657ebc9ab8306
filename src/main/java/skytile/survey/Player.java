package skytile.survey;

import java.time.Duration;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Gatherers;
import java.util.stream.Stream;
import skytile.client.Outcome;
import skytile.client.Upload;
import skytile.world.BadInput;
import skytile.world.Unavailable;

/** Plays exposures to a cluster in order, with a few on their way at once. */
public final class Player {
  public static final Duration PATIENCE = Duration.ofMinutes(5);
  private static final int MADE_AHEAD = 4;
  private static final int IN_FLIGHT = 4;

  /** Sends one exposure until its fate is known. */
  public interface Sender {
    Outcome save(Upload upload, Duration patience) throws InterruptedException;
  }

  /** When an exposure set out and when it was acknowledged, by {@link System#nanoTime}. */
  public record Receipt(long exposureId, boolean repeat, long sentNanos, long savedNanos) {}

  private Player() {}

  /** Makes each upload shortly before it is needed, and hands over the receipts in order. */
  public static <T> void play(
      Stream<T> exposures, Function<T, Upload> make, Sender sender, Consumer<Receipt> receipts) {
    exposures
        .gather(Gatherers.mapConcurrent(MADE_AHEAD, make))
        .gather(Gatherers.mapConcurrent(IN_FLIGHT, upload -> save(upload, sender)))
        .forEachOrdered(receipts);
  }

  /** Returns once the exposure is saved, and throws if it will not be. */
  public static Receipt save(Upload upload, Sender sender) {
    long id = upload.exposureId();
    long sentNanos = System.nanoTime();
    try {
      while (true) {
        switch (sender.save(upload, PATIENCE)) {
          case Outcome.Saved saved -> {
            return new Receipt(id, saved.repeat(), sentNanos, System.nanoTime());
          }
          case Outcome.TooEarly(long lastSaved)
              when id - lastSaved <= IN_FLIGHT
                  && System.nanoTime() - sentNanos < PATIENCE.toNanos() ->
              Thread.sleep(10);
          case Outcome.TooEarly(long lastSaved) ->
              throw new BadInput("exposure %d cannot follow exposure %d".formatted(id, lastSaved));
          case Outcome.Refused refused ->
              throw new BadInput("exposure %d was refused: %s".formatted(id, refused.message()));
          case Outcome.Backlogged _ -> throw new Unavailable("the backlog stays at its bound");
          case Outcome.Unknown(String cause) ->
              throw new Unavailable("no node acknowledges exposure %d: %s".formatted(id, cause));
        }
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new Unavailable("interrupted while sending exposure " + id);
    }
  }
}
