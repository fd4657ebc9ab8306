package skytile.association;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import skytile.sky.Healpix;
import skytile.sky.Squares;

/**
 * Points that are sorted by {@link Squares} grid cell, and where each coarser cell's points start.
 * The cells are grouped by 64, and a group has one mask of those that hold any points. So it takes
 * memory only for the points, wherever on the sky they are. Immutable.
 */
final class CellIndex {
  private static final int GROUP_BITS = 6;

  /** How many bits an id has below those of its grid cell. */
  private static final int FINE_BITS = 2 * (Healpix.MAX_ORDER - Squares.ORDER);

  /** A group of such cells lies within one face. */
  private static final int MOST_SIDE_BITS = Squares.ORDER - GROUP_BITS / 2;

  /** One pair of neighbours in so many shows the density. */
  private static final int SAMPLING = 16;

  private final long[] keys;
  private final int sideBits;

  /** Each group's number. Number 0 is an empty group, which stands for all that are absent. */
  private final Long2IntOpenHashMap groups = new Long2IntOpenHashMap();

  private final long[] masks;

  /** For each group, how many occupied cells come before it. */
  private final int[] ranks;

  /** The first point of each occupied cell, and then the number of points. */
  private final int[] starts;

  /**
   * Indexes the points, in one pass.
   *
   * @param keys ids, in any order within a grid cell
   * @param scale makes the cells at least so large that a search for candidates touches at most
   *     four
   */
  CellIndex(long[] keys, Scale scale) {
    this.keys = keys;
    int side = 2 * Squares.reach(scale.radians(Scale.REACH) * Squares.MOST_CELLS_PER_RADIAN);
    sideBits = Math.max(Integer.SIZE - Integer.numberOfLeadingZeros(side - 1), sideBitsFor(keys));
    LongArrayList groupMasks = LongArrayList.of(0);
    IntArrayList groupRanks = IntArrayList.of(0);
    starts = new int[keys.length + 1];
    int shift = FINE_BITS + 2 * sideBits;
    int occupied = 0;
    for (int point = 0; point < keys.length; ) {
      long group = keys[point] >>> shift >>> GROUP_BITS;
      groups.put(group, groupMasks.size());
      groupRanks.add(occupied);
      long mask = 0;
      for (; point < keys.length && keys[point] >>> shift >>> GROUP_BITS == group; point++) {
        int cell = (int) (keys[point] >>> shift);
        starts[occupied] = point;
        occupied += (int) (~mask >>> cell) & 1;
        mask |= 1L << cell;
      }
      groupMasks.add(mask);
    }
    starts[occupied] = keys.length;
    masks = groupMasks.toLongArray();
    ranks = groupRanks.toIntArray();
  }

  /**
   * The largest cells at which most points still begin a cell. With smaller ones, a sparse field
   * would have a group for each point, and a search would touch more cells.
   */
  private static int sideBitsFor(long[] keys) {
    int[] partedAt = new int[Long.SIZE];
    int pairs = 0;
    for (int point = 1; point < keys.length; point += SAMPLING, pairs++) {
      long differing = (keys[point] ^ keys[point - 1]) >>> FINE_BITS;
      partedAt[(Long.SIZE + 1 - Long.numberOfLeadingZeros(differing)) / 2]++;
    }
    int sideBits = 0;
    for (int together = partedAt[0]; sideBits < MOST_SIDE_BITS; sideBits++) {
      together += partedAt[sideBits + 1];
      if (2 * together > pairs) {
        break;
      }
    }
    return sideBits;
  }

  int size() {
    return keys.length;
  }

  long gridCell(int point) {
    return keys[point] >>> FINE_BITS;
  }

  /** How many grid cells are along the side of an indexed cell, as a power of two. */
  int sideBits() {
    return sideBits;
  }

  /**
   * The points of the indexed cell that holds a grid cell: the first, and in the low half the end.
   */
  long pointsAround(long gridCell) {
    long cell = gridCell >>> (2 * sideBits);
    int group = groups.get(cell >>> GROUP_BITS);
    long mask = masks[group];
    int rank = ranks[group] + Long.bitCount(mask & ~(-1L << cell));
    return (long) starts[rank] << Integer.SIZE | starts[rank + (int) (mask >>> cell & 1)];
  }
}
