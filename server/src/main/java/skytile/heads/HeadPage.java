package skytile.heads;

import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.EnumMap;
import java.util.Map;
import java.util.Set;
import org.apache.avro.io.BinaryData;
import skytile.alert.AlertColumns;
import skytile.alert.AlertField;
import skytile.alert.AlertSchema;
import skytile.alert.Alerts;
import skytile.alert.LightAlerts;
import skytile.alert.PreviousDetections;
import skytile.alert.PreviousDetections.Value;
import skytile.exposure.Band;
import skytile.world.Bisection;

/**
 * The heads of some alerts of one exposure, in the stream's order, with their {@link
 * PreviousDetections}. A filter reads the columns that it names, and any row unpacks by itself to
 * the very bytes that it was packed from. Immutable, and safe on any thread.
 *
 * <p>Its bytes are the number of rows (4), a {@link HeadColumn} for each slot of the {@link
 * HeadLayout}, and one for each value of the previous detections, band by band.
 */
public final class HeadPage {
  private static final Value[] VALUES = Value.values();
  private static final int BANDS = Band.values().length;

  /** Every recipe begins with these two fields. */
  private static final int ALERT_ID = 0;

  private static final int OBJECT_ID = 1;
  private static final int COLUMN_HEAP_BYTES = 96;

  private final AlertSchema schema;
  private final HeadLayout layout;
  private final HeadLayout.Slot[] slots;
  private final byte[] bytes;
  private final int size;
  private final HeadColumn[] columns;

  /** Of bytes that {@link #bytes} gave for this schema, and that are known to be intact. */
  HeadPage(AlertSchema schema, byte[] bytes) {
    this.schema = schema;
    this.bytes = bytes;
    layout = HeadLayout.of(schema);
    slots = layout.slots().toArray(HeadLayout.Slot[]::new);
    size = ByteBuffer.wrap(bytes).getInt();
    columns = new HeadColumn[slots.length + BANDS * VALUES.length];
    for (int index = 0, at = Integer.BYTES; index < columns.length; at = columns[index++].end()) {
      columns[index] = new HeadColumn(bytes, at, size);
    }
  }

  /** Packs light alerts that have their previous detections. */
  public static HeadPage of(AlertSchema schema, Alerts light) {
    return new HeadPage(schema, new HeadPacker(light).pack(HeadLayout.of(schema)));
  }

  byte[] bytes() {
    return bytes;
  }

  public long heapBytes() {
    return bytes.length + (long) COLUMN_HEAP_BYTES * columns.length;
  }

  public int size() {
    return size;
  }

  public long objectId(int row) {
    return columns[OBJECT_ID].get(row);
  }

  public long alertId(int row) {
    return columns[ALERT_ID].get(row);
  }

  /** An alert's row, or -1. It is quickest if that is the likely one. */
  public int find(long objectId, long alertId, int likelyRow) {
    int row =
        likelyRow < size && alertId(likelyRow) == alertId
            ? likelyRow
            : Bisection.first(
                size,
                it -> objectId(it) != objectId ? objectId(it) > objectId : alertId(it) >= alertId);
    return row < size && alertId(row) == alertId ? row : -1;
  }

  /** One alert's value of a field that is a float in every recipe. */
  public float floatOf(AlertField field, int row) {
    return Float.intBitsToFloat((int) columns[layout.indexOf(field.fieldName())].get(row));
  }

  /** Unpacks rows, one after another. For one thread. */
  public final class Reader {
    private final byte[] head = new byte[schema.maxHeadBytes()];
    private final ByteBuffer fixed = ByteBuffer.wrap(head).order(ByteOrder.LITTLE_ENDIAN);
    private final ByteBuffer previous =
        ByteBuffer.allocate(PreviousDetections.ROW_BYTES).order(ByteOrder.LITTLE_ENDIAN);

