package skytile.bench;

import io.netty.bootstrap.ServerBootstrap;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.util.concurrent.EventExecutor;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.net.InetAddress;
import java.net.SocketAddress;
import java.nio.ByteBuffer;
import java.nio.channels.SocketChannel;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import skytile.serve.http.Sockets;

/**
 * The floor under a fan-out: one buffer that is already in memory, written to loopback readers that
 * do what the timed subscribers do with the bytes. The sockets are tuned as a node tunes its own.
 */
final class PlainSockets {
  private static final int MAX_PAYLOAD_BYTES = 1 << 30;

  private PlainSockets() {}

  record Cost(double seconds, double senderCoreSeconds) {}

  static double seconds(int readers, long bytes)
      throws IOException, InterruptedException, ExecutionException {
    return cost(readers, bytes).seconds;
  }

  /** The best of three tries, since this is a floor. */
  static Cost cost(int readers, long bytes)
      throws IOException, InterruptedException, ExecutionException {
    ByteBuffer payload = ByteBuffer.allocateDirect((int) Math.min(bytes, MAX_PAYLOAD_BYTES));
    double seconds = Double.POSITIVE_INFINITY;
    double coreSeconds = Double.POSITIVE_INFINITY;
    for (int i = 0; i < 3; i++) {
      Cost one = cost(readers, bytes, payload);
      seconds = Math.min(seconds, one.seconds);
      coreSeconds = Math.min(coreSeconds, one.senderCoreSeconds);
    }
    return new Cost(seconds, coreSeconds);
  }

  private static Cost cost(int readers, long bytes, ByteBuffer payload)
      throws IOException, InterruptedException, ExecutionException {
    List<Callable<Long>> reads = new ArrayList<>();
    List<Channel> writers = new ArrayList<>();
    BlockingQueue<Channel> accepted = new LinkedBlockingQueue<>();
    EventLoopGroup loops = new MultiThreadIoEventLoopGroup(readers, Sockets.handlers());
    try (ExecutorService threads = Executors.newCachedThreadPool()) {
      SocketAddress address = listen(loops, accepted);
      for (int i = 0; i < readers; i++) {
        SocketChannel reader = SocketChannel.open(address);
        ByteBuffer buffer = ByteBuffer.allocateDirect(RawResponse.BUFFER_BYTES);
        writers.add(accepted.take());
        reads.add(() -> read(reader, buffer));
      }
      double coreSecondsBefore = coreSeconds(loops);
      long startNanos = System.nanoTime();
      writers.forEach(writer -> writer.eventLoop().execute(() -> write(writer, bytes, payload)));
      for (Future<Long> read : threads.invokeAll(reads)) {
        if (read.get() != bytes) {
          throw new IOException(
              "a plain socket carried %s bytes of %s".formatted(read.get(), bytes));
        }
      }
      return new Cost(
          (System.nanoTime() - startNanos) / 1e9, coreSeconds(loops) - coreSecondsBefore);
    } finally {
      loops.shutdownGracefully(0, 0, TimeUnit.SECONDS).sync();
    }
  }

  private static double coreSeconds(EventLoopGroup loops)
      throws InterruptedException, ExecutionException {
    long nanos = 0;
    for (EventExecutor loop : loops) {
      nanos += loop.submit(ManagementFactory.getThreadMXBean()::getCurrentThreadCpuTime).get();
    }
    return nanos / 1e9;
  }

  private static SocketAddress listen(EventLoopGroup loops, BlockingQueue<Channel> accepted)
      throws InterruptedException {
    return new ServerBootstrap()
        .group(loops)
        .channel(Sockets.listener())
        .childHandler(
            new ChannelInitializer<io.netty.channel.socket.SocketChannel>() {
              @Override
              protected void initChannel(io.netty.channel.socket.SocketChannel socket) {
                Sockets.tune(socket);
                accepted.add(socket);
              }
            })
        .bind(InetAddress.getLoopbackAddress(), 0)
        .sync()
        .channel()
        .localAddress();
  }

  private static void write(Channel socket, long bytes, ByteBuffer payload) {
    for (long sent = 0; sent < bytes; sent += payload.limit()) {
      int length = (int) Math.min(bytes - sent, payload.limit());
      var _ = socket.write(Unpooled.wrappedBuffer(payload.slice(0, length)));
    }
    var _ = socket.writeAndFlush(Unpooled.EMPTY_BUFFER).addListener(ChannelFutureListener.CLOSE);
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
