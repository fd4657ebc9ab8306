package skytile.publish.stream;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import skytile.exposure.ExposureRecord;
import skytile.filter.Filter;
import skytile.filter.FilterIndex;
import skytile.owner.StreamPart;
import skytile.publish.range.StreamPoint;

/**
 * What one stream has been dealt and has not sent. Its {@link Convoy} adds picks, and its {@link
 * Cursor} takes them. A slow reader thus stays in its convoy, at the cost of its alerts' keys,
 * until those pass its allowance. It then leaves, and boards again where it left off once it has
 * read on.
 */
final class PickQueue {
  /** What follows the picks. */
  enum Sequel {
    MORE,
    /** The last exposure was at or past the end time, so the stream may be over. */
    END_TIME,
    END
  }

  /** Streams travel together if they agree in this. */
  private record Company(
      StreamPart part, boolean isFiltered, FilterIndex.@Nullable Entry broad, String screen) {}

  /** How many picks a stream that is behind has made for it in advance. */
  private static final int PICKS_AHEAD = 8;

  private final Convoys convoys;
  private final OpenStream stream;
  private final Runnable wake;
  private final Consumer<Throwable> fail;

  /** Null for no filter, and for a costly one. */
  private final FilterIndex.@Nullable Entry indexed;

  private final Deque<Pick> picks = new ArrayDeque<>();
  private Convoy.@Nullable Seat seat;
  private StreamPoint next;
  private Sequel sequel;
  private boolean isClosed;

  /** Of the picks here, and of those that the cursor has taken and not finished. */
  private long heldBytes;

  /** Whether the cursor has found nothing to take, and has not been woken since. */
  private boolean isAwaited;

  /** Whether its convoy may be resting for want of a hungry member. */
  private boolean wasSated;

  /** Whether an exposure has given alerts and has not ended, so that a block may be unsent. */
  private boolean isAmidAlerts;

  private boolean isDrowsy;

  /** Whether its last pick was {@linkplain Streams#isLateAt late}. */
  private boolean isLate;

  PickQueue(Convoys convoys, OpenStream stream, Runnable wake, Consumer<Throwable> fail) {
    this.convoys = convoys;
    this.stream = stream;
    this.wake = wake;
    this.fail = fail;
    next = stream.start().position();
    sequel = stream.start().isOver() ? Sequel.END : Sequel.MORE;
    Filter filter = filter();
    indexed =
        filter != null && convoys.filters().hasRoomFor(filter)
            ? convoys.filters().add(filter)
            : null;
  }

  OpenStream stream() {
    return stream;
  }

  @Nullable Filter filter() {
    return stream.selection().filter().orElse(null);
  }

  FilterIndex.@Nullable Entry indexed() {
    return indexed;
  }

  // The cursor's side.

  /** The next pick. If there is none, the cursor is woken when there is. */
  synchronized @Nullable Pick take() {
    isAwaited = picks.isEmpty();
    return picks.poll();
  }

  synchronized void finish(Pick sent) {
    hold(-sent.heapBytes());
  }

  synchronized Sequel sequel() {
    return picks.isEmpty() ? sequel : Sequel.MORE;
  }

  /** Sees to it that more picks come, if more are wanted. */
  void replenish() {
    replenish(false);
  }

  private void replenish(boolean isBroad) {
    Convoy.Seat taken;
    Convoys.Stop stop = null;
    synchronized (this) {
      if (isClosed || sequel != Sequel.MORE || (seat != null && !wasSated) || !isHungry()) {
        return;
      }
      if (seat == null) {
        seat = new Convoy.Seat(this);
        isDrowsy = false;
        stop = new Convoys.Stop(company(true, isBroad), next);
      }
      taken = seat;
    }
    if (stop != null) {
      convoys.board(taken, stop, stream);
    } else {
      convoys.nudge(taken);
    }
  }

  /** Whether it holds much more than it would now be allowed. */
  synchronized boolean isHoarding() {
    return heldBytes > 2 * allowanceBytes();
  }

  /** Forgets all picks, also those that were taken, and goes on from a position. */
  void restart(StreamPoint from) {
    Convoy.Seat left;
    synchronized (this) {
      left = seat;
      seat = null;
      picks.clear();
      hold(-heldBytes);
      next = from;
      sequel = Sequel.MORE;
      isAmidAlerts = true;
    }
    if (left != null) {
      convoys.leave(left);
    }
  }

  /** Called once, on any thread. */
  void close() {
    synchronized (this) {
      hold(-heldBytes);
      isClosed = true;
    }
    restart(StreamPoint.startOf(0));
    if (indexed != null) {
      convoys.filters().remove(indexed);
    }
  }

  // The convoy's side.

  /**
   * Narrow filters cost a convoy little each, and equal ones nothing more. Any other stream would
   * slow its fellows, or has exposures listed in its own way.
   */
  Object company(boolean isAlone) {
    return company(isAlone, false);
  }

