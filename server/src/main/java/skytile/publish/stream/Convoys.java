package skytile.publish.stream;

import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicLong;
import skytile.filter.FilterIndex;
import skytile.publish.range.StreamPoint;
import skytile.publish.sheet.Sheets;
import skytile.publish.stream.Convoy.Seat;
import skytile.world.Scheduler;

/**
 * A node's {@link Convoy convoys}: where each can be boarded, and who sits in it. Its lock guards
 * that, and nothing is called under it. Any thread may use it.
 */
final class Convoys {
  /**
   * Streams that get nothing are told how far they are at most this often. At 20 exposures a second
   * their progress records would otherwise cost more than all alerts.
   */
  private static final long QUIET_NANOS = Duration.ofMillis(500).toNanos();

  private static final long LEAST_ALLOWANCE_BYTES = 4096;

  /** Where streams of one {@linkplain PickQueue#company company} meet. */
  record Stop(Object company, StreamPoint position) {}

  private final Streams streams;
  private final Scheduler loop;
  private final FilterIndex filters;
  private final Sheets sheets;
  private final long budgetBytes;
  private final AtomicLong heldBytes = new AtomicLong();
  private final AtomicLong filtersBytes = new AtomicLong();
  private final Map<Stop, Convoy> boarding = new HashMap<>();
  private List<Seat> drowsy = new ArrayList<>();
  private long nextRousingNanos;

  Convoys(Streams streams, Scheduler loop, FilterIndex filters, Sheets sheets, long budgetBytes) {
    this.streams = streams;
    this.loop = loop;
    this.filters = filters;
    this.sheets = sheets;
    this.budgetBytes = budgetBytes;
    nextRousingNanos = loop.nanoTime();
  }

  FilterIndex filters() {
    return filters;
  }

  Sheets sheets() {
    return sheets;
  }

  /**
   * What one queue may hold: a little, and half of what is free. So a few slow readers may fall far
   * behind, and a crowd gets equal shares, without any account of who holds what.
   *
   * @param isLateFilter such a crowd is dealt more than it can send. It leaves half of the budget,
   *     or the whole streams' picks would be cut into shreds
   */
  long allowanceBytes(boolean isLateFilter) {
    long freeBytes = budgetBytes - heldBytes.get();
    if (isLateFilter) {
      freeBytes = Math.min(freeBytes, budgetBytes / 2 - filtersBytes.get());
    }
    return LEAST_ALLOWANCE_BYTES + Math.max(0, freeBytes) / 2;
  }

  void hold(long moreBytes, boolean isFilter) {
    heldBytes.addAndGet(moreBytes);
    if (isFilter) {
      filtersBytes.addAndGet(moreBytes);
    }
  }

  /** Seats a stream in the convoy that waits at a stop, or else in a new one. */
  void board(Seat seat, Stop stop, OpenStream stream) {
    synchronized (this) {
      if (seat.queue == null) {
        return;
      }
      Convoy convoy = boarding.computeIfAbsent(stop, _ -> new Convoy(streams, this, stop, stream));
      seat(seat, convoy);
    }
    nudge(seat);
  }

  /** May be called more than once. A convoy ends with its last member. */
  synchronized void leave(Seat seat) {
    Convoy convoy = seat.convoy;
    seat.queue = null;
    seat.convoy = null;
    if (convoy != null && convoy.aboard.decrementAndGet() == 0) {
      closeDoors(convoy);
    }
  }

  /** Has a seat's convoy look again whether it should go on. */
  void nudge(Seat seat) {
    Convoy resting = null;
    synchronized (this) {
      Convoy convoy = seat.convoy;
      if (convoy != null) {
        resting = convoy.isResting ? convoy : null;
        convoy.isResting = false;
        convoy.isNudged = true;
      }
    }
    if (resting != null) {
      resting.resume();
    }
  }

  /** Those who have boarded since the last call. */
  synchronized List<Seat> newcomers(Convoy convoy) {
    List<Seat> seats = List.copyOf(convoy.newcomers);
    convoy.newcomers.clear();
    convoy.isNudged = false;
    return seats;
  }

  /** Lets a convoy rest until it is nudged. False if it has been since it took its newcomers. */
  synchronized boolean rest(Convoy convoy) {
    convoy.isResting = !convoy.isNudged;
    return convoy.isResting;
  }

  /** Ends the boarding, before a convoy moves. False if it has newcomers to consider first. */
  synchronized boolean depart(Convoy convoy) {
    closeDoors(convoy);
    return convoy.newcomers.isEmpty();
  }

  /** Opens a convoy for boarding. False if another waits there, which then has its members. */
  boolean arrive(Convoy convoy, List<Seat> seats, Stop stop) {
    synchronized (this) {
      Convoy other = boarding.get(stop);
      if (other == null && !convoy.hasLeft()) {
        convoy.stop = stop;
        boarding.put(stop, convoy);
        return true;
      }
      for (Seat seat : seats) {
        if (other != null && seat.queue != null) {
          seat(seat, other);
        }
      }
      convoy.aboard.set(0);
    }
    seats.forEach(this::nudge);
    return false;
  }

  /** Wakes streams that have only passed exposures, together with all others that have. */
  synchronized void wakeSoon(List<Seat> seats) {
    if (drowsy.addAll(seats) && drowsy.size() == seats.size()) {
      long waitNanos = Math.max(0, nextRousingNanos - loop.nanoTime());
      loop.schedule(
          Duration.ofNanos(waitNanos), () -> streams.senders(true).forMany().execute(this::rouse));
    }
  }

  private void rouse() {
    List<Seat> seats;
    synchronized (this) {
      seats = drowsy;
      drowsy = new ArrayList<>();
      nextRousingNanos = loop.nanoTime() + QUIET_NANOS;
    }
    for (Seat seat : seats) {
      PickQueue queue = seat.queue;
      if (queue != null) {
        queue.rouse();
      }
    }
  }

  private static void seat(Seat seat, Convoy convoy) {
    seat.convoy = convoy;
    convoy.newcomers.add(seat);
    convoy.aboard.incrementAndGet();
  }

  private void closeDoors(Convoy convoy) {
    if (convoy.stop != null) {
      boarding.remove(convoy.stop, convoy);
      convoy.stop = null;
    }
  }
}
