package skytile.serve.topics;

import com.fasterxml.jackson.databind.node.ObjectNode;
import java.util.Collection;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.regex.Pattern;
import skytile.publish.offsets.Ancestry;
import skytile.publish.offsets.OffsetPlace;
import skytile.publish.offsets.OffsetPlace.InExposure;
import skytile.publish.offsets.PartitionOffsets;
import skytile.publish.topic.LedgerHistory;
import skytile.save.ledger.Notice;
import skytile.save.ledger.Notices;
import skytile.save.ledger.SurveyTimeline;
import skytile.save.ledger.Timelines;
import skytile.world.BadInput;

/**
 * A survey's notices at their offsets, as of one moment. A notice's offset is its number, in the
 * range that its timeline has in {@code alerts}. A reader from an unknown timeline gets the earlier
 * notices again, at the offsets just below the next fork's.
 *
 * <p>A cursor is a timeline and the next position, which is the offset that release 5.0 gives.
 * After a fork it ends with the same for the last notice before that, which is where a survey that
 * does not know the fork resumes it.
 */
record NumberedNotices(
    Timelines timelines,
    NavigableMap<Long, Notice> byOffset,
    NavigableMap<Long, Notice> byPosition,
    Map<Long, Long> firstPositions)
    implements PartitionOffsets {
  private static final Pattern CURSOR =
      Pattern.compile("\\p{XDigit}{16}-\\p{XDigit}{1,16}(\\.\\p{XDigit}{16}-\\p{XDigit}{1,16})?");

  static NumberedNotices of(Timelines timelines, List<Notice> stored) {
    Ancestry ancestry = LedgerHistory.ancestryOf(timelines);
    Ancestry byTime = ancestry.byTimeAlone();
    return new NumberedNotices(
        timelines,
        numbered(timelines, stored, ancestry),
        numbered(timelines, stored, byTime),
        byTime.firstOffsets());
  }

  private static NavigableMap<Long, Notice> numbered(
      Timelines timelines, List<Notice> stored, Ancestry ancestry) {
    Map<Long, Long> starts = ancestry.firstOffsets();
    NavigableMap<Long, Notice> byOffset = new TreeMap<>();
    for (Notice notice : Notices.withForks(stored, timelines)) {
      byOffset.put(numberOf(notice, timelines, starts), notice);
    }
    return byOffset;
  }

  private static long numberOf(Notice notice, Timelines timelines, Map<Long, Long> starts) {
    // No fork began the first timeline.
    long skipped = notice.timeline() == timelines.all().getFirst().id() ? 1 : 0;
    return Objects.requireNonNull(starts.get(notice.timeline())) + notice.number() - skipped;
  }

  /** That of a reader who has had no notice. */
  String firstCursor() {
    return cursorAt(timelines.all().getFirst().id(), 0);
  }

  /** Those that a reader may lack. */
  Collection<Notice> after(String cursor) {
    BadInput.require(
        CURSOR.matcher(cursor).matches(), "after '%s' is not a notice's cursor".formatted(cursor));
    for (String position : cursor.split("\\.", -1)) {
      String[] parts = position.split("-", -1);
      if (timelines.named(parts[0]).isPresent()) {
        return byPosition.tailMap(HexFormat.fromHexDigitsToLong(parts[1]), true).values();
      }
    }
    return byPosition.values();
  }

  /** Of the notice at an offset, or of the one that is repeated there. */
  ObjectNode jsonAt(long offset) {
    return jsonOf(at(offset));
  }

  ObjectNode jsonOf(Notice notice) {
    long own = numberOf(notice, timelines, firstPositions);
    String cursor = cursorAt(notice.timeline(), own + 1);
    if (notice.timeline() != timelines.all().getFirst().id()) {
      var before = byPosition.lowerEntry(own - notice.number());
      cursor +=
          "."
              + (before == null
                  ? firstCursor()
                  : cursorAt(before.getValue().timeline(), before.getKey() + 1));
    }
    return NoticeJson.of(notice, cursor);
  }

  private static String cursorAt(long timeline, long nextOffset) {
    return SurveyTimeline.text(timeline) + "-" + Long.toHexString(nextOffset);
  }

  @Override
  public long timeline() {
    return timelines.current().id();
  }

  @Override
  public long countedThrough() {
    return Long.MAX_VALUE;
  }

  @Override
  public long start() {
    return byOffset.isEmpty() ? 0 : byOffset.firstKey();
  }

  @Override
  public long end(int part) {
    return byOffset.isEmpty() ? 0 : byOffset.lastKey() + 1;
  }

  @Override
  public OffsetPlace find(int part, long offset) {
    Long next = byOffset.ceilingKey(offset);
    if (next == null) {
      return new OffsetPlace.PastEnd();
    }
    Long last = byOffset.floorKey(offset);
    boolean isKnown = last == null || OffsetPlace.InGap.isOfRange(offset - last, byOffset.size());
    long first = isKnown ? next : next - repeatedBefore(next).size();
    return offset >= first ? placeOf(offset) : new OffsetPlace.InGap(first);
  }

  /** Notices have no time, so a seek by time finds the first, and skips none. */
  @Override
  public Optional<InExposure> firstFrom(int part, long millis) {
    return byOffset.keySet().stream().findFirst().map(this::placeOf);
  }

  Notice at(long offset) {
    return Objects.requireNonNull(byOffset.get(ownOffset(offset)));
  }

  private long ownOffset(long offset) {
    long next = Objects.requireNonNull(byOffset.ceilingKey(offset));
    return next == offset ? offset : repeatedBefore(next).reversed().get((int) (next - offset - 1));
  }

  /** Forks outlast the notices between them. The oldest are left out, so that none ever moves. */
  private List<Long> repeatedBefore(long fork) {
    return byOffset.headMap(fork).entrySet().stream()
        .dropWhile(it -> it.getValue().number() == 0)
        .map(Map.Entry::getKey)
        .toList();
  }

  /** Clients refuse a record without a time, so a notice has that at which it is served. */
  private InExposure placeOf(long offset) {
    Notice notice = at(offset);
    return new InExposure(
        notice.timeline(), notice.afterExposure(), System.currentTimeMillis(), offset, offset + 1);
  }
}
