package skytile.telescope;

import java.io.IOException;
import java.time.Duration;
import java.util.function.Consumer;
import skytile.client.Outcome;
import skytile.client.Upload;

/** After a fork, a cluster takes nothing without its receipt until an operator reopens it. */
public final class Reopening {
  private static final Duration RETRY = Duration.ofSeconds(1);

  private Reopening() {}

  /** Sends an upload until it has a final answer. */
  public interface Saver {
    Outcome save(Upload upload, Duration patience) throws IOException, InterruptedException;
  }

  /** Waits that out for as long as the patience, and says once that it does. */
  public static Outcome waitOut(
      Saver saver, Upload upload, Duration patience, Consumer<String> notes)
      throws IOException, InterruptedException {
    long endNanos = System.nanoTime() + patience.toNanos();
    for (boolean isFirst = true; ; isFirst = false) {
      Outcome outcome = saver.save(upload, patience);
      if (!(outcome instanceof Outcome.Refused(_, String message, boolean awaitsReopen))
          || !awaitsReopen
          || System.nanoTime() - endNanos >= 0) {
        return outcome;
      } else if (isFirst) {
        notes.accept("exposure %s waits: %s".formatted(upload.exposureId(), message));
      }
      Thread.sleep(RETRY);
    }
  }
}
