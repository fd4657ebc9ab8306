package skytile.publish.stream;

import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import skytile.filter.Filter;
import skytile.limit.Holder;
import skytile.limit.Origin;
import skytile.owner.ListScope;
import skytile.world.Futures;
import skytile.world.Scheduler;
import skytile.world.Unavailable;

/** A stream that is open, and holds its slot in the node's limits until it is closed. */
public final class OpenStream {
  /** A subscriber that keeps the node waiting this long at a time is a slow one. */
  public static final long SLOW_NANOS = Duration.ofMillis(100).toNanos();

  /** A subscriber may take this long to come over from a failed node, and still counts as live. */
  private static final Duration MOVING = Duration.ofSeconds(20);

  /** About how many of the latest alerts the estimate of a filter's share rests on. */
  private static final double MEMORY_ALERTS = 20_000;

  private final Streams streams;
  private final Selection selection;
  private final List<Long> patch;
  private final StreamRange start;
  private final LongConsumer requireFit;
  private final StreamSlots.Slot slot;
  private final CompletableFuture<Void> stopped = new CompletableFuture<>();
  private final CompletableFuture<Void> closed = new CompletableFuture<>();
  private volatile boolean hasConnection;
  private final SubscriberLag lag;
  private final long openedNanos;
  private volatile long completeThrough;
  private volatile int stripes = 1;

  /**
   * Takes a slot, or throws {@link Unavailable}.
   *
   * @param ahead the ids of the first exposures from its start on
   * @param requireFit is given where the stream ends, and throws if the node should not serve it
   */
  OpenStream(
      Streams streams,
      Selection selection,
      List<Long> patch,
      StreamRange start,
      List<Long> ahead,
      Holder client,
      LongConsumer requireFit) {
    this.requireFit = requireFit;
    this.streams = streams;
    this.selection = selection;
    this.patch = patch;
    this.start = start;
    openedNanos = nanoTime();
    completeThrough = start.from() - 1;
    long recent = streams.ledger().arrivals().firstWithin(MOVING).orElse(Long.MAX_VALUE);
    lag = new SubscriberLag(ahead, start.lastPublished(), recent, openedNanos);
    slot = streams.slots().enter(selection, isLive(), lag.startsAsReplay(), client);
    Futures.whenDone(closed, slot::leave);
  }

  public Selection selection() {
    return selection;
  }

  public StreamRange start() {
    return start;
  }

  /** Notes that this many connections, this one among them, each go through the same alerts. */
  public void setStripes(int count) {
    stripes = count;
  }

  int stripes() {
    return stripes;
  }

  /**
   * Starts to send. Called once.
   *
   * @param executor runs one task at a time; the subscriber is called and filters are run on it
   */
  public void deliverTo(Subscriber subscriber, Executor executor) {
    new Cursor(streams.ledger(), this, subscriber, executor).begin();
  }

  /**
   * An executor that runs one task at a time, in this client's share of the senders. Streams that
   * are behind or have a costly filter get only some of those threads.
   */
  public Executor newExecutor(Consumer<Throwable> onFailure) {
    boolean isCostly = selection.filter().filter(Filter::isCostly).isPresent();
    return new SerialExecutor(
        task -> streams.senders(!isCostly && isLive()).shareOf(origin()).execute(task), onFailure);
  }

  public Origin origin() {
    return slot.origin();
  }

  /**
   * Its filter's {@linkplain ListScope#patchOf patch}, while it is behind. Live streams are many,
   * and all at the same exposure, so they do better to share its listing.
   */
  List<Long> patch() {
    return isLive() ? List.of() : patch;
  }

  /** Stops the stream. Any thread may call it, and more than once. */
  public void close() {
    stopped.complete(null);
    closed.complete(null);
  }

  /** From now on it keeps its slot until the connection closes, which may be long after its end. */
  public void keepUntil(CompletableFuture<?> disconnected) {
    hasConnection = true;
    Futures.whenDone(disconnected, this::close);
  }

  /** Takes no more steps. What its connection has queued stays, and can be evicted. */
  void stop() {
    slot.isFinished = true;
    stopped.complete(null);
    if (!hasConnection) {
      close();
    }
  }

  /** Runs the task on whichever thread stops or closes it. */
  void whenStopped(Runnable task) {
    Futures.whenDone(stopped, task);
  }

  public CompletableFuture<?> closed() {
    return closed.copy();
  }

  /** The last exposure of which nothing is left to send. */
  public long completeThrough() {
    return completeThrough;
  }

  /** How long the oldest exposure that it has not finished has waited, since it was opened. */
  public Duration lag() {
    long ageNanos = streams.ledger().arrivals().ageOfFirstAfter(completeThrough).toNanos();
    return Duration.ofNanos(Math.min(ageNanos, nanoTime() - openedNanos));
  }

  /** Whether it began far back, and has not caught up. */
  public boolean isReplay() {
    return slot.isReplay();
  }

  public boolean isStalled() {
    return slot.isHeldUp();
  }

  /** The node's own streams are few, and wait for no turn: their steps may be held up for long. */
  boolean isOwn() {
    return origin().equals(Holder.NODE.origin());
  }

  void requireFit() {
    requireFit.accept(start.until());
  }

  public boolean isStopped() {
    return stopped.isDone();
  }

  /** Runs the task on the control thread this often, until the stream stops. */
  void every(Duration period, Runnable task) {
    // The timer lets go of a closed stream at once, and so of its watchlist.
    AtomicReference<Runnable> held = new AtomicReference<>(task);
    whenStopped(() -> held.set(null));
    beat(streams.loop(), period, held);
  }

  private static void beat(Scheduler loop, Duration period, AtomicReference<Runnable> held) {
    loop.schedule(
        period,
        () -> {
          Runnable task = held.get();
          if (task != null) {
            task.run();
            beat(loop, period, held);
          }
        });
  }

  /** The share of all alerts that it has lately taken. */
  double taken() {
    return slot.taken;
  }

  /** Notes how many of a span's alerts it took. */
  void count(Span span, int alerts) {
    if (selection.filter().isPresent()) {
      double seen = (double) span.detections();
      slot.taken = taken() + (alerts - taken() * seen) / (seen + MEMORY_ALERTS);
    }
  }

  /** Notes that it is at a chunk of the span that starts with this exposure. */
  void advanceTo(long exposureId, int index) {
    completeThrough = Math.max(completeThrough, exposureId - 1);
    lag.reach(exposureId, streams.ledger().lastWatermarks().lastPublished(), nanoTime());
    slot.isLive = isLive();
    if (slot.isLive) {
      slot.caughtUp();
    }
  }

  public LongHistories longHistories() {
    return lane().longHistories();
  }

  StreamLane lane() {
    return streams.lane(isLive());
  }

  public boolean isLive() {
    return lag.isLive(nanoTime());
  }

  long nanoTime() {
    return streams.loop().nanoTime();
  }
}
