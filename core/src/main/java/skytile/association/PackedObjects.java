package skytile.association;

import it.unimi.dsi.fastutil.bytes.ByteArrays;
import java.util.Arrays;
import java.util.List;
import skytile.exposure.Stripe;
import skytile.wire.BitPacking;

/**
 * {@link KnownObjects} for the wire, in about a quarter of their bytes. Each block of rows has its
 * five columns in turn, by {@link BitPacking}.
 */
public record PackedObjects(int size, List<byte[]> stripes) {
  private static final int BLOCK_ROWS = 128;

  public static PackedObjects of(KnownObjects objects) {
    return new PackedObjects(
        objects.size(),
        Stripe.of(objects.size()).map(rows -> pack(columnsOf(objects), rows)).toList());
  }

  private static byte[] pack(List<long[]> columns, Stripe rows) {
    long[] block = new long[BLOCK_ROWS];
    int most = columns.size() * BitPacking.maxBytes(BLOCK_ROWS);
    byte[] out = new byte[most + Long.BYTES * (rows.to() - rows.from()) * 3 / 2];
    int end = 0;
    for (int from = rows.from(); from < rows.to(); from += BLOCK_ROWS) {
      int count = Math.min(BLOCK_ROWS, rows.to() - from);
      out = ByteArrays.grow(out, end + most);
      for (long[] column : columns) {
        System.arraycopy(column, from, block, 0, count);
        end = BitPacking.pack(block, count, out, end);
      }
    }
    return Arrays.copyOf(out, end);
  }

  public KnownObjects unpacked() {
    KnownObjects objects = KnownObjects.blank(size);
    Stripe.of(size).forEach(rows -> unpack(stripes.get(rows.number()), rows, columnsOf(objects)));
    return objects;
  }

  private static void unpack(byte[] bytes, Stripe rows, List<long[]> columns) {
    long[] block = new long[BLOCK_ROWS];
    for (int from = rows.from(), at = 0; from < rows.to(); from += BLOCK_ROWS) {
      int count = Math.min(BLOCK_ROWS, rows.to() - from);
      for (long[] column : columns) {
        at = BitPacking.unpack(bytes, at, block, count);
        System.arraycopy(block, 0, column, from, count);
      }
    }
  }

  public boolean isSameAs(PackedObjects other) {
    return size == other.size && Arrays.deepEquals(stripes.toArray(), other.stripes.toArray());
  }

  private static List<long[]> columnsOf(KnownObjects all) {
    return List.of(all.ids(), all.counts(), all.eastSums(), all.northSums(), all.lastExposures());
  }
}
