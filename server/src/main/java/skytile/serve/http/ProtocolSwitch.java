package skytile.serve.http;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.socket.SocketChannel;
import skytile.limit.Origin;
import skytile.world.Futures;

/** Looks at a connection's first byte, behind TLS, and then leaves the pipeline. */
final class ProtocolSwitch extends ChannelInboundHandlerAdapter {
  private final OtherProtocol other;
  private final OtherProtocol.Shared shared;
  private final EventLoopGroup loops;
  private final HttpConnection http;

  /** What has come while the connection moves to the other protocol's loops. */
  private final ByteBuf early = Unpooled.buffer(0);

  ProtocolSwitch(
      OtherProtocol other, OtherProtocol.Shared shared, EventLoopGroup loops, HttpConnection http) {
    this.other = other;
    this.shared = shared;
    this.loops = loops;
    this.http = http;
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object message) {
    ByteBuf bytes = (ByteBuf) message;
    boolean isFirst = !early.isReadable() && bytes.isReadable();
    if (isFirst && bytes.getByte(bytes.readerIndex()) != 0) {
      context.pipeline().remove(this);
      context.fireChannelRead(bytes);
      return;
    }
    early.writeBytes(bytes);
    bytes.release();
    if (isFirst) {
      context.channel().config().setAutoRead(false);
      Futures.listen(
          EventLoops.move(context.channel(), loops).thenRun(() -> handOver(context)),
          _ -> {},
          _ -> Caller.cut(context));
    }
  }

  private void handOver(ChannelHandlerContext context) {
    SocketChannel channel = (SocketChannel) context.channel();
    if (channel.isActive()) {
      while (!context.pipeline().last().equals(this)) {
        context.pipeline().removeLast();
      }
      http.leaveTo(other.take(channel, new Origin(Caller.addressOf(channel), ""), shared));
      context.fireChannelRead(early);
      context.pipeline().remove(this);
    }
  }
}
