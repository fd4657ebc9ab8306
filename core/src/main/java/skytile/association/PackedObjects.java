package skytile.association;

import it.unimi.dsi.fastutil.bytes.ByteArrays;
import java.util.Arrays;
import java.util.List;
import skytile.wire.BitPacking;

/**
 * {@link KnownObjects} for the wire, in about a quarter of their bytes. Each block of rows has its
 * five columns in turn, by {@link BitPacking}.
 */
public record PackedObjects(int size, byte[] blocks) {
  private static final int BLOCK_ROWS = 128;

  public static PackedObjects of(KnownObjects objects) {
    List<long[]> columns = columnsOf(objects);
    long[] block = new long[BLOCK_ROWS];
    int most = columns.size() * BitPacking.maxBytes(BLOCK_ROWS);
    byte[] out = new byte[most + Long.BYTES * objects.size() * 3 / 2];
    int end = 0;
    for (int from = 0; from < objects.size(); from += BLOCK_ROWS) {
      int count = Math.min(BLOCK_ROWS, objects.size() - from);
      out = ByteArrays.grow(out, end + most);
      for (long[] column : columns) {
        System.arraycopy(column, from, block, 0, count);
        end = BitPacking.pack(block, count, out, end);
      }
    }
    return new PackedObjects(objects.size(), Arrays.copyOf(out, end));
  }

  public KnownObjects unpacked() {
    KnownObjects objects = KnownObjects.blank(size);
    List<long[]> columns = columnsOf(objects);
    long[] block = new long[BLOCK_ROWS];
    for (int from = 0, at = 0; from < size; from += BLOCK_ROWS) {
      int count = Math.min(BLOCK_ROWS, size - from);
      for (long[] column : columns) {
        at = BitPacking.unpack(blocks, at, block, count);
        System.arraycopy(block, 0, column, from, count);
      }
    }
    return objects;
  }

  private static List<long[]> columnsOf(KnownObjects all) {
    return List.of(all.ids(), all.counts(), all.eastSums(), all.northSums(), all.lastExposures());
  }
}
