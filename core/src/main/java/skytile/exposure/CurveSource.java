package skytile.exposure;

import java.util.Optional;

/** Some objects' light curves, by rising object id, for one thread to take one by one. */
public interface CurveSource {
  /** At least the length, as Avro records, of those that {@link #read} adds. */
  int recordBytes();

  /**
   * Adds the detections of the object with this index, or else gives a curve that is too long. It
   * may be asked again.
   */
  Optional<PagedCurve> read(int object, Curve into);
}
