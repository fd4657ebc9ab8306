package skytile.verify;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import java.util.function.IntConsumer;

/**
 * Numbered points in a hash of cubes, which knows nothing of poles, RA 0 or tiles. Many threads may
 * search it while none adds.
 */
final class Neighbourhood {
  /** Keeps the number of a cube along an axis below 2^21. */
  private static final double MIN_CUBE = 2e-6;

  private final double reach;
  private final double cubesPerUnit;
  private final Long2IntOpenHashMap newestInCube = new Long2IntOpenHashMap();
  private final IntArrayList older = new IntArrayList();

  Neighbourhood(double radiusArcsec) {
    this.reach = 1.01 * Point.chord(radiusArcsec);
    this.cubesPerUnit = 1 / Math.max(4 * reach, MIN_CUBE);
    newestInCube.defaultReturnValue(-1);
  }

  /** Points are numbered from 0 as they are added. */
  void add(Point point) {
    older.add(
        newestInCube.put(key(cube(point.x()), cube(point.y()), cube(point.z())), older.size()));
  }

  /** Visits every point within the radius, and some beyond it. */
  void around(Point point, IntConsumer visitor) {
    for (long x = cube(point.x() - reach); x <= cube(point.x() + reach); x++) {
      for (long y = cube(point.y() - reach); y <= cube(point.y() + reach); y++) {
        for (long z = cube(point.z() - reach); z <= cube(point.z() + reach); z++) {
          for (int each = newestInCube.get(key(x, y, z)); each >= 0; each = older.getInt(each)) {
            visitor.accept(each);
          }
        }
      }
    }
  }

  private long cube(double coordinate) {
    return (long) ((coordinate + 2) * cubesPerUnit);
  }

  private static long key(long x, long y, long z) {
    return x << 42 | y << 21 | z;
  }
}
