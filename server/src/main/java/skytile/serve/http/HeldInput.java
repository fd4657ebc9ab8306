package skytile.serve.http;

import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.handler.codec.http.HttpContent;
import io.netty.handler.codec.http.HttpHeaders;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.LastHttpContent;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import skytile.limit.Holder;
import skytile.limit.Limiter;

/**
 * Charges one connection for the memory that its input holds: half a head, the request in progress,
 * and all that waits behind it. It sits before the decoder, and runs on the event loop.
 */
final class HeldInput extends ChannelInboundHandlerAdapter {
  /** Usual requests take less, and the limit on connections bounds them. */
  private static final int UNCOUNTED_BYTES = 6 << 10;

  /** A head is also in the decoder's buffer, and its parameters are decoded. */
  private static final int COPIES = 3;

  /** The objects around a header, a parameter or a piece of a body. */
  private static final int ITEM_BYTES = 128;

  /** Past this, a body is either not read on or has room in its own budget. */
  private static final int MAX_BODY_BYTES = 64 << 10;

  private final Limiter budget;
  private Limiter.@Nullable Permit permit;
  private long chargedBytes;
  private long lastReadBytes;
  private long undecodedBytes;
  private long lastSealedReadBytes;

  /** What TLS has read and not passed on: half a handshake, or half a record. */
  private long sealedBytes;

  private long queuedBytes;
  private long bodyBytes;

  /** The decoder keeps a buffer for the longest line that it has met. */
  private long largestHeadBytes;

  HeldInput(Limiter budget) {
    this.budget = budget;
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object message) {
    lastReadBytes = ((ByteBuf) message).readableBytes();
    undecodedBytes += lastReadBytes;
    sealedBytes = Math.clamp(sealedBytes - lastReadBytes, 0, lastSealedReadBytes);
    context.fireChannelRead(message);
  }

  /** Goes before TLS, if there is any. */
  ChannelHandler beforeTls() {
    return new ChannelInboundHandlerAdapter() {
      @Override
      public void channelRead(ChannelHandlerContext context, Object message) {
        lastSealedReadBytes = ((ByteBuf) message).readableBytes();
        sealedBytes += lastSealedReadBytes;
        context.fireChannelRead(message);
      }
    };
  }

  /** Notes that the decoder has given a head or a piece of a body, which now waits. */
  void queued(Object message) {
    undecodedBytes = Math.clamp(undecodedBytes - sentBytes(message), 0, lastReadBytes);
    queuedBytes += weight(message);
  }

  /** Notes that it is the turn of a head or a piece. */
  void taken(Object message) {
    long weight = weight(message);
    queuedBytes -= weight;
    if (message instanceof HttpRequest) {
      largestHeadBytes = Math.max(largestHeadBytes, weight);
      bodyBytes = 0;
    } else {
      bodyBytes = Math.min(MAX_BODY_BYTES, bodyBytes + sentBytes(message));
    }
  }

  /**
   * Pays for what is held now, for which others may be evicted, or throws {@code Unavailable}.
   *
   * @param holdsBody whether a handler has yet to finish with the body
   */
  void charge(Holder connection, boolean holdsBody) {
    long held =
        COPIES * (sealedBytes + undecodedBytes)
            + queuedBytes
            + largestHeadBytes
            + (holdsBody ? bodyBytes : 0);
    if (held <= UNCOUNTED_BYTES || held > chargedBytes || held < chargedBytes / 2) {
      release();
      if (held > UNCOUNTED_BYTES) {
        // With some to spare, so that a trickle of bytes does not come back for each.
        permit = budget.take(connection, held + held / 8);
        chargedBytes = held + held / 8;
      }
    }
  }

  void release() {
    if (permit != null) {
      permit.close();
      permit = null;
      chargedBytes = 0;
    }
  }

  private static long weight(Object message) {
    if (message instanceof HttpRequest head) {
      long items = head.headers().size() + head.uri().chars().filter(c -> c == '&').count();
      return COPIES * sentBytes(head) + ITEM_BYTES * (items + 2);
    }
    return sentBytes(message)
        + ITEM_BYTES
            * (1L + (message instanceof LastHttpContent last ? last.trailingHeaders().size() : 0));
  }

  private static long sentBytes(Object message) {
    if (message instanceof HttpRequest head) {
      return head.method().name().length()
          + head.uri().length()
          + " HTTP/1.1\r\n\r\n".length()
          + headerBytes(head.headers());
    }
    return ((HttpContent) message).content().readableBytes()
        + (message instanceof LastHttpContent last ? headerBytes(last.trailingHeaders()) : 0);
  }

  private static long headerBytes(HttpHeaders headers) {
    long bytes = 0;
    for (Map.Entry<String, String> header : headers) {
      bytes += header.getKey().length() + header.getValue().length() + ": \r\n".length();
    }
    return bytes;
  }
}
