package skytile.publish.offsets;

import java.util.List;
import java.util.Map;
import java.util.OptionalInt;
import java.util.OptionalLong;
import java.util.function.ToLongFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** The timelines that a survey has come through, oldest first, as far as offsets depend on them. */
public record Ancestry(List<Start> timelines) {
  /**
   * Where a timeline began. Every node must have the same values.
   *
   * @param afterExposure the last exposure that it took over, or 0
   * @param numberedAfter the exposures past this one get its offsets, though it took some over. A
   *     consumer from a timeline that it has never known can get those in no other way
   */
  public record Start(long id, long afterExposure, long millis, long numberedAfter) {
    public Start(long id, long afterExposure, long millis) {
      this(id, afterExposure, millis, afterExposure);
    }
  }

  public long current() {
    return timelines.getLast().id();
  }

  /** By timeline, where its range begins in a topic that is as old as the survey. */
  public Map<Long, Long> firstOffsets() {
    return OffsetRange.of(TopicOrigin.FOUNDING, this).stream()
        .collect(Collectors.toMap(OffsetRange::timeline, OffsetRange::firstOffset));
  }

  /** The last exposure of a timeline that no fork has replaced. Empty for an unknown timeline. */
  OptionalLong sharedThrough(long timeline) {
    return placeOf(timeline).stream()
        .mapToLong(place -> leastFrom(place + 1, Start::afterExposure))
        .findAny();
  }

  /**
   * The last exposure that keeps its offsets through the fork at this place, and all later ones.
   */
  long numberedBefore(int place) {
    return leastFrom(place, Start::numberedAfter);
  }

  private long leastFrom(int place, ToLongFunction<Start> exposure) {
    return timelines.stream().skip(place).mapToLong(exposure).min().orElse(Long.MAX_VALUE);
  }

  OptionalInt placeOf(long timeline) {
    return IntStream.range(0, timelines.size())
        .filter(place -> timelines.get(place).id() == timeline)
        .findAny();
  }
}
