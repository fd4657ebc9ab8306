package skytile.serve.feed;

import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import skytile.limit.Holder;
import skytile.limit.Limiter;
import skytile.save.access.LedgerClient;

/**
 * Paces the pages of all public copies together. Between exposures they may take half the cores.
 * While an exposure is on its way to subscribers they get one page at a time, and then {@linkplain
 * CopyRests rest}, unless the copy is {@linkplain ShortCopies short}.
 */
final class CopyTurns {
  /** Fewer than the threads of queries, so that a look-up finds one free. */
  private static final int MAX_PAGES = 4;

  /** Subscribers take a decided exposure within this time, unless their own links are the limit. */
  private static final Duration DELIVERY = Duration.ofSeconds(2);

  private static final Duration WAIT_FOR_TURN = Duration.ofSeconds(20);

  private final BooleanSupplier isLive;
  private final CopyRests rests;
  private final LongSupplier nanoTime;
  private final ShortCopies shortCopies;
  private final Limiter pages;
  private final Limiter besideLive = new Limiter("pages of public copies beside an exposure", 1);

  CopyTurns(LedgerClient ledger) {
    this(
        Math.clamp(Runtime.getRuntime().availableProcessors() / 2, 1, MAX_PAGES),
        () ->
            ledger.lastWatermarks().backlog() > 0
                || ledger.arrivals().firstWithin(DELIVERY).isPresent(),
        new CopyRests(ledger::ownStatus),
        System::nanoTime);
  }

  CopyTurns(int pagesAtOnce, BooleanSupplier isLive, CopyRests rests, LongSupplier nanoTime) {
    this.nanoTime = nanoTime;
    shortCopies = new ShortCopies(nanoTime);
    this.rests = rests;
    this.isLive = isLive;
    pages = new Limiter("pages of public copies at once", pagesAtOnce);
  }

  /** Blocks until it is the client's turn, and reads the page. */
  <T> T read(Holder client, Supplier<T> page) {
    try (var _ = pages.await(client, 1, 0, WAIT_FOR_TURN)) {
      return isLive.getAsBoolean() ? readAndRest(client, page) : readFreely(page);
    }
  }

  private <T> T readFreely(Supplier<T> page) {
    long startNanos = nanoTime.getAsLong();
    T read = page.get();
    long pageNanos = nanoTime.getAsLong() - startNanos;
    var _ = shortCopies.admit(pageNanos);
    rests.earn(pageNanos);
    return read;
  }

  private <T> T readAndRest(Holder client, Supplier<T> page) {
    Limiter.Permit turn = besideLive.await(client, 1, 0, WAIT_FOR_TURN);
    long startNanos = nanoTime.getAsLong();
    try {
      return page.get();
    } finally {
      long pageNanos = nanoTime.getAsLong() - startNanos;
      var _ =
          rests
              .nanosAfter(shortCopies.admit(pageNanos) ? 0 : pageNanos)
              .thenAccept(
                  rest ->
                      CompletableFuture.delayedExecutor(rest, TimeUnit.NANOSECONDS)
                          .execute(turn::close));
    }
  }
}
