package skytile.store.block;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;
import skytile.association.AnchorPlane;
import skytile.exposure.Decision;
import skytile.exposure.Ids;
import skytile.exposure.Slice;
import skytile.sky.Healpix;
import skytile.sky.Vector;

/**
 * A slice in a shard's memory, with where its detections lie from their anchors. That is worked out
 * at its first use, since the slice's own alerts do not need it.
 */
public final class HeldSlice {
  /**
   * Each row has two values in each array, along east and then north of its object's anchor, in
   * micro-arcseconds.
   *
   * @param shifts of its chip
   * @param offsets of the detection, less that shift: what it adds to its object's sums
   */
  public record Places(int[] shifts, long[] offsets) {}

  private static final int CHIPS = 256;

  public final Slice slice;
  private volatile @Nullable Places places;

  public HeldSlice(Slice slice) {
    this.slice = slice;
  }

  /** Two threads may both work them out, and get the same. */
  public Places places() {
    Places known = places;
    if (known == null) {
      known = measure(slice);
      places = known;
    }
    return known;
  }

  private static Places measure(Slice slice) {
    Vector[] byChip = new Vector[CHIPS];
    Arrays.fill(byChip, Decision.NO_SHIFT);
    int[] listed = slice.chipShifts();
    for (int at = 0; at < listed.length; at += 4) {
      byChip[listed[at]] = new Vector(listed[at + 1], listed[at + 2], listed[at + 3]);
    }
    int[] shifts = new int[2 * slice.size()];
    long[] offsets = new long[2 * slice.size()];
    for (int row = 0; row < slice.size(); row++) {
      AnchorPlane plane = AnchorPlane.at(Healpix.centreVector(slice.visit().objectIds()[row]));
      Vector direction = Vector.of(slice.ra()[row], slice.dec()[row]);
      Vector shift = byChip[Ids.chipOf(slice.visit().keys()[row])];
      shifts[2 * row] = Math.toIntExact(AnchorPlane.along(plane.east(), shift));
      shifts[2 * row + 1] = Math.toIntExact(AnchorPlane.along(plane.north(), shift));
      offsets[2 * row] = AnchorPlane.offset(plane.east(), direction, shift);
      offsets[2 * row + 1] = AnchorPlane.offset(plane.north(), direction, shift);
    }
    return new Places(shifts, offsets);
  }
}
