package skytile.publish.stream;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Deque;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import org.apache.commons.lang3.ObjectUtils;
import org.jspecify.annotations.Nullable;
import skytile.exposure.Ids;
import skytile.owner.AlertKeys;
import skytile.publish.chunk.ChunkBytes;
import skytile.publish.range.StreamPoint;
import skytile.publish.range.StreamRange;
import skytile.world.Bisection;

/**
 * Sends one stream, in short steps on its executor. It has a {@link RowFinder} name the next rows,
 * orders their bytes a little ahead, and offers them while the subscriber has room. All that it
 * needs to go on is its position, and of a reader that has stopped it keeps nothing else.
 */
final class Cursor {
  private static final Duration TICK = Duration.ofSeconds(1);
  private static final int TICKS_A_HEARTBEAT = 10;

  /** After this long a step gives its thread to other streams. */
  private static final long STEP_NANOS = Duration.ofMillis(1).toNanos();

  private static final int MOST_PARCELS = 16;

  /** The least that is ordered, about one block, is a chunk over this. */
  private static final int BLOCKS_A_CHUNK = 16;

  /** What follows the last parcel. */
  private enum Sequel {
    MORE,
    /** Its exposure was at or past the end time, so the stream may be over. */
    END_TIME,
    END
  }

  /**
   * The next alerts to send, which may be none.
   *
   * @param order null if it has no alert, and for a {@link KeySubscriber}
   * @param keys only for such a subscriber
   * @param start it has no alert before this
   * @param end where the stream is once it has sent them
   */
  private record Parcel(
      ListedSpan listed,
      ChunkQueue.@Nullable Order order,
      AlertKeys keys,
      StreamPoint start,
      StreamPoint end) {
    int size() {
      return order == null ? keys.size() : order.count();
    }
  }

  private final Streams streams;
  private final OpenStream stream;
  private final StreamRange range;
  private final Subscriber subscriber;
  private final SerialSteps steps;
  private final RowFinder finder;
  private final Progress progress;
  private final Completions completions;
  private final boolean isFiltered;
  private final Deque<Parcel> parcels = new ArrayDeque<>();

  /** Whether a step is under way or due, which will see whatever has come meanwhile. */
  private final AtomicBoolean isAwake = new AtomicBoolean();

  /** All before this has been sent. */
  private StreamPoint position;

  /** All before this is in the parcels. */
  private StreamPoint ordered;

  /** The next row that it takes, while that lies beyond the {@link Rear}'s horizon. */
  private @Nullable StreamPoint heldAt;

  private Sequel sequel;

  /** How many alerts of the first parcel have been sent. */
  private int sent;

  private long orderedBytes;
  private ChunkQueue.@Nullable Order lastOrder;

  /**
   * How many bytes it orders ahead. That doubles with each order that is sent, and is little after
   * the subscriber has kept the node waiting, so that nothing is built that would go unsent.
   */
  private long windowBytes;

  /** No step goes on while this is awaited, unless the stream is rewound. */
  private @Nullable CompletableFuture<?> awaited;

  private boolean hasEnded;
  private long stepNanos;
  private long ticks;

  Cursor(Streams streams, OpenStream stream, Subscriber subscriber, SerialSteps steps) {
    this.streams = streams;
    this.stream = stream;
    this.subscriber = subscriber;
    this.steps = steps;
    range = stream.start();
    position = range.position();
    ordered = position;
    sequel = range.isOver() ? Sequel.END : Sequel.MORE;
    windowBytes = 2L * streams.chunkBytes();
    isFiltered = stream.selection().filter().isPresent();
    completions = new Completions(subscriber, range, !isFiltered);
    boolean takesBytes = !(subscriber instanceof KeySubscriber);
    finder = new RowFinder(streams, stream, takesBytes, this::wake, steps::cut);
    progress = new Progress(stream, subscriber, finder);
  }

  Progress progress() {
    return progress;
  }

  void begin() {
    if (!(subscriber instanceof KeySubscriber) && stream.selection().history()) {
      streams.rear().enter(progress);
      stream.whenStopped(() -> streams.rear().leave(progress));
    }
    stream.whenStopped(
        () ->
            steps.runLast(
                () -> {
                  releaseParcels();
                  finder.close();
                }));
    wake();
    stream.every(TICK, () -> steps.run(this::tick));
  }

