package skytile.publish.stream;

import static org.apache.commons.lang3.ObjectUtils.max;
import static org.apache.commons.lang3.ObjectUtils.min;

import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.Executor;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;
import skytile.publish.range.StreamPoint;
import skytile.world.Scheduler;

/**
 * How far the node itself has got: the position of the hindmost stream that is {@linkplain
 * Promptness prompt}. It never goes back, so whoever starts or falls behind it does not count until
 * they have caught up. Any thread may use it.
 *
 * <p>It has two uses. A stream's lag is {@linkplain SubscriberLag judged against it}, so none is
 * blamed for the node's own delay. And no blocks are built beyond the <em>horizon</em>, which lies
 * as far ahead of it as the spool surely holds. So each row is built once however late the node is,
 * and the node recovers whenever it could keep up.
 */
final class Rear {
  private static final Duration PERIOD = Duration.ofMillis(20);

  /** Lags are judged in seconds, so this is often enough while no blocks are built. */
  private static final Duration IDLE_PERIOD = Duration.ofMillis(250);

  /** A stream waits until it may go this part of the way, or filters would send row by row. */
  private static final int STEPS_A_WINDOW = 3;

  /**
   * Sending alerts to so many costs over twice as much as building them. Holding the others back
   * for such a crowd would save little, and could make them late for good.
   */
  private static final int MOST_COPIES = 32;

  /** A stream, as any thread may see it. */
  interface Member {
    /** It needs no alert before this. */
    StreamPoint needsFrom();

    /** Whether only the node keeps it waiting. It is asked by one thread at a time. */
    boolean waitsForTheNode(long nowNanos);

    /** The part of its last sheet that it took. */
    double share();

    /** Whether it could wait for those who come over from a failed node, and keep the minute. */
    boolean canSpareTime();

    /** The horizon has come to where it was held. */
    void wake();
  }

  private record Hindmost(Member member, StreamPoint at) {}

  private record Hold(StreamPoint from, StreamPoint through) {}

  private final Scheduler loop;
  private final Executor executor;
  private final LongSupplier lastPublished;
  private final BooleanSupplier isSpoolLosing;
  private final long windowBytes;
  private final Set<Member> members = new LinkedHashSet<>();
  private final Map<Member, Hold> held = new LinkedHashMap<>();

  /** What the blocks from the rear on weigh, by where each ends. */
  private final NavigableMap<StreamPoint, Long> blocks = new TreeMap<>();

  private volatile StreamPoint position = StreamPoint.startOf(0);
  private volatile long foundNanos;

  /** Null if no stream was prompt when it last looked, or too many were. */
  private @Nullable Hindmost hindmost;

  /** Null while all that is known fits. */
  private @Nullable StreamPoint horizon;

  /** Whether prompt streams are catching up, and the spool has failed to keep blocks for them. */
  private boolean isAwaited;

  private boolean willPoll;

  /**
   * Makes one.
   *
   * @param isSpoolLosing whether the spool has just dropped blocks that somebody still wants
   */
  Rear(
      Scheduler loop,
      Executor executor,
      LongSupplier lastPublished,
      BooleanSupplier isSpoolLosing,
      long windowBytes) {
    this.loop = loop;
    this.executor = executor;
    this.lastPublished = lastPublished;
    this.isSpoolLosing = isSpoolLosing;
    this.windowBytes = windowBytes;
    foundNanos = loop.nanoTime() - IDLE_PERIOD.toNanos();
  }

  synchronized void enter(Member member) {
    members.add(member);
  }

  synchronized void leave(Member member) {
    members.remove(member);
    held.remove(member);
    hindmost = isHindmost(member) ? null : hindmost;
  }

  /** The exposure that the node has got to, which is the newest unless it is late. */
  long exposureId() {
    findIfOlderThan(IDLE_PERIOD);
    return Math.min(position.exposureId(), lastPublished.getAsLong());
  }

  /**
   * The row of a sheet before which a stream may have blocks built. If that is not past the row
   * that it wants next, it is woken once it may go on.
   */
  synchronized int limit(SheetHits sheet, int next, Member member) {
    StreamPoint wanted =
        StreamPoint.at(sheet.keys(), sheet.lastRowWithin(next, windowBytes / STEPS_A_WINDOW));
    note(sheet);
    findIfOlderThan(PERIOD);
    Hold hold = new Hold(StreamPoint.at(sheet.keys(), next), wanted);
    if (holds(member, hold) && isHindmost(member)) {
      find();
    }
    if (holds(member, hold)) {
      held.put(member, hold);
      pollLater();
      return next;
    }
    return horizon == null ? sheet.keys().size() : horizon.rowIn(sheet.keys());
  }

  private boolean isHindmost(Member member) {
    return hindmost != null && hindmost.member.equals(member);
  }

  private boolean holds(Member member, Hold hold) {
    return (horizon != null && hold.through.compareTo(horizon) >= 0)
        || (isAwaited && hold.from.compareTo(position) >= 0 && member.canSpareTime());
  }

  private void note(SheetHits sheet) {
    StreamPoint end = sheet.endOfBlock(sheet.blocks().length - 2);
    if (end.compareTo(position) > 0 && !blocks.containsKey(end)) {
      for (int block = 0; block < sheet.blocks().length - 1; block++) {
        blocks.put(sheet.endOfBlock(block), sheet.weightOfBlock(block));
      }
      findHorizon();
    }
  }

  private void findIfOlderThan(Duration age) {
    if (loop.hasPassed(age, foundNanos)) {
      synchronized (this) {
        if (loop.hasPassed(age, foundNanos)) {
          find();
        }
      }
    }
  }

  private void find() {
    foundNanos = loop.nanoTime();
    Hindmost least = null;
    double copies = 0;
    double copiesBehind = 0;
    for (Member member : members) {
      if (member.waitsForTheNode(foundNanos)) {
        StreamPoint at = member.needsFrom();
        if (at.compareTo(position) < 0) {
          copiesBehind += member.share();
        } else {
          copies += member.share();
          least = least == null || at.compareTo(least.at) < 0 ? new Hindmost(member, at) : least;
        }
      }
    }
    hindmost = copies <= MOST_COPIES ? least : null;
    StreamPoint present = StreamPoint.startOf(lastPublished.getAsLong() + 1);
    position = max(position, hindmost == null ? present : min(hindmost.at, present));
    isAwaited =
        copiesBehind > 0
            && copiesBehind <= MOST_COPIES
            && (isAwaited || isSpoolLosing.getAsBoolean());
    blocks.headMap(position, true).clear();
    findHorizon();
  }

  /** It lies past the hindmost stream's own block, so that one is never held by it. */
  private void findHorizon() {
    horizon = null;
    if (hindmost != null) {
      long bytes = 0;
      for (Map.Entry<StreamPoint, Long> block : blocks.tailMap(hindmost.at, false).entrySet()) {
        bytes += block.getValue();
        if (bytes >= windowBytes) {
          horizon = block.getKey();
          return;
        }
      }
    }
  }

  /** Readers stop being prompt without any event, so it looks again while anybody is held. */
  private void pollLater() {
    if (!willPoll && !held.isEmpty()) {
      willPoll = true;
      loop.schedule(PERIOD, () -> executor.execute(this::poll));
    }
  }

  private void poll() {
    List<Member> freed = new ArrayList<>();
    synchronized (this) {
      find();
      held.forEach(
          (member, hold) -> {
            if (!holds(member, hold)) {
              freed.add(member);
            }
          });
      freed.forEach(held::remove);
      willPoll = false;
      pollLater();
    }
    freed.forEach(Member::wake);
  }
}
