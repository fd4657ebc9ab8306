package skytile.serve.feed;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Phaser;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import skytile.cluster.Member;
import skytile.limit.Holder;
import skytile.save.access.ClusterStatus;
import skytile.save.access.ClusterStatus.Flow;
import skytile.save.ledger.Watermarks;
import skytile.world.Futures;

@Timeout(60)
class CopyTurnsTest {
  private static final int AT_ONCE = 3;
  private static final long PAGE_NANOS = 110_000_000;

  private CompletableFuture<ClusterStatus> status = waiting(1, 0);
  private final CopyRests rests = new CopyRests(() -> status);

  @Test
  void betweenExposuresSeveralPagesAreReadAtOnce() {
    Phaser together = new Phaser(AT_ONCE);
    assertThat(
            mostAtOnce(
                new CopyTurns(AT_ONCE, () -> false, rests, System::nanoTime),
                together::arriveAndAwaitAdvance))
        .isEqualTo(AT_ONCE);
  }

  @Test
  void besideAnExposureOnePageIsReadAtATime() {
    Runnable page = () -> LockSupport.parkNanos(Duration.ofMillis(5).toNanos());
    assertThat(mostAtOnce(new CopyTurns(AT_ONCE, () -> true, rests, System::nanoTime), page))
        .isOne();
  }

  @Test
  void onlyALargePageEarnsARest() {
    assertThat(rests.nanosAfter(3_000_000).join()).isZero();
    assertThat(rests.nanosAfter(PAGE_NANOS).join()).isEqualTo(700_000_000);
  }

  @Test
  void exposuresThatLeaveNoPauseHoldACopyBackOnlyWhileAlertsMayBeLate() {
    assertThat(pagesBesideExposures(60)).as("of 545 without a rest").isGreaterThan(490);
    status = waiting(11, 0);
    assertThat(pagesBesideExposures(60)).isEqualTo(75);
    status = waiting(0, 11);
    assertThat(pagesBesideExposures(60)).isEqualTo(75);
    status = Futures.unavailable("no leader");
    assertThat(pagesBesideExposures(60)).isEqualTo(75);
    status = waiting(9, 9);
    assertThat(pagesBesideExposures(60)).isGreaterThan(490);
  }

  @Test
  void atATelescopesPaceACopyGivesWayToEveryExposure() {
    SplittableRandom random = new SplittableRandom(1);
    for (int exposure = 0; exposure < 100; exposure++) {
      assertThat(pagesBesideExposures(4)).isEqualTo(5);
      rests.earn(Duration.ofSeconds(random.nextInt(5, 40)).toNanos());
    }
  }

  /** With no credit left, each page that would rest asks for the status. */
  @Test
  void aShortCopyNeverRestsAndALongOneDoes() {
    AtomicLong nanos = new AtomicLong();
    AtomicInteger rested = new AtomicInteger();
    CopyRests spent =
        new CopyRests(
            () -> {
              rested.incrementAndGet();
              return status;
            });
    IntStream.range(0, 10).forEach(_ -> spent.nanosAfter(PAGE_NANOS).join());
    CopyTurns turns = new CopyTurns(AT_ONCE, () -> true, spent, nanos::get);
    for (int pages : new int[] {5, 5, 1000, 5, 19}) {
      rested.set(0);
      for (int page = 0; page < pages; page++) {
        turns.read(Holder.NODE, () -> nanos.addAndGet(PAGE_NANOS));
        nanos.addAndGet(rested.get() > 0 ? 7 * PAGE_NANOS : 0);
      }
      assertThat(rested).hasValue(Math.max(0, pages - 19));
      for (int poll = 0; poll < 15; poll++) {
        nanos.addAndGet(Duration.ofSeconds(5).toNanos());
        turns.read(Holder.NODE, () -> nanos.addAndGet(1_000_000));
      }
    }
  }

  private int pagesBesideExposures(int seconds) {
    int pages = 0;
    for (long left = Duration.ofSeconds(seconds).toNanos(); left > 0; pages++) {
      left -= PAGE_NANOS + rests.nanosAfter(PAGE_NANOS).join();
    }
    return pages;
  }

  private static CompletableFuture<ClusterStatus> waiting(double seconds, double lateSeconds) {
    var node =
        new ClusterStatus.Node(
            new Member(0, "sky0", 7400, "", true),
            true,
            1,
            true,
            "",
            Optional.empty(),
            false,
            lateSeconds);
    return CompletableFuture.completedFuture(
        new ClusterStatus(
            Watermarks.NONE,
            0,
            List.of(node),
            new ClusterStatus.Tiles(1, 0, 0),
            new Flow(seconds, 0, true)));
  }

  private static int mostAtOnce(CopyTurns turns, Runnable page) {
    AtomicInteger reading = new AtomicInteger();
    return IntStream.range(0, 4 * AT_ONCE)
        .boxed()
        .gather(
            Gatherers.mapConcurrent(
                4 * AT_ONCE,
                _ ->
                    turns.read(
                        Holder.NODE,
                        () -> {
                          int now = reading.incrementAndGet();
                          page.run();
                          reading.decrementAndGet();
                          return now;
                        })))
        .reduce(0, Math::max);
  }
}
