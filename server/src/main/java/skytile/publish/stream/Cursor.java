package skytile.publish.stream;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import skytile.exposure.DecidedExposure;
import skytile.owner.AlertKeys;
import skytile.publish.range.StreamPoint;
import skytile.publish.sheet.Sheet;
import skytile.publish.sheet.Span;
import skytile.world.Futures;

/**
 * Sends one stream, in short steps on its executor. It takes picks from its {@link PickQueue},
 * orders their bytes from the {@link Stock}, and offers them while the subscriber has room.
 */
final class Cursor {
  private static final Duration TICK = Duration.ofSeconds(1);
  private static final int TICKS_A_HEARTBEAT = 10;

  /** After this long a step gives its thread to other streams. */
  private static final long STEP_NANOS = Duration.ofMillis(1).toNanos();

  private static final int MOST_PICKS = 8;

  /**
   * A stream wakes when an order is ready, and not when one is granted. With just one waiting, the
   * rear would miss most of its turns, and go no faster than those that it is to catch.
   */
  private static final int MOST_IN_THE_ROTA = 4;

  /** The bytes of a live broad filter count so many times, to favour the whole stream. */
  private static final int YIELDING_WEIGHT = 4;

  private final Streams streams;
  private final OpenStream stream;
  private final Subscriber subscriber;
  private final SerialSteps steps;
  private final PickQueue queue;
  private final @Nullable WholeStream whole;
  private final List<Pick> picks = new ArrayList<>();
  private final Deque<Stock.Order> orders = new ArrayDeque<>();

  /** How many alerts of the first pick have been sent. */
  private int sent;

  // The first alert that has not been ordered: its pick, and its index there.
  private int orderedPicks;
  private int ordered;

  private long orderedBytes;

  /**
   * How many bytes it orders ahead. That doubles when the subscriber waits for the node, and is
   * little after the node has waited long, so that nothing is built that would go unsent.
   */
  private long windowBytes;

  /** All before this has been sent. */
  private StreamPoint position;

  /**
   * The exposures that the subscriber has been told to expect, and how many of them it has passed.
   */
  private List<DecidedExposure> expected = List.of();

  private int passed;
  private long lastCompleted;

  /** The exposure of the last alert. */
  private long lastBegun;

  private @Nullable CompletableFuture<?> awaited;
  private boolean hasEnded;
  private long stepNanos;
  private long ticks;

  Cursor(Streams streams, OpenStream stream, Subscriber subscriber, SerialSteps steps) {
    this.streams = streams;
    this.stream = stream;
    this.subscriber = subscriber;
    this.steps = steps;
    position = stream.start().position();
    windowBytes = 2L * streams.chunkBytes();
    queue = new PickQueue(streams.convoys(), stream, () -> steps.run(this::step), steps::cut);
    // Rendering slows one stream, and not the node.
    boolean paces =
        WholeStream.is(stream.selection()) && stream.start().isByIds() && !subscriber.isRendered();
    whole = paces ? new WholeStream(streams, stream) : null;
  }

  void begin() {

    stream.whenStopped(
        () -> {
          queue.close();
          steps.runLast(this::dropOrders);
        });
    steps.run(this::step);
    stream.every(TICK, () -> steps.run(this::tick));
  }

