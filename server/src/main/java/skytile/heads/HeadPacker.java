package skytile.heads;

import static java.nio.ByteOrder.LITTLE_ENDIAN;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import skytile.alert.Alerts;
import skytile.alert.PreviousDetections;
import skytile.alert.PreviousDetections.Value;
import skytile.exposure.Band;
import skytile.exposure.DetectionCodec;
import skytile.world.Invariants;

/** Turns light alerts into the columns of a {@link HeadPage}. */
final class HeadPacker {
  private static final VarHandle INT =
      MethodHandles.byteArrayViewVarHandle(int[].class, LITTLE_ENDIAN);
  private static final VarHandle LONG =
      MethodHandles.byteArrayViewVarHandle(long[].class, LITTLE_ENDIAN);

  private final Alerts light;

  /** Where each alert's next value lies. */
  private final int[] next;

  private final long[] values;
  private final HeadColumn.Packer packer;

  HeadPacker(Alerts light) {
    this.light = light;
    next = new int[light.size()];
    Arrays.setAll(next, light::headStart);
    values = new long[light.size()];
    packer = new HeadColumn.Packer(light.size());
  }

  List<byte[]> pack(HeadLayout layout) {
    List<byte[]> columns = new ArrayList<>(layout.columns());
    for (HeadLayout.Slot slot : layout.slots()) {
      read(slot);
      columns.add(packer.pack(values));
    }
    Invariants.check(
        Arrays.equals(next, light.headEnds()), "a light alert has the values of its schema");
    for (int band = 0; band < Band.values().length; band++) {
      for (Value value : Value.values()) {
        readPrevious(value.offset(band), value == Value.MJD);
        columns.add(packer.pack(values));
      }
    }
    return columns;
  }

  /** The values still hold the branches of an optional slot. */
  private void read(HeadLayout.Slot slot) {
    int firstPresent = 0;
    while (slot.isOptional() && firstPresent < values.length && values[firstPresent] == 0) {
      firstPresent++;
    }
    if (firstPresent < values.length) {
      read(slot, firstPresent);
      Arrays.fill(values, 0, firstPresent, values[firstPresent]);
    }
  }

  private void read(HeadLayout.Slot slot, int firstRow) {
    byte[] heads = light.heads();
    boolean isOptional = slot.isOptional();
    boolean isFloat = slot.encoding() == HeadLayout.Encoding.FLOAT;
    boolean isDouble = slot.encoding() == HeadLayout.Encoding.DOUBLE;
    long value = 0;
    for (int row = firstRow; row < values.length; values[row++] = value) {
      int at = next[row];
      if (isOptional && values[row] == 0) {
        continue; // A null repeats a neighbour's value, which makes the column no wider.
      }
      if (isFloat) {
        value = (int) INT.get(heads, at);
        next[row] = at + Float.BYTES;
      } else if (isDouble) {
        value = (long) LONG.get(heads, at);
        next[row] = at + Double.BYTES;
      } else if (heads[at] >= 0) {
        value = heads[at] >> 1 ^ -(heads[at] & 1);
        next[row] = at + 1;
      } else {
        value = DetectionCodec.Reader.varint(heads, at);
        next[row] = DetectionCodec.Reader.endOfVarint(heads, at);
      }
    }
  }

  private void readPrevious(int offset, boolean isDouble) {
    byte[] previous = light.previous();
    for (int row = 0, at = offset; row < values.length; row++, at += PreviousDetections.ROW_BYTES) {
      values[row] = isDouble ? (long) LONG.get(previous, at) : (int) INT.get(previous, at);
    }
  }
}
