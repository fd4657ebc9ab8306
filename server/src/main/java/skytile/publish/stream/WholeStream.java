package skytile.publish.stream;

import java.time.Duration;
import skytile.owner.StreamPart;
import skytile.publish.range.Selection;
import skytile.publish.range.StreamPoint;

/** A stream that takes every alert with its history, as {@link Pacing} sees it. */
final class WholeStream implements Pacing.Pacer {
  /** Filters that are fewer exposures ahead wait for it, whatever its pace. */
  private static final int FAR = 5;

  /** At this much for an exposure, coming that far takes all the time that filters may lose. */
  private static final Duration SLOW = Pacing.MOST_LOST.dividedBy(FAR);

  private final Streams streams;
  private final OpenStream stream;
  private volatile StreamPoint built;

  /** When it came to the exposure that it is in. */
  private volatile long enteredNanos;

  /** Whether it has been on time, and has fallen behind since through no fault of its reader. */
  private volatile boolean isBlameless;

  /** It counts until it stops. */
  WholeStream(Streams streams, OpenStream stream) {
    this.streams = streams;
    this.stream = stream;
    built = stream.start().position();
    enteredNanos = streams.loop().nanoTime();
    judge();
    streams.pacing().add(this);
    stream.whenStopped(
        () -> {
          streams.pacing().remove(this);
          streams.stock(false).trim();
        });
  }

  static boolean is(Selection selection) {
    return selection.history()
        && selection.filter().isEmpty()
        && selection.share().equals(StreamPart.WHOLE);
  }

  /** Notes that its chunks up to a point have been built. Any thread may call it. */
  void reach(StreamPoint point) {
    synchronized (this) {
      if (point.exposureId() > exposureId()) {
        enteredNanos = streams.loop().nanoTime();
      }
      built = point.compareTo(built) > 0 ? point : built;
    }
    if (isLive()) {
      streams.wholeFront().offer(this);
      streams.pacing().reach(point);
    }
  }

  /** Comes every second. */
  void tick() {
    if (isLive()) {
      streams.wholeFront().offer(this);
    }
    judge();
    streams.stock(false).trim();
  }

  private synchronized void judge() {
    isBlameless = (isBlameless || !streams.isLateAt(exposureId())) && !stream.hasSlowReader();
  }

  boolean isLive() {
    return stream.countsAsLive();
  }

  long exposureId() {
    return built.exposureId();
  }

  boolean isFarPast(long exposureId) {
    return streams.cameLongAfter(exposureId(), exposureId);
  }

  @Override
  public boolean hasReached(StreamPoint point) {
    return isLive()
        && stream.start().position().compareTo(point) < 0
        && built.compareTo(point) >= 0;
  }

  @Override
  public boolean approaches(StreamPoint point) {
    return isLive()
        && built.compareTo(point) < 0
        && isBlameless
        && stream.isPrompt()
        && !streams.cameLongAfter(point.exposureId(), exposureId())
        && !isTooSlowFor(point);
  }

  /** A backlog's exposures all came at once, so their ages do not tell how far apart they are. */
  private boolean isTooSlowFor(StreamPoint point) {
    return point.exposureId() - exposureId() >= FAR && streams.loop().hasPassed(SLOW, enteredNanos);
  }
}