  /** Goes back to an alert that has been offered. Any thread may call it. */
  void rewind(StreamPoint to) {
    steps.run(
        () -> {
          subscriber.rewound();
          position = to;
          lastCompleted = 0;
          lastBegun = 0;
          hasEnded = false;
          restart();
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
    if (whole != null) {
      whole.tick();
    }
    if (!subscriber.room().isDone() && stream.nanoTime() - stepNanos > TICK.toNanos()) {
      dropOrders();
      if (queue.isHoarding()) {
        restart();
        step();
      }
    }
    if (stream.isLive()) {
      queue.replenish();
    }
    if (++ticks % TICKS_A_HEARTBEAT == 0) {
      subscriber.heartbeat();
    }
  }

  private void step() {
    stepNanos = stream.nanoTime();
    while (!hasEnded && goOn()) {
      if (!hasTime()) {
        steps.run(this::step);
        return;
      }
    }
  }

  private boolean hasTime() {
    return stream.nanoTime() - stepNanos < STEP_NANOS;
  }

  /** Sends something, or else arranges for the next step and gives false. */
  private boolean goOn() {
    if (awaited != null) {
      return false;
    }
    if (picks.isEmpty() && queue.sequel() != PickQueue.Sequel.MORE) {
      conclude();
      return false;
    }
    if (!subscriber.room().isDone()) {
      awaitRoom();
      return false;
    }
    orderAhead();
    queue.replenish();
    if (picks.isEmpty()) {
      return false;
    }
    Pick pick = picks.getFirst();
    boolean isSent = sent == pick.size();
    // News of empty exposures waits for the alerts that follow, to go in the same write.
    Stock.Order order = isSent && (sent > 0 || lastBegun > lastCompleted) ? null : orders.peek();
    if (order != null && order.ready().state() != CompletableFuture.State.SUCCESS) {
      windowBytes = Math.min(2 * windowBytes, Integer.MAX_VALUE);
      await(order.ready(), () -> {});
      return false;
    }
    if (isSent) {
      finish(pick);
    } else if (subscriber instanceof KeySubscriber counter) {
      name(pick, counter);
    } else if (orders.isEmpty()) {
      await(clearToOrder(pick), () -> {});
    } else {
      send(pick, orders.element());
    }
    return true;
  }

  private void orderAhead() {
    while (orders.isEmpty() || (mayQueueAnother() && orderedBytes < aheadBytes())) {
      if (orderedPicks == picks.size()) {
        Pick next = picks.size() < MOST_PICKS ? queue.take() : null;
        if (next == null) {
          return;
        }
        picks.add(next);
      }
      Pick pick = picks.get(orderedPicks);
      if (subscriber instanceof KeySubscriber) {
        ordered = pick.size();
      } else if (ordered < pick.size()) {

        if (!clearToOrder(pick).isDone()) {
          return;
        }
        if (ordered == 0 && leads(pick)) {
          streams.slipstream().begin(pick.sheetKey());
        }
        orders.add(order(pick));
        orderedBytes += orders.getLast().bytes();
        ordered = orders.getLast().to();
        if (ordered == pick.size()) {
          noteOrdered(pick, orders.getLast());
        }
      }
      if (ordered == pick.size()) {
        orderedPicks++;
        ordered = 0;
      }
    }
  }

  private void noteOrdered(Pick pick, Stock.Order last) {
    WholeStream pacer = whole;
    if (pacer != null) {
      StreamPoint end = pick.end();
      Futures.whenDone(last.ready(), () -> pacer.reach(end));
    }
  }

  private boolean mayQueueAnother() {
    return orders.getLast().isGranted()
        || (isCatchingUpInBulk()
            && orderedBytes < orders.getLast().stock().mostBytesOfOneStream()
            && orders.stream().filter(it -> !it.isGranted()).count() < MOST_IN_THE_ROTA);
  }

  private boolean isCatchingUpInBulk() {
    return orders.getLast().isByRota() && isBulk(picks.getFirst());
  }

  private static boolean isBulk(Pick pick) {
    return pick.isDense() || !isNarrow(pick);
  }

  private Stock.Order order(Pick pick) {
    Stock stock = stream.stockFor(pick, subscriber.isRendered());
    boolean history = stream.selection().history();
    return stock.equals(streams.stock(false))
            || stream.hasMissedTheMinute()
            || stock.hasPassed(pick, history)
        ? stock.order(pick, ordered, history, windowBytes, stream.placeAt(pick))
        : stock.order(pick, ordered, history, windowBytes, isBroad(pick) ? YIELDING_WEIGHT : 1);
  }

  /** While the cores are full, a stream's pace follows this more than its place in the queue. */
  private long aheadBytes() {
    Stock stock = orders.getLast().stock();
    long bytes;
    if (!stream.isLive()) {
      bytes = stock.aheadBytesToCatchUp();
    } else if (isCatchingUpInBulk()) {
      bytes = Math.min(2 * stock.aheadBytes(), stock.aheadBytesToCatchUp());
    } else {
      bytes = stock.aheadBytes() / (isBroad(picks.getFirst()) ? YIELDING_WEIGHT : 1);
    }
    return Math.min(windowBytes, bytes);
  }

  private boolean isBroad(Pick pick) {
    return queue.filter() != null && !isNarrow(pick);
  }

  private CompletableFuture<?> clearToOrder(Pick pick) {
    return !pick.isDense() && pick.size() >= Slipstream.LEAST_ROWS && takesLiveHistories()
        ? streams.slipstream().clear(pick.sheetKey())
        : Slipstream.NOW;
  }

  private static boolean isNarrow(Pick pick) {
    return pick.size() <= Sheet.NARROW_ROWS;
  }

  private boolean leads(Pick pick) {
    return pick.isDense() && !pick.hasLongHistories() && takesLiveHistories();
  }

  private boolean takesLiveHistories() {
    return stream.selection().history() && stream.isLive();
  }

  private void send(Pick pick, Stock.Order order) {
    if (!order.open()) {
      dropOrders();
      return;
    }
    try {
      offer(pick, order);
    } finally {
      subscriber.pause();
      if (sent < order.to()) {
        order.putAside();
      } else {
        orders.remove().release();
        orderedBytes -= order.bytes();
      }
    }
  }

  /** Gives the keys of a pick's next exposure. */
  private void name(Pick pick, KeySubscriber counter) {
    AlertKeys keys = pick.keys();
    long exposureId = keys.exposureId(sent);
    if (completeBefore(pick.span(), exposureId)) {
      lastBegun = exposureId;
      int end = StreamPoint.startOf(exposureId + 1).rowIn(keys);
      counter.take(keys, sent, end);
      sent = end;
      position = StreamPoint.after(keys.objectIds()[sent - 1], keys.alertIds()[sent - 1]);
    }
  }

  /** Offers an order's alerts while there is room and time. */
  private void offer(Pick pick, Stock.Order order) {
    AlertKeys keys = pick.keys();
    int exposureEnd = sent;
    do {
      if (sent == exposureEnd) {
        long exposureId = keys.exposureId(sent);
        if (!completeBefore(pick.span(), exposureId)) {
          return;
        }
        lastBegun = exposureId;
        exposureEnd = StreamPoint.startOf(exposureId + 1).rowIn(keys);
      }
      sent += offer(order.run(sent, Math.min(order.to(), exposureEnd)));
      if (isNarrow(pick)) {
        subscriber.pause(); // or each alert of a block would keep another slab alive
      }
      position = StreamPoint.after(keys.objectIds()[sent - 1], keys.alertIds()[sent - 1]);
    } while (sent < order.to() && subscriber.room().isDone() && hasTime());
  }

  /** Gives how many were taken. */
  private int offer(Stock.Run run) {
    int nextLong = run.chunk().nextLong(run.from());
    if (nextLong > run.from()) {
      return subscriber.take(run.chunk(), run.from(), Math.min(run.to(), nextLong)) - run.from();
    }
    subscriber.take(run.chunk().longAlert(run.from()));
    return 1;
  }

  private void finish(Pick pick) {
    if (completeBefore(pick.span(), pick.end().exposureId())) {
      if (leads(pick)) {
        streams.slipstream().finish(pick.sheetKey());
      }
      position = pick.end();
      stream.completeBefore(position.exposureId());
      queue.finish(picks.removeFirst());
      orderedPicks--;
      sent = 0;
      stream.advanceTo(position.exposureId());
    }
  }

  /**
   * Tells the subscriber which exposures are complete before one of a span. Of those that gave a
   * filter nothing, it is told only the last. False if its room ran out first.
   */
  private boolean completeBefore(Span span, long exposureId) {
    if (lastBegun < exposureId && !complete(lastBegun)) {
      return false;
    }
    expect(span);
    long last = 0;
    for (; passed < expected.size() && expected.get(passed).id() < exposureId; passed++) {
      last =
          stream.start().holds(expected.get(passed).exposure()) ? expected.get(passed).id() : last;
      if (stream.selection().filter().isEmpty() && !complete(last)) {
        return false;
      }
    }
    return complete(last);
  }

  @SuppressWarnings("ReferenceEquality")
  private void expect(Span span) {
    if (expected != span.exposures()) {
      expected = span.exposures();
      passed = 0;
      subscriber.expect(expected);
    }
  }

  /** False if that has used up the subscriber's room. */
  private boolean complete(long exposureId) {
    if (exposureId <= lastCompleted) {
      return true;
    }
    lastCompleted = exposureId;
    subscriber.completed(exposureId);
    return subscriber.room().isDone();
  }

  private void conclude() {
    if (queue.sequel() == PickQueue.Sequel.END) {
      end();
      return;
    }
    var next = stream.start().continuation(streams.ledger(), position.exposureId());
    await(next, () -> next.resultNow().ifPresentOrElse(this::skipTo, this::end));
  }

  /** Goes on past the end time. No exposure before this one is in the range. */
  private void skipTo(long exposureId) {
    long within = Math.min(exposureId, stream.start().until());
    position = StreamPoint.startOf(Math.max(position.exposureId(), within));
    restart();
  }

  private void end() {
    hasEnded = true;
    stream.end();
    subscriber.ended();
  }

  /** If memory is short, others need not wait for its orders to be revoked. */
  private void awaitRoom() {
    if (!orders.isEmpty() && orders.getLast().stock().aheadBytes() <= 0) {
      dropOrders();
    }
    long sinceNanos = stream.nanoTime();
    stream.noteRoom(false);
    await(
        subscriber.room(),
        () -> {
          stream.noteRoom(true);
          if (stream.nanoTime() - sinceNanos >= OpenStream.SLOW_NANOS) {
            shrinkWindow();
          }
        });
  }

  /** No other step goes on meanwhile, unless the stream starts again. */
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

  /** Lets go of all that it holds, to go on from its position. */
  private void restart() {
    sent = 0;
    dropOrders();
    picks.clear();
    expected = List.of();
    awaited = null;
    stream.noteRoom(true);
    queue.restart(position);
  }

  private void dropOrders() {
    orders.forEach(Stock.Order::release);
    orders.clear();
    orderedBytes = 0;
    orderedPicks = 0;
    ordered = sent;
    shrinkWindow();
  }

  /** To about one block. */
  private void shrinkWindow() {
    windowBytes = streams.chunkBytes() / 16;
  }
}
