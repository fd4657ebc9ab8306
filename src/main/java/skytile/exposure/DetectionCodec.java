package skytile.exposure;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import org.apache.avro.io.BinaryData;

/**
 * A detection as the Avro {@code Detection} record, which is also its stored form, so that a
 * history is copied into an alert as it lies. A <em>light curve</em> is such records end to end, by
 * rising id.
 *
 * <pre>
 * detectionId  varint
 * mjd 8, band 1, ra 8, dec 8, flux 4, fluxErr 4   (little-endian)
 * flags        varint
 * </pre>
 */
public final class DetectionCodec {
  public static final int MAX_BYTES = 10 + 33 + 5;

  private static final VarHandle DOUBLE =
      MethodHandles.byteArrayViewVarHandle(double[].class, ByteOrder.LITTLE_ENDIAN);
  private static final VarHandle INT =
      MethodHandles.byteArrayViewVarHandle(int[].class, ByteOrder.LITTLE_ENDIAN);

  private DetectionCodec() {}

  /** Writes one row at the offset, and returns the offset after it. */
  public static int write(Exposure exposure, int row, byte[] out, int offset) {
    int at = offset + BinaryData.encodeLong(exposure.alertId(row), out, offset);
    DOUBLE.set(out, at, exposure.mjd());
    out[at + 8] = (byte) (exposure.band().code() << 1);
    DOUBLE.set(out, at + 9, exposure.ra()[row]);
    DOUBLE.set(out, at + 17, exposure.dec()[row]);
    INT.set(out, at + 25, Float.floatToIntBits(exposure.flux()[row]));
    INT.set(out, at + 29, Float.floatToIntBits(exposure.fluxErr()[row]));
    return at + 33 + BinaryData.encodeInt(exposure.flags()[row], out, at + 33);
  }

  /** The offset at which a light curve's records of exposures later than the given one begin. */
  public static int endOfExposure(byte[] curve, int from, int to, long exposureId) {
    int at = from;
    while (at < to && Ids.exposureOf(readVarint(curve, at)) <= exposureId) {
      at = skipVarint(curve, skipVarint(curve, at) + 33);
    }
    return at;
  }

  private static long readVarint(byte[] bytes, int offset) {
    long zigzag = 0;
    for (int at = offset, shift = 0; ; at++, shift += 7) {
      zigzag |= (bytes[at] & 0x7fL) << shift;
      if (bytes[at] >= 0) {
        return zigzag >>> 1 ^ -(zigzag & 1);
      }
    }
  }

  private static int skipVarint(byte[] bytes, int offset) {
    int at = offset;
    while (bytes[at] < 0) {
      at++;
    }
    return at + 1;
  }
}
