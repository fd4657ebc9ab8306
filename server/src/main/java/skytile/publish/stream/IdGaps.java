package skytile.publish.stream;

import it.unimi.dsi.fastutil.longs.Long2LongLinkedOpenHashMap;
import java.util.List;
import skytile.exposure.DecidedExposure;

/**
 * The gaps between exposures' ids that streams have lately come across, so that distances can be
 * told in exposures. Any id outside them is taken for an exposure's. For one thread at a time.
 */
final class IdGaps {
  private static final int MOST_GAPS = 4096;

  /** By the exposure that ends a gap, the id just before that gap. The latest noted comes last. */
  private final Long2LongLinkedOpenHashMap before = new Long2LongLinkedOpenHashMap();

  /** Takes the first exposures that are at or past an id. */
  void note(long from, List<DecidedExposure> exposures) {
    long previous = from - 1;
    for (DecidedExposure exposure : exposures) {
      long id = exposure.id();
      if (previous < id - 1) {
        before.putAndMoveToLast(id, Math.min(previous, back(id, 1)));
      }
      previous = id;
    }
    while (before.size() > MOST_GAPS) {
      before.removeFirstLong();
    }
  }

  /** The id that lies so many exposures before this one. */
  long back(long exposureId, int exposures) {
    if (before.isEmpty()) {
      return exposureId - exposures;
    }
    long id = exposureId;
    for (int step = 0; step < exposures; step++) {
      id = before.getOrDefault(id, id - 1);
    }
    return id;
  }
}