  /** Goes back to an alert that has been offered. Any thread may call it. */
  void rewind(StreamPoint to) {
    steps.run(
        () -> {
          subscriber.rewound();
          completions.forget();
          position = to;
          hasEnded = false;
          awaited = null;
          progress.noteRoom();
          startAgain();
          stream.completeBefore(to.exposureId());
          step();
        });
  }

  /** A heartbeat keeps the subscriber here, so a node that cannot serve it cuts it instead. */
  private void tick() {
    if (hasEnded) {
      return;
    }
    stream.requireFit();
    stream.advanceTo(position.exposureId());
    if (!subscriber.room().isDone() && stream.nanoTime() - stepNanos > TICK.toNanos()) {
      letGo();
      finder.rest();
      step(); // If it was waiting for an order, it must now wait for room.
    }
    if (++ticks % TICKS_A_HEARTBEAT == 0) {
      subscriber.heartbeat();
    }
  }

  /** Has it look again whether it can go on. Any thread may call it. */
  private void wake() {
    if (!isAwake.getAndSet(true)) {
      progress.stepping.start();
      steps.run(
          () -> {
            isAwake.set(false);
            step();
            if (!isAwake.get()) {
              progress.stepping.stop();
            }
          });
    }
  }

  private void step() {
    if (awaited != null) {
      finder.putAside();
      return;
    }
    stepNanos = stream.nanoTime();
    while (!hasEnded && goOn()) {
      if (!hasTime()) {
        wake();
        break;
      }
    }
    showProgress();
  }

  /**
   * A chunk of a whole stream holds its own block once it is begun. A filter's has many built, and
   * so counts until it is sent.
   */
  private void showProgress() {
    for (Parcel parcel : parcels) {
      if (parcel.order != null && (isFiltered || !parcel.order.isBegun())) {
        progress.note(ObjectUtils.max(position, parcel.start), true, false);
        return;
      }
    }
    progress.note(heldAt == null ? ordered : heldAt, false, sequel != Sequel.MORE);
  }

  private boolean hasTime() {
    return stream.nanoTime() - stepNanos < STEP_NANOS;
  }

  /** Orders or sends something, or else gives false, and is woken when it can. */
  private boolean goOn() {
    if (parcels.isEmpty() && sequel != Sequel.MORE) {
      conclude();
      return false;
    }
    if (!subscriber.room().isDone()) {
      awaitRoom();
      return false;
    }
    progress.noteRoom();
    boolean hasOrdered = mayOrder() && orderNext();
    Parcel parcel = parcels.peek();
    return (parcel != null && advance(parcel, hasOrdered)) || hasOrdered;
  }

  private boolean mayOrder() {
    if (sequel != Sequel.MORE || parcels.size() >= MOST_PARCELS) {
      return false;
    }
    if (lastOrder == null) {
      return parcels.stream().allMatch(it -> it.size() == 0);
    }
    return lastOrder.isBegun() && orderedBytes < Math.min(windowBytes, lastOrder.aheadBytes());
  }

  /** False if the next rows are not known yet, or may not be built yet. */
  private boolean orderNext() {
    TakenRows taken = finder.at(ordered);
    if (taken == null) {
      return false;
    }
    int from = taken.indexAt(ordered);
    progress.noteTaken(taken);
    int limit = limitOf(taken, from);
    heldAt = from < taken.count() && limit == from ? taken.pointAt(from) : null;
    if (heldAt != null) {
      finder.keep(taken);
      return false;
    }
    Parcel parcel = parcelOf(taken, from, limit);
    if (from + parcel.size() < taken.count()) {
      finder.keep(taken);
    }
    // For a filter, an empty parcel says all that one just before it does.
    if (isFiltered
        && parcel.size() == 0
        && !parcels.isEmpty()
        && parcels.getLast().size() == 0
        && range.holds(parcel.listed.span().last())) {
      parcels.removeLast();
    }
    parcels.add(parcel);
    ordered = parcel.end;
    sequel = sequelOf(parcel);
    return true;
  }

