package skytile.cluster.transport;

import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.Metrics;
import io.netty.bootstrap.Bootstrap;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.AdaptiveRecvByteBufAllocator;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.nio.NioServerSocketChannel;
import io.netty.channel.socket.nio.NioSocketChannel;
import io.netty.handler.ssl.SslContext;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Proxy;
import java.net.Socket;
import java.time.Duration;
import java.util.Map;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.IntConsumer;
import skytile.cluster.Timeouts;
import skytile.cluster.security.NodeIdentity;
import skytile.cluster.security.Tls;
import skytile.world.Network;

/**
 * Calls between nodes, over mutual TLS. Each lane to a peer has its own connection, because on a
 * narrow link the kernel holds seconds of bulk, and a heartbeat must not wait behind that. Each is
 * made when a call needs it. A connection that breaks or falls silent fails its calls and frees
 * their memory, and the next call makes a new one.
 */
public final class TlsNetwork implements Network, AutoCloseable {
  /**
   * Short, because TCP backs off exponentially after a lost SYN, and a new attempt starts afresh.
   */
  private static final int CONNECT_MILLIS = 2500;

  private static final Counter SENT_BYTES =
      Counter.builder("skytile.peer.sent.bytes")
          .description("What this node has sent to other nodes")
          .register(Metrics.globalRegistry);

  private record Peer(String host, int port, Lane lane, Optional<Addressee> meant) {}

  private record Trickle(double width, long nanos) {}

  private final InetSocketAddress listen;
  private final Addressee self;
  private final SslContext serverTls;
  private final SslContext clientTls;
  private final Map<Peer, PeerClient> clients = new ConcurrentHashMap<>();
  private final Map<Integer, Trickle> trickles = new ConcurrentHashMap<>();
  private final EventLoopGroup loops;
  private final IntConsumer onSent;
  private volatile int port;

  public TlsNetwork(InetSocketAddress listen, NodeIdentity identity, Addressee self)
      throws IOException {
    this(listen, identity, self, SENT_BYTES::increment);
  }

  /** For a node 0 that calls only itself, on any free port. Its bytes are not counted. */
  public static TlsNetwork onLoopback(NodeIdentity identity) throws IOException {
    var anyPort = new InetSocketAddress(InetAddress.getLoopbackAddress(), 0);
    return new TlsNetwork(anyPort, identity, new Addressee(UUID.randomUUID(), 0), _ -> {});
  }

  private TlsNetwork(
      InetSocketAddress listen, NodeIdentity identity, Addressee self, IntConsumer onSent)
      throws IOException {
    this.onSent = onSent;
    this.self = self;
    this.listen = listen;
    this.serverTls = Tls.peerServer(identity);
    this.clientTls = Tls.peerClient(identity);
    this.loops =
        new MultiThreadIoEventLoopGroup(
            Math.clamp(Runtime.getRuntime().availableProcessors(), 2, 8),
            new DefaultThreadFactory("peers", true),
            NioIoHandler.newFactory());
    // Each loop starts now, and so does not inherit the niceness of its first caller.
    loops.forEach(loop -> loop.execute(() -> {}));
  }

  @Override
  public CompletableFuture<Reply> call(String host, int port, Lane lane, byte[] request) {
    return call(Optional.empty(), host, port, lane, request);
  }

  @Override
  public CompletableFuture<Reply> call(int node, String host, int port, Lane lane, byte[] request) {
    return call(Optional.of(new Addressee(self.cluster(), node)), host, port, lane, request);
  }

  private CompletableFuture<Reply> call(
      Optional<Addressee> meant, String host, int port, Lane lane, byte[] request) {
    boolean isTooLarge = lane == Lane.CONTROL && request.length > Frame.MAX_PIECE_BYTES;
    Peer peer = new Peer(host, port, isTooLarge ? Lane.SAVING : lane, meant);
    return clients.computeIfAbsent(peer, this::connect).call(request);
  }

