package skytile.arrow;

import skytile.exposure.Column;
import skytile.exposure.DetectionLayout;

/** The validity or the values of a layout's only declared column. */
record DeclaredBuffer(DetectionLayout layout, boolean isValidity) implements HistoryBuffer {
  @Override
  public long length(int detections) {
    return Math.ceilDiv((long) bits() * detections, Byte.SIZE);
  }

  private int bits() {
    Column.Type type = layout.column(0).type();
    return isValidity || type == Column.Type.BOOLEAN ? 1 : type.bytes() * Byte.SIZE;
  }

  @Override
  public byte[] render(byte[] records, int firstRow) {
    byte[] bytes = new byte[(int) length(layout.count(records))];
    int bits = bits();
    DetectionLayout.Reader record = layout.reader(records);
    for (int at = 0; record.next(); at += bits) {
      if (record.isMeasured(0)) {
        long value = (isValidity ? 1 : record.bits(0)) << (at % Byte.SIZE);
        for (int bit = 0; bit < bits; bit += Byte.SIZE) {
          bytes[(at + bit) / Byte.SIZE] |= (byte) (value >> bit);
        }
      }
    }
    return bytes;
  }
}
