package skytile.serve.coordinator;

import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * A replicated {@link CoordinatorState}. A future ends well only once its change will survive all
 * that a saved exposure survives. After a failure, the change may or may not have been made.
 */
public interface CoordinatorStore {
  /** The right to write until the next claim, with all that was written before it. */
  record Claim(long epoch, List<CoordinatorState.Entry> entries) {}

  CompletableFuture<Claim> claim();

  /** Gives false if a later claim has deposed the writer. */
  CompletableFuture<Boolean> write(CoordinatorState.Write write);
}
