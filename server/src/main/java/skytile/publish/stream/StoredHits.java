package skytile.publish.stream;

import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.Objects;
import java.util.SequencedMap;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import skytile.alert.AlertColumns;
import skytile.filter.Filter;
import skytile.filter.FilterIndex;
import skytile.filter.Sieve;
import skytile.publish.sheet.Sheet;
import skytile.world.Disposable;

/**
 * Runs all of a node's filters on a sheet at once, and keeps the {@link SheetHits} of the latest
 * sheets, up to a bound. So a filter costs the same whenever its reader comes. Any thread may use
 * it.
 */
final class StoredHits {
  /**
   * The sift gives up on a filter that passes more of a sheet, or is too much work. That one then
   * scans in its own time.
   */
  static final int NARROW_ROWS = 512;

  /** Running all filters through their index costs about as much as running so many alone. */
  private static final int SCANS_A_SIFT = 16;

  /** So many stay whatever their size, so that those loaded ahead do not push out the next. */
  private static final int LEAST_SHEETS = 8;

  /**
   * Some searches cost far more than their steps say. So a sift that has had this long for each row
   * leaves the rest to the filters' own time. It is tens of times what thousands of filters need.
   */
  private static final long SIFT_NANOS_A_ROW = 100_000;

  private static final class Kept {
    final SheetHits hits;
    long bytes;
    int scans;
    boolean wasVisited;

    Kept(SheetHits hits) {
      this.hits = hits;
    }
  }

  /** The oldest first. */
  private static final class Lane {
    final SequencedMap<Sheet.Key, Kept> bySheet = new LinkedHashMap<>();
    long bytes;

    void put(Kept kept) {
      bySheet.put(kept.hits.key(), kept);
      bytes += kept.bytes;
    }

    void remove(Sheet.Key key) {
      Kept old = bySheet.remove(key);
      bytes -= old == null ? 0 : old.bytes;
    }
  }

  /** What was loaded for live streams lies apart, so that no quick replay pushes it out. */
  private record Contents(Lane live, Lane late) {
    Contents() {
      this(new Lane(), new Lane());
    }

    Lane laneOf(Sheet.Key key) {
      return live.bySheet.containsKey(key) ? live : late;
    }

    @Nullable Kept find(Sheet.Key key) {
      return laneOf(key).bySheet.get(key);
    }

    /** Each may take what the other leaves of its half. */
    void trim(long mostBytes) {
      while (live.bytes + late.bytes > mostBytes) {
        Lane larger = live.bytes > late.bytes ? live : late;
        if (larger.bySheet.size() <= LEAST_SHEETS) {
          return;
        }
        larger.remove(larger.bySheet.firstEntry().getKey());
      }
    }
  }

  private final FilterIndex filters = new FilterIndex();
  private final CostlyFilters costly = new CostlyFilters();
  private final Supplier<Contents> contents = new Disposable<>(Contents::new);
  private final BooleanSupplier mayReadPrevious;
  private final LongSupplier nanoTime;
  private final long mostBytes;
  private final int chunkBytes;

  /**
   * Makes an empty one.
   *
   * @param mayReadPrevious whether filters may name the previous detections yet
   */
  StoredHits(
      BooleanSupplier mayReadPrevious, LongSupplier nanoTime, long mostBytes, int chunkBytes) {
    this.nanoTime = nanoTime;
    this.chunkBytes = chunkBytes;
    this.mayReadPrevious = mayReadPrevious;
    this.mostBytes = mostBytes;
  }

  FilterIndex filters() {
    return filters;
  }

  CostlyFilters costly() {
    return costly;
  }

  synchronized @Nullable SheetHits find(Sheet.Key key) {
    Kept kept = contents.get().find(key);
    return kept == null ? null : kept.hits;
  }

  @Nullable SheetHits findMeasured(Sheet.Key key) {
    SheetHits known = find(key);
    return known != null && known.isMeasured() ? known : null;
  }