  /** It waits in the kernel, so a pause of this process is not taken for the other's silence. */
  @Override
  public CompletableFuture<Boolean> knock(String host, int port, Duration limit) {
    return CompletableFuture.supplyAsync(
        () -> {
          try (Socket socket = new Socket(Proxy.NO_PROXY)) {
            socket.connect(new InetSocketAddress(host, port), (int) limit.toMillis());
            return true;
          } catch (IOException _) {
            return false;
          }
        },
        Thread.ofPlatform().daemon().name("knock")::start);
  }

  @Override
  public double width(int node) {
    Trickle last = trickles.get(node);
    return last != null && System.nanoTime() - last.nanos() < Timeouts.LASTING.toNanos()
        ? last.width()
        : 1;
  }

  private void trickled(Peer peer, double width) {
    if (peer.lane() == Lane.DELIVERY || peer.lane() == Lane.QUERIES) {
      peer.meant().ifPresent(it -> trickles.put(it.node(), new Trickle(width, System.nanoTime())));
    }
  }

  @Override
  public void serve(Function<byte[], CompletableFuture<Reply>> handler) {
    UnknownConnections unknown = new UnknownConnections();
    ChannelFuture bound =
        new ServerBootstrap()
            .group(loops)
            .channel(NioServerSocketChannel.class)
            .childHandler(
                onOpen(
                    channel -> {
                      new PeerServer(channel, self, handler).attachTo(channel, serverTls, onSent);
                      unknown.add(channel);
                    }))
            .bind(listen)
            .syncUninterruptibly();
    port = ((InetSocketAddress) bound.channel().localAddress()).getPort();
  }

  /** The one that it serves on. */
  public int port() {
    return port;
  }

  @Override
  public void close() {
    var _ = loops.shutdownGracefully(0, 1, TimeUnit.SECONDS).syncUninterruptibly();
  }

  private PeerClient connect(Peer peer) {
    byte service = (byte) typeOfService(peer.lane());
    PeerClient client =
        new PeerClient(
            loops.next(),
            peer.host() + ":" + peer.port(),
            peer.meant().map(it -> it.greeting(service)).orElseGet(() -> new byte[] {service}),
            width -> trickled(peer, width),
            ended -> clients.remove(peer, ended));
    // Looking up a name blocks, so it has a thread of its own.
    Thread.ofPlatform().daemon().name("connect").start(() -> dial(peer, client));
    return client;
  }

  /**
   * Linux sends "low delay" ahead of ordinary packets, such as subscribers', and "throughput" after
   * them, where the interface's queue has bands, as {@code fq} and {@code pfifo_fast} do.
   */
  private static int typeOfService(Lane lane) {
    return switch (lane) {
      case CONTROL, SAVING -> 0x10;
      case DELIVERY -> 0;
      case QUERIES -> 0x08;
    };
  }

  private void dial(Peer peer, PeerClient client) {
    InetSocketAddress address = new InetSocketAddress(peer.host(), peer.port());
    var _ =
        new Bootstrap()
            .group(client.loop)
            .channel(NioSocketChannel.class)
            .disableResolver()
            .option(ChannelOption.CONNECT_TIMEOUT_MILLIS, CONNECT_MILLIS)
            .option(ChannelOption.IP_TOS, typeOfService(peer.lane()))
            .handler(onOpen(channel -> client.attachTo(channel, clientTls, onSent)))
            .connect(address)
            .addListener(
                attempt -> {
                  if (!attempt.isSuccess()) {
                    client.loop.execute(() -> client.ended(attempt.cause().toString()));
                  }
                });
  }

  private static ChannelInitializer<Channel> onOpen(Consumer<Channel> setUp) {
    return new ChannelInitializer<>() {
      @Override
      protected void initChannel(Channel channel) {
        channel
            .config()
            .setRecvByteBufAllocator(new AdaptiveRecvByteBufAllocator(512, 2048, 256 << 10));
        setUp.accept(channel);
      }
    };
  }
}
