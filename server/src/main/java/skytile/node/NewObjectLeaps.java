package skytile.node;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import skytile.alert.Nights;
import skytile.exposure.ExposureRecord;
import skytile.save.access.LedgerClient;
import skytile.sky.Vector;

/**
 * Finds exposures that founded far more objects than their field's last visits did, as one does
 * whose positions are off. It works from the register, so a new leader finds the same.
 */
final class NewObjectLeaps {
  /** About five nights. */
  private static final int EXPOSURES = 5000;

  private static final int VISITS = 5;
  private static final int LEAST_VISITS = 2;
  private static final int FACTOR = 3;

  /** Keeps chance from making a leap of a few objects. */
  private static final int MARGIN = 50;

  private record Visit(Vector centre, int newObjects) {}

  private final Deque<Visit> newestFirst = new ArrayDeque<>();
  private CompletableFuture<Void> reading = CompletableFuture.completedFuture(null);
  private long readThrough;
  private int night;
  private volatile long latest;

  /** The id of the last exposure that leapt in the latest night, or 0. */
  long latest() {
    return latest;
  }

  /** One thread calls this again and again, so the next call repeats a read that failed. */
  void follow(LedgerClient ledger, long lastPublished, Executor executor) {
    if (reading.isDone() && lastPublished > readThrough) {
      var next =
          readThrough == 0
              ? ledger.latestPublished(EXPOSURES)
              : ledger.peekAtExposures(readThrough + 1, EXPOSURES);
      reading = next.thenAcceptAsync(exposures -> add(exposures, lastPublished), executor);
    }
  }

  void add(List<ExposureRecord> exposures, long lastPublished) {
    exposures.stream().filter(it -> it.id() <= lastPublished).forEachOrdered(this::add);
  }

  private void add(ExposureRecord exposure) {
    readThrough = exposure.id();
    if (Nights.of(exposure.mjd()) > night) {
      night = Nights.of(exposure.mjd());
      latest = 0;
    }
    if (exposure.newObjects().isEmpty() || exposure.detections() == 0) {
      return;
    }
    Visit visit = new Visit(exposure.footprint().cone().centre(), exposure.newObjects().getAsInt());
    if (isLeap(visit, exposure.footprint().radiusDeg())) {
      latest = exposure.id();
    }
    newestFirst.addFirst(visit);
    if (newestFirst.size() > EXPOSURES) {
      newestFirst.removeLast();
    }
  }

  private boolean isLeap(Visit visit, double radiusDeg) {
    double near = Vector.chordSquaredOf(3600 * radiusDeg / 4);
    int[] counts =
        newestFirst.stream()
            .filter(earlier -> earlier.centre().chordSquared(visit.centre()) <= near)
            .limit(VISITS)
            .mapToInt(Visit::newObjects)
            .sorted()
            .toArray();
    return counts.length >= LEAST_VISITS
        && visit.newObjects() > FACTOR * counts[counts.length / 2] + MARGIN;
  }
}
