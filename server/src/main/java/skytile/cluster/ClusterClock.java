package skytile.cluster;

import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.SequencedMap;
import skytile.world.Scheduler;

/**
 * Measures the time since an event on any node, for reports alone. The nodes' clocks need not
 * agree: each process learns the offsets of the others' monotonic clocks from round trips, as in
 * Cristian's algorithm. The time of day is used only for a process that it has never heard from, as
 * after a restart of the whole cluster. The control thread owns it.
 */
public final class ClusterClock {
  /**
   * A moment, by both clocks of one process.
   *
   * @param process a random number that names the process
   */
  public record Timestamp(long process, long nanos, long epochMillis) {}

  /** An offset is wrong by at most half of its round trip, so slower ones are not used. */
  public static final Duration MAX_ROUND_TRIP = Timeouts.LATE;

  private static final int MAX_PROCESSES = 2000;

  private final Scheduler loop;
  private final long process;

  /** What to add to each process's readings to get this one's. The latest heard is last. */
  private final SequencedMap<Long, Long> offsetNanos = new LinkedHashMap<>();

  public ClusterClock(Scheduler loop, long process) {
    this.loop = loop;
    this.process = process;
  }

  public Timestamp now() {
    return new Timestamp(process, loop.nanoTime(), loop.currentTimeMillis());
  }

  public boolean isOwn(Timestamp time) {
    return time.process() == process;
  }

  /** Updates a peer's offset from the timestamp in its reply, and the time the request was sent. */
  public void hear(Timestamp answered, long askedNanos) {
    long roundTrip = loop.nanoTime() - askedNanos;
    if (roundTrip <= MAX_ROUND_TRIP.toNanos()) {
      offsetNanos.putLast(answered.process(), askedNanos + roundTrip / 2 - answered.nanos());
      if (offsetNanos.size() > MAX_PROCESSES) {
        offsetNanos.pollFirstEntry();
      }
    }
  }

  /** It can be negative where it rests on the time of day. */
  public Duration since(Timestamp then) {
    Long offset = isOwn(then) ? Long.valueOf(0) : offsetNanos.get(then.process());
    return offset == null
        ? Duration.ofMillis(loop.currentTimeMillis() - then.epochMillis())
        : Duration.ofNanos(loop.nanoTime() - (then.nanos() + offset));
  }
}
