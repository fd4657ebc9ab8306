package skytile.serve.http;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.bootstrap.ServerBootstrap;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.locks.LockSupport;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import skytile.world.Await;

/** Each reader has a small buffer, and is sent much more than that. */
class LinkClockTest {
  private static final long SECOND = Duration.ofSeconds(1).toNanos();
  private static final int SENT_BYTES = 16 << 20;
  private static final int STEP_BYTES = 32 << 10;

  private final EventLoopGroup loop = new MultiThreadIoEventLoopGroup(1, Sockets.handlers());
  private final Socket reader = new Socket();
  private final CompletableFuture<Channel> accepted = new CompletableFuture<>();
  private LinkClock clock;

  @BeforeEach
  void send() throws IOException {
    var listener =
        new ServerBootstrap()
            .group(loop)
            .channel(Sockets.listener())
            .childHandler(
                new ChannelInitializer<>() {
                  @Override
                  protected void initChannel(Channel channel) {
                    accepted.complete(channel);
                  }
                })
            .bind(InetAddress.getLoopbackAddress(), 0);
    reader.setReceiveBufferSize(16 << 10);
    reader.setSoTimeout(120_000);
    reader.connect(listener.syncUninterruptibly().channel().localAddress());
    clock = new LinkClock(accepted.join());
    var _ = accepted.join().writeAndFlush(Unpooled.wrappedBuffer(new byte[SENT_BYTES]));
    clock.watch();
  }

  @AfterEach
  void close() throws IOException {
    reader.close();
    var _ = loop.shutdownGracefully();
  }

  @Test
  void itStandsWhileTheReaderDoesOtherWork() throws InterruptedException {
    Await.until(
        "2 s of the socket's time to be left out",
        () -> Sockets.busyNanos(accepted.join()) - clock.getAsLong() > 2 * SECOND);
  }

  @Test
  void itRunsWhileBytesTrickleThroughAFullWindow() throws IOException {
    for (int left = SENT_BYTES; left > 0 && clock.getAsLong() < 2 * SECOND; left -= STEP_BYTES) {
      reader.getInputStream().skipNBytes(STEP_BYTES);
      LockSupport.parkNanos(SECOND / 20);
    }
    assertThat(clock.getAsLong()).isGreaterThanOrEqualTo(2 * SECOND);
    assertThat(Sockets.fullWindowNanos(accepted.join())).isGreaterThan(SECOND);
  }
}
