package skytile.heads;

import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.apache.avro.io.BinaryData;
import skytile.alert.Alerts;
import skytile.alert.PreviousDetections;
import skytile.alert.PreviousDetections.Value;
import skytile.exposure.Band;
import skytile.exposure.DetectionCodec;
import skytile.world.Invariants;

/** Turns light alerts into the columns of a {@link HeadPage}. */
final class HeadPacker {
  private final Alerts light;
  private final ByteBuffer heads;

  /** Where each alert's next value lies. */
  private final int[] next;

  private final long[] values;
  private final byte[] room;

  HeadPacker(Alerts light) {
    this.light = light;
    heads = ByteBuffer.wrap(light.heads()).order(ByteOrder.LITTLE_ENDIAN);
    next = new int[light.size()];
    Arrays.setAll(next, light::headStart);
    values = new long[light.size()];
    room = HeadColumn.room(light.size());
  }

  List<byte[]> pack(HeadLayout layout) {
    List<byte[]> columns = new ArrayList<>(layout.columns());
    for (HeadLayout.Slot slot : layout.slots()) {
      read(slot);
      columns.add(HeadColumn.pack(values, room));
    }
    Invariants.check(
        Arrays.equals(next, light.headEnds()), "a light alert has the values of its schema");
    ByteBuffer previous = ByteBuffer.wrap(light.previous()).order(ByteOrder.LITTLE_ENDIAN);
    for (int band = 0; band < Band.values().length; band++) {
      for (Value value : Value.values()) {
        for (int row = 0; row < values.length; row++) {
          int at = row * PreviousDetections.ROW_BYTES + value.offset(band);
          values[row] = value == Value.MJD ? previous.getLong(at) : previous.getInt(at);
        }
        columns.add(HeadColumn.pack(values, room));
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
    for (int row = firstPresent; row < values.length; row++) {
      // A null repeats a neighbour's value, which makes the column no wider.
      values[row] = slot.isOptional() && values[row] == 0 ? values[row - 1] : read(slot, row);
    }
    if (firstPresent < values.length) {
      Arrays.fill(values, 0, firstPresent, values[firstPresent]);
    }
  }

  private long read(HeadLayout.Slot slot, int row) {
    int at = next[row];
    next[row] =
        switch (slot.encoding()) {
          case FLOAT -> at + Float.BYTES;
          case DOUBLE -> at + Double.BYTES;
          case VARINT -> BinaryData.skipLong(light.heads(), at);
        };
    return switch (slot.encoding()) {
      case FLOAT -> heads.getInt(at);
      case DOUBLE -> heads.getLong(at);
      case VARINT -> DetectionCodec.Reader.varint(light.heads(), at);
    };
  }
}
