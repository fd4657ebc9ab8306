package skytile.publish.sheet;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Predicate;
import skytile.exposure.DecidedExposure;
import skytile.exposure.ExposureRecord;
import skytile.publish.range.StreamRange;
import skytile.sky.Ranges;

/**
 * Chooses the lengths of one stream's screened spans. The store is in the order of objects, so a
 * long span reads a block once for many visits. But its listing must fit in memory, and subscribers
 * hear nothing until it is made. So each span is sized by the yield and the time of the last.
 *
 * <p>Those come with the cached listing. So streams that ask alike choose alike, and meet.
 */
public final class Strides {
  /** The replicas gave up on a span of several exposures. */
  public static final class TooLong extends RuntimeException {
    private static final long serialVersionUID = 1;

    TooLong() {
      super(null, null, false, false);
    }
  }

  private static final int FIRST_GROWTH = 8;

  /** Once a span has been too long. */
  private static final int WARY_GROWTH = 2;

  /** A span aims at this part of the alerts that it may have. */
  private static final int SLACK = 3;

  /** After a screen has passed over half of a span, so many times its rows go without. */
  private static final int PAUSE = 8;

  private final int mostAlerts;
  private final SpanTimes times = new SpanTimes();

  /** Spans that have been asked for ahead, by their first exposure. */
  private final NavigableMap<Long, Span> planned = new TreeMap<>();

  /** The detections of the next span. */
  private long rows;

  private long unscreenedRows;

  /** Whether the last span took most of the time that is aimed at, or was given up. */
  private boolean isSlow;

  private int mostGrowth = FIRST_GROWTH;
  private final AtomicLong tooManyRows = new AtomicLong(Long.MAX_VALUE);

  public Strides(int mostAlerts) {
    this.mostAlerts = mostAlerts;
    rows = mostAlerts;
  }

  /**
   * The screened span that begins as a plain one does, or else that one.
   *
   * @param ahead the exposures from its first on
   */
  public Span widen(
      Span plain,
      List<DecidedExposure> ahead,
      Optional<String> named,
      StreamRange range,
      Predicate<ExposureRecord> isReached,
      long lastPublished) {
    String screen = named.orElse(null);
    long first = ahead.getFirst().id();
    if (screen == null || plain.isBlank() || first > lastPublished || unscreenedRows > 0) {
      return plain;
    }
    heedFailures();
    Span known = planned.get(first);
    if (known != null) {
      return known;
    }
    LongArrayList wanted = new LongArrayList();
    long detections = 0;
    int end = 0;
    for (int at = 0; at < ahead.size(); at++) {
      ExposureRecord next = ahead.get(at).exposure();
      boolean isWanted = at == 0 || isReached.test(next);
      detections += isWanted ? next.detections() : 0;
      if (at > 0
          && (detections > rows
              || next.id() > lastPublished
              || range.mayEndAt(ahead.get(at - 1).exposure())
              || !range.holds(next)
              || !plain.recipe().isOf(next))) {
        break;
      }
      if (isWanted) {
        // Ids may have gaps, which need not part two ranges.
        long from = at > 0 && end == at ? ahead.get(at - 1).id() + 1 : next.id();
        Ranges.append(wanted, from, next.id() + 1);
        end = at + 1;
      }
    }
    // Small exposures are listed whole in one call, which beats many short screenings that wait.
    if (isSlow && end < plain.exposures().size()) {
      isSlow = false;
      unscreenedRows = PAUSE * plain.wantedDetections();
      return plain;
    }
    Span span =
        new Span(
            List.copyOf(ahead.subList(0, end)),
            plain.recipe(),
            plain.scope(),
            false,
            Optional.of(new Screening(screen, wanted.toLongArray())));
    planned.put(first, span);
    return span;
  }

  /** Learns from the span that the stream has reached. */
  public void note(Span span, Outline outline) {
    planned.headMap(span.last().id(), true).clear();
    long read = span.wantedDetections();
    if (span.screening().isEmpty()) {
      unscreenedRows -= span.isBlank() ? 0 : read;
      return;
    }
    double inTime = times.growthAfter(span.exposures().size(), outline.listingNanos());
    isSlow = inTime < WARY_GROWTH;
    double growth = Math.min((double) mostAlerts / SLACK / Math.max(1, outline.rows()), inTime);
    // A span that something else cut short is no reason for shorter ones.
    rows = (long) Math.min(growth * read, Math.max((double) rows, (double) mostGrowth * read));
    if (2L * outline.rows() * span.scope().part().count() > read) {
      unscreenedRows = PAUSE * read;
    }
  }

  /** Whether it may be too long, as one has been. More of its length would then fail with it. */
  public boolean isRisky(Span span) {
    return mostGrowth == WARY_GROWTH && span.screening().isPresent() && span.exposures().size() > 1;
  }

  /** Unlike the other calls, any thread may make this one. */
  public void noteTooLong(Span span) {
    tooManyRows.accumulateAndGet(span.wantedDetections(), Math::min);
  }

  private void heedFailures() {
    long failed = tooManyRows.getAndSet(Long.MAX_VALUE);
    if (failed < Long.MAX_VALUE) {
      forgetPlans();
      rows = Math.min(rows, failed / FIRST_GROWTH);
      mostGrowth = WARY_GROWTH;
      times.noteGivenUp();
      isSlow = true;
    }
  }

  /** For when the exposures that the stream knows have changed. */
  public void forgetPlans() {
    planned.clear();
  }
}
