package skytile.serve.http;

import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelOption;
import io.netty.util.NetUtil;
import java.net.Inet6Address;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import skytile.limit.Holder;
import skytile.limit.Origin;

/** The client of one request: who it is, and whether it keeps the node waiting. */
public final class Caller implements Holder {
  private static final long NOT_WAITING = Long.MIN_VALUE;
  private static final int NETWORK_BYTES = 8;

  /** A reader's pause may be this many times its longest so far. */
  private static final int PAUSE_MARGIN = 3;

  /** But no longer than this many stalls, which is a minute. */
  private static final int MOST_STALLS = 20;

  private final ChannelHandlerContext context;
  private final Origin origin;
  private final Duration stall;
  private final AtomicLong sentBytes = new AtomicLong();
  private final CompletableFuture<Void> gone = new CompletableFuture<>();
  private volatile long waitingSinceNanos = NOT_WAITING;
  private volatile long readNanos = System.nanoTime();
  private volatile long patienceNanos;
  private volatile boolean hasToken;

  /**
   * Identifies the client behind a request.
   *
   * @param forwardedFor the values of {@code X-Forwarded-For}, whose last entry the nearest proxy
   *     wrote
   * @param group takes the place of the address, if the request has a group's token
   */
  Caller(
      ChannelHandlerContext context,
      List<String> forwardedFor,
      Optional<Origin> group,
      Duration stall) {
    this.context = context;
    this.stall = stall;
    String hops = String.join(",", forwardedFor);
    String last = hops.substring(hops.lastIndexOf(',') + 1).strip();
    origin =
        group.orElseGet(() -> new Origin(addressOf(context.channel()), clientAt(last).orElse("")));
  }

  static String addressOf(Channel channel) {
    return channel.remoteAddress() instanceof InetSocketAddress remote
        ? clientAt(remote.getAddress())
        : "unknown";
  }

  /** The client that an IP address counts as; empty if the text is no address. */
  public static Optional<String> clientAt(String address) {
    return Optional.ofNullable(NetUtil.createInetAddressFromIpAddressString(address))
        .map(Caller::clientAt);
  }

  /** An IPv6 host may use any address of its /64, so that network is the client. */
  private static String clientAt(InetAddress address) {
    if (!(address instanceof Inet6Address) || address.isLoopbackAddress()) {
      return NetUtil.toAddressString(address);
    }
    byte[] network = address.getAddress();
    Arrays.fill(network, NETWORK_BYTES, network.length, (byte) 0);
    return NetUtil.bytesToIpAddress(network) + "/64";
  }

  @Override
  public Origin origin() {
    return origin;
  }

  @Override
  public State state() {
    if (hasToken) {
      return State.PINNED;
    }
    boolean isReading = System.nanoTime() - readNanos < patienceNanos;
    return waitedNanos() >= stall.toNanos() && !isReading ? State.STALLED : State.ACTIVE;
  }

  @Override
  public long waitedNanos() {
    long since = waitingSinceNanos;
    return since == NOT_WAITING ? 0 : System.nanoTime() - since;
  }

  @Override
  public void evict() {
    cut(context);
  }

  /** Closes at once, without waiting to send what TLS or the kernel still holds. */
  static void cut(ChannelHandlerContext context) {
    HttpConnection.onLoop(
        context,
        () -> {
          Channel channel = context.channel();
          if (channel.isActive()) {
            if (!channel.isWritable()) {
              channel.config().setOption(ChannelOption.SO_LINGER, 0);
            }
            var _ = channel.pipeline().firstContext().close();
          }
        });
  }

  /** Completes if the connection closes before this request is over. */
  public CompletableFuture<Void> gone() {
    return gone;
  }

  /** The connection, which the client's later requests may share. */
  public Channel connection() {
    return context.channel();
  }

  /** How much of a streamed answer the socket has taken, or of the feed's slices. */
  public long sentBytes() {
    return sentBytes.get();
  }

  boolean isOnLoopback() {
    return connection().remoteAddress() instanceof InetSocketAddress remote
        && remote.getAddress().isLoopbackAddress();
  }

  Duration stall() {
    return stall;
  }

  public void sent(long bytes) {
    sentBytes.addAndGet(bytes);
  }

  /** Notes whether the node waits, from now on, for the client to send or to read. */
  void isAwaited(boolean awaited) {
    waitingSinceNanos = awaited ? System.nanoTime() : NOT_WAITING;
  }

  /**
   * Notes that the client has taken some of the write that the node waits for. A slow reader's
   * machine says so only when a good part of its buffer is free, so its pauses are learned.
   */
  void hasRead() {
    long nowNanos = System.nanoTime();
    long pauseNanos = Math.min(waitedNanos(), nowNanos - readNanos);
    patienceNanos =
        Math.clamp(
            Math.max(patienceNanos, PAUSE_MARGIN * pauseNanos),
            stall.toNanos(),
            MOST_STALLS * stall.toNanos());
    readNanos = nowNanos;
  }

  void showedToken() {
    hasToken = true;
  }

  /** The client whose share of each limit the request uses. */
  Holder holder() {
    return hasToken ? Holder.NODE : this;
  }
}
