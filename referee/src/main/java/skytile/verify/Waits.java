package skytile.verify;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** How long alerts took from acknowledgment to a subscriber, not counting declared outages. */
final class Waits {
  private static final long PROMISED_MILLIS = 60_000;

  private record Count(long late, long all) {
    Count plus(Count other) {
      return new Count(late + other.late, all + other.all);
    }
  }

  private final List<Note.Outage> outages;
  private final Map<String, Count> bySubscriber = new HashMap<>();
  private final Map<Long, Double> secondsByExposure = new TreeMap<>();

  /** Outages must not overlap. */
  Waits(List<Note.Outage> outages) {
    this.outages = outages;
  }

  void add(String subscriber, long exposureId, long savedMillis, LongArrayList arrivals) {
    long[] waits =
        arrivals.longStream().map(millis -> counted(savedMillis, millis)).sorted().toArray();
    if (waits.length > 0) {
      long late = Arrays.stream(waits).filter(wait -> wait > PROMISED_MILLIS).count();
      bySubscriber.merge(subscriber, new Count(late, waits.length), Count::plus);
      secondsByExposure.merge(
          exposureId, waits[Math.ceilDiv(99 * waits.length, 100) - 1] / 1e3, Math::max);
    }
  }

  void check(Findings findings) {
    bySubscriber.forEach(
        (name, count) ->
            findings.check(
                Promise.LATENCY,
                100 * count.late <= count.all,
                () -> "%s: %s of %s alerts took over 60 s".formatted(name, count.late, count.all)));
  }

  /** For each exposure, until its slowest subscriber had 99% of its alerts. */
  Map<Long, Double> secondsByExposure() {
    return secondsByExposure;
  }

  private long counted(long from, long until) {
    long wait = until - from;
    for (Note.Outage outage : outages) {
      wait -=
          Math.max(0, Math.min(until, outage.untilMillis()) - Math.max(from, outage.fromMillis()));
    }
    return Math.max(0, wait);
  }
}
