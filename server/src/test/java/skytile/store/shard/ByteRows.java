package skytile.store.shard;

import static java.util.Objects.requireNonNull;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import skytile.exposure.DetectionCodec;
import skytile.wire.BitPacking;

/**
 * The layout that {@link LayoutBench} holds against bit-packed columns. A row has whole bytes of
 * each field's excess over the block's least, and all rows have one length, so no value needs a
 * shift.
 *
 * <pre>
 * for time, key, ra, dec, flux, fluxErr and flags: the least value 8, and a width in bytes 1
 * the rows
 * </pre>
 */
final class ByteRows {
  static final int FIELDS = 7;
  private static final int HEADER_BYTES = 9;
  private static final VarHandle LONG =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);
  private static final VarHandle INT =
      MethodHandles.byteArrayViewVarHandle(int[].class, ByteOrder.LITTLE_ENDIAN);

  private ByteRows() {}

  static int pack(long[][] fields, int rows, byte[] out) {
    for (int field = 0; field < FIELDS; field++) {
      long least = BitPacking.least(fields[field], rows);
      LONG.set(out, HEADER_BYTES * field, least);
      out[HEADER_BYTES * field + 8] =
          (byte) Math.ceilDiv(BitPacking.width(fields[field], rows, least), 8);
    }
    int at = HEADER_BYTES * FIELDS;
    for (int row = 0; row < rows; row++) {
      for (int field = 0; field < FIELDS; field++) {
        LONG.set(out, at, fields[field][row] - least(out, 0, field));
        at += width(out, 0, field);
      }
    }
    return at;
  }

  static int writeRecords(byte[] block, int offset, int rows, Times times, byte[] records) {
    byte[] in = requireNonNull(block);
    byte[] out = requireNonNull(records);
    long[] table = requireNonNull(times.words);
    long least0 = least(in, offset, 0);
    int width0 = width(in, offset, 0);
    long mask0 = mask(width0);
    long least1 = least(in, offset, 1);
    int width1 = width(in, offset, 1);
    long mask1 = mask(width1);
    long least2 = least(in, offset, 2);
    int width2 = width(in, offset, 2);
    long mask2 = mask(width2);
    long least3 = least(in, offset, 3);
    int width3 = width(in, offset, 3);
    long mask3 = mask(width3);
    long least4 = least(in, offset, 4);
    int width4 = width(in, offset, 4);
    long mask4 = mask(width4);
    long least5 = least(in, offset, 5);
    int width5 = width(in, offset, 5);
    long mask5 = mask(width5);
    long least6 = least(in, offset, 6);
    int width6 = width(in, offset, 6);
    long mask6 = mask(width6);

    int at = 0;
    for (int row = 0, from = offset + HEADER_BYTES * FIELDS; row < rows; row++) {
      int time = 2 * (int) (least0 + (word(in, from) & mask0));
      from += width0;
      long exposure = table[time];
      int key = (int) (least1 + (word(in, from) & mask1));
      from += width1;
      INT.set(out, at, Integer.expand(key, 0x7f7f7f7e) | 0x80808080);
      LONG.set(out, at + 4, exposure | key >>> 27);
      at += (int) (exposure >>> Times.LENGTH_SHIFT);
      LONG.set(out, at, table[time + 1]);
      out[at + 8] = (byte) (exposure >>> Times.BAND_SHIFT);
      LONG.set(out, at + 9, least2 + (word(in, from) & mask2));
      from += width2;
      LONG.set(out, at + 17, least3 + (word(in, from) & mask3));
      from += width3;
      INT.set(out, at + 25, (int) (least4 + (word(in, from) & mask4)));
      from += width4;
      INT.set(out, at + 29, (int) (least5 + (word(in, from) & mask5)));
      from += width5;
      at = DetectionCodec.writeFlags((int) (least6 + (word(in, from) & mask6)), out, at + 33);
      from += width6;
    }
    return at;
  }

  private static long word(byte[] in, int at) {
    return (long) LONG.get(in, at & Integer.MAX_VALUE);
  }

  private static long least(byte[] in, int offset, int field) {
    return word(in, offset + HEADER_BYTES * field);
  }

  private static int width(byte[] in, int offset, int field) {
    return in[offset + HEADER_BYTES * field + 8];
  }

  private static long mask(int width) {
    return width == 0 ? 0 : -1L >>> (Long.SIZE - Byte.SIZE * width);
  }
}
