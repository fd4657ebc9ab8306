package skytile.publish.topic;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/** Blocks a virtual thread on futures that others share, and so must not be cancelled. */
public final class FutureWaits {
  private FutureWaits() {}

  /** Returns once any has ended in whatever way, or the time is up. It leaves nothing on them. */
  public static void forAny(List<CompletableFuture<?>> futures, long nanos) {
    CompletableFuture<Boolean> timer =
        new CompletableFuture<Boolean>().completeOnTimeout(true, nanos, TimeUnit.NANOSECONDS);
    List<CompletableFuture<?>> all = new ArrayList<>(futures);
    all.add(timer);
    CompletableFuture.anyOf(all.toArray(CompletableFuture<?>[]::new)).handle((_, _) -> true).join();
    timer.complete(true);
  }
}
