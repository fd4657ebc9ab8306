package skytile.publish.offsets;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.IntFunction;
import skytile.publish.offsets.OffsetPlace.InExposure;
import skytile.publish.offsets.OffsetPlace.InGap;
import skytile.world.Bisection;
import skytile.world.Invariants;

/**
 * The offsets of a topic's partitions, as of one moment. They are a function of the topic's origin,
 * the survey's timelines and the counts, so nodes agree on them without a word. It never changes,
 * and any thread may ask it. A call may block on the disk.
 *
 * <p>Nobody skips an alert, because a reader at a rank of a range has had all lower ranks of that
 * range's history. A gap leads it to the same or a lower rank, up to which both histories agree.
 */
public final class TopicOffsets implements PartitionOffsets {
  /** Only a range that begins at 0, or one of release 5.0, has offsets below this. */
  public static final long LOWEST_DRAWN = RangeStarts.LOWEST << RangeStarts.SLOT_BITS;

  private final TopicCounts counts;
  private final TopicOrigin origin;
  private final List<OffsetRange> ranges;

  /** For each range whose fork the counts have reached, the rank at which each part enters it. */
  private final List<long[]> firstRanks;

  private TopicOffsets(
      TopicCounts counts, TopicOrigin origin, List<OffsetRange> ranges, List<long[]> known) {
    this.origin = origin;
    this.counts = counts;
    this.ranges = ranges;
    firstRanks = new ArrayList<>(known);
    for (OffsetRange range : ranges.subList(known.size(), ranges.size())) {
      if (range.afterExposure() <= counts.through()) {
        firstRanks.add(counts.totalsThrough(range.afterExposure()));
        requireRoomBefore(firstRanks.size() - 1);
      }
    }
  }

  /** From the stored counts, less those of exposures that a fork has replaced. */
  public static TopicOffsets open(
      CountFiles files, int parts, TopicOrigin origin, Ancestry ancestry) {
    List<OffsetRange> ranges = OffsetRange.of(origin, ancestry);
    TopicCounts counts = TopicCounts.open(files, parts, origin.firstExposureIn(ancestry), ancestry);
    return new TopicOffsets(counts, origin, ranges, List.of(new long[parts]));
  }

  /**
   * With more exposures of the same timeline. Only one thread may call, on the newest value.
   *
   * @param through the last exposure that has now been counted, with or without alerts
   */
  public TopicOffsets plus(List<ExposureCount> more, long through) {
    long fromMillis =
        counts.isEmpty() ? origin.fromMillis().orElse(Long.MIN_VALUE) : Long.MIN_VALUE;
    List<ExposureCount> due = more.stream().dropWhile(it -> it.millis() < fromMillis).toList();
    return new TopicOffsets(counts.plus(due, through), origin, ranges, firstRanks);
  }

  /** The next pages from this one on, with the one in memory if they reach it. */
  public List<byte[]> copies(int firstPage) {
    List<byte[]> pages = new ArrayList<>(counts.files().copies(firstPage, counts.fullPages()));
    if (firstPage + pages.size() == counts.fullPages()) {
      pages.add(counts.tail().encode());
    }
    return pages;
  }

  /**
   * The same with another node's pages, as far as they are of this history.
   *
   * @param source gives some pages from a number on, as {@link #copies} does
   */
  public TopicOffsets withCopies(IntFunction<List<byte[]>> source, Ancestry ancestry) {
    TopicCounts known = counts;
    for (long before = -1; known.through() > before; ) {
      before = known.through();
      known = known.withCopies(source.apply(known.fullPages()), ancestry);
    }
    return new TopicOffsets(known, origin, ranges, firstRanks);
  }

  /** Whether they must be opened again, so that counting goes on from a page that was damaged. */
  public boolean hasLostPage() {
    return counts.files().hasLostPage();
  }

  /** Stores the last page too, so that a restart need not count it again. */
  public void save() {
    counts.save();
  }

  @Override
  public long timeline() {
    return ranges.getLast().timeline();
  }

  @Override
  public long countedThrough() {
    return counts.through();
  }

  @Override
  public long start() {
    return ranges.getFirst().firstOffset();
  }

  @Override
  public long end(int part) {
    return endOf(firstRanks.size() - 1, part);
  }

  @Override
  public OffsetPlace find(int part, long offset) {
    int next = Bisection.first(ranges.size(), it -> offsetOf(it, 0) > offset);
    if (next == 0) {
      return new InGap(start());
    }
    int range = next - 1;
    if (range < firstRanks.size() && offset < endOf(range, part)) {
      return exposureOf(range, part, offset - offsetOf(range, 0));
    }
    if (next >= firstRanks.size()) {
      return new OffsetPlace.PastEnd();
    }
    long kept = endRank(range, part);
    long sharedRanks = InGap.isOfRange(offset - endOf(range, part), kept) ? kept : 0;
    return new InGap(offsetOf(next, sharedRanks));
  }

  @Override
  public Optional<InExposure> firstFrom(int part, long millis) {
    long rank = counts.totalBefore(part, millis);
    int range = Bisection.first(firstRanks.size(), it -> endRank(it, part) > rank);
    return range == firstRanks.size()
        ? Optional.empty()
        : Optional.of(exposureOf(range, part, rank));
  }

  private InExposure exposureOf(int range, int part, long rank) {
    TopicCounts.Ranks ranks = counts.around(part, rank);
    return new InExposure(
        ranges.get(range).timeline(),
        ranks.exposureId(),
        ranks.millis(),
        offsetOf(range, ranks.first()),
        offsetOf(range, ranks.end()));
  }

  private long endOf(int range, int part) {
    return offsetOf(range, endRank(range, part));
  }

  private long endRank(int range, int part) {
    return range + 1 < firstRanks.size() ? firstRanks.get(range + 1)[part] : counts.total(part);
  }

  private long offsetOf(int range, long rank) {
    return ranges.get(range).firstOffset() + rank;
  }

  /** The offset just before a range must be free, since the marker that leads there takes it. */
  private void requireRoomBefore(int range) {
    for (int part = 0; part < firstRanks.get(range).length; part++) {
      Invariants.check(
          endOf(range - 1, part) < ranges.get(range).firstOffset(),
          "a fork's clock was so far behind that its offsets are already in use");
    }
  }
}
