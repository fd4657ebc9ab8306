package skytile.publish.stream;

import java.util.ArrayDeque;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.ConcurrentSkipListMap;
import org.jspecify.annotations.Nullable;
import skytile.publish.sheet.Span;

/**
 * The spans into which exposures have lately been cut, where all their alerts were listed. Whoever
 * comes later takes the same span, wherever in it they start, and so finds the same sheets and
 * hits. No two overlap. Any thread may use it.
 */
final class SharedSpans {
  /** Minutes at the quickest cadence, and days at the usual. */
  private static final int MOST_EXPOSURES = 8192;

  private final NavigableMap<Long, ListedSpan> byLastId = new ConcurrentSkipListMap<>();
  private final Queue<ListedSpan> oldestFirst = new ArrayDeque<>();
  private int exposures;

  @Nullable ListedSpan at(long exposureId) {
    ListedSpan next = notBefore(exposureId);
    return next != null && next.covers(exposureId) ? next : null;
  }

  /**
   * Adds a span, as far as the next that is here, unless one has its first exposure already.
   *
   * @param from no exposure lies between this id and the span's first
   * @return the span that has that exposure
   */
  synchronized ListedSpan add(long from, Span span) {
    long first = span.exposures().getFirst().id();
    ListedSpan next = notBefore(first);
    if (next != null && next.firstId() <= first) {
      return next;
    }
    long end = next == null ? Long.MAX_VALUE : next.firstId();
    var own = span.exposures().stream().takeWhile(it -> it.id() < end).toList();
    var added =
        new ListedSpan(from, new Span(own, span.recipe(), span.scope(), false, Optional.empty()));
    byLastId.put(added.lastId(), added);
    oldestFirst.add(added);
    exposures += own.size();
    while (exposures > MOST_EXPOSURES) {
      ListedSpan oldest = oldestFirst.remove();
      byLastId.remove(oldest.lastId());
      exposures -= oldest.span().exposures().size();
    }
    return added;
  }

  private @Nullable ListedSpan notBefore(long exposureId) {
    Map.Entry<Long, ListedSpan> next = byLastId.ceilingEntry(exposureId);
    return next == null ? null : next.getValue();
  }
}
