package skytile.publish.stream;

import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import skytile.publish.sheet.Sheet;
import skytile.publish.sheet.Span;
import skytile.world.Scheduler;

/**
 * Keeps filters that take many alerts of a large exposure just behind a fast whole stream, whose
 * chunks hold those alerts too. Ahead of it they would have them built apart, and short histories
 * that lie scattered cost nearly as much to read as all. Any thread may use it.
 */
final class Slipstream {
  /** Nobody waits for a stream that takes longer over a sheet. */
  static final Duration PATIENCE = Duration.ofMillis(150);

  /** Nor for longer over a span, or one reader on a narrow link would set the pace of all. */
  private static final Duration PATIENCE_A_SPAN = Duration.ofSeconds(2);

  /** A filter that takes fewer alerts of a sheet waits for nobody. */
  static final int LEAST_ROWS = 32;

  static final CompletableFuture<?> NOW = CompletableFuture.completedFuture(null);

  /**
   * Where the foremost whole stream is.
   *
   * @param step counts the sheets that it has begun to order, and those that it has sent
   * @param sinceNanos when the span was begun
   * @param over is done once it has moved on, or has taken too long
   */
  private record Lead(Span.Key span, int step, long sinceNanos, CompletableFuture<Void> over) {}

  private final Scheduler loop;
  private volatile @Nullable Lead lead;

  Slipstream(Scheduler loop) {
    this.loop = loop;
  }

  /** A whole stream has been granted all before this sheet. */
  void begin(Sheet.Key sheet) {
    move(sheet.span(), 2 * sheet.index() + 1);
  }

  void finish(Sheet.Key sheet) {
    move(sheet.span(), 2 * sheet.index() + 2);
  }

  /** Is done if a filter should order from a sheet now. If not, it asks again once that is done. */
  CompletableFuture<?> clear(Sheet.Key sheet) {
    Lead known = lead;
    return known != null
            && known.step < 2 * sheet.index() + 2
            && known.span.equals(sheet.span())
            && !loop.hasPassed(PATIENCE_A_SPAN, known.sinceNanos)
        ? known.over
        : NOW;
  }

  private void move(Span.Key span, int step) {
    CompletableFuture<Void> over = new CompletableFuture<>();
    Lead last;
    synchronized (this) {
      last = lead;
      if (last != null
          && (span.equals(last.span) ? step <= last.step : span.last() <= last.span.last())) {
        return;
      }
      long sinceNanos = last != null && span.equals(last.span) ? last.sinceNanos : loop.nanoTime();
      lead = new Lead(span, step, sinceNanos, over);
    }
    loop.schedule(PATIENCE, () -> over.complete(null));
    if (last != null) {
      last.over.complete(null);
    }
  }
}
