package skytile.coverage;

import java.nio.ByteBuffer;
import java.util.List;
import skytile.sky.Vector;

/**
 * A smooth distortion of a camera's field, such as optics and air make: a cubic polynomial on a
 * plane that touches the sky. Chips' edges are straight on that plane, so its second derivatives
 * bound how far it bends them.
 */
final class Warp {
  static final int BYTES = 120;

  /** Of each of the {@link #terms}. */
  private static final int[] DEGREES = {0, 1, 1, 2, 2, 2, 3, 3, 3, 3};

  private static final int TERMS = DEGREES.length;

  /** The point at which it touches the sky, and two axes. */
  record Plane(Vector centre, Vector across, Vector up) {
    static Plane of(Vector centre, Vector another) {
      Vector across = centre.normalWith(another);
      return new Plane(centre, across, centre.normalWith(across));
    }

    private double x(Vector direction) {
      return direction.dot(across) / direction.dot(centre);
    }

    private double y(Vector direction) {
      return direction.dot(up) / direction.dot(centre);
    }

    private Vector at(double x, double y) {
      double scale = 1 / Math.sqrt(1 + x * x + y * y);
      return new Vector(
          scale * (centre.x() + x * across.x() + y * up.x()),
          scale * (centre.y() + x * across.y() + y * up.y()),
          scale * (centre.z() + x * across.z() + y * up.z()));
    }
  }

  private final Plane plane;

  /** How far each term moves a point along x, and then the same along y. */
  private final float[] weights = new float[2 * TERMS];

  /** Takes some directions near others, by least squares. Too few make a useless one. */
  Warp(Plane plane, List<Vector> from, List<Vector> to) {
    this.plane = plane;
    double[][] equations = new double[TERMS][TERMS + 2];
    for (int each = 0; each < from.size(); each++) {
      double x = plane.x(from.get(each));
      double y = plane.y(from.get(each));
      double moveX = plane.x(to.get(each)) - x;
      double moveY = plane.y(to.get(each)) - y;
      double[] terms = terms(x, y);
      for (int row = 0; row < TERMS; row++) {
        add(terms[row], terms, equations[row]);
        equations[row][TERMS] += terms[row] * moveX;
        equations[row][TERMS + 1] += terms[row] * moveY;
      }
    }
    for (int pivot = 0; pivot < TERMS; pivot++) {
      for (int row = 0; row < TERMS; row++) {
        if (row != pivot) {
          add(-equations[row][pivot] / equations[pivot][pivot], equations[pivot], equations[row]);
        }
      }
    }
    for (int term = 0; term < TERMS; term++) {
      weights[term] = (float) (equations[term][TERMS] / equations[term][term]);
      weights[TERMS + term] = (float) (equations[term][TERMS + 1] / equations[term][term]);
    }
  }

  /** One that was written, on the same plane. */
  Warp(Plane plane, ByteBuffer in) {
    this.plane = plane;
    for (int at = 0; at < weights.length; at++) {
      weights[at] = in.getFloat();
    }
  }

  void writeTo(ByteBuffer out) {
    for (float weight : weights) {
      out.putFloat(weight);
    }
  }

  Vector directionOf(Vector direction) {
    double x = plane.x(direction);
    double y = plane.y(direction);
    double[] terms = terms(x, y);
    for (int term = 0; term < TERMS; term++) {
      x += weights[term] * terms[term];
      y += weights[TERMS + term] * terms[term];
    }
    return plane.at(x, y);
  }

  /**
   * At least how many radians it takes a point of a convex shape from the shape that the moved
   * corners make. It is infinite unless that is sure, and no length there grows by over a fifth.
   */
  double bulge(List<Vector> corners) {
    Vector middle = Vector.mean(corners);
    double furthest = 0;
    double radiusSquared = 0;
    double curvature = 0;
    for (Vector corner : corners) {
      double x = plane.x(corner);
      double y = plane.y(corner);
      double dx = x - plane.x(middle);
      double dy = y - plane.y(middle);
      radiusSquared = Math.max(radiusSquared, dx * dx + dy * dy);
      furthest = Math.max(furthest, Math.max(Math.abs(x), Math.abs(y)));
      curvature = Math.max(curvature, curvature(0, x, y) + curvature(TERMS, x, y));
      if (corner.dot(plane.centre) < 0.98) { // Further out, the plane itself stretches too much.
        return Double.POSITIVE_INFINITY;
      }
    }
    double slope = 0;
    for (int term = 1; term < TERMS; term++) {
      double weight = Math.abs(weights[term]) + Math.abs(weights[TERMS + term]);
      slope += weight * DEGREES[term] * Math.pow(furthest, DEGREES[term] - 1);
    }
    return slope <= 0.15 ? Math.sqrt(curvature) * radiusSquared / 2 : Double.POSITIVE_INFINITY;
  }

  /**
   * The sum of the squares of one axis's second derivatives. They are linear, so a corner has the
   * most.
   */
  private double curvature(int axis, double x, double y) {
    double xx = 2 * weights[axis + 3] + 6 * x * weights[axis + 6] + 2 * y * weights[axis + 7];
    double xy = weights[axis + 4] + 2 * x * weights[axis + 7] + 2 * y * weights[axis + 8];
    double yy = 2 * weights[axis + 5] + 2 * x * weights[axis + 8] + 6 * y * weights[axis + 9];
    return xx * xx + 2 * xy * xy + yy * yy;
  }

  private static double[] terms(double x, double y) {
    return new double[] {1, x, y, x * x, x * y, y * y, x * x * x, x * x * y, x * y * y, y * y * y};
  }

  private static void add(double factor, double[] numbers, double[] sums) {
    for (int at = 0; at < numbers.length; at++) {
      sums[at] += factor * numbers[at];
    }
  }
}
