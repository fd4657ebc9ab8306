package skytile.publish.kafka;

import java.time.Duration;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Counts the bytes that are on their way to the brokers. One thread adds and waits, and any may
 * settle. A semaphore would wake the waiter for every record, which costs more than sending it.
 */
final class Unacknowledged {
  private record Goal(long settled, CountDownLatch reached) {}

  private final AtomicLong settled = new AtomicLong();
  private volatile Goal goal = new Goal(0, new CountDownLatch(0));
  private long added;

  void add(int bytes) {
    added += bytes;
  }

  void settle(int bytes) {
    long now = settled.addAndGet(bytes);
    Goal awaited = goal;
    if (now >= awaited.settled()) {
      awaited.reached().countDown();
    }
  }

  long bytes() {
    return added - settled.get();
  }

  /** False if there are still more after this time. */
  boolean awaitAtMost(long most, Duration limit) throws InterruptedException {
    Goal next = new Goal(added - most, new CountDownLatch(1));
    goal = next; // before the look, so that whoever settles later sees it
    return bytes() <= most || next.reached().await(limit.toNanos(), TimeUnit.NANOSECONDS);
  }
}
