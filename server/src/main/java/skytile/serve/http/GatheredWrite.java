package skytile.serve.http;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.channel.unix.UnixChannel;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;

/**
 * Borrowed bytes for one write to a socket. Netty's own writes keep their buffers until the reader
 * has made room for all of them, which may be never.
 */
final class GatheredWrite {
  /** A shorter buffer is cheaper to copy than to name to the kernel. */
  private static final int LEAST_UNCOPIED_BYTES = 2 << 10;

  private final List<ByteBuffer> buffers = new ArrayList<>();
  private int length;
  private int bytesToCopy;

  int length() {
    return length;
  }

  void add(ByteBuffer bytes) {
    if (bytes.hasRemaining()) {
      buffers.add(bytes);
      length += bytes.remaining();
      bytesToCopy += isCopied(bytes) ? bytes.remaining() : 0;
    }
  }

  /**
   * Makes one system call, on the event loop of a socket for which Netty holds nothing.
   *
   * @return how many bytes the kernel took
   */
  int writeTo(UnixChannel socket) throws IOException {
    ByteBuf space = socket.alloc().directBuffer(bytesToCopy);
    try {
      ByteBuffer copies = space.nioBuffer(0, bytesToCopy);
      ByteBuffer[] pieces = new ByteBuffer[buffers.size()];
      int count = 0;
      for (int at = 0; at < buffers.size(); ) {
        int from = copies.position();
        while (at < buffers.size() && isCopied(buffers.get(at))) {
          copies.put(buffers.get(at++).duplicate());
        }
        int copied = copies.position() - from;
        pieces[count++] = copied > 0 ? copies.slice(from, copied) : buffers.get(at++);
      }
      return (int) socket.fd().writev(pieces, 0, count, length);
    } finally {
      space.release();
    }
  }

  ByteBuf copy(int from, int to, ByteBufAllocator allocator) {
    ByteBuf copy = allocator.directBuffer(to - from);
    int start = 0;
    for (ByteBuffer bytes : buffers) {
      int skipped = Math.max(0, from - start);
      int count = Math.min(bytes.remaining(), to - start) - skipped;
      if (count > 0) {
        copy.writeBytes(bytes.slice(bytes.position() + skipped, count));
      }
      start += bytes.remaining();
    }
    return copy;
  }

  private static boolean isCopied(ByteBuffer bytes) {
    return !bytes.isDirect() || bytes.remaining() < LEAST_UNCOPIED_BYTES;
  }
}
