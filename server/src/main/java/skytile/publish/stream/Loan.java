package skytile.publish.stream;

import java.time.Duration;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongSupplier;
import skytile.world.Scheduler;

/**
 * Memory that the live chunks lend to rendered blocks, while several streams share those. Such
 * streams drift apart, and a block costs far more to render again than a chunk does to build. Any
 * thread may use it.
 */
public final class Loan {
  /** Longer than the usual time between exposures. */
  private static final Duration TERM = Duration.ofMinutes(1);

  private final Scheduler loop;
  private final LongSupplier mostBytes;
  private final AtomicLong askedBytes = new AtomicLong();

  public Loan(Scheduler loop, LongSupplier mostBytes) {
    this.loop = loop;
    this.mostBytes = mostBytes;
  }

  public long bytes() {
    return Math.min(askedBytes.get(), mostBytes.getAsLong());
  }

  /**
   * Asks for more.
   *
   * @param repay is run when the loan has lapsed, after a term in which less than it was asked for
   */
  public void raise(int bytes, Runnable repay) {
    if (bytes > 0 && askedBytes.getAndAdd(bytes) == 0) {
      review(0, repay);
    }
  }

  private void review(long askedBefore, Runnable repay) {
    loop.schedule(
        TERM,
        () -> {
          if (askedBytes.get() - askedBefore >= Math.max(1, bytes())) {
            review(askedBytes.get(), repay);
          } else {
            askedBytes.set(0);
            repay.run();
          }
        });
  }
}
