package skytile.serve.kafka;

import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.socket.SocketChannel;
import io.netty.handler.ssl.SniHandler;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.timeout.IdleStateHandler;
import io.netty.util.Mapping;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetSocketAddress;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import skytile.serve.http.Sockets;
import skytile.world.Niceness;

/** A node's listener for Kafka's protocol. */
public final class KafkaServer implements AutoCloseable {
  private static final int HANDSHAKE_MILLIS = 10_000;
  private static final int MAX_HELLO_BYTES = 16 << 10;

  private final EventLoopGroup loops =
      new MultiThreadIoEventLoopGroup(
          Runtime.getRuntime().availableProcessors(),
          new DefaultThreadFactory("kafka-loop"),
          Sockets.handlers());
  private final InetSocketAddress address;

  /**
   * Starts to listen.
   *
   * @param tls has a certificate for each host name that a client may ask for
   */
  public KafkaServer(
      InetSocketAddress address, Optional<Mapping<String, SslContext>> tls, KafkaFront front) {
    loops.forEach(loop -> loop.execute(Niceness.DELIVERY::applyToThisThread));
    ChannelFuture bound =
        new ServerBootstrap()
            .group(loops)
            .channel(Sockets.listener())
            .option(ChannelOption.SO_REUSEADDR, true)
            .childOption(ChannelOption.SO_KEEPALIVE, true)
            .childHandler(
                new ChannelInitializer<SocketChannel>() {
                  @Override
                  protected void initChannel(SocketChannel channel) {
                    Sockets.tune(channel);
                    tls.ifPresent(
                        byName ->
                            channel
                                .pipeline()
                                .addLast(
                                    new SniHandler(byName, MAX_HELLO_BYTES, HANDSHAKE_MILLIS)));
                    long idleMillis = front.limits().idle().toMillis();
                    channel
                        .pipeline()
                        .addLast(
                            new IdleStateHandler(true, 0, 0, idleMillis, TimeUnit.MILLISECONDS),
                            new KafkaConnection(channel, front));
                  }
                })
            .bind(address)
            .awaitUninterruptibly();
    if (!bound.isSuccess()) {
      close();
      String message = "cannot listen on " + address + ": " + bound.cause().getMessage();
      throw new UncheckedIOException(message, new IOException(bound.cause()));
    }
    this.address = (InetSocketAddress) bound.channel().localAddress();
  }

  public int port() {
    return address.getPort();
  }

  /** Closes every connection. */
  @Override
  public void close() {
    loops.shutdownGracefully(0, 2, TimeUnit.SECONDS).awaitUninterruptibly();
  }
}
