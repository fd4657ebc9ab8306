package skytile.publish.stream;

import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.Executor;
import skytile.exposure.DecidedExposure;
import skytile.save.access.LedgerClient;

/** Takes one subscription through the decided exposures, span by span, on its executor. */
final class Delivery {
  private static final Duration TICK = Duration.ofSeconds(1);
  private static final int TICKS_A_HEARTBEAT = 10;

  private final LedgerClient ledger;
  private final OpenStream stream;
  private final Subscriber subscriber;
  private final SerialSteps steps;
  private final SpanPlanner spans;
  private final ReadAheadDepth depth = new ReadAheadDepth();
  private long ticks;

  Delivery(Streams streams, OpenStream stream, Subscriber subscriber, Executor executor) {
    this.ledger = streams.survey();
    this.stream = stream;
    this.subscriber = subscriber;
    steps = new SerialSteps(stream, subscriber, executor);
    spans = new SpanPlanner(stream.start(), stream.selection().filter());
  }

  void begin() {
    steps.run(this::next);
    stream.every(TICK, () -> steps.run(this::tick));
  }

  /** A heartbeat keeps the subscriber here, so a node that cannot serve it cuts it instead. */
  private void tick() {
    ledger.requireFitToStream(stream.start().until());
    if (++ticks % TICKS_A_HEARTBEAT == 0) {
      subscriber.heartbeat();
    }
  }

  private void next() {
    Optional<Span> span = spans.take();
    stream.advanceTo(
        span.map(Span::first).orElse(spans.nextId()),
        spans.peek().map(Span::first).orElse(Long.MAX_VALUE));
    if (span.isPresent()) {
      new SpanSender(stream, subscriber, steps, depth, span.get(), spans.peek(), this::next)
          .resume();
    } else if (spans.isClosed()) {
      stream.close();
      subscriber.ended();
    } else if (spans.isAtEndTime()) {
      steps.await(
          stream.start().continuation(ledger, spans.nextId()),
          nextId -> {
            nextId.ifPresentOrElse(spans::skipTo, spans::close);
            next();
          });
    } else {
      poll();
    }
  }

  private void poll() {
    steps.await(
        ledger.awaitDecided(spans.nextId()),
        decided -> {
          subscriber.expect(decided);
          spans.add(decided.stream().map(DecidedExposure::exposure).toList());
          next();
        });
  }
}
