package skytile.publish.stream;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import skytile.exposure.DecidedExposure;
import skytile.limit.Origin;

/**
 * Where the readers are, which tells the spool what to keep. One whose stream has broken off will
 * most likely resume, and so counts where it stopped until its client opens another. Any thread may
 * use it.
 */
final class ReaderPositions {
  /** A reader that is further back would come only once the spool's files have turned over. */
  private static final int NEAR_EXPOSURES = 256;

  private static final int MOST_ABSENT = 1024;

  /** So many filters are taken to cost as much, each by itself, as reading all for them does. */
  private static final int CROWD = 8;

  private record Position(Origin client, long through, long until, double share) {
    static Position of(OpenStream stream) {
      return new Position(
          stream.origin(),
          stream.completeThrough(),
          stream.start().until(),
          !stream.selection().history()
              ? 0
              : stream.selection().filter().isEmpty() ? 1 : 1.0 / CROWD);
    }

    /** It must be complete through {@code near} at least. */
    boolean awaits(long exposureId, long near) {
      return exposureId > through && through >= near && exposureId <= until;
    }

    double shareOf(long exposureId, long near) {
      return awaits(exposureId, near) ? share : 0;
    }
  }

  private final Set<OpenStream> open = new LinkedHashSet<>();

  private final IdGaps gaps = new IdGaps();

  /** The latest first. */
  private final Deque<Position> absent = new ArrayDeque<>();

  /** It counts as open until it stops. */
  void add(OpenStream stream) {
    enter(stream);
    stream.whenStopped(() -> leave(stream));
  }

  private synchronized void enter(OpenStream stream) {
    open.add(stream);
    absent.stream()
        .filter(it -> it.client.equals(stream.origin()))
        .findFirst()
        .ifPresent(absent::remove);
  }

  private synchronized void leave(OpenStream stream) {
    open.remove(stream);
    if (stream.completeThrough() < stream.start().until()) {
      absent.addFirst(Position.of(stream));
    }
    if (absent.size() > MOST_ABSENT) {
      absent.removeLast();
    }
  }

  /** Takes the first exposures that are at or past an id, which a stream is about to read. */
  synchronized void noteExposures(long from, List<DecidedExposure> exposures) {
    gaps.note(from, exposures);
  }

  /** Whether several open streams are in an exposure, or about to come to it. */
  synchronized boolean hasCrowd(long exposureId) {
    long near = gaps.back(exposureId, NEAR_EXPOSURES);
    return open.stream().filter(it -> Position.of(it).awaits(exposureId, near)).limit(CROWD).count()
        == CROWD;
  }

  /**
   * How many readings of an exposure's histories those want who are in it or about to come, up to
   * one. The id just before an exposure's stands for the exposure before it.
   */
  synchronized double demand(long id) {
    long exposureId = gaps.back(id + 1, 1);
    long near = gaps.back(exposureId, NEAR_EXPOSURES);
    double sum = 0;
    for (var streams = open.iterator(); sum < 1 && streams.hasNext(); ) {
      sum += Position.of(streams.next()).shareOf(exposureId, near);
    }
    for (var positions = absent.iterator(); sum < 1 && positions.hasNext(); ) {
      sum += positions.next().shareOf(exposureId, near);
    }
    return sum;
  }
}
