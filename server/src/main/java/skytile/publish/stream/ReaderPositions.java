package skytile.publish.stream;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import skytile.exposure.DecidedExposure;
import skytile.limit.Origin;
import skytile.publish.range.Selection;
import skytile.publish.range.StreamPoint;
import skytile.spool.Demand;
import skytile.spool.Demand.Level;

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

  /** The shares of a stream's parts add up to a little less than one. */
  private static final double WHOLE = 0.999;

  private record Place(StreamPoint at, long until, boolean hasStopped) {
    static Place of(OpenStream stream, boolean hasStopped) {
      return new Place(stream.needsFrom(), stream.start().until(), hasStopped);
    }

    /** It must be past the exposure {@code near}. */
    boolean awaits(StreamPoint point, long near) {
      return at.compareTo(point) <= 0 && at.exposureId() > near && point.exposureId() <= until;
    }
  }

  private record Absent(Origin client, Place place, double share) {}

  private final Set<OpenStream> open = new LinkedHashSet<>();

  private final IdGaps gaps = new IdGaps();

  /** The latest first. */
  private final Deque<Absent> absent = new ArrayDeque<>();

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
      absent.addFirst(new Absent(stream.origin(), Place.of(stream, true), shareOf(stream)));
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
    var end = new StreamPoint(exposureId, Long.MAX_VALUE, 0);
    return open.stream().filter(it -> Place.of(it, false).awaits(end, near)).limit(CROWD).count()
        == CROWD;
  }

  /** Whether readers who are still in earlier exposures will want as much as all of this one. */
  boolean isAwaitedFromBehind(long exposureId) {
    return demand().of(previous(exposureId), Long.MAX_VALUE).isAtLeast(Level.PERHAPS);
  }

  private synchronized long previous(long exposureId) {
    return gaps.back(exposureId, 1);
  }

  private synchronized long near(long exposureId) {
    return gaps.back(exposureId, NEAR_EXPOSURES);
  }

  /** It costs a look at every stream, and then little for each question. */
  synchronized Demand demand() {
    Map<Place, Double> shares = new LinkedHashMap<>();
    for (OpenStream stream : open) {
      // Even a few filters have whole blocks built again, and the others would wait for that.
      double share = stream.mayBeAwaited() ? 1 : shareOf(stream);
      shares.merge(Place.of(stream, stream.isWaitingLong()), share, Double::sum);
    }
    absent.forEach(it -> shares.merge(it.place, it.share, Double::sum));
    return (exposureId, objectId) ->
        levelOf(shares, new StreamPoint(exposureId, objectId, Integer.MAX_VALUE));
  }

  private Level levelOf(Map<Place, Double> shares, StreamPoint point) {
    long near = near(point.exposureId());
    double ofAll = 0;
    double ofReading = 0;
    for (var entries = shares.entrySet().iterator(); ofReading < WHOLE && entries.hasNext(); ) {
      Map.Entry<Place, Double> some = entries.next();
      if (some.getKey().awaits(point, near)) {
        ofAll += some.getValue();
        ofReading += some.getKey().hasStopped ? 0 : some.getValue();
      }
    }
    if (ofAll < WHOLE) {
      return ofAll == 0 ? Level.NONE : Level.SLIGHT;
    }
    return ofReading < WHOLE ? Level.PERHAPS : Level.SOON;
  }

  /** How many readings of an exposure's histories it wants. */
  private static double shareOf(OpenStream stream) {
    Selection selection = stream.selection();
    double ofPart = selection.filter().isEmpty() ? 1 : 1.0 / CROWD;
    return selection.history() ? ofPart / selection.share().count() : 0;
  }
}
