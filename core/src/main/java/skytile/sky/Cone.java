package skytile.sky;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.stream.IntStream;

/** The directions within a radius of a centre, inclusive. 180 degrees or more is the whole sky. */
public final class Cone {
  public static final double WHOLE_SKY_ARCSEC = 180 * 3600;

  /** The cover's cells reach at most this share of the radius. */
  private static final double COVER_PRECISION = 1.0 / 16;

  private enum Fit {
    APART,
    COVERING,
    TOO_COARSE
  }

  private final Vector centre;
  private final double radians;
  private final double chordSquared;

  public Cone(Vector centre, double radiusArcsec) {
    if (!(radiusArcsec >= 0)) {
      throw new IllegalArgumentException("not a radius: " + radiusArcsec);
    }
    this.centre = centre;
    this.radians = Vector.radians(Math.min(radiusArcsec, WHOLE_SKY_ARCSEC));
    this.chordSquared = Vector.chordSquaredOf(radiusArcsec);
  }

  public Vector centre() {
    return centre;
  }

  /** The straight distance from the centre to the rim, on the unit sphere. */
  public double chord() {
    return Math.sqrt(chordSquared);
  }

  public boolean contains(Vector direction) {
    return centre.chordSquared(direction) <= chordSquared;
  }

  /**
   * Ids of order 29 that hold the whole cone and a thin rim about it: sorted, disjoint pairs of an
   * inclusive start and an exclusive end, a few hundred at most.
   */
  public long[] cover() {
    LongArrayList ranges = new LongArrayList();
    for (int face = 0; face < 12; face++) {
      cover(0, face, ranges);
    }
    return ranges.toLongArray();
  }

  /** True of all that overlap, and of a few more, since a chord is no longer than its two parts. */
  public boolean nears(Cone other) {
    double apart = chord() + other.chord();
    return centre.chordSquared(other.centre) <= apart * apart;
  }

  /** Whether {@link #cover} would overlap these ranges. It looks only where they are. */
  public boolean nears(long[] ranges) {
    return IntStream.range(0, 12).anyMatch(face -> nears(0, face, ranges));
  }

  private void cover(int order, long cell, LongArrayList ranges) {
    Fit fit = fit(order, cell);
    if (fit == Fit.COVERING) {
      Ranges.append(ranges, Healpix.firstId(order, cell), Healpix.firstId(order, cell + 1));
    } else if (fit == Fit.TOO_COARSE) {
      for (int child = 0; child < 4; child++) {
        cover(order + 1, 4 * cell + child, ranges);
      }
    }
  }

  private boolean nears(int order, long cell, long[] ranges) {
    return Ranges.overlap(ranges, Healpix.firstId(order, cell), Healpix.firstId(order, cell + 1))
        && switch (fit(order, cell)) {
          case APART -> false;
          case COVERING -> true;
          case TOO_COARSE ->
              IntStream.range(0, 4).anyMatch(child -> nears(order + 1, 4 * cell + child, ranges));
        };
  }

  // Only distances decide, never neighbours, so no place on the sky is a special case.
  private Fit fit(int order, long cell) {
    double reach = Healpix.reach(order);
    double distance = Vector.radians(centre.separationArcsec(Healpix.centreVector(order, cell)));
    if (distance - reach > radians) {
      return Fit.APART;
    }
    boolean inside = Math.min(distance + reach, Math.PI) <= radians;
    boolean isFine = reach <= radians * COVER_PRECISION || order == Healpix.MAX_ORDER;
    return inside || isFine ? Fit.COVERING : Fit.TOO_COARSE;
  }
}
