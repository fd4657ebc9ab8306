package skytile.association;

import java.util.Optional;
import skytile.sky.Vector;

/**
 * The outcome of an exposure's {@link Calibration}, for each chip from 0 on.
 *
 * @param shifts an x, y and z in micro-arcseconds
 * @param variances along one axis, in squared units of length
 * @param ofGrades what each grade of strength multiplies those by. Like the one-offs, it is empty
 *     under {@link Rule#BY_COUNT}
 */
record Fit(int[] shifts, double[] variances, double[] ofGrades, Optional<OneOffs> oneOffs) {
  Vector shift(int chip) {
    return shift(shifts, chip);
  }

  static Vector shift(int[] shifts, int chip) {
    return new Vector(shifts[3 * chip], shifts[3 * chip + 1], shifts[3 * chip + 2]);
  }
}
