package skytile.publish.offsets;

import java.util.List;
import java.util.OptionalLong;

/**
 * Offsets that stand in for the commits of a group that a restore may have forgotten. They start it
 * where it skips nothing by either policy: at the beginning for {@code earliest}, and for {@code
 * latest} where the survey was when its commits were copied.
 *
 * <p>A client tells its policy only by asking a partition's leader for an end, with no word of its
 * group. So a fetch at a stand-in is refused, and that leader then knows which end to name.
 *
 * <p>They lie in the gap below a topic's newest range, in which the group then reads, since
 * librdkafka commits nothing below the offset that it was told. A lower one stands for an earlier
 * exposure, and any other offset of that gap leads to the beginning, so a mistake only repeats.
 *
 * @param rangeStart the first offset of that range
 * @param forkedAfter the last exposure that the survey's newest timeline took over
 */
public record StandIns(long rangeStart, long forkedAfter) {
  /** How many there are. As many are left free above them, for commits that were rounded down. */
  private static final long COUNT = 1 << 20;

  public static StandIns of(TopicOrigin origin, Ancestry ancestry) {
    List<OffsetRange> ranges = OffsetRange.of(origin, ancestry);
    return new StandIns(
        ranges.getLast().firstOffset(), ancestry.timelines().getLast().afterExposure());
  }

  /** For a group that began after this exposure was decided. Empty if it must get everything. */
  public OptionalLong after(long exposureId) {
    long back = Math.max(0, forkedAfter - exposureId);
    return rangeStart > 0 && back < Math.min(COUNT, forkedAfter)
        ? OptionalLong.of(rangeStart - COUNT - back * step())
        : OptionalLong.empty();
  }

  /** Empty for any offset that is no stand-in. */
  OptionalLong exposureOf(long offset) {
    long held = (long) (double) offset;
    long exposureId = forkedAfter - (rangeStart - COUNT - held) / step();
    return after(exposureId).equals(OptionalLong.of(held))
        ? OptionalLong.of(exposureId)
        : OptionalLong.empty();
  }

  /** Each is a double, or a client that rounds would take it for that of a later exposure. */
  private long step() {
    return Math.max(1, (long) Math.ulp((double) rangeStart));
  }
}
