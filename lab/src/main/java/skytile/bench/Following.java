package skytile.bench;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import skytile.client.Endpoints;
import skytile.survey.Player;
import skytile.world.Unavailable;

/** The subscribers of a paced run, while they read. */
final class Following implements AutoCloseable {
  /** A node reads only a few filters at once, and refuses those that wait long. */
  private static final int CONNECTING_AT_ONCE = 4;

  private final List<StreamFollower> followers = new ArrayList<>();
  private final List<Thread> threads = new ArrayList<>();
  private final CountDownLatch hurry = new CountDownLatch(1);

  /**
   * Returns once each has been taken or refused. They come in order, so the last are refused.
   *
   * @param leavings gives each the exposure after which it stays away until {@link #hurry}
   */
  void connect(List<Taste> tastes, Endpoints cluster, long from, long until, LongSupplier leavings)
      throws InterruptedException {
    Semaphore turns = new Semaphore(CONNECTING_AT_ONCE);
    for (Taste taste : tastes) {
      acquire(turns, 1);
      StreamFollower follower =
          new StreamFollower(
              taste, followers.size(), cluster, from, until, leavings.getAsLong(), hurry);
      followers.add(follower);
      // A virtual thread that always has bytes to read would keep others from its carrier.
      Thread.Builder thread =
          taste.group().isBulky() ? Thread.ofPlatform().daemon() : Thread.ofVirtual();
      threads.add(thread.name("subscriber").start(() -> follower.follow(turns::release)));
    }
    acquire(turns, CONNECTING_AT_ONCE);
  }

  private void acquire(Semaphore turns, int count) throws InterruptedException {
    if (!turns.tryAcquire(count, Player.PATIENCE.toSeconds(), TimeUnit.SECONDS)) {
      throw new Unavailable("subscribers get no answer, after " + followers.size() + " asked");
    }
  }

  /** Waits, up to the deadline, until those that were taken hold this exposure, and says if so. */
  boolean await(Predicate<Taste.Group> groups, long exposureId, long deadlineNanos)
      throws InterruptedException {
    for (int i = 0; i < followers.size(); i++) {
      StreamFollower follower = followers.get(i);
      while (groups.test(follower.taste.group())
          && follower.holdings.completeThrough() < exposureId
          && threads.get(i).isAlive()
          && System.nanoTime() - deadlineNanos < 0) {
        Thread.sleep(2);
      }
    }
    return followers.stream()
        .filter(each -> groups.test(each.taste.group()) && each.refusal.isEmpty())
        .allMatch(each -> each.holdings.completeThrough() >= exposureId);
  }

  /** What all have got so far, and the last exposure that each of them holds, rising. */
  record Totals(long alerts, long bytes, List<Long> through) {}

  Totals totals() {
    List<Holdings> all = followers.stream().map(it -> it.holdings).toList();
    return new Totals(
        all.stream().mapToLong(Holdings::alerts).sum(),
        all.stream().mapToLong(Holdings::bytes).sum(),
        all.stream().map(Holdings::completeThrough).sorted().toList());
  }

  /** Lets the slow and the reconnecting finish at full speed, so that all they get is checked. */
  void hurry() {
    hurry.countDown();
  }

  /** Stops them, and gives them for checking. */
  List<StreamFollower> end() throws InterruptedException {
    close();
    for (Thread thread : threads) {
      thread.join();
    }
    return followers;
  }

  @Override
  public void close() {
    threads.forEach(Thread::interrupt);
  }
}
