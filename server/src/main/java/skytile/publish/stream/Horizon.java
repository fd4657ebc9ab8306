package skytile.publish.stream;

import java.util.LinkedHashMap;
import java.util.SequencedMap;
import skytile.owner.StreamPart;

/**
 * How far a {@link Stock} has moved on: the latest exposure of which it has discarded a chunk, for
 * each sort of stream that can share chunks. A stream before that <em>trails</em>, since what was
 * built for those ahead of it must be built again. Any thread may use it.
 */
final class Horizon {
  /** Clients choose the parts, so there may be any number. */
  private static final int MOST_SORTS = 1024;

  private record Sort(StreamPart part, boolean history, boolean isDense) {
    Sort(Stock.Kind kind, boolean isDense) {
      this(kind.sheet().span().scope().part(), kind.history(), isDense);
    }
  }

  private final SequencedMap<Sort, Long> exposures = new LinkedHashMap<>();

  /** Of all sorts. It spares streams that keep up the lock. */
  private volatile long latest;

  synchronized void noteDiscarded(Stock.Kind kind, boolean isDense) {
    Sort sort = new Sort(kind, isDense);
    long exposureId = kind.sheet().span().first();
    exposures.putLast(sort, Math.max(exposureId, exposures.getOrDefault(sort, 0L)));
    latest = Math.max(latest, exposureId);
    if (exposures.size() > MOST_SORTS) {
      exposures.pollFirstEntry();
    }
  }

  boolean hasPassed(Stock.Kind kind, boolean isDense) {
    long exposureId = kind.sheet().span().last();
    if (exposureId >= latest) {
      return false;
    }
    synchronized (this) {
      return exposureId < exposures.getOrDefault(new Sort(kind, isDense), 0L);
    }
  }
}
