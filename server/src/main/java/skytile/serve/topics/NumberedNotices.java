package skytile.serve.topics;

import com.fasterxml.jackson.databind.node.ObjectNode;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.regex.Pattern;
import org.apache.kafka.common.record.internal.RecordBatch;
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
 * <p>A cursor is a timeline and the next offset. After a fork it ends with the same for the last
 * notice before that, which is where a survey that does not know the fork resumes it.
 */
record NumberedNotices(Timelines timelines, NavigableMap<Long, Notice> byOffset)
    implements PartitionOffsets {
  private static final Pattern CURSOR =
      Pattern.compile("\\p{XDigit}{16}-\\p{XDigit}{1,16}(\\.\\p{XDigit}{16}-\\p{XDigit}{1,16})?");

  static NumberedNotices of(Timelines timelines, List<Notice> stored) {
    Map<Long, Long> starts = LedgerHistory.ancestryOf(timelines).firstOffsets();
    NavigableMap<Long, Notice> byOffset = new TreeMap<>();
    for (Notice notice : Notices.withForks(stored, timelines)) {
      // No fork began the first timeline.
      long skipped = notice.timeline() == timelines.all().getFirst().id() ? 1 : 0;
      long start = Objects.requireNonNull(starts.get(notice.timeline()));
      byOffset.put(start + notice.number() - skipped, notice);
    }
    return new NumberedNotices(timelines, byOffset);
  }

  /** That of a reader who has had no notice. */
  String firstCursor() {
    return cursorAt(timelines.all().getFirst().id(), 0);
  }

  /** Those that a reader may lack. */
  NavigableMap<Long, Notice> after(String cursor) {
    BadInput.require(
        CURSOR.matcher(cursor).matches(), "after '%s' is not a notice's cursor".formatted(cursor));
    for (String position : cursor.split("\\.", -1)) {
      String[] parts = position.split("-", -1);
      if (timelines.named(parts[0]).isPresent()) {
        return byOffset.tailMap(HexFormat.fromHexDigitsToLong(parts[1]), true);
      }
    }
    return byOffset;
  }

  /** Of the notice at an offset, or of the one that is repeated there. */
  ObjectNode jsonAt(long offset) {
    long own = ownOffset(offset);
    Notice notice = at(own);
    String cursor = cursorAt(notice.timeline(), own + 1);
    if (notice.timeline() != timelines.all().getFirst().id()) {
      var before = byOffset.lowerEntry(own - notice.number());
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
    boolean isKnown = last == null || OffsetPlace.InGap.isOfRange(offset - last);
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

  private InExposure placeOf(long offset) {
    Notice notice = at(offset);
    return new InExposure(
        notice.timeline(), notice.afterExposure(), RecordBatch.NO_TIMESTAMP, offset, offset + 1);
  }
}
