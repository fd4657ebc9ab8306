package skytile.serve.http;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelException;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.socket.SocketChannel;
import io.netty.channel.socket.SocketChannelConfig;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Proxy;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;

@Timeout(60)
@EnabledOnOs(OS.LINUX)
class SocketsTest {
  @Test
  void aClientOnThisMachineIsNotPaced() throws Exception {
    CompletableFuture<ByteBuffer> chosen = new CompletableFuture<>();
    EventLoopGroup loop = new MultiThreadIoEventLoopGroup(1, Sockets.handlers());
    try (Socket client = new Socket()) {
      Channel listener =
          new ServerBootstrap()
              .group(loop)
              .channel(Sockets.listener())
              .childHandler(
                  new ChannelInitializer<SocketChannel>() {
                    @Override
                    protected void initChannel(SocketChannel socket) {
                      Sockets.tune(socket);
                      chosen.complete(socket.config().getOption(Sockets.CONGESTION_CONTROL));
                    }
                  })
              .bind(InetAddress.getLoopbackAddress(), 0)
              .sync()
              .channel();
      client.connect(listener.localAddress());

      assertThat(US_ASCII.decode(chosen.get().clear()).toString()).isEqualTo("reno");
    } finally {
      loop.shutdownGracefully(0, 2, TimeUnit.SECONDS).sync();
    }
  }

  @Test
  void aKernelThatRefusesTheChoiceStillServes() {
    List<Object> asked = new ArrayList<>();
    InvocationHandler refusing =
        (_, _, arguments) -> {
          asked.add(arguments[0]);
          throw new ChannelException("operation not permitted");
        };
    InvocationHandler local =
        (_, method, _) ->
            method.getName().equals("config")
                ? fake(SocketChannelConfig.class, refusing)
                : new InetSocketAddress(InetAddress.getLoopbackAddress(), 1);
    Sockets.tune(fake(SocketChannel.class, local));
    assertThat(asked).containsExactly(Sockets.CONGESTION_CONTROL);
  }

  private static <T> T fake(Class<T> type, InvocationHandler calls) {
    return type.cast(Proxy.newProxyInstance(type.getClassLoader(), new Class<?>[] {type}, calls));
  }
}
