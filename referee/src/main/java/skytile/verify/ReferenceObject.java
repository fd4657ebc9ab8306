package skytile.verify;

/** An object as the rule gives it, with what later exposures need of its detections. */
final class ReferenceObject {
  /** Micro-arcseconds in a radian. */
  static final double MICROARCSEC = 648000e6 / Math.PI;

  final long id;
  final Point anchor;
  int detections;
  long lastExposure;
  long history = DetectionDigest.EMPTY;

  /** The sum of the digests of its detections' columns that histories have. */
  long historyColumns = DetectionDigest.EMPTY;

  long eastSum;
  long northSum;

  ReferenceObject(long id) {
    this.id = id;
    anchor = Cells.centre(id);
  }

  /** The axes of the plane that touches the sky at the anchor. */
  record Axes(Point east, Point north) {}

  Axes axes() {
    double across = Math.sqrt(anchor.x() * anchor.x() + anchor.y() * anchor.y());
    Point east = new Point(-anchor.y() / across, anchor.x() / across, 0);
    return new Axes(east, new Point(-anchor.z() * east.y(), anchor.z() * east.x(), across));
  }

  /** A direction's offset along an axis, less its chip's shift, in micro-arcseconds. */
  static long offset(Point axis, Point direction, Point shift) {
    return (long) Math.rint(axis.dot(direction) * MICROARCSEC) - (long) Math.rint(axis.dot(shift));
  }

  void append(long exposureId, long digest, Point direction, Point shift) {
    Axes axes = axes();
    detections++;
    lastExposure = exposureId;
    history = DetectionDigest.append(history, digest);
    eastSum += offset(axes.east, direction, shift);
    northSum += offset(axes.north, direction, shift);
  }
}
