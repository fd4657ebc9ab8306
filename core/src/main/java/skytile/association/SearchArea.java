package skytile.association;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Arrays;
import java.util.List;
import skytile.sky.Healpix;
import skytile.sky.RadixSort;
import skytile.sky.Ranges;

/**
 * A set of object ids, fine enough to follow single detections. A <em>block</em>, a cell of order
 * 13, holds 8 x 8 cells of order 16, which are the bits of one mask.
 *
 * @param ranges sorted, disjoint pairs of an inclusive start and an exclusive end
 * @param masks for each range, the cells of its blocks that count
 */
public record SearchArea(long[] ranges, long[] masks) {
  static final int BLOCK_ORDER = 13;
  static final int CELL_ORDER = 16;

  /** With so many ids to a range, it is quicker to skip to each range than to walk both. */
  private static final int SPARSE = 8;

  /** Every id in the ranges. */
  public static SearchArea of(long... ranges) {
    long[] masks = new long[ranges.length / 2];
    Arrays.fill(masks, -1);
    return new SearchArea(ranges, masks);
  }

  /** Blocks may come in any order, and more than once. Each gets a range of its own. */
  static SearchArea ofBlocks(long[] blocks, long[] masks) {
    long[] ranges = new long[2 * blocks.length];
    long[] joined = new long[blocks.length];
    int last = -1;
    long lastBlock = -1;
    for (int at : RadixSort.order(blocks)) {
      last += Long.signum(blocks[at] - lastBlock);
      lastBlock = blocks[at];
      ranges[2 * last] = Healpix.firstId(BLOCK_ORDER, lastBlock);
      ranges[2 * last + 1] = Healpix.firstId(BLOCK_ORDER, lastBlock + 1);
      joined[last] |= masks[at];
    }
    return new SearchArea(Arrays.copyOf(ranges, 2 * last + 2), Arrays.copyOf(joined, last + 1));
  }

  /** Of areas whose ranges are single blocks, as those of {@link Association#area} are. */
  public static SearchArea union(List<SearchArea> areas) {
    if (areas.size() == 1) {
      return areas.getFirst();
    }
    LongArrayList blocks = new LongArrayList(areas.stream().mapToInt(SearchArea::size).sum());
    for (SearchArea area : areas) {
      for (int range = 0; range < area.size(); range++) {
        blocks.add(Healpix.parent(area.start(range), BLOCK_ORDER));
      }
    }
    return ofBlocks(
        blocks.toLongArray(),
        Chunks.join(areas.stream().map(SearchArea::masks).toArray(long[][]::new)));
  }

  /** All the ids of the cells of this order that it touches. */
  public SearchArea coarsened(int order) {
    LongArrayList cells = new LongArrayList();
    for (int range = 0; range < size(); range++) {
      Ranges.append(
          cells,
          Healpix.firstId(order, Healpix.parent(start(range), order)),
          Healpix.firstId(order, Healpix.parent(ranges[2 * range + 1] - 1, order) + 1));
    }
    return of(cells.toLongArray());
  }

  /** Whether any of its ranges overlaps one of the other's. */
  public boolean meets(SearchArea other) {
    for (int range = 0; range < size(); range++) {
      if (other.firstFrom(start(range)) < ranges[2 * range + 1]) {
        return true;
      }
    }
    return false;
  }

  /** The number of ranges. */
  public int size() {
    return masks.length;
  }

  public long start(int range) {
    return ranges[2 * range];
  }

  /** The first id of its ranges from this one on, or {@code Long.MAX_VALUE}. */
  public long firstFrom(long id) {
    int range = rangeFrom(id);
    return range == size() ? Long.MAX_VALUE : Math.max(id, start(range));
  }

  /** Its ids past this one. */
  public SearchArea after(long id) {
    int range = rangeFrom(id + 1);
    long[] rest = Arrays.copyOfRange(ranges, 2 * range, ranges.length);
    if (rest.length > 0) {
      rest[0] = Math.max(rest[0], id + 1);
    }
    return new SearchArea(rest, Arrays.copyOfRange(masks, range, masks.length));
  }

  /** Its ids up to this one, which it holds. */
  public SearchArea upTo(long id) {
    int size = rangeFrom(id) + 1;
    long[] first = Arrays.copyOf(ranges, 2 * size);
    first[2 * size - 1] = id + 1;
    return new SearchArea(first, Arrays.copyOf(masks, size));
  }

  /** The first range that ends past an id, or {@link #size}. */
  private int rangeFrom(long id) {
    return Ranges.boundsUpTo(ranges, id) / 2;
  }

  /** Those of the objects that it holds. */
  public KnownObjects select(KnownObjects objects) {
    int[] places = find(objects.ids());
    return places.length == objects.size() ? objects : objects.at(places);
  }

  /** The places of those of the ids that it holds. The ids never fall. */
  public int[] find(long[] ids) {
    return find(ids, ids.length);
  }

  /** The same among the first so many. */
  public int[] find(long[] ids, int count) {
    if (count == 0) {
      return new int[0];
    }
    int first = rangeFrom(ids[0]);
    int last = Math.min(rangeFrom(ids[count - 1]), size() - 1);
    return last - first < count / SPARSE ? skip(ids, count, first, last) : walk(ids, count, first);
  }

  private int[] skip(long[] ids, int count, int firstRange, int lastRange) {
    int[] places = new int[lastRange + 2 - firstRange];
    int found = 0;
    for (int range = firstRange, at = 0; range <= lastRange; range++) {
      at = firstAtLeast(ids, at, count, start(range));
      for (long end = ranges[2 * range + 1]; at < count && ids[at] < end; at++) {
        places = found < places.length ? places : Arrays.copyOf(places, 2 * found);
        places[found] = at;
        found += (int) (masks[range] >>> Healpix.parent(ids[at], CELL_ORDER)) & 1;
      }
    }
    return Arrays.copyOf(places, found);
  }

  /** It gallops, and then bisects without branches. */
  private static int firstAtLeast(long[] ids, int from, int count, long id) {
    int low = from;
    int length = 8;
    for (; low + length < count && ids[low + length - 1] < id; length *= 2) {
      low += length;
    }
    for (length /= 2; length > 0; length /= 2) {
      low += length & (int) ((ids[Math.min(low + length, count) - 1] - id) >> 63);
    }
    return low < count && ids[low] < id ? low + 1 : Math.min(low, count);
  }

  private int[] walk(long[] ids, int count, int firstRange) {
    int[] places = new int[count];
    int found = 0;
    for (int at = 0, range = firstRange; at < count && range < masks.length; ) {
      // Without branches, since a field's ids and ranges take turns at random.
      long id = ids[at];
      int isPast = (int) ((ranges[2 * range + 1] - 1 - id) >>> 63);
      int isBefore = (int) ((id - ranges[2 * range]) >>> 63);
      int isMarked = (int) (masks[range] >>> Healpix.parent(id, CELL_ORDER)) & 1;
      places[found] = at;
      found += isMarked & ~(isPast | isBefore);
      range += isPast;
      at += 1 - isPast;
    }
    return Arrays.copyOf(places, found);
  }
}
