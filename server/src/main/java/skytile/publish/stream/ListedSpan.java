package skytile.publish.stream;

import org.jspecify.annotations.Nullable;
import skytile.publish.sheet.Outline;
import skytile.publish.sheet.Span;

/** A span, with its outline once that has come. It is small, and any thread may use it. */
final class ListedSpan {
  private final long from;
  private final Span span;
  private volatile @Nullable Outline outline;

  /** Whether its first sheet has ever been. */
  volatile boolean wasSifted;

  /**
   * Makes one that has no outline yet.
   *
   * @param from no exposure lies between this id and the span's first
   */
  ListedSpan(long from, Span span) {
    this.from = from;
    this.span = span;
  }

  Span span() {
    return span;
  }

  long firstId() {
    return span.exposures().getFirst().id();
  }

  long lastId() {
    return span.last().id();
  }

  /** Whether a stream that has come to this id goes on in it. */
  boolean covers(long exposureId) {
    return from <= exposureId && exposureId <= lastId();
  }

  @Nullable Outline outline() {
    return outline;
  }

  void keep(Outline listed) {
    outline = listed;
  }
}
