package skytile.owner;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.LongStream;
import skytile.cluster.ClusterMap;
import skytile.filter.Filter;
import skytile.sky.Cone;
import skytile.sky.Healpix;
import skytile.sky.Ranges;
import skytile.sky.Vector;

/**
 * Which of a span's alerts the tile owners list. Streams with equal scopes share their chunks. Each
 * still makes its own selection from them, so no scope changes what it is sent.
 *
 * @param patch {@link Ranges} of object ids; empty for the whole sky
 */
public record ListScope(StreamPart part, List<Long> patch) {
  public static final ListScope ALL = new ListScope(StreamPart.WHOLE, List.of());

  /** A patch has at most this many cells of this order, which is a 200th of a field. */
  private static final int PATCH_CELLS = 256;

  private static final int PATCH_ORDER = 12;

  /** With more, a stream does better to share the listing of all alerts. */
  private static final int PATCH_OBJECTS = 64;

  /** The ids of all objects whose alerts can pass, if those are a small patch; or else none. */
  public static List<Long> patchOf(Filter filter) {
    Optional<Set<Long>> objects = filter.objects().filter(some -> some.size() <= PATCH_OBJECTS);
    if (objects.isPresent()) {
      return ranges(
          Healpix.MAX_ORDER, objects.get().stream().mapToLong(id -> id).sorted().toArray());
    }
    long[] cells = reached(filter, 0, LongStream.range(0, Healpix.cellCount(0)));
    for (int order = 1; order <= PATCH_ORDER && cells.length <= PATCH_CELLS; order++) {
      LongStream children =
          LongStream.of(cells).flatMap(it -> LongStream.range(4 * it, 4 * it + 4));
      cells = reached(filter, order, children);
    }
    return cells.length <= PATCH_CELLS ? ranges(PATCH_ORDER, cells) : List.of();
  }

  private static long[] reached(Filter filter, int order, LongStream cells) {
    double arcsec = Healpix.reach(order) / Vector.radians(1) + Filter.ANCHOR_REACH_ARCSEC;
    return cells
        .filter(cell -> filter.reaches(new Cone(Healpix.centreVector(order, cell), arcsec)))
        .toArray();
  }

  private static List<Long> ranges(int order, long[] cells) {
    LongArrayList ranges = new LongArrayList();
    for (long cell : cells) {
      if (cell >= 0 && cell < Healpix.cellCount(order)) {
        Ranges.append(ranges, Healpix.firstId(order, cell), Healpix.firstId(order, cell + 1));
      }
    }
    return List.copyOf(ranges);
  }

  /** Whether an object's alerts are listed. */
  public boolean holds(long objectId) {
    return part.holds(objectId) && (patch.isEmpty() || isInPatch(objectId));
  }

  /** A new set of the rows whose objects it holds. */
  BitSet holding(long[] objectIds) {
    BitSet rows = Ranges.holding(ranges(), objectIds);
    for (int row = rows.nextSetBit(0);
        part.count() > 1 && row >= 0;
        row = rows.nextSetBit(row + 1)) {
      rows.set(row, part.holds(objectIds[row]));
    }
    return rows;
  }

  /** False only if it holds no object from one id through another. */
  boolean mayHoldAny(long firstId, long lastId) {
    return Ranges.overlap(ranges(), firstId, lastId + 1);
  }

  private long[] ranges() {
    return patch.isEmpty() ? Ranges.wholeSky() : patch.stream().mapToLong(id -> id).toArray();
  }

  private boolean isInPatch(long objectId) {
    int found = Collections.binarySearch(patch, objectId);
    return (found < 0 ? ~found : found + 1) % 2 == 1;
  }

  /** The shards that can hold none of its alerts. */
  public List<Integer> shardsWithout(ClusterMap map) {
    Set<Integer> without = new TreeSet<>(patch.isEmpty() ? List.of() : map.allShards());
    int order = map.charter().tileOrder();
    for (int at = 0; at < patch.size(); at += 2) {
      LongStream.rangeClosed(
              map.charter().tileOf(patch.get(at)), map.charter().tileOf(patch.get(at + 1) - 1))
          .takeWhile(_ -> !without.isEmpty())
          .forEach(tile -> without.remove(map.charter().shardOf(Healpix.firstId(order, tile))));
    }
    map.allShards().stream().filter(it -> !part.meets(it, map.charter())).forEach(without::add);
    return List.copyOf(without);
  }
}
