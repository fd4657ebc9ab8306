package skytile.save.files;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import skytile.cluster.Timeouts;
import skytile.world.Scheduler;

/**
 * How many bytes may be asked for at once: twice those that arrived in the last two round trips and
 * a little more. On a long link that grows until the link is full. A narrow one carries one file at
 * a time, so that a file which alerts wait for finds no queue. The control thread owns it.
 */
final class LinkWindow {
  private record Arrival(long nanos, long bytes) {}

  private static final long LEAST_BYTES = 256 << 10;

  private final Scheduler loop;
  private final Deque<Arrival> recent = new ArrayDeque<>();
  private long recentBytes;
  private long openBytes;

  LinkWindow(Scheduler loop) {
    this.loop = loop;
  }

  boolean hasRoomFor(long bytes, Duration roundTrip) {
    Duration span = Timeouts.HEARTBEAT.plus(roundTrip.multipliedBy(2));
    while (!recent.isEmpty() && loop.hasPassed(span, recent.getFirst().nanos())) {
      recentBytes -= recent.remove().bytes();
    }
    return openBytes == 0 || openBytes + bytes <= LEAST_BYTES + 2 * recentBytes;
  }

  /** Gives all the bytes that are under way now. */
  long begin(long bytes) {
    openBytes += bytes;
    return openBytes;
  }

  void end(long bytes, boolean hasArrived) {
    openBytes -= bytes;
    if (hasArrived) {
      recent.add(new Arrival(loop.nanoTime(), bytes));
      recentBytes += bytes;
    }
  }
}
