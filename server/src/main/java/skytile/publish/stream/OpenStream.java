package skytile.publish.stream;

import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import skytile.filter.Screen;
import skytile.limit.Holder;
import skytile.limit.Origin;
import skytile.limit.ReadQueue;
import skytile.owner.ListScope;
import skytile.owner.StreamPart;
import skytile.publish.chunk.LongHistories;
import skytile.publish.chunk.Timeliness;
import skytile.publish.range.Selection;
import skytile.publish.range.StreamPoint;
import skytile.publish.range.StreamRange;
import skytile.publish.sheet.Screens;
import skytile.world.Futures;
import skytile.world.Scheduler;
import skytile.world.SerialExecutor;
import skytile.world.Unavailable;

/** A stream that is open, and holds its slot in the node's limits until it is closed. */
public final class OpenStream {
  /** A subscriber that keeps the node waiting this long at a time is a slow one. */
  public static final long SLOW_NANOS = Duration.ofMillis(100).toNanos();

  /** With equal turns among thousands of narrow filters, a stream that takes much would be last. */
  private static final int BULK_WEIGHT = 32;

  /** Whole streams can be the {@link Rear}, so they have a share that no filter can use up. */
  private static final int WHOLE_WEIGHT = 64;

  private final Streams streams;
  private final Selection selection;
  private final List<Long> patch;
  private final Optional<Screens.Use> screen;
  private final StreamRange start;

  private final StreamSlots.Slot slot;
  private final CompletableFuture<Void> stopped = new CompletableFuture<>();
  private final CompletableFuture<Void> closed = new CompletableFuture<>();
  private volatile boolean hasConnection;
  private final SubscriberLag lag;
  private final long openedNanos;
  private volatile long completeThrough;
  private volatile @Nullable Cursor cursor;

  private volatile boolean needsSpareCores;
  private final Origin shareWhileAwaited;
  private volatile boolean mayBeAwaited;

  /** Whether it took many rows of its last sheet. */
  private volatile boolean isBulk;

  private Optional<String> heldScreen = Optional.empty();

  /** Whether {@link Scopes} counts it. */
  private volatile boolean countsAsLive;

  /** Takes a slot, or throws {@link Unavailable}. */
  OpenStream(
      Streams streams,
      Selection selection,
      List<Long> patch,
      Optional<Screens.Named> named,
      StreamRange start,
      SubscriberLag lag,
      Holder client) {

    this.streams = streams;
    this.selection = selection;
    this.patch = patch;
    this.start = start;
    openedNanos = nanoTime();
    completeThrough = start.from() - 1;
    this.lag = lag;
    slot = streams.slots().enter(selection, lag.startsAsReplay(), client);
    Futures.whenDone(closed, slot::leave);
    slot.offerTurns(this::isPastItsFirstExposure, () -> streams.loop().execute(this::close));
    shareWhileAwaited = new Origin("live at " + origin().address(), origin().forwardedFor());
    screen =
        named.filter(_ -> !isLive()).flatMap(it -> streams.screens().use(it, start, isReplay()));
    screen.ifPresent(use -> whenStopped(use::end));
    streams.positions().add(this);
    whenStopped(() -> countAsLive(false));
    countAsLive(isLive());
  }

  public Selection selection() {
    return selection;
  }

  public StreamRange start() {
    return start;
  }

  /**
   * Starts to send. Called once.
   *
   * @param executor runs one task at a time; the subscriber is called on it
   */
  public void deliverTo(Subscriber subscriber, Executor executor) {
    Cursor begun =
        new Cursor(streams, this, subscriber, new SerialSteps(this, subscriber, executor));
    cursor = begun;
    begun.begin();
  }

  /**
   * Has the alerts from this one on offered again, after a call of {@link Subscriber#rewound}. Any
   * thread may call it, also after the end of a stream that is {@linkplain #keepUntil kept}.
   */
  public void rewind(long objectId, long alertId) {
    Objects.requireNonNull(cursor).rewind(StreamPoint.at(objectId, alertId));
  }

  /**
   * An executor that runs one task at a time, in this client's share of the senders.
   *
   * @param isCostly says when its tasks may take long, and so give way to others'
   */
  public Executor newExecutor(BooleanSupplier isCostly, Consumer<Throwable> onFailure) {
    if (isCostly.getAsBoolean()) {
      needsSpareCores = true;
    }
    return new SerialExecutor(
        task ->
            streams
                .senders(isLive() && !isCostly.getAsBoolean())
                .shareOf(share(), weight())
                .execute(task),
        onFailure);
  }

  /** Never so for a stream of one exposure, which only looks for the place where another starts. */
  private boolean isPastItsFirstExposure() {
    return completeThrough >= start.from() && start.until() > start.from();
  }

  /** Whether its steps give way to others' from the start, as those that render histories do. */
  boolean needsSpareCores() {
    return needsSpareCores;
  }

  private int weight() {
    return !isBulk ? 1 : selection.filter().isPresent() ? BULK_WEIGHT : WHOLE_WEIGHT;
  }

