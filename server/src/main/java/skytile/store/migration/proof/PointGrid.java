package skytile.store.migration.proof;

import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import java.util.function.IntPredicate;
import skytile.sky.Vector;

/** Some of an exposure's rows, filed by cubes of space, which know no poles and no wrap. */
final class PointGrid {
  static final int NONE = -1;

  /** A little more than the radius, for rounding. */
  private final double reach;

  /** So large that a search mostly lies in one cube along each axis. */
  private final double side;

  private final Vector[] directions;

  // Each cube's rows are a chain, from its last one back.
  private final Long2IntOpenHashMap lastOfCube = new Long2IntOpenHashMap();
  private final int[] previous;

  /** It starts with none of the rows. */
  PointGrid(Vector[] directions, double radiusArcsec) {
    this.directions = directions;
    previous = new int[directions.length];
    reach = 1.001 * Vector.chordOf(radiusArcsec);
    side = 6 * reach;
    lastOfCube.defaultReturnValue(NONE);
  }

  void add(int row) {
    Vector point = directions[row];
    previous[row] = lastOfCube.put(cube(step(point.x()), step(point.y()), step(point.z())), row);
  }

  /**
   * The nearest row that is wanted (ties: the lowest), or {@link #NONE}.
   *
   * @param mostChordSquared inclusive, and at most the radius's
   */
  int nearest(Vector point, double mostChordSquared, IntPredicate isWanted) {
    int best = NONE;
    double least = mostChordSquared;
    for (long x = step(point.x() - reach); x <= step(point.x() + reach); x++) {
      for (long y = step(point.y() - reach); y <= step(point.y() + reach); y++) {
        for (long z = step(point.z() - reach); z <= step(point.z() + reach); z++) {
          for (int row = lastOfCube.get(cube(x, y, z)); row != NONE; row = previous[row]) {
            double chord = directions[row].chordSquared(point);
            boolean isNearer = chord < least || (chord == least && (best == NONE || row < best));
            if (isNearer && isWanted.test(row)) {
              best = row;
              least = chord;
            }
          }
        }
      }
    }
    return best;
  }

  private long step(double coordinate) {
    return (long) Math.floor(coordinate / side);
  }

  /** At the least radius, 0.1 arcsec, an axis has fewer than 2^20 steps. */
  private static long cube(long x, long y, long z) {
    return (x << 42) + (y << 21) + z;
  }
}
