package skytile.publish.offsets;

import java.util.ArrayList;
import java.util.List;

/**
 * The offsets that one timeline gives out in a topic. The alert of each rank in its history, even
 * from before its fork, is at {@code firstOffset} plus that rank.
 *
 * @param afterExposure the last exposure that a reader from the start gets in the ranges before it
 * @param slot as {@link RangeStarts} gives it
 */
record OffsetRange(long timeline, long afterExposure, long slot) {
  /** One for the topic's own timeline and each later one. A later fork may leave a range empty. */
  static List<OffsetRange> of(TopicOrigin origin, Ancestry ancestry) {
    RangeStarts starts = new RangeStarts(ancestry);
    int first = origin.placeIn(ancestry);
    long slot =
        origin.madeMillis() == 0 ? starts.ofFounding() : RangeStarts.slotOf(origin.madeMillis());
    List<OffsetRange> ranges = new ArrayList<>();
    ranges.add(new OffsetRange(ancestry.timelines().get(first).id(), 0, slot));
    for (int place = first + 1; place < ancestry.timelines().size(); place++) {
      slot = starts.ofFork(place, slot, origin.leadAt(place, ancestry));
      ranges.add(
          new OffsetRange(ancestry.timelines().get(place).id(), ancestry.keptFrom(place), slot));
    }
    return List.copyOf(ranges);
  }

  long firstOffset() {
    return slot << RangeStarts.SLOT_BITS;
  }
}
