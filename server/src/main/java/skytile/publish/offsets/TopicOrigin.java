package skytile.publish.offsets;

import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import skytile.world.Unavailable;

/**
 * Where a topic begins. It is fixed when the topic is made.
 *
 * @param madeMillis stands for its first offset, and is a time only if release 5.0 chose it. It is
 *     0 for a topic that is as old as its survey
 * @param madeIn the timeline of that moment, or empty for the survey's first
 * @param startsAhead whether its maker chose an exposure beyond the next
 * @param fromMillis a time that no exposure had reached. It begins with the first alert that does
 */
public record TopicOrigin(
    long fromExposure,
    long madeMillis,
    OptionalLong madeIn,
    boolean startsAhead,
    OptionalLong fromMillis,
    Optional<Apart> apart) {
  /** Of a topic that is as old as its survey. */
  public static final TopicOrigin FOUNDING = new TopicOrigin(1, 0, OptionalLong.empty());

  /**
   * Keeps a mirror's own topic from the offsets of the survey's topic of that name, whose ranks are
   * others.
   *
   * @param afterTimeline the ranges of the timelines after this one lie apart
   * @param lead by how many slots
   */
  public record Apart(long afterTimeline, long lead) {
    private static final long LEADS = 1L << 24;

    /** Topics get the same lead for the same hash, so it should stand for what they hold. */
    public static Apart after(long timeline, long hash) {
      return new Apart(timeline, 2 * RangeStarts.LOWEST + Long.remainderUnsigned(hash, LEADS));
    }
  }

  /** The moment at which a topic is made. */
  public record Making(Ancestry ancestry, long lastSaved, long millis, long random) {}

  public TopicOrigin(long fromExposure, long madeMillis, OptionalLong madeIn) {
    this(fromExposure, madeMillis, madeIn, false, OptionalLong.empty(), Optional.empty());
  }

  /** Of a new topic, whose offsets lie above all those of the earlier ones of its name. */
  public static TopicOrigin of(
      Making now, long fromExposure, List<TopicOrigin> earlier, Optional<Apart> apart) {
    long before = earlier.stream().mapToLong(it -> it.highestSlot(now.ancestry)).max().orElse(0);
    long slot =
        new RangeStarts(now.ancestry).ofTopic(now, before, apart.map(Apart::lead).orElse(0L));
    return new TopicOrigin(
        fromExposure,
        RangeStarts.millisOf(slot),
        OptionalLong.of(now.ancestry.current()),
        fromExposure > now.lastSaved + 1,
        OptionalLong.empty(),
        apart);
  }

  public TopicOrigin notBefore(long millis) {
    return new TopicOrigin(
        fromExposure, madeMillis, madeIn, startsAhead, OptionalLong.of(millis), apart);
  }

  public TopicOrigin kept(Apart from) {
    return new TopicOrigin(
        fromExposure, madeMillis, madeIn, startsAhead, fromMillis, Optional.of(from));
  }

  /**
   * A fork before its start gives lower ids to new exposures, so the topic then begins at the fork.
   * It has lost all that it had, so no rank that stands changes. That is not so for a fork of
   * release 5.0, whose range counted from the old start.
   */
  public long firstExposureIn(Ancestry ancestry) {
    return ancestry.timelines().stream()
        .skip(placeIn(ancestry) + 1L)
        .filter(fork -> fork.isDrawn() && !startsAhead)
        .mapToLong(fork -> fork.afterExposure() + 1)
        .reduce(fromExposure, Math::min);
  }

  int placeIn(Ancestry ancestry) {
    return madeIn.isEmpty()
        ? 0
        : ancestry
            .placeOf(madeIn.getAsLong())
            .orElseThrow(() -> new Unavailable("the topic's timeline is not known here yet"));
  }

  long leadAt(int place, Ancestry ancestry) {
    return apart
        .filter(it -> place > ancestry.placeOf(it.afterTimeline).orElse(0))
        .map(Apart::lead)
        .orElse(0L);
  }

  /** A mirror may have left the timeline in which it made a topic. */
  private long highestSlot(Ancestry ancestry) {
    return madeIn.stream().allMatch(it -> ancestry.placeOf(it).isPresent())
        ? OffsetRange.of(this, ancestry).getLast().slot()
        : RangeStarts.slotOf(madeMillis);
  }
}
