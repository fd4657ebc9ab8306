package skytile.publish.offsets;

import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import skytile.world.Unavailable;

/**
 * The offsets that one timeline gives out in a topic. The alert of each rank in its history, even
 * from before its fork, is at {@code firstOffset} plus that rank.
 *
 * <p>A restored survey cannot know how high the lost offsets went, so a range starts at the time of
 * its fork, counted in steps of a quarter of a nanosecond. No partition grows that fast.
 *
 * @param afterExposure the last exposure that a reader from the start gets in the ranges before it
 */
record OffsetRange(long timeline, long afterExposure, long firstOffset) {
  private static final long ZERO_MILLIS = Instant.parse("2025-01-01T00:00:00Z").toEpochMilli();
  private static final int BITS_OF_A_MILLISECOND = 22;

  /** The start of the year 2093, which leaves room below the highest offset. */
  private static final long LAST_MILLIS = Instant.parse("2093-01-01T00:00:00Z").toEpochMilli();

  /** What a range is given if the next fork's clock is behind: four billion offsets. */
  private static final long LEAST_ROOM = 1000L << BITS_OF_A_MILLISECOND;

  /** One for the topic's own timeline and each later one. A later fork may leave a range empty. */
  static List<OffsetRange> of(TopicOrigin origin, Ancestry ancestry) {
    int first =
        ancestry
            .placeOf(origin.madeIn().orElse(ancestry.timelines().getFirst().id()))
            .orElseThrow(() -> new Unavailable("the topic's timeline is not known here yet"));
    List<OffsetRange> ranges = new ArrayList<>();
    ranges.add(
        new OffsetRange(ancestry.timelines().get(first).id(), 0, offsetAt(origin.madeMillis())));
    for (int place = first + 1; place < ancestry.timelines().size(); place++) {
      Ancestry.Start fork = ancestry.timelines().get(place);
      long firstOffset =
          Math.max(offsetAt(fork.millis()), ranges.getLast().firstOffset + LEAST_ROOM);
      ranges.add(new OffsetRange(fork.id(), ancestry.keptFrom(place), firstOffset));
    }
    return List.copyOf(ranges);
  }

  private static long offsetAt(long millis) {
    return (Math.clamp(millis, ZERO_MILLIS, LAST_MILLIS) - ZERO_MILLIS) << BITS_OF_A_MILLISECOND;
  }
}
