package skytile.association;

import java.util.stream.IntStream;
import skytile.sky.Cone;
import skytile.sky.Vector;

/** {@link SkyRows} as the rule reads them: one by one, and indexed by place. */
final class Detections {
  /** The strengths at which the second and each later grade begins. */
  private static final double[] GRADES_FROM = {7, 12, 25};

  static final int GRADES = GRADES_FROM.length + 1;

  private final SkyRows columns;
  private final double[] xyz;
  private final CellIndex index;

  Detections(SkyRows columns, Scale scale) {
    this.columns = columns;
    xyz = columns.xyz();
    index = new CellIndex(columns.ownIds(), scale);
  }

  Seekers seekers(Scale scale) {
    return new Seekers(columns.ownIds(), xyz, scale.unitArcsec());
  }

  int crowd(int detection) {
    return columns.crowds()[detection];
  }

  /** From 0 for the weakest. Each grade has a scatter of its own. */
  int grade(int detection) {
    int grade = 0;
    for (double from : GRADES_FROM) {
      grade += columns.strengths()[detection] >= from ? 1 : 0;
    }
    return grade;
  }

  int chip(int detection) {
    return Byte.toUnsignedInt(columns.chips()[detection]);
  }

  int size() {
    return columns.size();
  }

  CellIndex index() {
    return index;
  }

  long cell(int detection) {
    return index.gridCell(detection);
  }

  /** Rows rise with alert ids, so they break the rule's ties. */
  int row(int detection) {
    return columns.rows()[detection];
  }

  /** The id of the object that this detection would found. */
  long ownId(int detection) {
    return columns.ownIds()[detection];
  }

  Vector vector(int detection) {
    return new Vector(xyz[3 * detection], xyz[3 * detection + 1], xyz[3 * detection + 2]);
  }

  double chordSquared(int detection, Vector from) {
    return from.chordSquared(xyz[3 * detection], xyz[3 * detection + 1], xyz[3 * detection + 2]);
  }

  boolean areWithin(Cone cone) {
    return IntStream.range(0, size()).allMatch(at -> cone.contains(vector(at)));
  }

  /** Whether {@code a} comes before {@code b}, strongest first. */
  boolean outranks(int a, int b) {
    double first = columns.strengths()[a];
    double second = columns.strengths()[b];
    return first > second || (first == second && row(a) < row(b));
  }
}
