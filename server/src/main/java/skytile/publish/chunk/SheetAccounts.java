package skytile.publish.chunk;

import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.SequencedMap;
import skytile.publish.sheet.Sheet;

/**
 * Says when to read all of a sheet's histories from the store: once reading them as they were asked
 * for has cost more than that would. So a sheet costs about three readings at most, however many
 * streams come to it, and whenever. Any thread may use it.
 */
final class SheetAccounts {
  /** A history whose neighbours are not wanted costs 7 times as much, and 70 from the disk. */
  private static final int SCATTERED_COST = 16;

  /** A reading counts for so many of those that wait behind it, which would soon do the same. */
  private static final int MOST_FORESEEN = 16;

  private static final int REMEMBERED_SHEETS = 4096;

  /** In rows, what has been spent on each sheet since it was last read whole. */
  private final SequencedMap<Sheet.Key, Long> spent = new LinkedHashMap<>();

  /**
   * Notes a reading, and says whether the whole sheet is due.
   *
   * @param lacking those of the rows that the store must give
   * @param crowd how many streams are waiting for such a reading, with this one
   */
  synchronized boolean charge(
      Sheet.Key sheet, int sheetRows, int[] rows, BitSet lacking, int crowd) {
    int stretch = rows[lacking.length() - 1] + 1 - rows[lacking.nextSetBit(0)];
    long cost = Math.clamp(stretch, SCATTERED_COST, SCATTERED_COST * lacking.cardinality());
    boolean isDue =
        spent.merge(sheet, cost * Math.min(crowd, MOST_FORESEEN), Long::sum) > sheetRows;
    if (isDue) {
      spent.remove(sheet);
    } else if (spent.size() > REMEMBERED_SHEETS) {
      spent.pollFirstEntry();
    }
    return isDue;
  }
}
