package skytile.publish.stream;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Optional;
import skytile.exposure.ExposureRecord;
import skytile.filter.Filter;

/**
 * Turns decided exposures into the spans that one subscription sends, and knows when it ends.
 * Exposures in which its filter can pass nothing are not read, and a run of them is one span.
 */
final class SpanPlanner {
  /** A larger exposure has a span to itself, which every subscriber then shares. */
  private static final int SMALL_DETECTIONS = 1000;

  private static final int SPAN_DETECTIONS = 16_000;

  private final StreamRange start;
  private final Optional<Filter> filter;
  private final Deque<Span> spans = new ArrayDeque<>();
  private final List<ExposureRecord> small = new ArrayList<>();
  private final List<ExposureRecord> elsewhere = new ArrayList<>();
  private List<Long> patch = List.of();
  private int smallDetections;
  private long nextId;
  private boolean atEndTime;
  private boolean closed;

  SpanPlanner(StreamRange start, Optional<Filter> filter) {
    this.start = start;
    this.filter = filter;
    nextId = Math.min(start.from(), start.until());
    closed = start.from() > start.until() && start.until() <= start.lastPublished();
  }

  /** The first exposure that it has not been told of. */
  long nextId() {
    return nextId;
  }

  /** Takes the exposures from {@link #nextId} on, but none after one that is past an end. */
  void add(List<ExposureRecord> decided, List<Long> patchToList) {
    patch = patchToList;
    for (ExposureRecord exposure : decided) {
      nextId = exposure.id() + 1;
      closed = exposure.id() >= start.until();
      atEndTime = exposure.mjd() >= start.untilMjd();
      if (start.holds(exposure)) {
        send(exposure);
      } else if (closed || atEndTime) {
        cut();
        passOver();
        spans.add(Span.awaiting(exposure.id(), exposure.recipe()));
      } else {
        // A span lists the alerts of every exposure from its first to its last.
        cut();
      }
      if (closed || exposure.mjd() > start.untilMjd()) {
        break;
      }
    }
    cut();
    passOver();
  }

  Optional<Span> peek() {
    return Optional.ofNullable(spans.peek());
  }

  Optional<Span> take() {
    return Optional.ofNullable(spans.poll());
  }

  /** Undoes the last {@link #take} that has not been undone. */
  void putBack(Span span) {
    spans.addFirst(span);
  }

  /** Whether no span will be added. */
  boolean isClosed() {
    return closed;
  }

  /** Whether the last exposure was at or past the end time, so that the stream may be over. */
  boolean isAtEndTime() {
    return atEndTime;
  }

  /** Goes on past the end time. No exposure before this one is in the range. */
  void skipTo(long exposureId) {
    nextId = Math.max(nextId, Math.min(exposureId, start.until()));
    atEndTime = false;
  }

  void close() {
    closed = true;
  }

  private void send(ExposureRecord exposure) {
    // Whatever its size, an exposure has few alerts for a stream of a small patch.
    int detections =
        Math.min(exposure.detections(), patch.isEmpty() ? Integer.MAX_VALUE : SMALL_DETECTIONS);
    boolean isLarge = detections > SMALL_DETECTIONS;
    if (isLarge || (!small.isEmpty() && small.getFirst().recipe() != exposure.recipe())) {
      cut();
    }
    small.add(exposure);
    smallDetections += detections;
    if (isLarge || smallDetections >= SPAN_DETECTIONS) {
      cut();
    }
  }

  private void cut() {
    if (small.stream().anyMatch(this::isReached)) {
      passOver();
      spans.add(Span.of(small, patch));
    } else {
      elsewhere.addAll(small);
    }
    small.clear();
    smallDetections = 0;
  }

  /** An empty exposure's footprint is a point, which can take a search of a whole watchlist. */
  private boolean isReached(ExposureRecord exposure) {
    return filter.isEmpty()
        || (exposure.detections() > 0 && filter.get().reaches(exposure.footprint().cone()));
  }

  private void passOver() {
    if (!elsewhere.isEmpty()) {
      spans.add(Span.passingOver(elsewhere));
      elsewhere.clear();
    }
  }
}
