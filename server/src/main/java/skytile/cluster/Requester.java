package skytile.cluster;

import java.util.concurrent.CompletableFuture;
import skytile.world.Futures;
import skytile.world.Scheduler;
import skytile.world.Unavailable;

/** The caller of a request, as its handler sees it. Any thread may use it. */
@FunctionalInterface
public interface Requester {
  /** Whether it has given up, or has had its answer from another node. */
  boolean hasLeft();

  /** Fails the future itself soon after the caller has left. */
  default <T> CompletableFuture<T> awaits(Scheduler loop, CompletableFuture<T> work) {
    if (hasLeft()) {
      work.completeExceptionally(new Unavailable("its asker has left"));
    }
    Futures.unlessDone(
        loop,
        Timeouts.HEARTBEAT,
        work,
        () -> {
          var _ = awaits(loop, work);
        });
    return work;
  }
}