  /** Those of a sheet, which are empty if none were stored. */
  SheetHits of(Sheet.Key key, Sheet sheet, boolean isLive) {
    SheetHits known = find(key);
    return known != null && (known.isMeasured() || !sheet.hasHeads())
        ? known
        : add(new SheetHits(key, sheet, chunkBytes), isLive);
  }

  /** Whether nobody has come to these hits before. */
  synchronized boolean isFirstVisit(SheetHits hits) {
    Kept kept = keptOf(hits);
    boolean isFirst = kept == null || !kept.wasVisited;
    if (kept != null) {
      kept.wasVisited = true;
    }
    return isFirst;
  }

  /**
   * Runs all filters, unless that has been done.
   *
   * @param wanted if it is given, an earlier sift counts only if it had this filter
   */
  void sift(SheetHits hits, Sheet sheet, FilterIndex.@Nullable Entry wanted) {
    synchronized (hits) {
      if (wanted == null ? hits.isSifted() : hits.wasSiftedFor(wanted)) {
        return;
      }
      Sieve sieve = filters.sieve();
      // A sheet that set out before an upgrade ended must not answer for a filter that came after.
      if (sheet.hasPrevious() || !mayReadPrevious.getAsBoolean()) {
        AlertColumns columns = sheet.columns(sieve.fields());
        long dueNanos =
            nanoTime.getAsLong()
                + SIFT_NANOS_A_ROW * Math.max(SheetHits.STRETCH_ROWS, columns.size());
        grow(
            hits,
            hits.keep(sieve.sift(columns, NARROW_ROWS, () -> nanoTime.getAsLong() - dueNanos > 0)));
      }
    }
  }

  /**
   * The rows that a filter passes, which the hits may lack. One that came after the sift runs
   * alone, until so many have that sifting again would have been cheaper. So a crowd that arrives
   * costs few sifts.
   */
  int[] scan(SheetHits hits, Sheet sheet, Filter filter, FilterIndex.Entry entry) {
    if (!hits.wasSiftedFor(entry) && isSiftDue(hits)) {
      sift(hits, sheet, entry);
    }
    int[] known = hits.rowsOf(entry);
    if (known != null) {
      return known;
    }
    BitSet rows = filter.passing(sheet.columns(filter.fields()));
    grow(hits, hits.keep(entry, rows));
    return rows.stream().toArray();
  }

  /** The rows that a costly filter passes in a stretch, which the hits lack. */
  int[] scan(SheetHits hits, Sheet sheet, Filter filter, SheetHits.Stretch stretch) {
    int to = Math.min(hits.keys().size(), stretch.from() + SheetHits.STRETCH_ROWS);
    BitSet rows = filter.passing(sheet.heads().columns(filter.fields(), stretch.from(), to));
    grow(hits, hits.keep(stretch, rows));
    return Objects.requireNonNull(hits.rowsOf(stretch));
  }

  private synchronized boolean isSiftDue(SheetHits hits) {
    Kept kept = keptOf(hits);
    return kept != null && ++kept.scans % SCANS_A_SIFT == 0;
  }

  private synchronized SheetHits add(SheetHits fresh, boolean isLive) {
    Contents held = contents.get();
    Kept rival = held.find(fresh.key());
    if (rival != null && (rival.hits.isMeasured() || !fresh.isMeasured())) {
      return rival.hits;
    }
    held.laneOf(fresh.key()).remove(fresh.key());
    (isLive ? held.live : held.late).put(new Kept(fresh));
    grow(fresh, fresh.emptyBytes());
    return fresh;
  }

  private synchronized void grow(SheetHits hits, long moreBytes) {
    Contents held = contents.get();
    Kept kept = keptOf(hits);
    if (kept != null) {
      kept.bytes += moreBytes;
      held.laneOf(hits.key()).bytes += moreBytes;
    }
    held.trim(mostBytes);
  }

  private @Nullable Kept keptOf(SheetHits hits) {
    Kept kept = contents.get().find(hits.key());
    return kept != null && kept.hits.equals(hits) ? kept : null;
  }
}