    /** Puts a row of the page among other light alerts. */
    public void copy(int row, LightAlerts to, int itsRow) {
      for (int band = 0, column = slots.length; band < BANDS; band++) {
        previous.putLong(Value.MJD.offset(band), columns[column++].get(row));
        previous.putInt(Value.FLUX.offset(band), (int) columns[column++].get(row));
        previous.putInt(Value.FLUX_ERR.offset(band), (int) columns[column++].get(row));
      }
      to.put(itsRow, head, 0, unpack(row), previous.array(), 0);
    }

    /** Gives the head's length. */
    private int unpack(int row) {
      int at = 0;
      long value = 0;
      for (int slot = 0; slot < slots.length; slot++) {
        if (!slots[slot].isOptional() || value != 0) {
          value = columns[slot].get(row);
          at += write(slots[slot].encoding(), value, at);
        }
      }
      return at;
    }

    private int write(HeadLayout.Encoding encoding, long value, int at) {
      return switch (encoding) {
        case FLOAT -> {
          fixed.putInt(at, (int) value);
          yield Float.BYTES;
        }
        case DOUBLE -> {
          fixed.putLong(at, value);
          yield Double.BYTES;
        }
        case VARINT -> BinaryData.encodeLong(value, head, at);
      };
    }
  }

  /** The light alerts of these rows, in the order given. */
  public Alerts select(int[] rows) {
    LightAlerts some = new LightAlerts(rows.length);
    Reader reader = new Reader();
    for (int at = 0; at < rows.length; at++) {
      reader.copy(rows[at], some, at);
    }
    return some.finish();
  }

  /**
   * What a filter reads: these fields, and the previous detections as they are asked for.
   *
   * @param withDeclared whether it reads a declared column, for which every row is unpacked
   */
  public AlertColumns columns(Set<AlertField> fields, boolean withDeclared) {
    if (withDeclared) {
      int[] all = new int[size];
      Arrays.setAll(all, row -> row);
      return AlertColumns.decode(schema, select(all).heads(), size, fields).with(this::previous);
    }
    Map<AlertField, long[]> longs = new EnumMap<>(AlertField.class);
    Map<AlertField, double[]> doubles = new EnumMap<>(AlertField.class);
    for (AlertField field : fields) {
      int slot = layout.indexOf(field.fieldName());
      if (field.mayBeNull()) {
        doubles.put(field, reals(slot));
      } else {
        longs.put(field, wholes(slot, field.type()));
      }
    }
    return AlertColumns.of(longs, doubles, size).with(this::previous);
  }

  /** A field that the schema lacks is 0. */
  private long[] wholes(int slot, AlertField.Type type) {
    long[] values = slot < 0 ? new long[size] : columns[slot].all(size);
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

  /** A field that the schema lacks is null. */
  private double[] reals(int slot) {
    double[] values = slot < 0 ? new double[size] : reals(columns[slot], slots[slot].encoding());
    if (slot < 0 || slots[slot].isOptional()) {
      long[] branches = slot < 0 ? new long[size] : columns[slot - 1].all(size);
      Arrays.setAll(values, row -> branches[row] == 0 ? Double.NaN : values[row]);
    }
    return values;
  }

  private double[] previous(Value value, int band) {
    int index = slots.length + band * VALUES.length + Arrays.asList(VALUES).indexOf(value);
    return reals(
        columns[index],
        value == Value.MJD ? HeadLayout.Encoding.DOUBLE : HeadLayout.Encoding.FLOAT);
  }

  private double[] reals(HeadColumn column, HeadLayout.Encoding encoding) {
    long[] bits = column.all(size);
    double[] values = new double[size];
    for (int row = 0; row < size; row++) {
      values[row] =
          switch (encoding) {
            case FLOAT -> Float.intBitsToFloat((int) bits[row]);
            case DOUBLE -> Double.longBitsToDouble(bits[row]);
            case VARINT -> (double) bits[row];
          };
    }
    return values;
  }
}
