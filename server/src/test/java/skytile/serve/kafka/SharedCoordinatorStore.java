package skytile.serve.kafka;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import skytile.save.consumers.CoordinatorState;
import skytile.save.log.ReplicatedLog;
import skytile.serve.coordinator.CoordinatorStore;
import skytile.wire.Envelope;
import skytile.world.Futures;

/** One state in memory, which stands in for the replicated one. */
final class SharedCoordinatorStore implements CoordinatorStore {
  private CoordinatorState state = new CoordinatorState();
  private boolean losesNextWrite;
  private int writes;

  synchronized void loseNextWrite() {
    losesNextWrite = true;
  }

  /** As a restore leaves it, which deposes any coordinator. */
  synchronized void found(List<CoordinatorState.Entry> entries) {
    long epoch = state.whole().epoch();
    state = new CoordinatorState();
    state.restore(new CoordinatorState.Write(epoch + 1, 0, entries));
  }

  synchronized List<CoordinatorState.Entry> entries() {
    return state.whole().entries();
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
    if (Envelope.encode(write).length > ReplicatedLog.MAX_ENTRY_BYTES) {
      throw new IllegalStateException("no entry of the log holds this write");
    }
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
