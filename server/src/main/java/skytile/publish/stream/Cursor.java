package skytile.publish.stream;

import java.time.Duration;
import java.util.BitSet;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import skytile.exposure.DecidedExposure;
import skytile.owner.AlertKeys;
import skytile.save.access.LedgerClient;

/**
 * Takes one subscription through the decided exposures, chunk by chunk, in short steps on its
 * executor. Its {@link Lookahead} picks the rows, and it offers their bytes while there is room.
 */
final class Cursor {
  private static final Duration TICK = Duration.ofSeconds(1);
  private static final int TICKS_A_HEARTBEAT = 10;

  /** After this long a step gives its thread to other streams. */
  private static final long STEP_NANOS = Duration.ofMillis(1).toNanos();

  private final LedgerClient ledger;
  private final OpenStream stream;
  private final Subscriber subscriber;
  private final SerialSteps steps;
  private final SpanPlanner spans;
  private final Lookahead ahead;

  /**
   * How many chunks it asks for ahead. That doubles when the subscriber waits for the node, and is
   * one after the node has waited long, so that nothing is built that would leave the cache unsent.
   */
  private int depth = 4;

  private long stepNanos;
  private long ticks;

  // Of the span that is being sent: how many of its exposures are complete, and the alerts taken.
  private int completed;
  private int taken;

  Cursor(LedgerClient ledger, OpenStream stream, Subscriber subscriber, Executor executor) {
    this.ledger = ledger;
    this.stream = stream;
    this.subscriber = subscriber;
    steps = new SerialSteps(stream, subscriber, executor);
    spans = new SpanPlanner(stream.start(), stream.selection().filter());
    ahead = new Lookahead(stream, spans);
  }

  void begin() {
    steps.run(this::step);
    stream.every(TICK, () -> steps.run(this::tick));
  }

  /** A heartbeat keeps the subscriber here, so a node that cannot serve it cuts it instead. */
  private void tick() {
    stream.requireFit();
    if (!subscriber.room().isDone()) {
      ahead.letGo();
    }
    ahead.followLane();
    if (++ticks % TICKS_A_HEARTBEAT == 0) {
      subscriber.heartbeat();
    }
  }

  private void step() {
    stepNanos = stream.nanoTime();
    while (goOn()) {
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
    if (ahead.isDrained()) {
      findSpans();
      return false;
    }
    if (!subscriber.room().isDone()) {
      awaitRoom();
      return false;
    }
    depth = Math.min(depth, stream.lane().maxDepth(stream));
    ahead.advance(depth, this::hasTime);
    Pick pick = ahead.first().orElse(null);
    if (pick == null) {
      steps.await(noting(ahead.awaited()), _ -> step());
      return false;
    }
    if (pick.isEnd()) {
      finish(pick.span());
      return true;
    }
    var lease = stream.lane().alerts(stream, pick);
    if (!lease.value().isDone() || lease.value().isCompletedExceptionally()) {
      steps.await(noting(lease.value()), _ -> step(), lease::release);
      return false;
    }
    try {
      offer(pick, lease.value().resultNow());
      if (pick.rows().wanted.isEmpty()) {
        ahead.removeFirst();
        // Nobody else is likely to want a filter's own alerts.
        if (pick.rows().origin != null && stream.stripes() == 1) {
          lease.demote();
        }
      }
    } finally {
      lease.release();
    }
    return true;
  }

  private <T> CompletableFuture<T> noting(CompletableFuture<T> awaited) {
    depth *= awaited.isDone() ? 1 : 2;
    return awaited;
  }

  private void awaitRoom() {
    long sinceNanos = stream.nanoTime();
    steps.await(
        subscriber.room(),
        _ -> {
          depth = stream.nanoTime() - sinceNanos < OpenStream.SLOW_NANOS ? depth : 1;
          step();
        });
  }

  /** Offers the rows while there is room and time, and strikes off those that are taken. */
  private void offer(Pick pick, ChunkBytes alerts) {
    AlertKeys keys = pick.rows().chunk.keys();
    BitSet rows = pick.rows().wanted;
    int from = rows.nextSetBit(0);
    int exposureEnd = 0;
    stream.advanceTo(pick.span().first(), pick.index());
    do {
      long exposureId = pick.span().exposureIds().get(completed);
      if (keys.exposureId(from) > exposureId) {
        subscriber.completed(exposureId);
        completed++;
      } else {
        exposureEnd = from < exposureEnd ? exposureEnd : keys.endOfExposure(from, exposureId);
        int end = offer(alerts, from, Math.min(exposureEnd, rows.nextClearBit(from)));
        taken += end - from;
        rows.clear(from, end);
        from = rows.nextSetBit(end);
      }
    } while (from >= 0 && subscriber.room().isDone() && hasTime());
  }

  private int offer(ChunkBytes alerts, int from, int to) {
    int nextLong = alerts.nextLong(from);
    if (nextLong > from) {
      return subscriber.take(alerts, from, Math.min(to, nextLong));
    }
    subscriber.take(alerts.longAlert(from));
    return from + 1;
  }

  private void finish(Span span) {
    List<Long> exposureIds = span.exposureIds();
    while (completed < exposureIds.size() && subscriber.room().isDone()) {
      subscriber.completed(exposureIds.get(completed++));
    }
    if (completed == exposureIds.size()) {
      ahead.removeFirst();
      stream.count(span, taken);
      stream.advanceTo(span.last() + 1, 0);
      completed = 0;
      taken = 0;
    }
  }

  private void findSpans() {
    stream.advanceTo(spans.nextId(), 0);
    if (spans.isClosed()) {
      stream.stop();
      subscriber.ended();
    } else if (spans.isAtEndTime()) {
      steps.await(
          stream.start().continuation(ledger, spans.nextId()),
          nextId -> {
            nextId.ifPresentOrElse(spans::skipTo, spans::close);
            step();
          });
    } else {
      steps.await(
          ledger.awaitDecided(spans.nextId()),
          decided -> {
            subscriber.expect(decided);
            spans.add(decided.stream().map(DecidedExposure::exposure).toList(), stream.patch());
            step();
          });
    }
  }
}
