package skytile.serve.kafka;

import java.util.concurrent.CompletableFuture;
import skytile.save.consumers.CoordinatorState;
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
  public synchronized CompletableFuture<CoordinatorState.Write> claim() {
    state.apply(CoordinatorState.Write.claim(state.whole().epoch() + 1));
    return CompletableFuture.completedFuture(state.whole());
  }

  @Override
  public synchronized CompletableFuture<Boolean> write(CoordinatorState.Write write) {
    writes++;
    boolean isLost = losesNextWrite;
    losesNextWrite = false;
    if (isLost) {
      return Futures.unavailable("the leader has changed");
    }
    state.apply(write);
    return CompletableFuture.completedFuture(state.hasCounted(write));
  }
}