  private Object company(boolean isAlone, boolean isBroad) {
    boolean isCostly = indexed == null && filter() != null;
    String screen = stream.screen().orElse("");
    return isCostly || !stream.start().isByIds() || (isAlone && !stream.patch().isEmpty())
        ? new Object()
        : new Company(
            stream.selection().share(), indexed != null, isBroad ? indexed : null, screen);
  }

  /**
   * Whether its convoy should go on for its sake. A live stream takes whatever heads have come for
   * others.
   */
  synchronized boolean isHungry() {
    long sheetBytes =
        (long) convoys.sheets().sheetRows(stream.start().liveRecipe()) * Pick.ROW_BYTES;
    boolean isShort = picks.size() < (heldBytes < sheetBytes ? PICKS_AHEAD : 2);
    wasSated = !(isShort || nextIsFleeting()) || heldBytes > allowanceBytes() / 4 * 3;
    return !wasSated;
  }

  private boolean nextIsFleeting() {
    return next.exposureId() <= convoys.sheets().newestLive() && stream.isLive();
  }

  /**
   * Adds a pick, or as much of it as is allowed.
   *
   * @return whether the stream should be {@linkplain #rouse roused} before long
   */
  boolean accept(Convoy.Seat from, Pick dealt, boolean comesLate) {
    boolean stays;
    boolean wakes;
    boolean dozes;
    synchronized (this) {
      if (!from.equals(seat)) {
        return false;
      }
      isLate = comesLate;
      Pick wanted = withinRange(dealt);
      Pick pick = withinAllowance(wanted);
      boolean passesExposure = pick.end().exposureId() > next.exposureId();
      boolean isQuiet = pick.size() == 0 && filter() != null;
      add(pick);
      sequel = sequelOf(pick);
      boolean isFull = pick.size() < wanted.size() || (!isQuiet && heldBytes > allowanceBytes());
      stays = sequel == Sequel.MORE && !isFull;
      seat = stays ? seat : null;
      wakes = isAwaited && (!isQuiet || !stays || (isAmidAlerts && passesExposure));
      isAwaited &= !wakes;
      dozes = isAwaited && passesExposure && !isDrowsy;
      isDrowsy |= dozes;
      if (isAwaited && heldBytes == pick.heapBytes()) {
        stream.completeBefore(next.exposureId());
      }
      isAmidAlerts =
          pick.size() == 0
              ? isAmidAlerts && !passesExposure
              : pick.keys().exposureId(pick.size() - 1) == next.exposureId();
    }
    if (!stays) {
      convoys.leave(from);
    }
    if (wakes) {
      wake.run();
    }
    return dozes;
  }

  /** Lets the cursor tell its subscriber of the exposures that had nothing for it. */
  void rouse() {
    boolean wakes;
    synchronized (this) {
      isDrowsy = false;
      wakes = isAwaited && !picks.isEmpty();
      isAwaited &= !wakes;
    }
    if (wakes) {
      wake.run();
    }
  }

  /** Leaves the narrow filters, to go through the rest of the span with its equals. */
  void leaveAsBroad(Convoy.Seat from) {
    synchronized (this) {
      seat = from.equals(seat) ? null : seat;
    }
    convoys.leave(from);
    replenish(true);
  }

  void fail(Throwable why) {
    fail.accept(why);
  }

  private Pick withinRange(Pick pick) {
    long until = stream.start().until();
    return pick.span().last().id() <= until
        ? pick
        : pick.first(StreamPoint.startOf(until + 1).rowIn(pick.keys()), pick.end());
  }

  private Pick withinAllowance(Pick pick) {
    long room = Math.max(0, allowanceBytes() - heldBytes);
    long rows = Math.max(1, room * pick.size() / pick.heapBytes());
    return pick.size() <= rows
        ? pick
        : pick.first((int) rows, StreamPoint.at(pick.keys(), (int) rows));
  }

  /** For a filter, an empty pick says all that one just before it does. */
  private void add(Pick pick) {
    long freed = 0;
    if (filter() != null
        && pick.size() == 0
        && !picks.isEmpty()
        && picks.getLast().size() == 0
        && stream.start().holds(pick.span().last())) {
      freed = picks.removeLast().heapBytes();
    }
    picks.add(pick);
    hold(pick.heapBytes() - freed);
    next = pick.end();
  }

  private Sequel sequelOf(Pick pick) {
    ExposureRecord last = pick.span().last();
    if (pick.end().exposureId() > stream.start().until()) {
      return Sequel.END;
    }
    return pick.endsSpan() && last.mjd() >= stream.start().untilMjd()
        ? Sequel.END_TIME
        : Sequel.MORE;
  }

  private long allowanceBytes() {
    return convoys.allowanceBytes(isLate && filter() != null);
  }

  private void hold(long more) {
    if (more != 0 && !isClosed) {
      heldBytes += more;
      convoys.hold(more, filter() != null);
    }
  }
}
