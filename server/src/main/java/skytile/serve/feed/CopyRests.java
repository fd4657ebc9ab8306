package skytile.serve.feed;

import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import skytile.save.access.ClusterStatus;

/**
 * How long public copies rest after a page that was read beside an exposure. A rest only puts work
 * off until the next pause, so pages that are read in pauses pay for it. If no pause comes, a
 * mirror would serve nothing for minutes, so copies then rest only while alerts are late. Any
 * thread may use it.
 */
final class CopyRests {
  /** Copies never stop altogether, or a long backlog would starve them. */
  private static final int RESTS = 7;

  /**
   * So much of a page's time earns no rest. A short absence costs a mirror two small pages of each
   * shard, which pass from thread to thread for longer than they compute.
   */
  private static final Duration SMALL_PAGE = Duration.ofMillis(10);

  private static final Duration LONGEST_REST = Duration.ofSeconds(1);

  /** Enough to rest all through one exposure. */
  private static final Duration MAX_CREDIT = Duration.ofSeconds(5);

  /** Copies give way well before an operator is warned. */
  private static final Duration LATE = ClusterStatus.LONG_WAIT.dividedBy(2);

  private final Supplier<CompletableFuture<ClusterStatus>> status;
  private long creditNanos = MAX_CREDIT.toNanos();

  CopyRests(Supplier<CompletableFuture<ClusterStatus>> status) {
    this.status = status;
  }

  /** Hears of a page that was read between exposures. */
  synchronized void earn(long pageNanos) {
    creditNanos = Math.min(creditNanos + pageNanos, MAX_CREDIT.toNanos());
  }

  /** It does not fail: alerts count as late unless they are known not to be. */
  CompletableFuture<Long> nanosAfter(long pageNanos) {
    long rest = Math.clamp(RESTS * (pageNanos - SMALL_PAGE.toNanos()), 0, LONGEST_REST.toNanos());
    return spend(rest)
        ? CompletableFuture.completedFuture(rest)
        : status.get().thenApply(now -> isLate(now) ? rest : 0).exceptionally(_ -> rest);
  }

  private static boolean isLate(ClusterStatus now) {
    return now.flow().oldestWaitSeconds() > LATE.toSeconds()
        || now.nodes().stream().anyMatch(node -> node.lateSeconds() > LATE.toSeconds());
  }

  private synchronized boolean spend(long nanos) {
    boolean suffices = nanos <= creditNanos;
    creditNanos = Math.max(0, creditNanos - nanos);
    return suffices;
  }
}
