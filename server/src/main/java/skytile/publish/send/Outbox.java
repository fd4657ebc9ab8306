package skytile.publish.send;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import skytile.publish.stream.OpenStream;
import skytile.world.Futures;

/**
 * One connection's blocks that are being rendered or sent, in order, on its executor. It always has
 * room for one. While the node has memory, it takes enough to keep the socket busy, and to render
 * on many cores for a reader that is waiting. While it has little, they go through the {@link
 * Overflow}.
 */
final class Outbox {
  private static final Logger LOG = LoggerFactory.getLogger(Outbox.class);
  private static final int OWN_BYTES = 32 << 10;
  private static final int LEAST_UNSENT_BYTES = 256 << 10;
  private static final int MOST_UNSENT_BYTES = 4 << 20;
  private static final int MOST_BYTES = 12 << 20;

  /** What a progress mark counts as, its padding aside. */
  private static final int MARK_BYTES = 256;

  /** Makes a progress mark's bytes. */
  interface Mark {
    byte[] bytes(boolean isPadded);
  }

  /** A mark has its bytes only once it is written. */
  private record Item(
      CompletableFuture<List<ByteBuf>> bytes, long weight, boolean wasReady, @Nullable Mark mark) {}

  private final StreamConnection connection;
  private final StreamSender sender;
  private final Executor executor;
  private final Overflow overflow;
  private final Queue<Item> items = new ArrayDeque<>();
  private CompletableFuture<?> room = CompletableFuture.completedFuture(null);

  /** It grows with what the socket takes at once, so a stalled reader holds little. */
  private long mostUnsent = LEAST_UNSENT_BYTES;

  private int marks;
  private long held;
  private long unsent;
  private int writes;
  private boolean isSendDue;
  private boolean ending;
  private boolean cutting;

  Outbox(StreamConnection connection, StreamSender sender, Executor executor) {
    this.executor = executor;
    this.connection = connection;
    this.sender = sender;
    overflow = new Overflow(connection, sender, executor, this::settle);
  }

  CompletableFuture<?> room() {
    return room;
  }

  /** Adds bytes that count as this much memory. What one step adds is written together. */
  void add(List<ByteBuf> bytes, long weight) {
    addReady(new Item(CompletableFuture.completedFuture(bytes), weight, true, null));
  }

  /** Of the marks that are queued together only the last is padded, which covers the others. */
  void addMark(Mark mark) {
    marks++;
    addReady(new Item(CompletableFuture.completedFuture(List.of()), MARK_BYTES, true, mark));
  }

  /** Adds a block that is being rendered, and will take about this much memory. */
  void add(CompletableFuture<byte[]> rendered, long weight) {
    CompletableFuture<List<ByteBuf>> bytes =
        rendered.thenApply(block -> List.of(Unpooled.wrappedBuffer(block)));
    add(new Item(bytes, weight, false, null));
    Futures.whenDone(bytes, () -> executor.execute(this::send));
  }

  void end() {
    ending = true;
    send();
  }

  /** Closes so that the reader sees a cut, but only after all that was added. */
  void cutOnceSent() {
    cutting = true;
    settle();
  }

  private void add(Item item) {
    items.add(item);
    hold(item.weight());
    checkRoom();
  }

  private void addReady(Item item) {
    unsent += item.weight();
    add(item);
    if (!isSendDue) {
      isSendDue = true;
      executor.execute(this::send);
    }
  }

  private void send() {
    isSendDue = false;
    List<ByteBuf> ready = new ArrayList<>();
    long weight = 0;
    while (!items.isEmpty() && items.element().bytes().isDone()) {
      Item item = items.remove();
      if (item.bytes().isCompletedExceptionally()) {
        // The connection closes before anything that follows the gap is written.
        LOG.error("rendering a block failed", item.bytes().exceptionNow());
        connection.abort();
      } else if (item.mark() != null) {
        byte[] mark = item.mark().bytes(--marks == 0);
        ready.add(Unpooled.wrappedBuffer(mark));
        hold(mark.length);
        unsent += mark.length;
        weight += mark.length;
      } else {
        ready.addAll(item.bytes().resultNow());
      }
      weight += item.weight();
      unsent += item.wasReady() ? 0 : item.weight();
    }
    if (!ready.isEmpty() || weight > 0) {
      write(ready, weight);
    }
    settle();
  }

  private void write(List<ByteBuf> bytes, long weight) {
    boolean overflows = overflow.isBusy() || sender.memory().isShort();
    if (overflows && overflow.take(bytes)) {
      mostUnsent = LEAST_UNSENT_BYTES;
      unsent -= weight;
      hold(-weight);
      return;
    }
    long startNanos = sender.nanoTime();
    writes++;
    CompletableFuture<?> written = connection.write(bytes);
    Futures.whenDone(written, () -> executor.execute(() -> sent(weight, startNanos)));
  }

  private void sent(long weight, long startNanos) {
    mostUnsent =
        sender.nanoTime() - startNanos < OpenStream.SLOW_NANOS
            ? Math.min(MOST_UNSENT_BYTES, mostUnsent + weight / 8)
            : LEAST_UNSENT_BYTES;
    writes--;
    unsent -= weight;
    hold(-weight);
    settle();
  }

  private void settle() {
    if (ending && items.isEmpty() && !overflow.isBusy()) {
      ending = false;
      connection.end();
    }
    // Not by what is held: a block that lies in its forerunner's page counts as no memory.
    if (cutting && items.isEmpty() && writes == 0 && !overflow.isBusy()) {
      connection.abort();
    }
    checkRoom();
  }

  private void hold(long more) {
    held += more;
    sender.memory().queue(more);
  }

  private void checkRoom() {
    if (!overflow.isBusy()
        && (held < OWN_BYTES
            || (unsent < mostUnsent && held < MOST_BYTES && !sender.memory().isTight()))) {
      room.complete(null);
    } else if (room.isDone()) {
      room = new CompletableFuture<>();
    }
  }
}
