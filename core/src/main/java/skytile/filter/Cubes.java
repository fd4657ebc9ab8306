package skytile.filter;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import skytile.filter.Keys.Probe;
import skytile.filter.Term.Whole;
import skytile.sky.Vector;

/**
 * Grids of cubes in space, each four times as fine as the last, by which cones are filed. A cone is
 * a ball, so its cubes follow from six roundings, and RA 0 and the poles are no special cases.
 *
 * <p>Along each axis a cube has eight slices, and a mark for each.
 */
final class Cubes {
  /** Cubes of 50 arcsec. Each finer grid would cost every row one more look-up. */
  private static final int FINEST = 6;

  private static final int SLICES = 8;
  private static final int MARK_BITS = 3 * SLICES;
  private static final int BITS_AN_AXIS = 2 * FINEST + 1;

  /** Well above the rounding of a distance. */
  private static final double MARGIN = 1e-12;

  /** A row may have to be tested against every cone of its cube. */
  private static final int MOST_CONES_IN_A_CUBE = 512;

  private static final List<Probe> GRIDS =
      IntStream.rangeClosed(0, FINEST).mapToObj(Cubes::grid).toList();

  private Cubes() {}

  /** The cubes that some cones touch. Empty if too many of the cones share one. */
  static Optional<Keys> around(BallTree cones) {
    // Small cubes hold fewer cones each, and large ones take less memory.
    int leastRadiiAcross = cones.size() <= 1024 ? 2 : 4;
    BitSet levels = new BitSet();
    LongArrayList all = new LongArrayList();
    cones.forEachBall(
        (centre, radius) -> {
          int level =
              Math.clamp((-1L - Math.getExponent(leastRadiiAcross * radius)) / 2, 0, FINEST);
          levels.set(level);
          addCubes(level, centre, radius + MARGIN, all);
        });
    long[] keys = all.elements();
    Arrays.sort(keys, 0, all.size());
    int distinct = 0;
    for (int at = 0, sharing = 0; at < all.size(); at++) {
      if (distinct == 0 || Keys.hashOf(keys[at]) != Keys.hashOf(keys[distinct - 1])) {
        keys[distinct++] = keys[at];
        sharing = 0;
      }
      keys[distinct - 1] |= keys[at];
      if (++sharing > MOST_CONES_IN_A_CUBE) {
        return Optional.empty();
      }
    }
    return Optional.of(
        new Keys(levels.stream().mapToObj(GRIDS::get).toList(), Arrays.copyOf(keys, distinct)));
  }

  private static void addCubes(int level, Vector centre, double reach, LongArrayList keys) {
    long[] ys = parts(level, 1, centre.y(), reach);
    long[] zs = parts(level, 2, centre.z(), reach);
    for (long x : parts(level, 0, centre.x(), reach)) {
      for (long y : ys) {
        for (long z : zs) {
          keys.add(GRIDS.get(level).keyOf(x | y | z));
        }
      }
    }
  }

  /** What an axis adds to the value of each cube that a range of it touches. */
  private static long[] parts(int level, int axis, double middle, double reach) {
    int first = slice(level, middle - reach);
    int last = slice(level, middle + reach);
    long[] parts = new long[last / SLICES - first / SLICES + 1];
    for (int slice = first; slice <= last; slice++) {
      parts[slice / SLICES - first / SLICES] |= part(axis, slice);
    }
    return parts;
  }

  private static long part(int axis, int slice) {
    long cube = slice / SLICES;
    return cube << (MARK_BITS + axis * BITS_AN_AXIS) | 1L << (axis * SLICES + slice % SLICES);
  }

  private static Probe grid(int level) {
    Whole value =
        Whole.of(
            Form.ofPlace(8, "cube " + level),
            Long.SIZE - 1,
            batch -> {
              double[] xyz = Derived.directions(batch.alerts());
              long[] cubes = new long[batch.size()];
              for (int row = 0; row < cubes.length; row++) {
                int at = 3 * batch.alertRow(row);
                for (int axis = 0; axis < 3; axis++) {
                  cubes[row] |= part(axis, slice(level, xyz[at + axis]));
                }
              }
              return cubes;
            });
    return new Probe(value, MARK_BITS);
  }

  /** It never falls as the coordinate rises. No direction has a coordinate beyond 1 or -1. */
  private static int slice(int level, double coordinate) {
    int inUnit = SLICES << (2 * level);
    return Math.clamp((long) ((coordinate + 1) * inUnit), 0, 2 * inUnit - 1);
  }
}
