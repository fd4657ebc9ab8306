package skytile.exposure;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import org.apache.avro.io.BinaryData;

/**
 * A detection as the Avro {@code Detection} record, which is how an alert holds it. A <em>light
 * curve</em> is such records end to end, by rising id.
 *
 * <pre>
 * detectionId  varint
 * mjd 8, band 1, ra 8, dec 8, flux 4, fluxErr 4   (little-endian)
 * flags        varint
 * </pre>
 */
public final class DetectionCodec {
  public static final int MIN_BYTES = 1 + 33 + 1;
  public static final int MAX_BYTES = 10 + 33 + 5;

  private static final VarHandle DOUBLE =
      MethodHandles.byteArrayViewVarHandle(double[].class, ByteOrder.LITTLE_ENDIAN);
  private static final VarHandle LONG =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);
  private static final VarHandle INT =
      MethodHandles.byteArrayViewVarHandle(int[].class, ByteOrder.LITTLE_ENDIAN);

  private DetectionCodec() {}

  /** Writes one row at the offset, and returns the offset after it. */
  public static int write(Exposure exposure, int row, byte[] out, int offset) {
    return write(
        exposure.alertId(row),
        exposure.mjd(),
        exposure.band().code(),
        exposure.ra()[row],
        exposure.dec()[row],
        Float.floatToIntBits(exposure.flux()[row]),
        Float.floatToIntBits(exposure.fluxErr()[row]),
        exposure.flags()[row],
        out,
        offset);
  }

  /** Writes one record at the offset, and returns the offset after it. */
  public static int write(
      long id,
      double mjd,
      int bandCode,
      double ra,
      double dec,
      int fluxBits,
      int fluxErrBits,
      int flags,
      byte[] out,
      int offset) {
    int at = writeId(id, out, offset);
    DOUBLE.set(out, at, mjd);
    out[at + 8] = (byte) (bandCode << 1);
    DOUBLE.set(out, at + 9, ra);
    DOUBLE.set(out, at + 17, dec);
    LONG.set(out, at + 25, (long) fluxErrBits << Integer.SIZE | Integer.toUnsignedLong(fluxBits));
    return writeFlags(flags, out, at + 33);
  }

  /** Writes a record's last field, and returns the offset after it. */
  public static int writeFlags(int flags, byte[] out, int offset) {
    if (flags >>> 6 != 0) {
      return offset + BinaryData.encodeInt(flags, out, offset);
    }
    out[offset] = (byte) (flags << 1);
    return offset + 1;
  }

  /** An id of up to eight bytes is written as one word, whose excess the next field overwrites. */
  private static int writeId(long id, byte[] out, int offset) {
    if (id >>> 55 != 0) {
      return offset + BinaryData.encodeLong(id, out, offset);
    }
    long word = Long.expand(id << 1, 0x7f7f7f7f7f7f7f7fL);
    int unused = Long.numberOfLeadingZeros(word | 1) & -Byte.SIZE;
    LONG.set(out, offset, word | 0x0080808080808080L >>> unused);
    return offset + Long.BYTES - (unused >> 3);
  }

  /** The length of the record that has this id and these flags. */
  public static int length(long id, int flags) {
    return varintBytes(id) + 33 + varintBytes(flags);
  }

  private static int varintBytes(long value) {
    return (70 - Long.numberOfLeadingZeros((value << 1 ^ value >> 63) | 1)) / 7;
  }

  public static int count(byte[] records, int from, int to) {
    int count = 0;
    for (Reader reader = new Reader(records, from, to); reader.next(); ) {
      count++;
    }
    return count;
  }

  /** A cursor over records that lie end to end. It starts before the first. */
  public static sealed class Reader permits DetectionLayout.Reader {
    final byte[] bytes;
    private final int limit;
    private int start;
    private int fixed;
    int end;
    private long id;
    private int flags;

    public Reader(byte[] bytes, int from, int to) {
      this.bytes = bytes;
      this.end = from;
      this.limit = to;
    }

    /** Goes to before the record that starts at an offset. */
    public Reader restart(int offset) {
      end = offset;
      return this;
    }

    /** Moves to the next record, and says whether there is one. */
    public boolean next() {
      if (end >= limit) {
        return false;
      }
      start = end;
      // An id of up to eight bytes is unpacked from one word, and most flags are zero.
      long word = (long) LONG.get(bytes, start);
      long lastBytes = ~word & 0x8080808080808080L;
      if (lastBytes == 0) {
        id = varint(bytes, start);
        end = endOfVarint(bytes, start);
      } else {
        id = Long.compress(word & (lastBytes ^ (lastBytes - 1)), 0x7f7f7f7f7f7f7f7fL) >>> 1;
        end += (Long.numberOfTrailingZeros(lastBytes) + 1) >> 3;
      }
      fixed = end;
      end += 33;
      if (bytes[end] == 0) {
        flags = 0;
        end++;
      } else {
        flags = (int) varint(bytes, end);
        end = endOfVarint(bytes, end);
      }
      return true;
    }

    /** Static, because a reader that is passed to a rare call cannot be kept in registers. */
    public static long varint(byte[] bytes, int from) {
      int at = from;
      byte last = bytes[at++];
      long zigzag = last & 0x7f;
      for (int shift = 7; last < 0; shift += 7) {
        last = bytes[at++];
        zigzag |= (last & 0x7fL) << shift;
      }
      return zigzag >>> 1 ^ -(zigzag & 1);
    }

    public static int endOfVarint(byte[] bytes, int from) {
      long lastBytes = from + Long.BYTES > bytes.length ? 0 : lastBytes(bytes, from);
      if (lastBytes != 0) {
        return from + ((Long.numberOfTrailingZeros(lastBytes) + 1) >> 3);
      }
      int at = from;
      while (bytes[at] < 0) {
        at++;
      }
      return at + 1;
    }

    /** The high bit of each byte of a word that could end a varint. */
    private static long lastBytes(byte[] bytes, int from) {
      return ~(long) LONG.get(bytes, from) & 0x8080808080808080L;
    }

    /** The offset after the record that starts at this one. */
    public static int endOfRecord(byte[] bytes, int from) {
      return endOfVarint(bytes, endOfVarint(bytes, from) + 33);
    }

    /** Copies the record to an offset, and returns the offset after it. */
    public int copyTo(byte[] out, int offset) {
      System.arraycopy(bytes, start, out, offset, end - start);
      return offset + end - start;
    }

    /** The offset of the record's first byte. */
    public int start() {
      return start;
    }

    /** The offset after the record's last byte. */
    public int end() {
      return end;
    }

    public long id() {
      return id;
    }

    public double mjd() {
      return (double) DOUBLE.get(bytes, fixed);
    }

    public int bandCode() {
      return bytes[fixed + 8] >> 1;
    }

    public double ra() {
      return (double) DOUBLE.get(bytes, fixed + 9);
    }

    public double dec() {
      return (double) DOUBLE.get(bytes, fixed + 17);
    }

    public float flux() {
      return Float.intBitsToFloat((int) INT.get(bytes, fixed + 25));
    }

    public float fluxErr() {
      return Float.intBitsToFloat((int) INT.get(bytes, fixed + 29));
    }

    public int flags() {
      return flags;
    }
  }
}
