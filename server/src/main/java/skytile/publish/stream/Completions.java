package skytile.publish.stream;

import java.util.List;
import skytile.exposure.DecidedExposure;
import skytile.publish.range.StreamRange;
import skytile.publish.sheet.Span;

/** Tells one subscriber which exposures to expect, and which are complete. */
final class Completions {
  private final Subscriber subscriber;
  private final StreamRange range;

  /** Of exposures that gave a filter nothing, it is told only the last. */
  private final boolean tellsEach;

  /** The exposures that it has been told to expect, and how many of them it has passed. */
  private List<DecidedExposure> expected = List.of();

  private int passed;
  private long lastCompleted;

  /** The exposure of the last alert. */
  private long lastBegun;

  Completions(Subscriber subscriber, StreamRange range, boolean tellsEach) {
    this.subscriber = subscriber;
    this.range = range;
    this.tellsEach = tellsEach;
  }

  /** Whether an exposure has given alerts and is not complete, so that a block may be unsent. */
  boolean isAmidAlerts() {
    return lastBegun > lastCompleted;
  }

  /** Prepares for an alert of one of a span's exposures. False if the room ran out first. */
  boolean begin(Span span, long exposureId) {
    boolean hasRoom = completeBefore(span, exposureId);
    lastBegun = hasRoom ? exposureId : lastBegun;
    return hasRoom;
  }

  /** Completes the exposures before one of a span. False if the room ran out first. */
  boolean completeBefore(Span span, long exposureId) {
    if (lastBegun < exposureId && !complete(lastBegun)) {
      return false;
    }
    expect(span);
    long last = 0;
    for (; passed < expected.size() && expected.get(passed).id() < exposureId; passed++) {
      last = range.holds(expected.get(passed).exposure()) ? expected.get(passed).id() : last;
      if (tellsEach && !complete(last)) {
        return false;
      }
    }
    return complete(last);
  }

  /** For a stream that goes back, and so completes exposures again. */
  void forget() {
    expected = List.of();
    lastCompleted = 0;
    lastBegun = 0;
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
}
