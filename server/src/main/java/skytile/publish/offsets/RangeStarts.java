package skytile.publish.offsets;

import java.time.Instant;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import skytile.exposure.Exposure;

/**
 * Where ranges of offsets begin, counted in slots of 2²² offsets. Every node works out the same,
 * and no answer may ever change, since consumers keep offsets.
 *
 * <p>A range begins above all that the range before it can hold, whatever the clocks say. A restore
 * may have forgotten other ranges, so its place is also drawn at random. The clock only helps to
 * put it above those, which spares their readers an {@code OFFSET_OUT_OF_RANGE}.
 *
 * <p>There are 2³¹ slots whose offsets a double holds exactly. The survey's <em>dial</em> starts at
 * a random one, and passes them with the root of the survey's age, in about a century. Release 5.0
 * took a slot for each millisecond since 2025. A topic with such a range goes on by that measure,
 * since offsets only rise.
 */
record RangeStarts(Ancestry ancestry) {
  static final int SLOT_BITS = 22;

  /** Nothing is drawn below it, so that no offset of a broker or of 0 plus a rank is used again. */
  static final long LOWEST = 1L << 16;

  private static final long EXACT = 1L << (53 - SLOT_BITS);
  private static final long ZERO_MILLIS = Instant.parse("2025-01-01T00:00:00Z").toEpochMilli();

  /** It leaves room below the highest offset. */
  private static final long LAST_MILLIS = Instant.parse("2093-01-01T00:00:00Z").toEpochMilli();

  /** It leaves room for the ranges that must follow one which a fast clock has placed. */
  private static final long LAST_BELIEVED_MILLIS =
      Instant.parse("2090-01-01T00:00:00Z").toEpochMilli();

  /** For the offsets that a fork has lost: four billion. */
  private static final long LEAST_ROOM = 1000;

  /** More than a partition gets in a survey's life. */
  private static final long MOST_ROOM = 1L << 17;

  private static final long DIAL_STARTS = 1L << 28;
  private static final double DIAL_AFTER_A_SECOND = 1 << 15;

  /** The slots that are drawn from where the clock is believed, and where it is not. */
  private static final long NEAR = 1L << 10;

  private static final long FAR = 1L << 18;

  /** A topic's origin holds its first slot in the form that release 5.0 reads. */
  static long slotOf(long millis) {
    return Math.clamp(millis, ZERO_MILLIS, LAST_MILLIS) - ZERO_MILLIS;
  }

  static long millisOf(long slot) {
    return ZERO_MILLIS + slot;
  }

  /** Of a topic that is as old as the survey. */
  long ofFounding() {
    Ancestry.Start first = ancestry.timelines().getFirst();
    return first.isDrawn() ? dialStart(first) : 0;
  }

  /**
   * Of the range of the timeline at a place.
   *
   * @param before the slot of the topic's range before it
   * @param lead as in {@link TopicOrigin.Apart}
   */
  long ofFork(int place, long before, long lead) {
    Ancestry.Start fork = ancestry.timelines().get(place);
    if (!fork.isDrawn()) {
      return Math.max(slotOf(fork.millis()) + lead, before + LEAST_ROOM);
    }
    return draw(
        ancestry.timelines().subList(0, place + 1),
        believed(fork.millis(), ancestry.timelines().get(place - 1)),
        before + roomFor(fork.afterExposure()),
        lead,
        fork.id());
  }

  /**
   * Of the first range of a topic that is made now.
   *
   * @param before the highest slot of any range of an earlier topic of its name, or 0
   */
  long ofTopic(TopicOrigin.Making now, long before, long lead) {
    return draw(
        ancestry.timelines(),
        believed(now.millis(), ancestry.timelines().getLast()),
        Math.max(LOWEST, before + roomFor(now.lastSaved())),
        lead,
        now.random());
  }

  /** The ledger dates a fork a millisecond after the last one if the clock is behind. */
  private static OptionalLong believed(long millis, Ancestry.Start earlier) {
    return millis > earlier.millis() + 1 && millis < LAST_BELIEVED_MILLIS
        ? OptionalLong.of(millis)
        : OptionalLong.empty();
  }

  /** For all the alerts up to an exposure, and for those that were lost after it. */
  private static long roomFor(long exposureId) {
    long kept = Math.ceilDiv(exposureId * Exposure.MAX_DETECTIONS, 1L << SLOT_BITS);
    return LEAST_ROOM + Math.min(kept, MOST_ROOM);
  }

  private static long draw(
      List<Ancestry.Start> known, OptionalLong millis, long floor, long lead, long random) {
    long drawn = mix(random ^ mix(lead));
    return millis.stream()
        .mapToObj(it -> floor < EXACT ? dial(known, it) : Optional.of(slotOf(it)))
        .flatMap(Optional::stream)
        .map(slot -> slot + lead + Long.remainderUnsigned(drawn, NEAR))
        .filter(slot -> slot >= floor)
        .findAny()
        .orElse(floor + LOWEST + Long.remainderUnsigned(drawn, FAR));
  }

  /** Empty before a survey of release 4 is upgraded, and for a clock that is a century ahead. */
  private static Optional<Long> dial(List<Ancestry.Start> known, long millis) {
    return known.stream()
        .filter(it -> it.millis() > 0)
        .findFirst()
        .map(
            first ->
                dialStart(first)
                    + (long) (DIAL_AFTER_A_SECOND * Math.sqrt((millis - first.millis()) / 1e3)))
        .filter(slot -> slot < EXACT - DIAL_STARTS);
  }

  private static long dialStart(Ancestry.Start first) {
    return LOWEST + Long.remainderUnsigned(mix(first.id()), DIAL_STARTS);
  }

  /** The last step of SplitMix64. It is spelt out since no library promises to keep its own. */
  private static long mix(long value) {
    long mixed = (value ^ (value >>> 30)) * 0xbf58476d1ce4e5b9L;
    mixed = (mixed ^ (mixed >>> 27)) * 0x94d049bb133111ebL;
    return mixed ^ (mixed >>> 31);
  }
}
