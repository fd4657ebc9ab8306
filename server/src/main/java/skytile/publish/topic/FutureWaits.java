package skytile.publish.topic;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;

/** Blocks a virtual thread on futures that others share, and so must not be cancelled. */
public final class FutureWaits {
  private FutureWaits() {}

  /** Returns once any has ended in whatever way, or the time is up. It leaves nothing on them. */
  public static void forAny(List<CompletableFuture<?>> futures, long nanos) {
    CompletableFuture<Void> over = new CompletableFuture<>();
    CompletableFuture<?>[] all = futures.toArray(new CompletableFuture<?>[futures.size() + 1]);
    all[futures.size()] = over;
    try {
      CompletableFuture.anyOf(all).handle((_, _) -> true).get(nanos, TimeUnit.NANOSECONDS);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    } catch (TimeoutException | ExecutionException _) {
      // Only one of their own ending takes the wait off the others.
      over.complete(null);
    }
  }
}
