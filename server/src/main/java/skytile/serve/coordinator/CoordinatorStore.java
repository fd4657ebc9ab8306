package skytile.serve.coordinator;

import java.util.concurrent.CompletableFuture;
import skytile.save.consumers.CoordinatorState.Write;

/**
 * A durable {@link CoordinatorState}. A future ends well only once its change will survive all that
 * a saved exposure survives. After a failure, the change may or may not have been made.
 */
public interface CoordinatorStore {
  /** Takes the right to write until the next claim, and gives {@link CoordinatorState#whole}. */
  CompletableFuture<Write> claim();

  /** Gives false if a later claim has deposed the writer. */
  CompletableFuture<Boolean> write(Write write);
}
