package skytile.serve.http;

import io.netty.buffer.ByteBuf;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** The connection that a long answer goes to. Any thread may use it. */
public interface StreamConnection {
  /**
   * Sends and releases the buffers. The future ends once they are gone, with false if they were not
   * sent.
   */
  CompletableFuture<?> write(List<ByteBuf> buffers);

  /** Ends cleanly, after all that was written. */
  void end();

  CompletableFuture<Void> closed();
}
