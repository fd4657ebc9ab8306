package skytile.stream;

import java.util.List;

/**
 * Consecutive exposures that are planned together: a large one alone, or many small ones, so that
 * they do not each cost a round of messages. Nothing is sent until {@code last} is published.
 */
record Span(List<Long> exposureIds, long first, long last, int recipe, int detections) {
  /** Sends nothing, and only waits for an exposure to be published. */
  static Span awaiting(long exposureId, int recipe) {
    return new Span(List.of(), exposureId + 1, exposureId, recipe, 0);
  }
}