  /** The index before which it may have its rows built now. */
  private int limitOf(TakenRows taken, int from) {
    if (from == taken.count() || subscriber instanceof KeySubscriber) {
      return taken.count();
    }
    SheetHits sheet = Objects.requireNonNull(taken.sheet());
    if (!streams.buildsForOthers(stream, sheet, taken.count())) {
      return taken.count();
    }
    heldAt = taken.pointAt(from);
    showProgress();
    int endRow = streams.rear().limit(sheet, taken.rows()[from], progress);
    return Bisection.first(taken.count(), index -> taken.rows()[index] >= endRow);
  }

  private Parcel parcelOf(TakenRows taken, int from, int limit) {
    StreamPoint start = taken.pointAt(from);
    if (from == taken.count()) {
      return new Parcel(taken.listed(), null, AlertKeys.NONE, start, taken.end());
    }
    if (subscriber instanceof KeySubscriber) {
      AlertKeys all = Objects.requireNonNull(taken.sheet()).keys();
      AlertKeys keys = all.select(Arrays.copyOfRange(taken.rows(), from, taken.count()));
      return new Parcel(taken.listed(), null, keys, start, taken.end());
    }
    ChunkQueue.Order order =
        streams
            .chunks(stream.timeliness())
            .order(
                taken,
                from,
                limit,
                stream.selection().history(),
                windowBytes,
                stream.placeAt(ordered),
                this::wake);
    stream.noteBulk(taken.cuts().length > 0);
    lastOrder = order;
    orderedBytes += order.cost();
    return new Parcel(
        taken.listed(), order, AlertKeys.NONE, start, taken.pointAt(from + order.count()));
  }

  private Sequel sequelOf(Parcel parcel) {
    if (parcel.end.exposureId() > range.until()) {
      return Sequel.END;
    }
    boolean endsSpan = parcel.end.exposureId() > parcel.listed.lastId();
    return endsSpan && parcel.listed.span().last().mjd() >= range.untilMjd()
        ? Sequel.END_TIME
        : Sequel.MORE;
  }

  /**
   * Sends some of the first parcel, or finishes it. False if it must wait.
   *
   * @param mayOrderMore whether more parcels are probably about to come
   */
  private boolean advance(Parcel parcel, boolean mayOrderMore) {
    if (sent < parcel.size()) {
      return subscriber instanceof KeySubscriber counter ? name(parcel, counter) : send(parcel);
    }
    // News of empty exposures waits for the alerts that follow, to go in the same write.
    if (parcel.size() == 0 && !completions.isAmidAlerts()) {
      ChunkQueue.Order next =
          parcels.stream().map(Parcel::order).filter(Objects::nonNull).findFirst().orElse(null);
      if (next == null
          ? isFiltered && (mayOrderMore || finder.postponesProgress())
          : bytesOf(next) == null) {
        return false;
      }
    }
    finish(parcel);
    return true;
  }

  /** Null until they have come. A failure cuts the stream. */
  private @Nullable ChunkBytes bytesOf(ChunkQueue.Order order) {
    Throwable failure = order.failure();
    if (failure != null) {
      steps.cut(failure);
    }
    return order.bytes();
  }

  /** Offers a parcel's alerts while there is room and time. False if they have not come. */
  private boolean send(Parcel parcel) {
    ChunkQueue.Order order = Objects.requireNonNull(parcel.order);
    ChunkBytes chunk = bytesOf(order);
    if (chunk == null) {
      return false;
    }
    int end = order.from() + order.count();
    try {
      do {
        int row = order.from() + sent;
        long exposureId = Ids.exposureOf(chunk.alertId(row));
        if (!completions.begin(parcel.listed.span(), exposureId)) {
          break;
        }
        int ofExposure =
            Bisection.first(end - row, at -> Ids.exposureOf(chunk.alertId(row + at)) > exposureId);
        int next = offer(chunk, row, row + ofExposure);
        if (next == row) {
          break;
        }
        streams.noteDelivered(chunk.alerts().length(row, next));
        sent += next - row;
        position = StreamPoint.after(chunk.objectId(next - 1), chunk.alertId(next - 1));
      } while (sent < order.count() && subscriber.room().isDone() && hasTime());
      // A block that ends with its exposure then goes from where it lies, and is not copied.
      if (sent == order.count() && subscriber.room().isDone()) {
        boolean _ = completions.completeBefore(parcel.listed.span(), parcel.end.exposureId());
      }
    } finally {
      subscriber.pause();
    }
    return true;
  }

