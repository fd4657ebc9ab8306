package skytile.serve.kafka;

import java.util.concurrent.CompletableFuture;
import skytile.serve.coordinator.CoordinatorState;
import skytile.serve.coordinator.CoordinatorStore;
import skytile.world.Futures;

/** One state in memory, which stands in for the replicated one. */
final class SharedCoordinatorStore implements CoordinatorStore {
  private final CoordinatorState state = new CoordinatorState();
  private boolean losesNextWrite;
  private int writes;

  synchronized void loseNextWrite() {
    losesNextWrite = true;
  }

  synchronized int writes() {
    return writes;
  }

  @Override
  public synchronized CompletableFuture<Claim> claim() {
    return CompletableFuture.completedFuture(state.claim());
  }

  @Override
  public synchronized CompletableFuture<Boolean> write(CoordinatorState.Write write) {
    writes++;
    boolean isLost = losesNextWrite;
    losesNextWrite = false;
    return isLost
        ? Futures.unavailable("the leader has changed")
        : CompletableFuture.completedFuture(state.apply(write));
  }
}
