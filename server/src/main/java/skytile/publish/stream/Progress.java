package skytile.publish.stream;

import java.time.Duration;
import org.apache.commons.lang3.ObjectUtils;
import skytile.limit.Origin;
import skytile.publish.range.StreamPoint;

/**
 * What a {@link Cursor} shows other threads: which rows it still needs, and who keeps it waiting.
 */
final class Progress implements Rear.Member {
  /** While the others wait for as long as they may, a busy node makes up about so much. */
  private static final Duration NEAR = Duration.ofSeconds(30);

  private static final Duration STOPPED = Duration.ofSeconds(10);

  /** It runs while the subscriber has no room. */
  final Stopwatch withoutRoom;

  /** It runs while a step is due or under way. */
  final Stopwatch stepping;

  /** It runs while a long alert is sent page by page, which no block would hasten. */
  final Stopwatch paging;

  private final OpenStream stream;
  private final Subscriber subscriber;
  private final RowFinder finder;
  private final Promptness promptness;

  private volatile StreamPoint needed;
  private volatile boolean hasOrders;
  private volatile boolean isOver;
  private volatile double share;
  private volatile boolean wasNear;

  Progress(OpenStream stream, Subscriber subscriber, RowFinder finder) {
    this.stream = stream;
    this.subscriber = subscriber;
    this.finder = finder;
    withoutRoom = new Stopwatch(stream::nanoTime);
    paging = new Stopwatch(stream::nanoTime);
    stepping = new Stopwatch(stream::nanoTime);
    promptness = new Promptness(stream.nanoTime());
    needed = stream.start().position();
    wasNear = isNear();
  }

  void note(StreamPoint needed, boolean hasOrders, boolean isOver) {
    this.needed = needed;
    this.hasOrders = hasOrders;
    this.isOver = isOver;
  }

  void noteTaken(TakenRows taken) {
    SheetHits sheet = taken.sheet();
    if (sheet != null) {
      share = (double) taken.count() / sheet.keys().size();
    } else if (stream.selection().filter().isPresent()) {
      share = 0;
    }
  }

  void noteRoom() {
    withoutRoom.stop();
    paging.stop();
  }

  boolean hasLongHadNoRoom() {
    return withoutRoom.lapNanos() > STOPPED.toNanos();
  }

  @Override
  public Origin client() {
    return stream.origin();
  }

  @Override
  public StreamPoint needsFrom() {
    return hasOrders ? needed : ObjectUtils.max(needed, finder.sleptThrough());
  }

  /** A filter's steps are its own affair, since it or its client's others may be dear to run. */
  @Override
  public long owedNanos(long nowNanos) {
    long ownNanos =
        subscriber.readerNanos().orElseGet(withoutRoom::nanos)
            + paging.nanos()
            + (stream.selection().filter().isPresent() ? stepping.nanos() : 0);
    long owedNanos = promptness.owedNanos(nowNanos, ownNanos);
    // Rendering costs more than building, and its chunks wait for spare cores.
    boolean counts = !isOver && stream.isLive() && !stream.needsSpareCores();
    if (!counts || owedNanos >= Promptness.GRACE_NANOS) {
      wasNear = isNear();
    }
    return counts ? owedNanos : Long.MAX_VALUE;
  }

  /** A stream that resumes begins in the last exposure that it had, which may be old. */
  private boolean isNear() {
    return stream.ageOfFirstAfter(needed.exposureId()).compareTo(NEAR) < 0;
  }

  @Override
  public boolean wasNear() {
    return wasNear;
  }

  @Override
  public boolean goesOnTo(long exposureId) {
    return exposureId <= stream.start().until();
  }

  @Override
  public double share() {
    return share;
  }

  @Override
  public boolean isRecent() {
    return stream.ageOfFirstAfter(stream.completeThrough()).compareTo(StreamStarts.MOVING) < 0;
  }

  @Override
  public void setAwaited(boolean mayBe) {
    stream.setAwaited(mayBe);
  }

  @Override
  public void wake() {
    finder.wake();
  }
}
