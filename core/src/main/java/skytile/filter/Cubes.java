package skytile.filter;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import skytile.filter.Term.Whole;
import skytile.sky.Vector;

/**
 * Grids of cubes in space, each twice as fine as the last, by which cones are filed. A cone is a
 * ball, so its cubes follow from six roundings, and RA 0 and the poles are no special cases.
 */
final class Cubes {
  /** Cubes of 50 arcsec. Each finer grid would cost every row one more look-up. */
  private static final int FINEST = 12;

  /** Well above the rounding of a distance. */
  private static final double MARGIN = 1e-12;

  /** A row may have to be tested against every cone of its cube. */
  private static final int MOST_CONES_IN_A_CUBE = 512;

  private static final List<Whole> GRIDS =
      IntStream.rangeClosed(0, FINEST).mapToObj(Cubes::grid).toList();

  private Cubes() {}

  /** The cubes that some cones touch. Empty if too many of the cones share one. */
  static Optional<Keys> around(BallTree cones) {
    // Small cubes find fewer rows in vain, and large ones take less memory.
    int radiiAcross = cones.size() <= 16 ? 1 : cones.size() <= 1024 ? 4 : 8;
    BitSet levels = new BitSet();
    IntArrayList all = new IntArrayList();
    cones.forEachBall(
        (centre, radius) -> {
          int level = Math.clamp(-1L - Math.getExponent(radiiAcross * radius), 0, FINEST);
          levels.set(level);
          addCubes(level, centre, radius + MARGIN, all);
        });
    int[] hashes = all.elements();
    Arrays.sort(hashes, 0, all.size());
    int distinct = 0;
    for (int at = 0, sharing = 0; at < all.size(); at++) {
      if (distinct == 0 || hashes[at] != hashes[distinct - 1]) {
        hashes[distinct++] = hashes[at];
        sharing = 0;
      }
      if (++sharing > MOST_CONES_IN_A_CUBE) {
        return Optional.empty();
      }
    }
    return Optional.of(
        new Keys(levels.stream().mapToObj(GRIDS::get).toList(), Arrays.copyOf(hashes, distinct)));
  }

  private static void addCubes(int level, Vector at, double reach, IntArrayList hashes) {
    for (long x = step(level, at.x() - reach); x <= step(level, at.x() + reach); x++) {
      for (long y = step(level, at.y() - reach); y <= step(level, at.y() + reach); y++) {
        for (long z = step(level, at.z() - reach); z <= step(level, at.z() + reach); z++) {
          hashes.add(Keys.hash(GRIDS.get(level), cube(x, y, z)));
        }
      }
    }
  }

  private static Whole grid(int level) {
    return new Whole(
        Form.ofPlace(4, "cube " + level),
        batch -> {
          double[] xyz = Derived.directions(batch.alerts());
          long[] cubes = new long[batch.size()];
          for (int row = 0; row < cubes.length; row++) {
            int at = 3 * batch.alertRow(row);
            cubes[row] =
                cube(step(level, xyz[at]), step(level, xyz[at + 1]), step(level, xyz[at + 2]));
          }
          return cubes;
        },
        false);
  }

  /** It never falls as the coordinate rises. No direction has a coordinate beyond 1 or -1. */
  private static long step(int level, double coordinate) {
    return Math.clamp((long) ((coordinate + 1) * (1 << level)), 0, (2 << level) - 1);
  }

  private static long cube(long x, long y, long z) {
    return x << 32 | y << 16 | z;
  }
}
