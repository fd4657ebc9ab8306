package skytile.publish.send;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.util.List;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import skytile.world.Futures;
import skytile.world.Unavailable;

/**
 * Sends one connection's blocks while memory is short, on its executor. They lie on the {@link
 * BlockShelf}, and the connection has one small piece at a time. A node cannot tell a reader that
 * is slow from one that has stopped, and this way it need not: neither holds what others wait for.
 */
final class Overflow {
  private static final Logger LOG = LoggerFactory.getLogger(Overflow.class);

  private final StreamConnection connection;
  private final BlockShelf shelf;
  private final int pieceBytes;
  private final Executor executor;
  private final Runnable whenIdle;

  /** It exists while it has bytes that the connection has not been given. */
  private BlockShelf.@Nullable Place place;

  private int given;
  private boolean isBusy;

  Overflow(StreamConnection connection, StreamSender sender, Executor executor, Runnable whenIdle) {
    this.connection = connection;
    this.executor = executor;
    this.whenIdle = whenIdle;
    shelf = sender.shelf();
    pieceBytes = sender.memory().pieceBytes();
  }

  /** Whether the socket has yet to take some bytes, which all later ones must follow. */
  boolean isBusy() {
    return isBusy;
  }

  /**
   * Sends the buffers after all that it has, and releases them.
   *
   * @return false if the shelf has no room. The caller then writes them itself
   */
  boolean take(List<ByteBuf> buffers) {
    int bytes = buffers.stream().mapToInt(ByteBuf::readableBytes).sum();
    if (!isBusy && bytes <= pieceBytes) {
      write(BlockWriter.join(buffers, bytes));
    } else if (!shelve(buffers)) {
      return false;
    } else if (!isBusy) {
      goOn();
    }
    buffers.forEach(ByteBuf::release);
    return true;
  }

  private boolean shelve(List<ByteBuf> buffers) {
    boolean isFirst = place == null;
    if (isFirst && !shelf.hasRoomToSpare()) {
      return false;
    }
    try {
      place = place == null ? shelf.takePlace() : place;
      place.append(buffers);
      return true;
    } catch (Unavailable failure) {
      if (!isFirst) {
        cut(failure);
      }
      leaveShelf();
      return false;
    }
  }

  private void goOn() {
    if (place == null || connection.closed().isDone()) {
      leaveShelf();
      isBusy = false;
      whenIdle.run();
      return;
    }
    try {
      byte[] piece = place.read(given, Math.min(pieceBytes, place.length() - given));
      given += piece.length;
      if (given == place.length()) {
        leaveShelf();
      }
      write(piece);
    } catch (Unavailable failure) {
      cut(failure);
      leaveShelf();
      goOn();
    }
  }

  private void write(byte[] piece) {
    isBusy = true;
    Futures.whenDone(
        connection.write(List.of(Unpooled.wrappedBuffer(piece))),
        () -> executor.execute(this::goOn));
  }

  /** The connection closes before anything that follows the gap is written. */
  private void cut(Unavailable why) {
    LOG.info("a stream is cut: {}", why.getMessage());
    connection.abort();
  }

  private void leaveShelf() {
    try (var _ = place) {
      place = null;
      given = 0;
    }
  }
}
