package skytile.publish.stream;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntArrays;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import skytile.filter.FilterIndex;
import skytile.filter.Sifted;
import skytile.owner.AlertKeys;
import skytile.owner.BuiltAlerts;
import skytile.publish.chunk.KnownSheet;
import skytile.publish.range.StreamPoint;
import skytile.publish.sheet.Sheet;
import skytile.spool.HistorySpool;
import skytile.world.Bisection;

/**
 * All that a reader needs of a sheet to order its alerts: the keys, and the rows that each filter
 * passes. It is far smaller than the sheet's heads, and outlasts them. Any thread may use it.
 */
final class SheetHits implements KnownSheet {
  private static final int FIXED_BYTES = 1024;
  private static final int SCAN_BYTES = 96;

  /** A shared chunk has at most so many rows, however short they are. */
  private static final int MOST_CHUNK_ROWS = 4096;

  /** A costly filter runs on so many rows before it gives its thread to others. */
  static final int STRETCH_ROWS = 2048;

  /**
   * A costly filter's scan of the rows from one on, which is a multiple of {@link #STRETCH_ROWS}.
   */
  record Stretch(CostlyFilters.Name filter, int from) {}

  private final Sheet.Key key;
  private final AlertKeys keys;
  private final int[] allRows;
  private final int chunkBytes;
  private final int[] blocks;
  private final long[] blockWeights;
  private final long meanCurveBytes;
  private final boolean isMeasured;
  private final boolean isStare;

  /** What filters have found alone, by their entry in the index or by {@link Stretch}. */
  private final Map<Object, BitSet> scanned = new ConcurrentHashMap<>();

  private volatile @Nullable Sifted sifted;
  private volatile @Nullable BitSet passed;

  SheetHits(Sheet.Key key, Sheet sheet, int chunkBytes) {
    this.chunkBytes = chunkBytes;
    this.key = key;
    keys = sheet.keys();
    isMeasured = sheet.hasHeads();
    allRows = IntStream.range(0, keys.size()).toArray();
    blocks = cuts(allRows, true);
    blockWeights = new long[blocks.length - 1];
    Arrays.setAll(
        blockWeights,
        block ->
            BuiltAlerts.weightOf(
                blocks[block + 1] - blocks[block],
                IntStream.range(blocks[block], blocks[block + 1])
                    .mapToLong(row -> cost(row, true))
                    .sum()));
    meanCurveBytes = keys.allCurveBytes() / Math.max(1, keys.size());
    isStare = isMeasured && HistorySpool.areStaredAt(sheet.heads());
  }

  Sheet.Key key() {
    return key;
  }

  @Override
  public AlertKeys keys() {
    return keys;
  }

  @Override
  public int[] blocks() {
    return blocks;
  }

  /** The point just past a block's last row. */
  StreamPoint endOfBlock(int block) {
    int row = blocks[block + 1] - 1;
    return StreamPoint.after(keys.objectIds()[row], keys.alertIds()[row]);
  }

  /** About what a block takes of the spool. */
  long weightOfBlock(int block) {
    return blockWeights[block];
  }

  /** The last row of the blocks from this row's on that weigh at most so much; or this row. */
  int lastRowWithin(int row, long bytes) {
    int end = row + 1;
    long left = bytes;
    for (int block = Bisection.first(blockWeights.length, it -> blocks[it + 1] > row);
        block < blockWeights.length && (left -= blockWeights[block]) >= 0;
        block++) {
      end = blocks[block + 1];
    }
    return end - 1;
  }

  @Override
  public long meanCurveBytes() {
    return meanCurveBytes;
  }

  /** Nobody may change them. */
  int[] allRows() {
    return allRows;
  }

  /**
   * Cuts some of its rows into the chunks that all who take just those share. Gives the index at
   * which each begins, and then their number; or nothing, if they are too few to be worth sharing.
   */
  int[] cuts(int[] rows, boolean history) {
    IntArrayList cuts = IntArrayList.of(0);
    long bytes = 0;
    for (int end = 1; end <= rows.length; end++) {
      bytes += cost(rows[end - 1], history);
      if (bytes >= chunkBytes || end - cuts.topInt() == MOST_CHUNK_ROWS || end == rows.length) {
        cuts.add(end);
        bytes = 0;
      }
    }
    boolean isBulk =
        cuts.size() > 2 || rows.length > StoredHits.NARROW_ROWS || rows.length == keys.size();
    return isBulk ? cuts.toIntArray() : IntArrays.EMPTY_ARRAY;
  }

  /** A bound on the length of a row's alert. */
  long cost(int row, boolean history) {
    var schema = key.span().recipe().schema();
    return history ? keys.cost(row, schema) : schema.maxHeadBytes();
  }

  @Override
  public boolean isStare() {
    return isStare;
  }

  /** Whether its keys tell how long the alerts are. Those that were listed for a counter do not. */
  boolean isMeasured() {
    return isMeasured;
  }

  boolean isSifted() {
    return sifted != null;
  }

  /** Whether the sift had this filter, even if it gave up on it. */
  boolean wasSiftedFor(FilterIndex.Entry filter) {
    Sifted known = sifted;
    return known != null && known.holds(filter);
  }

  boolean knows(FilterIndex.Entry filter) {
    return siftedRows(filter) != null || scanned.containsKey(filter);
  }

  boolean knows(CostlyFilters.Name filter) {
    return IntStream.iterate(0, from -> from < keys.size(), from -> from + STRETCH_ROWS)
        .allMatch(from -> scanned.containsKey(new Stretch(filter, from)));
  }

  /** The rows that pass in a stretch, rising; or null if it has not been scanned. */
  int @Nullable [] rowsOf(Stretch stretch) {
    BitSet rows = scanned.get(stretch);
    return rows == null ? null : rows.stream().map(row -> stretch.from + row).toArray();
  }

  /** The rows that a filter passes, rising; or null if it must scan the sheet for them. */
  int @Nullable [] rowsOf(FilterIndex.Entry filter) {
    int[] rows = siftedRows(filter);
    BitSet own = rows == null ? scanned.get(filter) : null;
    return own == null ? rows : own.stream().toArray();
  }

  @Override
  public BitSet passed() {
    Sifted known = sifted;
    if (passed == null && known != null) {
      passed = known.union();
    }
    return Objects.requireNonNullElseGet(passed, BitSet::new);
  }

  @Override
  public int passingFilters() {
    Sifted known = sifted;
    return known == null ? 0 : known.rows().size();
  }

  /** True only if the sift has shown that the filter passes nothing. */
  boolean hasNothingFor(FilterIndex.Entry filter) {
    int[] rows = siftedRows(filter);
    return rows != null && rows.length == 0;
  }

  /** Gives how much more of the heap it then takes. */
  long keep(Sifted found) {
    Sifted before = sifted;
    sifted = found;
    passed = null;
    return found.heapBytes() - (before == null ? 0 : before.heapBytes());
  }

  /** The same for one filter's scan. */
  long keep(Object scan, BitSet rows) {
    return scanned.putIfAbsent(scan, rows) == null ? SCAN_BYTES + rows.size() / Byte.SIZE : 0;
  }

  /** Without any hits. */
  long emptyBytes() {
    return FIXED_BYTES + (long) (Sheet.KEY_BYTES + Integer.BYTES) * keys.size();
  }

  private int @Nullable [] siftedRows(FilterIndex.Entry filter) {
    Sifted known = sifted;
    return known != null && known.holds(filter) && !known.isBroad(filter)
        ? known.rows(filter)
        : null;
  }
}
