package skytile.publish.stream;

import java.util.List;
import skytile.exposure.ExposureRecord;
import skytile.owner.ListScope;

/**
 * Consecutive exposures that are planned together: a large one alone, or many small ones, so that
 * they do not each cost a round of messages. Nothing is sent until {@code last} is published.
 *
 * @param first the first exposure whose alerts are listed; past {@code last} if none are
 * @param patch the {@linkplain ListScope#patch ids} to list, if not the whole sky
 */
record Span(
    List<Long> exposureIds, long first, long last, int recipe, long detections, List<Long> patch) {
  static Span of(List<ExposureRecord> exposures, List<Long> patch) {
    return new Span(
        exposures.stream().map(ExposureRecord::id).toList(),
        exposures.getFirst().id(),
        exposures.getLast().id(),
        exposures.getLast().recipe(),
        detections(exposures),
        patch);
  }

  /**
   * Of exposures that hold nothing for the subscriber, who is only told that the last is complete.
   */
  static Span passingOver(List<ExposureRecord> exposures) {
    ExposureRecord last = exposures.getLast();
    return new Span(
        List.of(last.id()),
        last.id() + 1,
        last.id(),
        last.recipe(),
        detections(exposures),
        List.of());
  }

  /** Sends nothing, and only waits for an exposure to be published. */
  static Span awaiting(long exposureId, int recipe) {
    return new Span(List.of(), exposureId + 1, exposureId, recipe, 0, List.of());
  }

  private static long detections(List<ExposureRecord> exposures) {
    return exposures.stream().mapToLong(ExposureRecord::detections).sum();
  }

  boolean isBlank() {
    return first > last;
  }
}
