package skytile.cluster.transport;

import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelOutboundHandlerAdapter;
import io.netty.channel.ChannelPromise;
import java.util.concurrent.TimeUnit;

/** Holds back all that a node sends to its peers, so that one machine can stand in for several. */
public final class DelayedWrites extends ChannelOutboundHandlerAdapter {
  /**
   * The system property with the delay. It only slows a cluster, so it is off but under {@code
   * bench --round-trip}, where it shows what waits for the network: see
   * journal/one-matcher-for-a-batch.md.
   */
  public static final String MICROSECONDS = "skytile.peerDelayMicros";

  private static final long DELAY_MICROS = Long.getLong(MICROSECONDS, 0);

  private DelayedWrites() {}

  static void addIfAskedFor(Channel channel) {
    if (DELAY_MICROS > 0) {
      channel.pipeline().addFirst(new DelayedWrites());
    }
  }

  @Override
  public void write(ChannelHandlerContext context, Object bytes, ChannelPromise promise) {
    later(
        context,
        () -> {
          var _ = context.write(bytes, promise);
        });
  }

  @Override
  public void flush(ChannelHandlerContext context) {
    later(context, context::flush);
  }

  private static void later(ChannelHandlerContext context, Runnable step) {
    var _ = context.executor().schedule(step, DELAY_MICROS, TimeUnit.MICROSECONDS);
  }
}
