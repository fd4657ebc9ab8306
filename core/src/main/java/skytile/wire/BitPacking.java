package skytile.wire;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;

/**
 * Frame-of-reference packing of a block of integers. A block is a width in bits (1 byte), its least
 * value (8 bytes, little-endian), and each value's excess over that in so many bits, lowest bit
 * first, up to a whole byte. Its count is not stored.
 */
public final class BitPacking {
  private static final int HEADER_BYTES = 1 + Long.BYTES;
  private static final VarHandle LONG =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);

  private BitPacking() {}

  /** The room that {@link #pack} needs for so many values. */
  public static int maxBytes(int count) {
    return HEADER_BYTES + (count + 1) * Long.BYTES;
  }

  /** Packs the first values, and gives the offset at which the block ends. */
  public static int pack(long[] values, int count, byte[] out, int offset) {
    long least = least(values, count);
    return pack(values, count, least, width(values, count, least), out, offset);
  }

  /** The same, if their least value and their width are known. */
  public static int pack(long[] values, int count, long least, int width, byte[] out, int offset) {
    out[offset] = (byte) width;
    LONG.set(out, offset + 1, least);
    return packBits(values, count, least, width, out, offset + HEADER_BYTES);
  }

  public static long least(long[] values, int count) {
    long least = Long.MAX_VALUE;
    for (int i = 0; i < count; i++) {
      least = Math.min(least, values[i]);
    }
    return least;
  }

  /** The bits that the greatest excess needs. */
  public static int width(long[] values, int count, long least) {
    long bits = 0;
    for (int i = 0; i < count; i++) {
      bits |= values[i] - least;
    }
    return Long.SIZE - Long.numberOfLeadingZeros(bits);
  }

  /** Packs a block without its header. It may write a word of zeros past the end that it gives. */
  public static int packBits(
      long[] values, int count, long least, int width, byte[] out, int offset) {
    int at = offset;
    long word = 0;
    int filled = 0;
    for (int i = width == 0 ? count : 0; i < count; i++) {
      long excess = values[i] - least;
      word |= excess << filled;
      filled += width;
      if (filled >= Long.SIZE) {
        LONG.set(out, at, word);
        at += Long.BYTES;
        filled -= Long.SIZE;
        word = filled == 0 ? 0 : excess >>> (width - filled);
      }
    }
    LONG.set(out, at, word);
    return at + Math.ceilDiv(filled, Byte.SIZE);
  }

  /** Unpacks a block into the first values, and gives the offset at which it ends. */
  public static int unpack(byte[] in, int offset, long[] values, int count) {
    int width = offset < in.length ? in[offset] : -1;
    int start = offset + HEADER_BYTES;
    int end = start + Math.ceilDiv(width * count, Byte.SIZE);
    if (width < 0 || width > Long.SIZE || end > in.length) {
      throw new Wire.Malformed("a packed block is cut short, or has a width of " + width);
    }
    return unpackBits(in, start, (long) LONG.get(in, offset + 1), width, values, count);
  }

  /** Unpacks a block that has no header, and gives the offset at which it ends. */
  public static int unpackBits(
      byte[] in, int start, long least, int width, long[] values, int count) {
    int end = start + ((width * count + 7) >>> 3);
    if (width <= Long.SIZE - Byte.SIZE && end + Long.BYTES <= in.length && count <= values.length) {
      // The compiler can see that these offsets are not negative, which spares a check of each.
      long mask = ~(-1L << width);
      long bit = (long) start << 3;
      for (int i = 0; i < count; i++, bit += width) {
        values[i] =
            least
                + ((long) LONG.get(in, (int) (bit >>> 3) & Integer.MAX_VALUE) >>> (bit & 7) & mask);
      }
    } else if (width == 0) {
      Arrays.fill(values, 0, count, least);
    } else {
      for (int i = 0; i < count; i++) {
        values[i] = least + excess(in, start, width, i);
      }
    }
    return end;
  }

  /** A block, from which single values are read without unpacking the rest. */
  public record View(byte[] in, int start, long least, int width) {
    public static View at(byte[] in, int offset) {
      return new View(in, offset + HEADER_BYTES, (long) LONG.get(in, offset + 1), in[offset]);
    }

    public long get(int index) {
      return width == 0 ? least : least + excess(in, start, width, index);
    }

    /** The offset at which it ends, if it has so many values. */
    public int end(int count) {
      return start + Math.ceilDiv(width * count, Byte.SIZE);
    }
  }

  private static long excess(byte[] in, int start, int width, int index) {
    int bit = width * index;
    int at = start + (bit >>> 3);
    int skipped = bit & 7;
    long excess = wordAt(in, at) >>> skipped;
    if (skipped + width > Long.SIZE) {
      excess |= (long) in[at + Long.BYTES] << (Long.SIZE - skipped);
    }
    return excess & -1L >>> (Long.SIZE - width);
  }

  /** Eight bytes, little-endian, of an array that has so many. Those past its end read as zero. */
  public static long wordAt(byte[] in, int at) {
    int over = at + Long.BYTES - in.length;
    return over <= 0
        ? (long) LONG.get(in, at)
        : (long) LONG.get(in, in.length - Long.BYTES) >>> (over * Byte.SIZE);
  }
}
