package skytile.publish.offsets;

import java.util.List;
import java.util.Map;
import java.util.OptionalInt;
import java.util.OptionalLong;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** The timelines that a survey has come through, oldest first, as far as offsets depend on them. */
public record Ancestry(List<Start> timelines) {
  /**
   * Where a timeline began. Every node must have the same values.
   *
   * @param afterExposure the last exposure that it took over, or 0
   * @param isDrawn false if release 5.0 began it, whose ranges follow from the time alone
   */
  public record Start(long id, long afterExposure, long millis, boolean isDrawn) {}

  public long current() {
    return timelines.getLast().id();
  }

  /** By timeline, where its range begins in a topic that is as old as the survey. */
  public Map<Long, Long> firstOffsets() {
    return OffsetRange.of(TopicOrigin.FOUNDING, this).stream()
        .collect(Collectors.toMap(OffsetRange::timeline, OffsetRange::firstOffset));
  }

  /** As release 5.0 sees it. */
  public Ancestry byTimeAlone() {
    return new Ancestry(
        timelines.stream()
            .map(it -> new Start(it.id, it.afterExposure, it.millis, false))
            .toList());
  }

  /** The last exposure of a timeline that no fork has replaced. Empty for an unknown timeline. */
  OptionalLong sharedThrough(long timeline) {
    return placeOf(timeline).stream().mapToLong(place -> keptFrom(place + 1)).findAny();
  }

  /** The last exposure that is kept by the fork at this place, and by all later ones. */
  long keptFrom(int place) {
    return timelines.stream()
        .skip(place)
        .mapToLong(Start::afterExposure)
        .min()
        .orElse(Long.MAX_VALUE);
  }

  OptionalInt placeOf(long timeline) {
    return IntStream.range(0, timelines.size())
        .filter(place -> timelines.get(place).id() == timeline)
        .findAny();
  }
}
