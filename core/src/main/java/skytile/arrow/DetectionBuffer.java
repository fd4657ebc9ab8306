package skytile.arrow;

import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import skytile.exposure.Band;
import skytile.exposure.DetectionCodec;
import skytile.exposure.DetectionLayout;

/** The buffers of the core fields of a column of detections. */
enum DetectionBuffer implements HistoryBuffer {
  ID(Long.SIZE),
  MJD(Double.SIZE),
  /** Where each band's letter ends. The offset before the first is not part of it. */
  BAND_ENDS(Integer.SIZE),
  BAND(Byte.SIZE),
  RA(Double.SIZE),
  DEC(Double.SIZE),
  FLUX_VALIDITY(1),
  FLUX(Float.SIZE),
  FLUX_ERR_VALIDITY(1),
  FLUX_ERR(Float.SIZE),
  FLAGS(Integer.SIZE);

  private final int bits;

  DetectionBuffer(int bits) {
    this.bits = bits;
  }

  @Override
  public DetectionLayout layout() {
    return DetectionLayout.CORE;
  }

  @Override
  public long length(int detections) {
    return Math.ceilDiv((long) bits * detections, Byte.SIZE);
  }

  @Override
  public byte[] render(byte[] records, int firstRow) {
    byte[] bytes = new byte[(int) length(DetectionCodec.count(records, 0, records.length))];
    ByteBuffer out = ByteBuffer.wrap(bytes).order(ByteOrder.LITTLE_ENDIAN);
    var record = new DetectionCodec.Reader(records, 0, records.length);
    for (int row = 0; record.next(); row++) {
      switch (this) {
        case ID -> out.putLong(record.id());
        case MJD -> out.putDouble(record.mjd());
        case BAND_ENDS -> out.putInt(firstRow + row + 1);
        case BAND -> out.put((byte) Band.ofCode(record.bandCode()).letter().charAt(0));
        case RA -> out.putDouble(record.ra());
        case DEC -> out.putDouble(record.dec());
        case FLUX_VALIDITY -> setIfMeasured(bytes, row, record.flux());
        case FLUX -> out.putFloat(orZero(record.flux()));
        case FLUX_ERR_VALIDITY -> setIfMeasured(bytes, row, record.fluxErr());
        case FLUX_ERR -> out.putFloat(orZero(record.fluxErr()));
        case FLAGS -> out.putInt(record.flags());
      }
    }
    return bytes;
  }

  private static void setIfMeasured(byte[] bitmap, int row, float value) {
    bitmap[row / Byte.SIZE] |= (byte) (Float.isNaN(value) ? 0 : 1 << (row % Byte.SIZE));
  }

  private static float orZero(float value) {
    return Float.isNaN(value) ? 0 : value;
  }
}
