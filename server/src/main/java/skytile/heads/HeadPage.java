package skytile.heads;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.List;
import java.util.Set;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.apache.avro.io.BinaryData;
import org.jspecify.annotations.Nullable;
import skytile.alert.AlertColumns;
import skytile.alert.AlertField;
import skytile.alert.AlertSchema;
import skytile.alert.Alerts;
import skytile.exposure.Ids;
import skytile.world.Bisection;

/**
 * The heads of some alerts, in the stream's order, with their {@link PreviousDetections}. It has
 * the columns of a {@link HeadLayout}, and fetches each when it is first read. So a filter touches
 * just those that it names. Any row unpacks by itself to the very bytes that it was packed from.
 * Nobody changes it, and it is safe on any thread.
 */
public final class HeadPage {
  /** A page as it is stored and sent: the bytes of each {@link HeadColumn}. */
  public record Packed(int rows, List<byte[]> columns) {
    public long bytes() {
      return columns.stream().mapToLong(it -> it.length).sum();
    }
  }

  /** Every recipe begins with these two fields. */
  private static final int ALERT_ID = 0;

  private static final int OBJECT_ID = 1;
  private static final int COLUMN_HEAP_BYTES = 112;

  private static final VarHandle INT =
      MethodHandles.byteArrayViewVarHandle(int[].class, ByteOrder.LITTLE_ENDIAN);
  private static final VarHandle LONG =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);

  private final HeadLayout layout;
  private final HeadLayout.Slot[] slots;
  private final int size;
  private final IntFunction<byte[]> source;

  /** Two threads may each fetch a column, and either one's serves. */
  private final @Nullable HeadColumn[] columns;

  /** Of columns that were packed for this schema, and that the source knows to be intact. */
  HeadPage(AlertSchema schema, int size, IntFunction<byte[]> source) {
    this.size = size;
    this.source = source;
    layout = HeadLayout.of(schema);
    slots = layout.slots().toArray(HeadLayout.Slot[]::new);
    columns = new HeadColumn[layout.columns()];
  }

  public static HeadPage of(AlertSchema schema, Packed packed) {
    return new HeadPage(schema, packed.rows, packed.columns::get);
  }

  /** Packs light alerts that have their previous detections. */
  public static HeadPage of(AlertSchema schema, Alerts light) {
    return of(schema, new Packed(light.size(), new HeadPacker(light).pack(HeadLayout.of(schema))));
  }

  public Packed packed() {
    return new Packed(size, IntStream.range(0, columns.length).mapToObj(source).toList());
  }

  /** Just these rows, which rise, without unpacking them. */
  public Packed packed(int[] rows) {
    if (rows.length == size) {
      return packed();
    }
    IntArrayList bounds = new IntArrayList();
    for (int from = 0, to = 1; to <= rows.length; to++) {
      if (to == rows.length || rows[to] > rows[to - 1] + 1) {
        bounds.add(rows[from]);
        bounds.add(rows[to - 1] + 1);
        from = to;
      }
    }
    int[] runs = bounds.toIntArray();
    return new Packed(
        rows.length,
        IntStream.range(0, columns.length).mapToObj(it -> column(it).select(rows, runs)).toList());
  }

  public long heapBytes() {
    return packed().bytes() + (long) COLUMN_HEAP_BYTES * columns.length;
  }

  public int size() {
    return size;
  }

  public long objectId(int row) {
    return column(OBJECT_ID).get(row);
  }

  public long alertId(int row) {
    return column(ALERT_ID).get(row);
  }

  /** A new array. */
  public long[] objectIds() {
    return column(OBJECT_ID).all(size);
  }

  /** A new array. */
  public long[] alertIds() {
    return column(ALERT_ID).all(size);
  }

  /** An alert's row, or -1. It is quickest if that is the likely one. */
  public int find(long objectId, long alertId, int likelyRow) {
    int row =
        likelyRow < size && alertId(likelyRow) == alertId
            ? likelyRow
            : Bisection.first(
                size, it -> Ids.compareInStream(objectId(it), alertId(it), objectId, alertId) >= 0);
    return row < size && alertId(row) == alertId ? row : -1;
  }

  /** One alert's value of a field that is a float in every recipe. */
  public float floatOf(AlertField field, int row) {
    return Float.intBitsToFloat((int) column(layout.indexOf(field.fieldName())).get(row));
  }

  /** Writes a row's light alert at an offset, and gives the offset after it. */
  public int unpack(int row, byte[] out, int offset) {
    int at = offset;
    long value = 0;
    for (int slot = 0; slot < slots.length; slot++) {
      if (!slots[slot].isOptional() || value != 0) {
        value = column(slot).get(row);
        at += write(slots[slot].encoding(), value, out, at);
      }
    }
    return at;
  }

  private static int write(HeadLayout.Encoding encoding, long value, byte[] out, int at) {
    return switch (encoding) {
      case FLOAT -> {
        INT.set(out, at, (int) value);
        yield Float.BYTES;
      }
      case DOUBLE -> {
        LONG.set(out, at, value);
        yield Double.BYTES;
      }
      case VARINT -> BinaryData.encodeLong(value, out, at);
    };
  }

  /** What a filter reads: these fields, and other columns as it asks for them. */
  public AlertColumns columns(Set<AlertField> fields) {
    return new FilterColumns(layout, size, index -> column(index).all(size)).of(fields);
  }

  /**
   * The same of rows that lie in several pages of one schema.
   *
   * @param pageOf for each row, the index of its page
   * @param placeOf and its place there
   */
  public static AlertColumns columns(
      AlertSchema schema,
      List<HeadPage> pages,
      int[] pageOf,
      int[] placeOf,
      Set<AlertField> fields) {
    IntFunction<long[]> gather =
        index -> {
          HeadColumn[] its = pages.stream().map(it -> it.column(index)).toArray(HeadColumn[]::new);
          long[] bits = new long[pageOf.length];
          for (int row = 0; row < bits.length; row++) {
            bits[row] = its[pageOf[row]].get(placeOf[row]);
          }
          return bits;
        };
    return new FilterColumns(HeadLayout.of(schema), pageOf.length, gather).of(fields);
  }

  private HeadColumn column(int index) {
    HeadColumn column = columns[index];
    if (column == null) {
      column = new HeadColumn(source.apply(index));
      columns[index] = column;
    }
    return column;
  }
}
