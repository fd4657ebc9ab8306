package skytile.bench;

import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.nio.channels.ServerSocketChannel;
import java.nio.channels.SocketChannel;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;

/**
 * The floor under a fan-out: one buffer that is already in memory, written to loopback readers that
 * do what the timed subscribers do with the bytes.
 */
final class PlainSockets {
  private static final int WRITE_BYTES = 1 << 20;
  private static final int MAX_PAYLOAD_BYTES = 1 << 30;

  private PlainSockets() {}

  /** The best of three tries, since this is a floor. */
  static double seconds(int readers, long bytes)
      throws IOException, InterruptedException, ExecutionException {
    ByteBuffer payload = ByteBuffer.allocateDirect((int) Math.min(bytes, MAX_PAYLOAD_BYTES));
    double best = Double.POSITIVE_INFINITY;
    for (int i = 0; i < 3; i++) {
      best = Math.min(best, seconds(readers, bytes, payload));
    }
    return best;
  }

  private static double seconds(int readers, long bytes, ByteBuffer payload)
      throws IOException, InterruptedException, ExecutionException {
    List<Callable<Long>> ends = new ArrayList<>();
    try (ServerSocketChannel server = ServerSocketChannel.open();
        ExecutorService threads = Executors.newCachedThreadPool()) {
      server.bind(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0));
      for (int i = 0; i < readers; i++) {
        SocketChannel reader = SocketChannel.open(server.getLocalAddress());
        SocketChannel writer = server.accept();
        ByteBuffer buffer = ByteBuffer.allocateDirect(RawResponse.BUFFER_BYTES);
        ends.add(() -> write(writer, bytes, payload));
        ends.add(() -> read(reader, buffer));
      }
      long startNanos = System.nanoTime();
      for (Future<Long> end : threads.invokeAll(ends)) {
        if (end.get() != bytes) {
          throw new IOException(
              "a plain socket carried %s bytes of %s".formatted(end.get(), bytes));
        }
      }
      return (System.nanoTime() - startNanos) / 1e9;
    }
  }

  private static long write(SocketChannel socket, long bytes, ByteBuffer payload)
      throws IOException {
    try (socket) {
      long sent = 0;
      while (sent < bytes) {
        int at = (int) (sent % payload.limit());
        int length = (int) Math.min(bytes - sent, Math.min(WRITE_BYTES, payload.limit() - at));
        sent += socket.write(payload.slice(at, length));
      }
      return sent;
    }
  }

  private static long read(SocketChannel socket, ByteBuffer buffer) throws IOException {
    try (socket) {
      StreamTally tally = new StreamTally();
      while (socket.read(buffer.clear()) >= 0) {
        tally.add(buffer.flip());
      }
      return tally.bytes();
    }
  }
}
