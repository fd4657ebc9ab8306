package skytile.store.release1;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import skytile.sky.Vector;

/** Numbered directions, filed by cubes of space, which know no poles and no wrap. */
final class PointGrid {
  private static final int NONE = -1;

  /** A little more than the radius, for rounding. */
  private final double reach;

  /** So large that a search mostly lies in one cube along each axis. */
  private final double side;

  // Each cube's entries are a chain, from its last one back.
  private final Long2IntOpenHashMap lastOfCube = new Long2IntOpenHashMap();
  private final IntArrayList previous = new IntArrayList();
  private final IntArrayList numbers = new IntArrayList();

  PointGrid(double radiusArcsec) {
    reach = 1.001 * Vector.chordOf(radiusArcsec);
    side = 6 * reach;
    lastOfCube.defaultReturnValue(NONE);
  }

  void add(Vector point, int number) {
    long cube = cube(step(point.x()), step(point.y()), step(point.z()));
    previous.add(lastOfCube.put(cube, numbers.size()));
    numbers.add(number);
  }

  /** The numbers of all points within the radius, and of some others. */
  int[] around(Vector point) {
    IntArrayList found = new IntArrayList(2);
    for (long x = step(point.x() - reach); x <= step(point.x() + reach); x++) {
      for (long y = step(point.y() - reach); y <= step(point.y() + reach); y++) {
        for (long z = step(point.z() - reach); z <= step(point.z() + reach); z++) {
          for (int at = lastOfCube.get(cube(x, y, z)); at != NONE; at = previous.getInt(at)) {
            found.add(numbers.getInt(at));
          }
        }
      }
    }
    return found.toIntArray();
  }

  private long step(double coordinate) {
    return (long) Math.floor(coordinate / side);
  }

  /** At the least radius, 0.1 arcsec, an axis has fewer than 2^20 steps. */
  private static long cube(long x, long y, long z) {
    return (x << 42) + (y << 21) + z;
  }
}
