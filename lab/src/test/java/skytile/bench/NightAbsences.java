package skytile.bench;

import java.util.concurrent.CountDownLatch;
import picocli.CommandLine.Option;

/** Has the subscribers of {@link FarNight} stop at scattered places, and come back all at once. */
final class NightAbsences {
  enum Manner {
    NEVER,
    FROZEN,
    DISCONNECTED
  }

  @Option(names = "--absent", description = "How these subscribers stop: ${COMPLETION-CANDIDATES}.")
  private Manner manner = Manner.NEVER;

  @Option(names = "--scatter", description = "They stop within the night's first N exposures.")
  private int scatter = 50;

  @Option(names = "--back-at", description = "They come back after so many of its exposures.")
  private int backAt = 115;

  @Option(names = "--addresses", description = "How many loopback addresses subscribers share.")
  private int addresses;

  private final CountDownLatch over = new CountDownLatch(1);

  void prepare(RawSubscriber subscriber, int number, long firstExposureId) {
    if (addresses > 0) {
      subscriber.comeFrom(number % addresses);
    }
    if (manner != Manner.NEVER) {
      // Multiples of the golden ratio lie evenly, so the first few are as far apart as all.
      long place = (long) (number * 0.618034 % 1 * scatter);
      subscriber.plan(
          new RawSubscriber.Absence(firstExposureId + place, manner == Manner.DISCONNECTED, over));
    }
  }

  int backAt() {
    return backAt;
  }

  void end() {
    over.countDown();
  }
}
