package skytile.serve.http;

import io.netty.channel.socket.SocketChannel;
import skytile.limit.Holder;
import skytile.limit.Limiter;
import skytile.limit.Origin;

/**
 * Serves the connections whose first byte is zero, which no request of HTTP has. They share the
 * server's port, its TLS, its descriptors and its limits.
 */
public interface OtherProtocol {
  /**
   * The server's own limiters, so that both protocols together stay within them.
   *
   * @param requests public ones in progress. A connection should take one for as long as it lasts,
   *     so that a client with a token always gets in
   * @param input bytes of requests
   * @param unsent bytes of answers that their clients have yet to read
   */
  record Shared(Limiter requests, Limiter input, Limiter unsent, HttpLimits limits) {}

  /**
   * Adds its handlers to the end of the pipeline. It is called on the event loop.
   *
   * @return the connection as the limit on sockets is to see it
   */
  Holder take(SocketChannel channel, Origin origin, Shared shared);
}
