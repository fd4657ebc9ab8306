package skytile.publish.send;

import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Supplier;
import skytile.alert.AlertSchema;
import skytile.limit.Holder;
import skytile.limit.Limiter;
import skytile.limit.Origin;
import skytile.publish.stream.OpenStream;
import skytile.publish.stream.StreamLimits;
import skytile.world.World;

/** Takes a node's streams from their alerts' bytes to their connections. Any thread may use it. */
public final class StreamSender {
  private final World world;
  private final PagePool memory;
  private final BlockShelf shelf;
  private final Limiter renders;

  public StreamSender(World world, StreamLimits limits) {
    this.world = world;
    memory = new PagePool(limits.chunkBytes() / 32, limits.live().alertCacheBytes() / 4);
    shelf = new BlockShelf(24 << 20, limits.spillReserveBytes());
    renders = new Limiter("renderings", limits.live().renders());
  }

  /** Streams until the subscription ends or fails, or the connection closes. */
  public void connect(
      OpenStream stream,
      Function<AlertSchema, StreamFormat> formats,
      Framing framing,
      StreamConnection connection) {
    BlockWriter.connect(this, stream, formats, framing, connection);
  }

  CompletableFuture<byte[]> render(Origin client, Supplier<byte[]> work) {
    return renders.run(
        Holder.pinned(client),
        1,
        0,
        world.senders(),
        () -> CompletableFuture.completedFuture(work.get()));
  }

  PagePool memory() {
    return memory;
  }

  BlockShelf shelf() {
    return shelf;
  }

  long nanoTime() {
    return world.loop().nanoTime();
  }
}
