package skytile.publish.send;

import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import skytile.limit.Origin;

/**
 * The connection that a stream's bytes go to, and its thread. It keeps none of the buffers that it
 * is shown, so a reader that stalls holds no alerts. Tasks may be dropped once it has closed.
 */
public interface StreamSocket extends Executor {
  /** Whose it is. */
  Origin origin();

  void schedule(Duration delay, Runnable task);

  /**
   * Takes the first of these bytes, and returns how many. The rest must follow later, unchanged.
   * Called on its thread, while it is writable.
   */
  int offer(List<ByteBuffer> bytes);

  /** Is done while the reader is not being waited for. Called on its thread. */
  CompletableFuture<?> writable();

  /** For how long, in all, the reader's machine has had no room. A slow path adds nothing to it. */
  default long fullWindowNanos() {
    return 0;
  }

  /** Ends cleanly, after all that it has taken. */
  void end();

  /** Closes so that the reader sees a cut. */
  void abort();

  CompletableFuture<Void> closed();
}
