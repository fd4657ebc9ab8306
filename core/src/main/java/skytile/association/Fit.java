package skytile.association;

import java.util.Arrays;
import skytile.sky.Vector;

/**
 * The outcome of an exposure's {@link Calibration}, for each chip from 0 on.
 *
 * @param shifts an x, y and z in micro-arcseconds
 * @param variances along one axis, in squared units of length
 */
public record Fit(int[] shifts, double[] variances) {
  public boolean isSameAs(Fit other) {
    return Arrays.equals(shifts, other.shifts) && Arrays.equals(variances, other.variances);
  }

  Vector shift(int chip) {
    return shift(shifts, chip);
  }

  static Vector shift(int[] shifts, int chip) {
    return new Vector(shifts[3 * chip], shifts[3 * chip + 1], shifts[3 * chip + 2]);
  }
}
