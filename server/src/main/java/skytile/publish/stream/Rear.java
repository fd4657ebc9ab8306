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
import java.util.SequencedMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.Executor;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;
import skytile.limit.Origin;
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

  /** No shortage of cores keeps a stream from its next block for so long, but a hung read may. */
  private static final Duration STUCK = Duration.ofSeconds(10);

  /** Wasted time counts so many times over, which leaves stalling readers a quarter of all. */
  private static final int WASTE_WEIGHT = 2;

  /** A stream waits until it may go this part of the way, or filters would send row by row. */
  private static final int STEPS_A_WINDOW = 3;

  /**
   * Sending alerts to so many costs over twice as much as building them. Holding the others back
   * for such a crowd would save little, and could make them late for good.
   */
  private static final int MOST_COPIES = 32;

  private static final int MOST_CLIENTS = 1024;

  /** A stream, as any thread may see it. */
  interface Member {
    Origin client();

    /** It needs no alert before this. */
    StreamPoint needsFrom();

    /** As in {@link Promptness}, or more if it does not count. One thread at a time may ask. */
    long owedNanos(long nowNanos);

    /** Whether its range reaches an exposure. */
    boolean goesOnTo(long exposureId);

    /** The part of its last sheet that it took. */
    double share();

    /** Whether it is no later than one that has just come over from a failed node. */
    boolean isRecent();

    /** Whether, when it last became prompt, a wait of the others could have let it catch up. */
    boolean wasNear();

    /** Hears whether others may have to wait for it. */
    void setAwaited(boolean mayBe);

    /** The horizon has come to where it was held. */
    void wake();
  }

  private record Placed(Member member, StreamPoint at, long owedNanos) {
    boolean isPrompt() {
      return owedNanos < Promptness.GRACE_NANOS;
    }

    boolean isStalledSince(@Nullable Placed before) {
      return before != null
          && member.equals(before.member)
          && at.equals(before.at)
          && owedNanos > before.owedNanos;
    }
  }

  /** Some prompt streams. */
  private static final class Crowd {
    private @Nullable Placed least;
    private double copies;

    void add(Placed one) {
      copies += one.member.share();
      least = least == null || one.at.compareTo(least.at) < 0 ? one : least;
    }

    @Nullable Placed hindmost() {
      return copies <= MOST_COPIES ? least : null;
    }
  }

  private record Hold(StreamPoint from, StreamPoint through) {}

  private final Scheduler loop;
  private final Executor executor;
  private final LongSupplier lastPublished;
  private final BooleanSupplier isSpoolLosing;
  private final long windowBytes;
  private final Set<Member> members = new LinkedHashSet<>();
  private final Map<Member, Hold> held = new LinkedHashMap<>();

  /** How far each client's closed streams have got, the latest last. */
  private final SequencedMap<Origin, StreamPoint> had = new LinkedHashMap<>();

  /** What the blocks from the rear on weigh, by where each ends. */
  private final NavigableMap<StreamPoint, Long> blocks = new TreeMap<>();

  private volatile StreamPoint position = StreamPoint.startOf(0);
  private volatile long foundNanos;

  /** When the hindmost stream last moved, or held nobody. */
  private long movedNanos;

  /** Null if no stream was prompt when it last looked, or too many were. */
  private volatile @Nullable Placed hindmost;

  /** Null while all that is known fits. */
  private @Nullable StreamPoint horizon;

  /** A prompt stream that is catching up, once the spool has failed to keep blocks for it. */
  private @Nullable Member awaited;

  /** For how long others have been held by a hindmost stream whose reader stood still. */
  private long wastedNanos;

  /**
   * Past a grace of that nobody is held, or a row of stalling readers would each have their own.
   */
  private final Promptness waste;

  private boolean isWasteful;

  private boolean willPoll;

  /**
   * Makes one.
   *
   * @param isSpoolLosing whether the spool has just dropped blocks that a reader will soon want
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
    waste = new Promptness(loop.nanoTime());
    foundNanos = loop.nanoTime() - IDLE_PERIOD.toNanos();
  }

  synchronized void enter(Member member) {
    members.add(member);
  }

  synchronized void leave(Member member) {
    members.remove(member);
    held.remove(member);
    StreamPoint reached = min(member.needsFrom(), position);
    had.putLast(member.client(), max(had.get(member.client()), reached));
    if (had.size() > MOST_CLIENTS) {
      had.pollFirstEntry();
    }
    hindmost = isHindmost(member) ? null : hindmost;
  }

  /** The exposure that the node has got to, which is the newest unless it is late. */
  long exposureId(long newest) {
    findIfOlderThan(IDLE_PERIOD);
    return hindmost == null ? newest : Math.min(position.exposureId(), newest);
  }

  /**
   * The row of a sheet before which a stream may have blocks built. If that is not past the row
   * that it wants next, it is woken once it may go on.
   */
  synchronized int limit(SheetHits sheet, int next, Member member) {
    int last = sheet.lastRowWithin(next, windowBytes / STEPS_A_WINDOW);
    note(sheet);
    findIfOlderThan(PERIOD);
    Hold hold = new Hold(StreamPoint.at(sheet.keys(), next), StreamPoint.at(sheet.keys(), last));
    if (holds(member, hold) && isHindmost(member)) {
      find();
    }
    if (holds(member, hold)) {
      held.put(member, hold);
      pollLater();
      return next;
    }
    return horizon == null ? sheet.keys().size() : Math.max(last + 1, horizon.rowIn(sheet.keys()));
  }

  private boolean isHindmost(Member member) {
    Placed known = hindmost;
    return known != null && known.member.equals(member);
  }

  /** The horizon never holds whoever it is counted from, so somebody always goes on. */
  private boolean holds(Member member, Hold hold) {
    Placed known = hindmost;
    boolean isBeyond =
        horizon != null
            && known != null
            && hold.through.compareTo(horizon) >= 0
            && hold.from.compareTo(known.at) > 0;
    return isBeyond || (awaited != null && hold.from.compareTo(position) >= 0 && member.isRecent());
  }

  /** Streams by time cut their own sheets, whose rows must not count again. */
  private void note(SheetHits sheet) {
    int count = sheet.blocks().length - 1;
    if (isNew(sheet, count - 1)) {
      for (int block = 0; block < count; block++) {
        if (isNew(sheet, block)) {
          blocks.put(sheet.endOfBlock(block), sheet.weightOfBlock(block));
        }
      }
      findHorizon();
    }
  }

  private boolean isNew(SheetHits sheet, int block) {
    StreamPoint end = sheet.endOfBlock(block);
    StreamPoint known = blocks.higherKey(StreamPoint.at(sheet.keys(), sheet.blocks()[block]));
    return end.compareTo(position) > 0 && (known == null || known.compareTo(end) > 0);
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
    long sinceNanos = foundNanos;
    foundNanos = loop.nanoTime();
    isWasteful = waste.owedNanos(foundNanos, WASTE_WEIGHT * wastedNanos) >= Promptness.GRACE_NANOS;
    leaveIfStuck();
    Crowd along = new Crowd();
    Crowd behind = new Crowd();
    boolean isStillAwaited = false;
    for (Member member : members) {
      var placed = new Placed(member, member.needsFrom(), member.owedNanos(foundNanos));
      if (!held.isEmpty() && placed.isStalledSince(hindmost)) {
        wastedNanos += foundNanos - sinceNanos;
      }
      boolean isAlong = placed.isPrompt() && placed.at.compareTo(position) >= 0;
      boolean isCatchingUp =
          placed.isPrompt()
              && !isAlong
              && member.goesOnTo(position.exposureId())
              && !rereads(placed);
      if (isAlong) {
        along.add(placed);
      } else if (isCatchingUp && member.wasNear()) {
        behind.add(placed);
      }
      isStillAwaited |= isCatchingUp && member.equals(awaited);
      member.setAwaited(isAlong || (isCatchingUp && member.equals(awaited)));
    }
    Placed found = along.hindmost();
    Placed before = hindmost;
    if (held.isEmpty()
        || awaited != null
        || found == null
        || before == null
        || !found.at.equals(before.at)) {
      movedNanos = foundNanos;
    }
    hindmost = found;
    StreamPoint present = StreamPoint.startOf(lastPublished.getAsLong() + 1);
    position = max(position, found == null ? present : min(found.at, present));
    if (!isStillAwaited) {
      Placed late = isSpoolLosing.getAsBoolean() ? behind.hindmost() : null;
      awaited = late == null ? null : late.member;
    }
    blocks.headMap(position, true).clear();
    findHorizon();
  }

  /** A client that keeps going back would have the others wait again and again. */
  private boolean rereads(Placed placed) {
    return placed.at.compareTo(had.getOrDefault(placed.member.client(), placed.at)) < 0;
  }

  /** Those who stand there fall behind the rear, and wait alone. */
  private void leaveIfStuck() {
    Placed known = hindmost;
    if (known != null && !held.isEmpty() && loop.hasPassed(STUCK, movedNanos)) {
      position = max(position, new StreamPoint(known.at.exposureId(), known.at.objectId() + 1, -1));
    }
  }

  private void findHorizon() {
    horizon = null;
    Placed known = hindmost;
    if (known != null && !isWasteful) {
      long bytes = 0;
      for (Map.Entry<StreamPoint, Long> block : blocks.tailMap(known.at, false).entrySet()) {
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
