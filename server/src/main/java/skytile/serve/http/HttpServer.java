package skytile.serve.http;

import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.AdaptiveRecvByteBufAllocator;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.socket.SocketChannel;
import io.netty.handler.codec.http.HttpDecoderConfig;
import io.netty.handler.codec.http.HttpServerCodec;
import io.netty.handler.ssl.SniHandler;
import io.netty.handler.ssl.SslContext;
import io.netty.util.Mapping;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import skytile.cluster.security.Tokens;

/** A node's HTTP/1.1 server. */
public final class HttpServer implements AutoCloseable {
  private static final int HANDSHAKE_MILLIS = 10_000;
  private static final int MAX_READ_BYTES = 64 << 10;

  private final EventLoops loops = new EventLoops();
  private final Dispatcher dispatcher;
  private final Connections connections;
  private final ServerBootstrap bootstrap;
  private final InetSocketAddress address;

  /** For routes alone. */
  public HttpServer(
      InetSocketAddress address,
      Optional<Mapping<String, SslContext>> tls,
      Tokens tokens,
      List<Route> routes,
      Supplier<Map<String, String>> headers,
      HttpLimits limits) {
    this(address, tls, tokens, routes, headers, limits, Guests.NONE);
  }

  /**
   * Starts to listen.
   *
   * @param tls makes it HTTPS, with a certificate for each host name that a client may ask for
   * @param headers for every answer that has not set them itself. It must not block
   */
  public HttpServer(
      InetSocketAddress address,
      Optional<Mapping<String, SslContext>> tls,
      Tokens tokens,
      List<Route> routes,
      Supplier<Map<String, String>> headers,
      HttpLimits limits,
      Guests guests) {
    connections = new Connections(limits);
    connections.fitToDescriptors();
    var _ =
        loops.requests.scheduleWithFixedDelay(
            connections::fitToDescriptors, 1, 1, TimeUnit.SECONDS);
    dispatcher = new Dispatcher(tokens, limits, connections.publicRequests());
    HttpConnection.Server shared =
        new HttpConnection.Server(
            new Router(routes), dispatcher, connections, loops, headers, limits, guests);
    var forOthers =
        new OtherProtocol.Shared(
            connections.publicRequests(), connections.input(), dispatcher.unsentBytes(), limits);
    HttpDecoderConfig decoding =
        new HttpDecoderConfig()
            .setMaxInitialLineLength(HttpLimits.MAX_LINE_BYTES)
            .setMaxHeaderSize(HttpLimits.MAX_HEADER_BYTES)
            .setHeadersFactory(new FewHeaders())
            .setTrailersFactory(new FewHeaders())
            .setMaxChunkSize(MAX_READ_BYTES);
    bootstrap =
        new ServerBootstrap()
            .group(loops.requests)
            .channel(Sockets.listener())
            .option(ChannelOption.SO_REUSEADDR, true)
            .childOption(ChannelOption.SO_KEEPALIVE, true)
            .childOption(
                ChannelOption.RECVBUF_ALLOCATOR,
                new AdaptiveRecvByteBufAllocator(512, 2048, MAX_READ_BYTES))
            .childHandler(
                new ChannelInitializer<SocketChannel>() {
                  @Override
                  protected void initChannel(SocketChannel channel) {
                    Sockets.tune(channel);
                    HeldInput input = new HeldInput(connections.input());
                    tls.ifPresent(
                        byName ->
                            channel
                                .pipeline()
                                .addLast(
                                    input.beforeTls(),
                                    new SniHandler(byName, MAX_READ_BYTES, HANDSHAKE_MILLIS)));
                    HttpConnection http = new HttpConnection(shared, input);
                    guests
                        .otherProtocol()
                        .map(other -> new ProtocolSwitch(other, forOthers, loops.live, http))
                        .ifPresent(channel.pipeline()::addLast);
                    channel.pipeline().addLast(input, new HttpServerCodec(decoding), http);
                  }
                });
    this.address = listen(bootstrap.clone(), address);
  }

  /** Listens at one more address, which it shares with other processes that do the same. */
  public void alsoListenAt(InetSocketAddress shared) {
    var _ = listen(bootstrap.clone().option(Sockets.sharedPort(), true), shared);
  }

  private InetSocketAddress listen(ServerBootstrap listener, InetSocketAddress address) {
    var bound =
        listener
            .handler(new AcceptBrake(connections::maxSockets))
            .bind(address)
            .awaitUninterruptibly();
    if (!bound.isSuccess()) {
      close();
      String message = "cannot listen on " + address + ": " + bound.cause().getMessage();
      throw new UncheckedIOException(message, new IOException(bound.cause()));
    }
    return (InetSocketAddress) bound.channel().localAddress();
  }

  public int port() {
    return address.getPort();
  }

  /** Closes every connection, so that streams are cut and not ended. */
  @Override
  public void close() {
    loops.close();
    dispatcher.close();
  }
}
