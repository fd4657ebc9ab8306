package skytile.alert;

import it.unimi.dsi.fastutil.bytes.ByteArrays;

/**
 * Gathers light alerts with their {@link PreviousDetections}, in any order of rows. For one thread.
 */
public final class LightAlerts {
  private final int[] starts;
  private final int[] lengths;
  private final byte[] previous;
  private byte[] bytes = ByteArrays.EMPTY_ARRAY;
  private int length;
  private boolean isInOrder = true;
  private int added;

  public LightAlerts(int rows) {
    starts = new int[rows];
    lengths = new int[rows];
    previous = new byte[Math.multiplyExact(rows, PreviousDetections.ROW_BYTES)];
  }

  public boolean has(int row) {
    return lengths[row] > 0;
  }

  /** Copies a row's alert, and the row of previous detections that starts at an offset. */
  public void put(int row, byte[] alert, int from, int to, byte[] itsPrevious, int offset) {
    // The first alert tells how long they are, which declared columns make hard to foresee.
    int expected = length == 0 ? starts.length * ((to - from) * 9 / 8) : 0;
    bytes = ByteArrays.grow(bytes, Math.max(expected, length + to - from), length);
    System.arraycopy(alert, from, bytes, length, to - from);
    starts[row] = length;
    lengths[row] = to - from;
    length += to - from;
    isInOrder &= row == added++;
    int size = PreviousDetections.ROW_BYTES;
    System.arraycopy(itsPrevious, offset, previous, row * size, size);
  }

  /** The same from a row of other light alerts. Those from release 4.1 have no previous ones. */
  public void put(int row, Alerts light, int itsRow) {
    boolean hasPrevious = light.previous().length > 0;
    put(
        row,
        light.heads(),
        light.headStart(itsRow),
        light.headEnds()[itsRow],
        hasPrevious ? light.previous() : PreviousDetections.NONE,
        hasPrevious ? itsRow * PreviousDetections.ROW_BYTES : 0);
  }

  /** Called once all rows have been put. */
  public Alerts finish() {
    byte[] inOrder = isInOrder ? bytes : new byte[length];
    int[] ends = new int[starts.length];
    for (int row = 0, end = 0; row < ends.length; row++) {
      if (!isInOrder) {
        System.arraycopy(bytes, starts[row], inOrder, end, lengths[row]);
      }
      end += lengths[row];
      ends[row] = end;
    }
    return Alerts.light(inOrder, ends, previous);
  }
}
