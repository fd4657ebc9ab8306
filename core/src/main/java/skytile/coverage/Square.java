package skytile.coverage;

import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import skytile.sky.Vector;

/**
 * A square of a grid on the faces of a cube round the sky, about as large as an exposure. Seen from
 * the centre, every great circle is a straight line on a face, and so is every edge of a chip. A
 * face's coordinates u and v go from -1 to 1.
 */
record Square(int face, int column, int row) {
  private static final int ACROSS_FACE = 32;

  /** In a face's coordinates. That is 3.6 degrees at its middle, and less elsewhere. */
  static final double SIDE = 2.0 / ACROSS_FACE;

  /** No point of a square is further from its centre than this many radians, or this chord. */
  static final double REACH = 0.71 * SIDE;

  static Square of(Vector direction) {
    double x = Math.abs(direction.x());
    double y = Math.abs(direction.y());
    double z = Math.abs(direction.z());
    int axis = x >= y && x >= z ? 0 : y >= z ? 1 : 2;
    int face = along(direction, axis) > 0 ? axis : axis + 3;
    double scale = 1 / (SIDE * Math.abs(along(direction, axis)));
    return new Square(
        face, index(along(direction, axis + 1) * scale), index(along(direction, axis + 2) * scale));
  }

  /** Those that may come within a chord of a direction. */
  static List<Square> near(Vector direction, double chord) {
    return IntStream.range(0, 6 * ACROSS_FACE * ACROSS_FACE)
        .mapToObj(n -> new Square(n % 6, n / 6 % ACROSS_FACE, n / 6 / ACROSS_FACE))
        .filter(square -> square.mayTouch(direction, chord))
        .filter(square -> Math.sqrt(square.centre().chordSquared(direction)) <= chord + REACH)
        .toList();
  }

  private static int index(double sidesFromMiddle) {
    return Math.clamp((long) (sidesFromMiddle + ACROSS_FACE / 2), 0, ACROSS_FACE - 1);
  }

  private static double along(Vector vector, int axis) {
    return switch (axis % 3) {
      case 0 -> vector.x();
      case 1 -> vector.y();
      default -> vector.z();
    };
  }

  String name() {
    return face + "-" + column + "-" + row;
  }

  double leastU() {
    return column * SIDE - 1;
  }

  double leastV() {
    return row * SIDE - 1;
  }

  Vector centre() {
    return at(leastU() + SIDE / 2, leastV() + SIDE / 2);
  }

  /** The centres of the cells of a grid on it. */
  Stream<Vector> grid(int across) {
    double step = SIDE / across;
    return IntStream.range(0, across * across)
        .mapToObj(
            n ->
                at(
                    leastU() + step * (n % across + 0.5),
                    leastV() + step * (Math.floorDiv(n, across) + 0.5)));
  }

  /** How far its furthest corner is from its centre. */
  double reachDeg() {
    return IntStream.range(0, 4)
            .mapToObj(corner -> at(leastU() + (corner & 1) * SIDE, leastV() + (corner >> 1) * SIDE))
            .mapToDouble(centre()::separationArcsec)
            .max()
            .orElseThrow()
        / 3600;
  }

  /** False if a ball lies wholly beyond the plane through one of its sides. */
  boolean mayTouch(Vector centre, double radius) {
    Vector turned = turned(centre);
    return isBetween(turned.x(), turned.z(), leastU(), radius)
        && isBetween(turned.y(), turned.z(), leastV(), radius);
  }

  private static boolean isBetween(double along, double outwards, double least, double radius) {
    double most = least + SIDE;
    return least * outwards - along <= radius * Math.sqrt(1 + least * least)
        && along - most * outwards <= radius * Math.sqrt(1 + most * most);
  }

  private Vector at(double u, double v) {
    double[] xyz = new double[3];
    double length = Math.sqrt(1 + u * u + v * v);
    xyz[face % 3] = (face < 3 ? 1 : -1) / length;
    xyz[(face + 1) % 3] = u / length;
    xyz[(face + 2) % 3] = v / length;
    return new Vector(xyz[0], xyz[1], xyz[2]);
  }

  /** A vector in the face's frame, where a direction meets the face at u = x / z and v = y / z. */
  Vector turned(Vector vector) {
    double outwards = along(vector, face);
    return new Vector(
        along(vector, face + 1), along(vector, face + 2), face < 3 ? outwards : -outwards);
  }
}
