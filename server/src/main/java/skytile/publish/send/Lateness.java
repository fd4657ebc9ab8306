package skytile.publish.send;

import java.time.Duration;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.Executor;
import java.util.stream.LongStream;
import skytile.filter.Filter;
import skytile.publish.stream.OpenStream;
import skytile.world.Futures;
import skytile.world.Scheduler;

/**
 * Measures, each second, how late the node itself is. That is a live stream's lag, less the time
 * for which its own reader kept it waiting. Streams that are late by that time alone go to the
 * {@link OwnLink}. Any thread may use it.
 */
final class Lateness {
  private static final Duration PERIOD = Duration.ofSeconds(1);

  private static final long STARVED_NANOS = Duration.ofSeconds(10).toNanos();

  /** A slow socket takes bytes in bursts, so its rate is a mean over about so many periods. */
  private static final int RATE_PERIODS = 5;

  private static final class Watched {
    final OpenStream stream;
    final boolean isRendered;
    final Outbox outbox;
    final StreamSocket socket;
    long lastSentBytes;
    long rate;
    long lastReaderNanos;
    long lastFullNanos;

    /** For how much of each period its reader has lately had no room. */
    long fullNanos;

    /** The part of the lag that the reader may have caused. */
    long excusedNanos;

    boolean counts;
    long lateNanos;

    Watched(OpenStream stream, boolean isRendered, Outbox outbox, StreamSocket socket) {
      this.stream = stream;
      this.isRendered = isRendered;
      this.outbox = outbox;
      this.socket = socket;
    }

    long measure() {
      long lagNanos = stream.lag().toNanos();
      long waitedNanos = outbox.readerNanos();
      excusedNanos = Math.min(lagNanos, excusedNanos + waitedNanos - lastReaderNanos);
      lastReaderNanos = waitedNanos;
      long sentBytes = outbox.sentBytes();
      rate += (sentBytes - lastSentBytes - rate) / RATE_PERIODS;
      lastSentBytes = sentBytes;
      if (excusedNanos > 0) {
        long allFullNanos = socket.fullWindowNanos();
        fullNanos +=
            (Math.min(allFullNanos - lastFullNanos, PERIOD.toNanos()) - fullNanos) / RATE_PERIODS;
        lastFullNanos = allFullNanos;
      }
      // One that is behind is served last, so it counts only if the node made it fall behind.
      counts = stream.isLive() || (counts && excusedNanos <= lagNanos / 2);
      lateNanos = counts ? lagNanos - excusedNanos : 0;
      return lateNanos;
    }
  }

  private final Scheduler loop;
  private final Executor executor;
  private final Optional<OwnLink> link;
  private final Set<Watched> watched = new LinkedHashSet<>();
  private boolean isMeasuring;
  private volatile long latestNanos;

  Lateness(Scheduler loop, Executor executor, Optional<OwnLink> link) {
    this.link = link;
    this.loop = loop;
    this.executor = executor;
  }

  Duration latest() {
    return Duration.ofNanos(latestNanos);
  }

  /** A costly filter delays only itself, so its stream says nothing of the node. */
  synchronized void watch(
      OpenStream stream, boolean isRendered, Outbox outbox, StreamSocket socket) {
    if (stream.selection().filter().filter(Filter::isCostly).isEmpty()) {
      Watched one = new Watched(stream, isRendered, outbox, socket);
      watched.add(one);
      Futures.whenDone(stream.closed(), () -> forget(one));
      if (!isMeasuring) {
        measureLater(0);
      }
    }
  }

  private synchronized void forget(Watched one) {
    watched.remove(one);
  }

  private synchronized List<Watched> all() {
    return List.copyOf(watched);
  }

  private synchronized void measureLater(long foundNanos) {
    isMeasuring = !watched.isEmpty();
    latestNanos = isMeasuring ? foundNanos : 0;
    if (isMeasuring) {
      loop.schedule(PERIOD, () -> executor.execute(this::measure));
    }
  }

  /**
   * The worst of the plain streams counts, and the median of the rendered ones: one that asks for
   * everything as JSON may be late on a node that has time for all others.
   */
  private void measure() {
    List<Watched> all = all();
    long[] rendered = measure(all, true).sorted().toArray();
    measureLater(
        Math.max(
            measure(all, false).max().orElse(0),
            rendered.length == 0 ? 0 : rendered[(rendered.length - 1) / 2]));
    link.ifPresent(it -> it.consider(starved(all), late(all)));
  }

  private static List<StreamSocket> late(List<Watched> all) {
    return all.stream().filter(it -> it.lateNanos >= STARVED_NANOS).map(it -> it.socket).toList();
  }

  private static List<OwnLink.Starved> starved(List<Watched> all) {
    return all.stream()
        .filter(it -> it.excusedNanos >= STARVED_NANOS && !it.stream.isReplay())
        .filter(it -> it.fullNanos < PERIOD.toNanos() / 2)
        .map(it -> new OwnLink.Starved(it.rate, it.socket))
        .toList();
  }

  private static LongStream measure(List<Watched> all, boolean areRendered) {
    return all.stream().filter(it -> it.isRendered == areRendered).mapToLong(Watched::measure);
  }
}
