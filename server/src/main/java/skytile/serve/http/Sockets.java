package skytile.serve.http;

import static java.nio.charset.StandardCharsets.US_ASCII;

import io.netty.channel.Channel;
import io.netty.channel.ChannelException;
import io.netty.channel.ChannelOption;
import io.netty.channel.IoHandlerFactory;
import io.netty.channel.ServerChannel;
import io.netty.channel.epoll.Epoll;
import io.netty.channel.epoll.EpollIoHandler;
import io.netty.channel.epoll.EpollServerSocketChannel;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.SocketChannel;
import io.netty.channel.socket.nio.NioChannelOption;
import io.netty.channel.socket.nio.NioServerSocketChannel;
import io.netty.channel.unix.RawUnixChannelOption;
import io.netty.channel.unix.UnixChannelOption;
import java.net.InetAddress;
import java.net.StandardSocketOptions;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The server's sockets: Linux's own where there are, since Java's cannot choose congestion control.
 */
public final class Sockets {
  private static final Logger LOG = LoggerFactory.getLogger(Sockets.class);
  private static final int IPPROTO_TCP = 6;
  private static final int TCP_INFO = 11;
  private static final int TCP_CONGESTION = 13;

  /** By default Linux lets any user choose it, which is not so of cubic. */
  private static final byte[] UNPACED = "reno".getBytes(US_ASCII);

  static final RawUnixChannelOption CONGESTION_CONTROL =
      new RawUnixChannelOption("TCP_CONGESTION", IPPROTO_TCP, TCP_CONGESTION, UNPACED.length);

  /** Where {@code tcpi_bytes_acked} lies in Linux's {@code tcp_info}. */
  private static final int BYTES_ACKED_AT = 120;

  /** And {@code tcpi_busy_time}. */
  private static final int BUSY_MICROS_AT = 168;

  /** And {@code tcpi_rwnd_limited}. */
  private static final int WINDOW_MICROS_AT = 176;

  private static final RawUnixChannelOption INFO =
      new RawUnixChannelOption("TCP_INFO", IPPROTO_TCP, TCP_INFO, WINDOW_MICROS_AT + Long.BYTES);

  private Sockets() {}

  public static IoHandlerFactory handlers() {
    return Epoll.isAvailable() ? EpollIoHandler.newFactory() : NioIoHandler.newFactory();
  }

  public static Class<? extends ServerChannel> listener() {
    return Epoll.isAvailable() ? EpollServerSocketChannel.class : NioServerSocketChannel.class;
  }

  static ChannelOption<Boolean> sharedPort() {
    return Epoll.isAvailable()
        ? UnixChannelOption.SO_REUSEPORT
        : NioChannelOption.of(StandardSocketOptions.SO_REUSEPORT);
  }

  /** How many bytes the other end has acknowledged; 0 if the system does not say. */
  static long acknowledgedBytes(Channel socket) {
    return info(socket, BYTES_ACKED_AT);
  }

  /** For how long it has had bytes unsent or unacknowledged; 0 if the system does not say. */
  static long busyNanos(Channel socket) {
    return 1000 * info(socket, BUSY_MICROS_AT);
  }

  /** For how long the other end's window has been full; 0 if the system does not say. */
  static long fullWindowNanos(Channel socket) {
    return 1000 * info(socket, WINDOW_MICROS_AT);
  }

  private static long info(Channel socket, int offset) {
    try {
      ByteBuffer info = socket.config().getOption(INFO);
      return info == null ? 0 : info.order(ByteOrder.nativeOrder()).getLong(offset);
    } catch (ChannelException closed) {
      return 0;
    }
  }

  /**
   * A far client keeps the system's congestion control, which should be BBR. One on this machine
   * has no congestion, and BBR's pacing would only slow it.
   */
  public static void tune(SocketChannel socket) {
    InetAddress client = socket.remoteAddress().getAddress();
    if (client.isLoopbackAddress() || client.equals(socket.localAddress().getAddress())) {
      try {
        socket.config().setOption(CONGESTION_CONTROL, ByteBuffer.wrap(UNPACED));
      } catch (ChannelException refused) {
        LOG.debug("the kernel keeps its own congestion control", refused);
      }
    }
  }
}
