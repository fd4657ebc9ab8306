package skytile.serve.http;

import io.netty.channel.Channel;
import java.time.Duration;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;

/**
 * Runs only while a socket's link carries its bytes: from their writing until the other end has
 * acknowledged them, but not while that end's program leaves them unread. It stands still where the
 * system does not say. Any thread may read it.
 *
 * <p>A full window alone does not show a program that has stopped reading, since it also holds back
 * a far one with a small buffer. That one still acknowledges some bytes in each round trip.
 */
public final class LinkClock implements LongSupplier {
  /** Longer than the farthest round trip. Of each pause, up to twice this counts as the link's. */
  private static final Duration LOOK = Duration.ofMillis(500);

  private record Reading(long busyNanos, long fullNanos, long acknowledgedBytes) {}

  private final Channel socket;
  private boolean isWatching;
  private volatile long unreadNanos;

  public LinkClock(Channel socket) {
    this.socket = socket;
  }

  @Override
  public long getAsLong() {
    return Sockets.busyNanos(socket) - unreadNanos;
  }

  /** Call it after a write that may fill the other end's buffer. */
  public void watch() {
    socket
        .eventLoop()
        .execute(
            () -> {
              if (!isWatching) {
                isWatching = true;
                lookLater(read());
              }
            });
  }

  private void lookLater(Reading last) {
    var _ = socket.eventLoop().schedule(() -> look(last), LOOK.toNanos(), TimeUnit.NANOSECONDS);
  }

  private void look(Reading last) {
    Reading now = read();
    isWatching = now.busyNanos > last.busyNanos;
    if (isWatching) {
      if (now.acknowledgedBytes == last.acknowledgedBytes) {
        countUnread(now.fullNanos - last.fullNanos);
      }
      lookLater(now);
    }
  }

  private synchronized void countUnread(long nanos) {
    unreadNanos += nanos;
  }

  private Reading read() {
    return new Reading(
        Sockets.busyNanos(socket),
        Sockets.fullWindowNanos(socket),
        Sockets.acknowledgedBytes(socket));
  }
}
