package skytile.exposure;

import java.util.Optional;
import skytile.wire.ByteSink;

/** Some objects' light curves, by rising object id, for one thread to take one by one. */
public interface CurveSource {
  /** At least the length, as Avro records, of those that {@link #read} adds. */
  int recordBytes();

  /**
   * Adds the detections of the object with this index, or else gives a curve that is too long. It
   * may be asked again.
   */
  Optional<PagedCurve> read(int object, Curve into);

  /**
   * Writes the records up to an exposure of a curve that is not too long, as a history's entries.
   */
  default void write(int object, long through, DetectionLayout entries, ByteSink out) {
    Curve curve = new Curve(true, 0);
    curve.startObject(through, through);
    read(object, curve);
    byte[] room = new byte[DetectionLayout.ROOM_BYTES];
    entries.widen(curve.records, 0, curve.recordsEnd, entries.cellsOf(curve.extras), 0, room, out);
  }
}
