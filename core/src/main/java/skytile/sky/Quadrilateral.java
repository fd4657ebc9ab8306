package skytile.sky;

import java.util.List;
import skytile.world.BadInput;

/**
 * The convex piece of sky within four great-circle arcs, such as a chip. It is worked out with
 * {@link Vector}s and plain arithmetic, so every machine agrees, and no place is a special case.
 */
public final class Quadrilateral {
  /**
   * An edge is inclusive, and so takes in what is this many radians (2 microarcseconds) beyond it.
   * That is far more than rounding moves a point on it, and far less than lies between two anchors.
   */
  private static final double EDGE_WIDTH = 1e-11;

  private static final double SHORTEST_EDGE = Vector.radians(0.01);

  /** The sine of the sharpest corner. It keeps the edges' width from reaching far past a corner. */
  private static final double SHARPEST = 1e-3;

  /** The x, y and z of each edge's unit normal, which points inwards. */
  public static final int NUMBERS = 12;

  private final double[] normals = new double[NUMBERS];

  private Quadrilateral() {}

  /**
   * Of four corners in order, either way round.
   *
   * @throws BadInput unless they make a convex shape of under 90 degrees across
   */
  public static Quadrilateral of(List<Vector> corners) {
    Quadrilateral shape = new Quadrilateral();
    double turn = 0;
    for (int edge = 0; edge < 4; edge++) {
      Vector from = corners.get(edge);
      Vector to = corners.get((edge + 1) % 4);
      Vector next = corners.get((edge + 2) % 4);
      BadInput.require(
          from.dot(to) > 0 && from.dot(next) > 0, "its corners are 90 degrees or more apart");
      // Crossing with the difference keeps the digits that two near directions would cancel.
      double dx = to.x() - from.x();
      double dy = to.y() - from.y();
      double dz = to.z() - from.z();
      double x = from.y() * dz - from.z() * dy;
      double y = from.z() * dx - from.x() * dz;
      double z = from.x() * dy - from.y() * dx;
      double length = Math.sqrt(x * x + y * y + z * z);
      double onward = Math.sqrt(to.chordSquared(next));
      BadInput.require(
          Math.min(length, onward) >= SHORTEST_EDGE, "two of its corners are in the same place");
      double depth = (x * next.x() + y * next.y() + z * next.z()) / length;
      turn = edge == 0 ? Math.signum(depth) : turn;
      BadInput.require(
          turn * depth > SHARPEST * onward, "its corners do not go in order round a convex shape");
      shape.normals[3 * edge] = turn * x / length;
      shape.normals[3 * edge + 1] = turn * y / length;
      shape.normals[3 * edge + 2] = turn * z / length;
    }
    return shape;
  }

  public boolean contains(Vector direction) {
    return contains(normals, 0, direction);
  }

  /** For those who keep many in one array. */
  public void copyTo(double[] shapes, int offset) {
    System.arraycopy(normals, 0, shapes, offset, NUMBERS);
  }

  /** For one that was copied to this offset. */
  public static boolean contains(double[] shapes, int offset, Vector direction) {
    return depth(shapes, offset, direction) >= -EDGE_WIDTH;
  }

  /** The sine of how far a direction is within its nearest edge. Outside, it is below 0. */
  public static double depth(double[] shapes, int offset, Vector direction) {
    double x = direction.x();
    double y = direction.y();
    double z = direction.z();
    double least = 1;
    for (int edge = 0; edge < 4; edge++) {
      int at = offset + 3 * edge;
      least = Math.min(least, shapes[at] * x + shapes[at + 1] * y + shapes[at + 2] * z);
    }
    return least;
  }
}