  /** Gives the row after the last that was taken. */
  private int offer(ChunkBytes chunk, int from, int to) {
    int nextLong = chunk.nextLong(from);
    if (nextLong > from) {
      return subscriber.take(chunk, from, Math.min(to, nextLong));
    }
    subscriber.take(chunk.longAlert(from));
    if (!subscriber.room().isDone()) {
      progress.paging.start();
    }
    return from + 1;
  }

  /** Gives the keys of a parcel's next exposure. */
  private boolean name(Parcel parcel, KeySubscriber counter) {
    AlertKeys keys = parcel.keys;
    long exposureId = keys.exposureId(sent);
    if (completions.begin(parcel.listed.span(), exposureId)) {
      int end = StreamPoint.startOf(exposureId + 1).rowIn(keys);
      counter.take(keys, sent, end);
      sent = end;
      position = StreamPoint.after(keys.objectIds()[sent - 1], keys.alertIds()[sent - 1]);
    }
    return true;
  }

  private void finish(Parcel parcel) {
    if (!completions.completeBefore(parcel.listed.span(), parcel.end.exposureId())) {
      return;
    }
    parcels.remove();
    sent = 0;
    position = parcel.end;
    ChunkQueue.Order order = parcel.order;
    if (order != null) {
      order.release();
      orderedBytes -= order.cost();
      lastOrder = order.equals(lastOrder) ? null : lastOrder;
      windowBytes = Math.min(2 * windowBytes, Integer.MAX_VALUE);
    }
    stream.completeBefore(position.exposureId());
    stream.advanceTo(position.exposureId());
  }

  private void conclude() {
    if (sequel == Sequel.END) {
      end();
      return;
    }
    var next = range.continuation(streams.ledger(), position.exposureId());
    await(next, () -> next.resultNow().ifPresentOrElse(this::skipTo, this::end));
  }

  /** Goes on past the end time. No exposure before this one is in the range. */
  private void skipTo(long exposureId) {
    long within = Math.min(exposureId, range.until());
    position = StreamPoint.startOf(Math.max(position.exposureId(), within));
    startAgain();
  }

  private void end() {
    hasEnded = true;
    stream.end();
    subscriber.ended();
  }

  /** If memory is short, others need not wait for this reader. */
  private void awaitRoom() {
    finder.putAside();
    if (lastOrder != null && lastOrder.aheadBytes() <= 0) {
      letGo();
    }
    long sinceNanos = stream.nanoTime();
    progress.withoutRoom.start();
    await(
        subscriber.room(),
        () -> {
          progress.noteRoom();
          if (stream.nanoTime() - sinceNanos >= OpenStream.SLOW_NANOS) {
            shrinkWindow();
          }
        });
  }

  @SuppressWarnings("ReferenceEquality")
  private void await(CompletableFuture<?> future, Runnable then) {
    awaited = future;
    steps.await(
        future,
        _ -> {
          if (future == awaited) {
            awaited = null;
            then.run();
            step();
          }
        });
  }

  /** Gives back what it has ordered. */
  private void letGo() {
    if (!parcels.isEmpty()) {
      startAgain();
    }
  }

  /** Goes on from its position, with nothing else. */
  private void startAgain() {
    finder.returnTo(parcels.isEmpty() ? null : parcels.element().listed);
    releaseParcels();
    ordered = position;
    heldAt = null;
    sequel = Sequel.MORE;
    shrinkWindow();
  }

  private void releaseParcels() {
    parcels.stream().map(Parcel::order).filter(Objects::nonNull).forEach(ChunkQueue.Order::release);
    parcels.clear();
    sent = 0;
    orderedBytes = 0;
    lastOrder = null;
  }

  private void shrinkWindow() {
    windowBytes = streams.chunkBytes() / BLOCKS_A_CHUNK;
  }
}
