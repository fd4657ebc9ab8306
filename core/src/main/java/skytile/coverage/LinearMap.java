package skytile.coverage;

import java.nio.ByteBuffer;
import java.util.List;
import skytile.sky.Vector;

/** A matrix of three by three. It is kept in floats, since a node may hold one for each visit. */
final class LinearMap {
  private final float[] byRow;

  private LinearMap(float[] byRow) {
    this.byRow = byRow;
  }

  /** Takes three directions to three others, to within a float's rounding. */
  static LinearMap taking(List<Vector> from, List<Vector> to) {
    double[] sums = new double[9];
    for (int each = 0; each < 3; each++) {
      Vector pole = from.get((each + 1) % 3).normalWith(from.get((each + 2) % 3));
      double[] across = {pole.x(), pole.y(), pole.z()};
      double[] target = {to.get(each).x(), to.get(each).y(), to.get(each).z()};
      for (int at = 0; at < sums.length; at++) {
        sums[at] += target[at / 3] * across[at % 3] / pole.dot(from.get(each));
      }
    }
    float[] byRow = new float[sums.length];
    for (int at = 0; at < sums.length; at++) {
      byRow[at] = (float) sums[at];
    }
    return new LinearMap(byRow);
  }

  static LinearMap read(ByteBuffer in) {
    float[] byRow = new float[9];
    for (int at = 0; at < byRow.length; at++) {
      byRow[at] = in.getFloat();
    }
    return new LinearMap(byRow);
  }

  void writeTo(ByteBuffer out) {
    for (float entry : byRow) {
      out.putFloat(entry);
    }
  }

  Vector directionOf(Vector direction) {
    Vector image = times(direction);
    double scale = 1 / Math.sqrt(image.dot(image));
    return new Vector(scale * image.x(), scale * image.y(), scale * image.z());
  }

  /** At least the factor by which it lengthens small angles about a direction. */
  double stretchAt(Vector direction) {
    double squares = 0;
    for (double entry : byRow) {
      squares += entry * entry;
    }
    Vector image = times(direction);
    return Math.sqrt(squares / image.dot(image));
  }

  private Vector times(Vector vector) {
    return new Vector(row(0, vector), row(3, vector), row(6, vector));
  }

  private double row(int at, Vector vector) {
    return byRow[at] * vector.x() + byRow[at + 1] * vector.y() + byRow[at + 2] * vector.z();
  }
}
