package skytile.coverage;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Convex polygons on a face of the cube, each an array of the u and v of its vertices,
 * anticlockwise. Every operation errs towards a smaller polygon.
 */
final class Polygon {
  /**
   * A cut is made this far inside its line, and every vertex that stays is half as far inside. That
   * is more than the width of a chip's edge, and far more than rounding. It also means that cutting
   * twice along one line changes nothing.
   */
  private static final double MARGIN = 1e-10;

  private static final double ROUNDING = 1e-14;

  private Polygon() {}

  static double[] square(double u, double v, double side) {
    return new double[] {u, v, u + side, v, u + side, v + side, u, v + side};
  }

  /** Whether it lies wholly where {@code a u + b v + c} is above 0. */
  static boolean isAbove(double[] polygon, double a, double b, double c) {
    for (int at = 0; at < polygon.length; at += 2) {
      if (!(a * polygon[at] + b * polygon[at + 1] + c >= MARGIN / 2)) {
        return false;
      }
    }
    return true;
  }

  /** Its part where {@code a u + b v + c} is above 0, if it has one. */
  static double @Nullable [] above(double[] polygon, double a, double b, double c) {
    if (isAbove(polygon, a, b, c)) {
      return polygon;
    }
    double[] kept = new double[2 * polygon.length];
    int size = 0;
    for (int at = 0, last = polygon.length - 2; at < polygon.length; last = at, at += 2) {
      double from = a * polygon[last] + b * polygon[last + 1] + c - MARGIN;
      double to = a * polygon[at] + b * polygon[at + 1] + c - MARGIN;
      if (Math.min(from, to) < -MARGIN / 2 && Math.max(from, to) > MARGIN / 2) {
        double share = from / (from - to);
        kept[size++] = polygon[last] + share * (polygon[at] - polygon[last]);
        kept[size++] = polygon[last + 1] + share * (polygon[at + 1] - polygon[last + 1]);
      }
      if (to >= -MARGIN / 2) {
        kept[size++] = polygon[at];
        kept[size++] = polygon[at + 1];
      }
    }
    return size < 6 ? null : Arrays.copyOf(kept, size);
  }

  /** What two have in common, if anything. */
  static double @Nullable [] shared(double[] one, double[] other) {
    if (Arrays.equals(one, other)) {
      return one;
    }
    double[] left = one;
    for (int at = 0, last = other.length - 2; left != null && at < other.length; at += 2) {
      double a = other[last + 1] - other[at + 1];
      double b = other[at] - other[last];
      double length = Math.hypot(a, b);
      left = above(left, a / length, b / length, -(a * other[at] + b * other[at + 1]) / length);
      last = at;
    }
    return left;
  }

  static boolean holds(double[] polygon, double u, double v) {
    return isInside(polygon, u, v, ROUNDING);
  }

  /** Whether the other reaches no more than about this far beyond its edges. */
  static boolean nearlyHolds(double[] polygon, double[] other, double tolerance) {
    for (int at = 0; at < other.length; at += 2) {
      if (!isInside(polygon, other[at], other[at + 1], -tolerance)) {
        return false;
      }
    }
    return true;
  }

  private static boolean isInside(double[] polygon, double u, double v, double depth) {
    for (int at = 0, last = polygon.length - 2; at < polygon.length; last = at, at += 2) {
      double du = polygon[at] - polygon[last];
      double dv = polygon[at + 1] - polygon[last + 1];
      double left = du * (v - polygon[at + 1]) - dv * (u - polygon[at]);
      if (left <= depth * (Math.abs(du) + Math.abs(dv))) {
        return false;
      }
    }
    return true;
  }

  static double area(double[] polygon) {
    double twice = 0;
    for (int at = 4; at < polygon.length; at += 2) {
      twice +=
          (polygon[at - 2] - polygon[0]) * (polygon[at + 1] - polygon[1])
              - (polygon[at - 1] - polygon[1]) * (polygon[at] - polygon[0]);
    }
    return twice / 2;
  }
}
