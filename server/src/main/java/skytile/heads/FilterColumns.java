package skytile.heads;

import java.util.EnumMap;
import java.util.Map;
import java.util.Set;
import java.util.function.IntFunction;
import org.apache.commons.lang3.ArrayFill;
import skytile.alert.AlertColumns;
import skytile.alert.AlertField;
import skytile.alert.DeclaredValues;
import skytile.alert.PreviousDetections.Value;
import skytile.exposure.Column;
import skytile.heads.HeadLayout.Encoding;

/**
 * Turns the packed columns of some heads into the values that filters read.
 *
 * @param bits gives a new array of a column, by its index in the layout
 */
record FilterColumns(HeadLayout layout, int size, IntFunction<long[]> bits) {
  /** A field that the schema lacks is null, or else 0. */
  AlertColumns of(Set<AlertField> fields) {
    Map<AlertField, long[]> longs = new EnumMap<>(AlertField.class);
    Map<AlertField, double[]> doubles = new EnumMap<>(AlertField.class);
    for (AlertField field : fields) {
      int slot = layout.indexOf(field.fieldName());
      if (field.mayBeNull()) {
        doubles.put(field, reals(slot));
      } else {
        longs.put(field, slot < 0 ? new long[size] : wholes(slot, field.type()));
      }
    }
    return AlertColumns.of(longs, doubles, new DeclaredValues(size, this::declared), size)
        .with(this::previous);
  }

  private long[] wholes(int slot, AlertField.Type type) {
    long[] values = bits.apply(slot);
    // Flags have no sign, and true was read as the varint of -1.
    long mask =
        switch (type) {
          case FLAGS -> 0xffff_ffffL;
          case BOOLEAN -> 1;
          default -> -1;
        };
    for (int row = 0; row < size; row++) {
      values[row] &= mask;
    }
    return values;
  }

  private double[] reals(int slot) {
    if (slot < 0) {
      return ArrayFill.fill(new double[size], Double.NaN);
    }
    double[] values = reals(slot, layout.slots().get(slot).encoding());
    if (layout.slots().get(slot).isOptional()) {
      long[] branches = bits.apply(slot - 1);
      for (int row = 0; row < size; row++) {
        values[row] = branches[row] == 0 ? Double.NaN : values[row];
      }
    }
    return values;
  }

  private double[] previous(Value value, int band) {
    return reals(
        layout.columnOf(value, band), value == Value.MJD ? Encoding.DOUBLE : Encoding.FLOAT);
  }

  private void declared(Column column, DeclaredValues.Taker taker) {
    int slot = layout.indexOf(column.name());
    if (slot >= 0) {
      long[] branches = bits.apply(slot - 1);
      long[] values = wholes(slot, AlertField.Type.of(column.type()));
      for (int row = 0; row < size; row++) {
        if (branches[row] != 0) {
          taker.take(row, values[row]);
        }
      }
    }
  }

  private double[] reals(int column, Encoding encoding) {
    long[] all = bits.apply(column);
    double[] values = new double[size];
    for (int row = 0; row < size; row++) {
      values[row] =
          switch (encoding) {
            case FLOAT -> Float.intBitsToFloat((int) all[row]);
            case DOUBLE -> Double.longBitsToDouble(all[row]);
            case VARINT -> (double) all[row];
          };
    }
    return values;
  }
}
