package skytile.exposure;

import java.util.OptionalInt;
import skytile.sky.Vector;

/**
 * What association made of one exposure, as columns that nobody changes. Recipe 1 has neither
 * confidences nor shifts, and leaves both empty.
 *
 * @param objectIds the object of each row
 * @param confidences for each row, how likely that object is to be the right one, unsigned, in
 *     255ths
 * @param shifts how far each chip's positions were off: an x, y and z in micro-arcseconds for each
 *     chip from 0 on. Chips past its end have no shift
 * @param newObjects how many objects it founds. The register keeps that, and a decision's file does
 *     not
 */
public record Decision(long[] objectIds, byte[] confidences, int[] shifts, OptionalInt newObjects) {
  public static final Vector NO_SHIFT = new Vector(0, 0, 0);

  public Decision(long[] objectIds, byte[] confidences, int[] shifts) {
    this(objectIds, confidences, shifts, OptionalInt.empty());
  }

  public static Decision ofRecipe1(long[] objectIds) {
    return new Decision(objectIds, new byte[0], new int[0]);
  }

  /** In micro-arcseconds. */
  public Vector shift(int chip) {
    return 3 * chip < shifts.length
        ? new Vector(shifts[3 * chip], shifts[3 * chip + 1], shifts[3 * chip + 2])
        : NO_SHIFT;
  }
}
