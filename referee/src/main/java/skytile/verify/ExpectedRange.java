package skytile.verify;

import java.util.List;
import java.util.Map;
import java.util.function.DoublePredicate;
import java.util.stream.LongStream;
import skytile.client.Client.SavedExposure;

/**
 * The exposures that a subscriber should have had in full, unless it filtered them.
 *
 * @param notBefore no alert of an earlier exposure should have come
 */
record ExpectedRange(long notBefore, long from, long until) {
  private static final long NEVER = 1L << 35;

  static ExpectedRange of(
      Note.Subscribed who, List<Note.Heard> heard, boolean left, List<SavedExposure> saved) {
    Map<String, String> asked = who.parameters();
    long[] marks =
        heard.stream().mapToLong(Note.Heard::completeThrough).filter(mark -> mark >= 0).toArray();
    long lastMark = LongStream.of(marks).max().orElse(0);
    long until = left || "false".equals(asked.get("follow")) ? lastMark : NEVER;
    if (asked.containsKey("until")) {
      until = Math.min(until, Long.parseLong(asked.get("until")));
    }
    if (asked.containsKey("untilMjd")) {
      // Where times were saved out of order, a range may go on past an exposure that is too late.
      long tooLate = first(saved, time -> time > Double.parseDouble(asked.get("untilMjd")));
      until = Math.min(until, Math.max(tooLate - 1, lastMark));
    }
    if (asked.containsKey("after")) {
      long exposure = Long.parseLong(asked.get("after")) >>> 28;
      return new ExpectedRange(exposure, exposure + 1, until);
    }
    // A live stream that never began is owed everything, so that it cannot pass unnoticed.
    long from = LongStream.of(marks).findFirst().orElse(0) + 1;
    if (asked.containsKey("from")) {
      from = Long.parseLong(asked.get("from"));
    } else if (asked.containsKey("fromMjd")) {
      from = first(saved, time -> time >= Double.parseDouble(asked.get("fromMjd")));
    }
    return new ExpectedRange(from, from, until);
  }

  /** The ids of the exposures here whose times are also in the range that was asked for. */
  LongStream exposures(Note.Subscribed who, List<SavedExposure> saved) {
    double fromMjd = Double.parseDouble(who.parameters().getOrDefault("fromMjd", "0"));
    double untilMjd = Double.parseDouble(who.parameters().getOrDefault("untilMjd", "Infinity"));
    return saved.stream()
        .filter(each -> each.mjd() >= fromMjd && each.mjd() <= untilMjd)
        .mapToLong(SavedExposure::exposureId)
        .filter(id -> id >= from && id <= until);
  }

  /** What is owed to the parts of one stream together. */
  ExpectedRange common(ExpectedRange other) {
    return new ExpectedRange(0, Math.max(from, other.from), Math.min(until, other.until));
  }

  private static long first(List<SavedExposure> saved, DoublePredicate mjd) {
    return saved.stream()
        .filter(each -> mjd.test(each.mjd()))
        .mapToLong(SavedExposure::exposureId)
        .findFirst()
        .orElse(NEVER);
  }
}
