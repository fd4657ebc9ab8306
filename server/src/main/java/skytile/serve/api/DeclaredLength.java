package skytile.serve.api;

import io.netty.buffer.ByteBuf;
import java.util.List;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import skytile.serve.http.Call;
import skytile.serve.http.StreamConnection;

/**
 * CSV has no end mark, and a proxy may turn a cut into a clean end. So behind one a long table is
 * made twice: first only to count its bytes, which then go into {@code Content-Length}.
 */
final class DeclaredLength implements StreamConnection {
  private final CompletableFuture<Void> closed;
  private long bytes;

  private DeclaredLength(CompletableFuture<Void> closed) {
    this.closed = closed;
  }

  /**
   * The length to declare for a table of CSV, if any.
   *
   * @param table writes it on this thread, with the same bytes each time
   */
  static OptionalLong ofCsv(Call call, Consumer<StreamConnection> table) {
    if (!call.isProxied()) {
      return OptionalLong.empty();
    }
    DeclaredLength counter = new DeclaredLength(call.caller().gone());
    table.accept(counter);
    return OptionalLong.of(counter.bytes);
  }

  @Override
  public CompletableFuture<?> write(List<ByteBuf> buffers) {
    for (ByteBuf buffer : buffers) {
      bytes += buffer.readableBytes();
      buffer.release();
    }
    return CompletableFuture.completedFuture(!closed.isDone());
  }

  @Override
  public void end() {}

  @Override
  public CompletableFuture<Void> closed() {
    return closed;
  }
}
