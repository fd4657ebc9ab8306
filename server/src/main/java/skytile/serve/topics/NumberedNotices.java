package skytile.serve.topics;

import com.fasterxml.jackson.databind.node.ObjectNode;
import java.util.HexFormat;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.apache.kafka.common.record.internal.RecordBatch;
import skytile.publish.offsets.OffsetPlace;
import skytile.publish.offsets.OffsetPlace.InExposure;
import skytile.publish.offsets.PartitionOffsets;
import skytile.publish.topic.LedgerHistory;
import skytile.save.ledger.Notice;
import skytile.save.ledger.Notices;
import skytile.save.ledger.Outlook;
import skytile.save.ledger.SurveyTimeline;
import skytile.save.ledger.Timelines;
import skytile.world.BadInput;

/**
 * A survey's notices at their offsets, as of one moment. A notice's offset is its number, in the
 * range that its timeline has in {@code alerts}. A cursor is a timeline and the next offset.
 */
record NumberedNotices(Timelines timelines, NavigableMap<Long, Notice> byOffset)
    implements PartitionOffsets {
  private static final Pattern CURSOR = Pattern.compile("(\\p{XDigit}{16})-(\\p{XDigit}{1,16})");

  static NumberedNotices of(Outlook outlook) {
    Timelines timelines = outlook.timelines();
    Map<Long, Long> starts = LedgerHistory.ancestryOf(timelines).firstOffsets();
    NavigableMap<Long, Notice> byOffset = new TreeMap<>();
    for (Notice notice : Notices.withForks(outlook.notices(), timelines)) {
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

  /** Those that a reader lacks. One from a timeline that is unknown here gets the last fork. */
  NavigableMap<Long, Notice> after(String cursor) {
    Matcher parts = CURSOR.matcher(cursor);
    BadInput.require(parts.matches(), "after '%s' is not a notice's cursor".formatted(cursor));
    long next = HexFormat.fromHexDigitsToLong(parts.group(2));
    if (timelines.named(parts.group(1)).isEmpty()) {
      long lastFork =
          byOffset.reversed().entrySet().stream()
              .filter(it -> it.getValue().number() == 0)
              .mapToLong(Map.Entry::getKey)
              .findFirst()
              .orElse(0);
      next = Math.min(next, lastFork);
    }
    return byOffset.tailMap(next, true);
  }

  static ObjectNode jsonOf(long offset, Notice notice) {
    return NoticeJson.of(notice, cursorAt(notice.timeline(), offset + 1));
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
    return next == offset ? placeOf(offset) : new OffsetPlace.InGap(next);
  }

  /** Notices have no time, so a seek by time finds the first, and skips none. */
  @Override
  public Optional<InExposure> firstFrom(int part, long millis) {
    return byOffset.keySet().stream().findFirst().map(this::placeOf);
  }

  Notice at(long offset) {
    return Objects.requireNonNull(byOffset.get(offset));
  }

  private InExposure placeOf(long offset) {
    Notice notice = at(offset);
    return new InExposure(
        notice.timeline(), notice.afterExposure(), RecordBatch.NO_TIMESTAMP, offset, offset + 1);
  }
}