  /** For tasks that may take long, and may run side by side. */
  public Executor costlyExecutor() {
    return streams.senders(false).shareOf(origin());
  }

  /** A part as this survey divides its objects, which shows once it has an exposure. */
  public CompletableFuture<StreamPart> inSurvey(StreamPart named) {
    Scopes scopes = streams.scopes();
    if (scopes.knowsParts() || isStopped()) {
      return CompletableFuture.completedFuture(scopes.inSurvey(named));
    }
    return streams
        .ledger()
        .awaitDecided(1)
        .thenCompose(
            first ->
                first.isEmpty() ? CompletableFuture.completedFuture(null) : scopes.learnParts())
        .thenCompose(_ -> inSurvey(named));
  }

  public Origin origin() {
    return slot.origin();
  }

  /**
   * In whose share it waits for threads and reads. One that may be the {@link Rear} is served apart
   * from its client's other streams, or everybody would wait behind those.
   */
  Origin share() {
    return mayBeAwaited ? shareWhileAwaited : origin();
  }

  boolean mayBeAwaited() {
    return mayBeAwaited;
  }

  void setAwaited(boolean mayBe) {
    mayBeAwaited = mayBe;
  }

  /**
   * Its filter's {@linkplain ListScope#patchOf patch}, while it is behind, if it began so. Live
   * streams are many, and all at the same exposure, so they do better to share its listing.
   */
  List<Long> patch() {
    return isLive() ? List.of() : patch;
  }

  /** The name of its screen, if it began behind, and has not yet been live. */
  Optional<String> screen() {
    return screen.flatMap(Screens.Use::name);
  }

  /** The name of its screen, which is then known until it stops. Only its own steps may ask. */
  Optional<String> holdScreen() {
    if (heldScreen.isEmpty()) {
      var named = selection.filter().flatMap(Screen::of).map(Screens.Named::new);
      named.map(streams.screens()::hold).ifPresent(this::whenStopped);
      heldScreen = named.map(Screens.Named::name);
    }
    return heldScreen;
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

  /** Notes that all has been offered. Its connection may still have it rewound. */
  void end() {
    countAsLive(false);
    if (!hasConnection) {
      close();
    }
  }

  /** Takes no more steps. What its connection has queued stays. */
  void stop() {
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
    return Duration.ofNanos(
        Math.min(ageOfFirstAfter(completeThrough).toNanos(), nanoTime() - openedNanos));
  }

  /** Whether it began far back, and has not caught up. */
  public boolean isReplay() {
    return slot.isReplay();
  }

  /** Unlike one that only reads slowly, it is then the first to be evicted. */
  public boolean hasStoppedReading() {
    return slot.state() == Holder.State.STALLED;
  }

  void requireFit() {
    streams.ledger().requireFitToStream(start.until());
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

  void noteBulk(boolean takesMany) {
    isBulk = takesMany;
  }

  /** Notes that nothing before this exposure is left to send. */
  void completeBefore(long exposureId) {
    completeThrough = Math.max(start.from(), exposureId) - 1;
  }

  /** Notes where its cursor is, which tells whether it keeps up. */
  void advanceTo(long exposureId) {
    lag.reach(exposureId, streams.rear().exposureId(streams.lastPublished()), nanoTime());
    boolean isLive = isLive();
    countAsLive(isLive);
    if (isLive) {
      slot.caughtUp();
      screen.ifPresent(Screens.Use::caughtUp);
    } else {
      screen.ifPresent(use -> use.reach(exposureId));
    }
  }

  /** Has it count as behind for so long, or until it reaches an exposure. It has yet to start. */
  public void giveWay(Duration time, long exposureId) {
    lag.giveWayUntil(nanoTime() + time.toNanos(), exposureId);
    countAsLive(false);
  }

  private synchronized void countAsLive(boolean isLive) {
    if (countsAsLive != (isLive && !isStopped())) {
      countsAsLive = !countsAsLive;
      streams.scopes().count(selection, countsAsLive ? 1 : -1);
    }
  }

  public LongHistories longHistories() {
    return streams.longHistories(isLive());
  }

  ReadQueue.Position placeAt(StreamPoint position) {
    return new ReadQueue.Position(share(), isReplay(), position.exposureId(), 0);
  }

  public boolean isLive() {
    return lag.isLive(nanoTime());
  }

  Timeliness timeliness() {
    return lag.timeliness(nanoTime());
  }

  Duration ageOfFirstAfter(long exposureId) {
    return streams.ledger().arrivals().ageOfFirstAfter(exposureId);
  }

  /** Whether its subscriber has had no room for some seconds. */
  boolean isWaitingLong() {
    Cursor begun = cursor;
    return begun != null && begun.progress().hasLongHadNoRoom();
  }

  /** It needs no alert before this. */
  StreamPoint needsFrom() {
    Cursor begun = cursor;
    return begun == null ? start.position() : begun.progress().needsFrom();
  }

  long nanoTime() {
    return streams.loop().nanoTime();
  }
}
