package skytile.store.read;

import java.util.Comparator;
import java.util.List;
import java.util.function.Consumer;
import skytile.exposure.Visit;
import skytile.store.CurvePosition;
import skytile.store.layer.Run;

/**
 * A place in the endless check of a shard's runs, which it takes in order of their numbers. Light
 * curves count as their length unpacked.
 */
public final class Scrub {
  private static final int VISIT_BYTES_A_DETECTION = 8;

  /** Runs that are written during a round wait for the next, so that each round ends. */
  private long lastOfRound;

  private long runNumber;

  /** A copy puts several of a shard's sections in one file. */
  private long runOffset;

  private CurvePosition nextCurve = CurvePosition.at(0);
  private long nextVisit;

  /**
   * Checks about this many bytes, and stops early at the end of a round. It shows each run to
   * {@code onEntry} first.
   */
  public synchronized void advance(List<Run> runs, long bytes, Consumer<Run> onEntry) {
    List<Run> sorted =
        runs.stream()
            .sorted(
                Comparator.comparingLong(Run::number)
                    .thenComparingLong(run -> run.label().offset()))
            .toList();
    if (runNumber == 0 && !sorted.isEmpty()) {
      lastOfRound = sorted.getLast().number();
    }
    long left = bytes;
    for (Run run : sorted) {
      if (run.number() > lastOfRound) {
        break;
      }
      long offset = run.label().offset();
      if (run.number() > runNumber || (run.number() == runNumber && offset > runOffset)) {
        moveTo(run.number(), offset);
      }
      while (run.number() == runNumber && offset == runOffset) {
        if (left <= 0) {
          return;
        }
        if (nextCurve.equals(CurvePosition.at(0))) {
          onEntry.accept(run);
        }
        left -= check(run, (int) Math.min(left, Layers.PAGE_BYTES));
      }
    }
    moveTo(0, 0);
  }

  private long check(Run run, int bytes) {
    run.file.forget();
    Layers alone = new Layers(List.of(run));
    if (!nextCurve.equals(CurvePosition.END)) {
      Layers.Selection page = alone.select(run.region(), nextCurve, Integer.MAX_VALUE, bytes);
      long checked = page.reader().fetch();
      nextCurve = page.next();
      return checked;
    }
    List<Visit> visits = alone.visits(nextVisit, Long.MAX_VALUE, bytes / VISIT_BYTES_A_DETECTION);
    if (visits.isEmpty()) {
      moveTo(runNumber, runOffset + 1);
      return 0;
    }
    nextVisit = visits.getLast().exposureId() + 1;
    return VISIT_BYTES_A_DETECTION * visits.stream().mapToLong(Visit::size).sum();
  }

  private void moveTo(long number, long offset) {
    runOffset = offset;
    runNumber = number;
    nextCurve = CurvePosition.at(0);
    nextVisit = 0;
  }
}
