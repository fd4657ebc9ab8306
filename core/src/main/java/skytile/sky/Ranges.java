package skytile.sky;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Arrays;
import java.util.BitSet;

/** Sets of ids, as sorted, disjoint pairs of an inclusive start and an exclusive end. */
public final class Ranges {
  /** Where the sky's ids end. */
  public static final long END = Healpix.cellCount(Healpix.MAX_ORDER);

  private Ranges() {}

  public static long[] wholeSky() {
    return new long[] {0, END};
  }

  /** The ids in some cells, which rise. */
  public static long[] ofCells(int order, long[] cells) {
    LongArrayList ranges = new LongArrayList();
    for (long cell : cells) {
      append(ranges, Healpix.firstId(order, cell), Healpix.firstId(order, cell + 1));
    }
    return ranges.toLongArray();
  }

  /** The ids that both hold. */
  public static long[] common(long[] few, long[] many) {
    LongArrayList both = new LongArrayList();
    for (int at = 0; at < few.length; at += 2) {
      both.addElements(both.size(), between(many, few[at], few[at + 1]));
    }
    return both.toLongArray();
  }

  /** The ids of the first that the second, whose ids are all positive, does not hold. */
  public static long[] without(long[] ranges, long[] taken) {
    long[] rest = new long[taken.length + 2];
    System.arraycopy(taken, 0, rest, 1, taken.length);
    rest[rest.length - 1] = Long.MAX_VALUE;
    return common(ranges, rest);
  }

  /** The first id from this one on that they hold, or {@link #END}. */
  public static long next(long[] ranges, long id) {
    int bounds = boundsUpTo(ranges, id);
    return bounds % 2 == 1 ? id : bounds < ranges.length ? ranges[bounds] : END;
  }

  /** Adds a range that starts no earlier than the last one, and joins the two if they meet. */
  public static void append(LongArrayList ranges, long start, long end) {
    int last = ranges.size() - 1;
    if (last > 0 && start <= ranges.getLong(last)) {
      ranges.set(last, Math.max(end, ranges.getLong(last)));
    } else {
      ranges.add(start);
      ranges.add(end);
    }
  }

  /** Sorts both lists apart, since an id is covered where more ranges have started than ended. */
  public static long[] union(LongArrayList starts, LongArrayList ends) {
    Arrays.sort(starts.elements(), 0, starts.size());
    Arrays.sort(ends.elements(), 0, ends.size());
    LongArrayList ranges = new LongArrayList();
    for (int at = 0; at < starts.size(); at++) {
      append(ranges, starts.getLong(at), ends.getLong(at));
    }
    return ranges.toLongArray();
  }

  /** Whether ranges that {@link #append} built hold an id. */
  public static boolean contains(long[] ranges, long id) {
    return boundsUpTo(ranges, id) % 2 == 1;
  }

  /** The rows of the ids that they hold. */
  public static BitSet holding(long[] ranges, long[] cells) {
    BitSet held = new BitSet(cells.length);
    // Rows are nearly in sky order, so long runs of them fall between the same two bounds.
    for (int row = 0; row < cells.length; ) {
      int bounds = boundsUpTo(ranges, cells[row]);
      long start = bounds == 0 ? 0 : ranges[bounds - 1];
      long end = bounds == ranges.length ? Long.MAX_VALUE : ranges[bounds];
      int first = row;
      while (row < cells.length && cells[row] >= start && cells[row] < end) {
        row++;
      }
      held.set(first, row, bounds % 2 == 1);
    }
    return held;
  }

  /** Whether they hold any id from a start up to an exclusive end. */
  public static boolean overlap(long[] ranges, long start, long end) {
    int bounds = boundsUpTo(ranges, start);
    return bounds % 2 == 1 || (bounds < ranges.length && ranges[bounds] < end);
  }

  /** The part of them from an id on. */
  public static long[] from(long[] ranges, long id) {
    return between(ranges, id, Long.MAX_VALUE);
  }

  /** The part of them from a start up to an exclusive end, which is no lower. */
  public static long[] between(long[] ranges, long start, long end) {
    int first = boundsUpTo(ranges, start) & ~1;
    long[] part =
        Arrays.copyOfRange(ranges, first, Math.max(first, (boundsUpTo(ranges, end - 1) + 1) & ~1));
    if (part.length > 0) {
      part[0] = Math.max(part[0], start);
      part[part.length - 1] = Math.min(part[part.length - 1], end);
    }
    return part;
  }

  /** How many starts and ends are at or below an id. That is odd within a range. */
  public static int boundsUpTo(long[] ranges, long id) {
    int found = Arrays.binarySearch(ranges, id);
    return found >= 0 ? found + 1 : -found - 1;
  }
}
