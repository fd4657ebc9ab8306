package skytile.store.block;

/**
 * A {@link TimeTable} that was read, in the form that is quickest to make records from. An id's
 * first four bytes as a varint hold all of its key but the top bit, so the rest of them belong to
 * its exposure, and are encoded here once.
 */
public final class Times {
  public static final Times NONE = new Times(new byte[0]);
  static final int BAND_SHIFT = 48;
  static final int LENGTH_SHIFT = 56;

  /** The bits of those bytes that hold the exposure. The lowest is left for the key's top bit. */
  private static final long EXPOSURE_BITS = 0x7f7f7f7f7f7eL;

  /**
   * Two for each exposure. The first has those bytes in its low six, then the band as Avro has it,
   * and then the length of the whole id. The second is the mjd.
   */
  final long[] words;

  public Times(byte[] stored) {
    words = new long[2 * TimeTable.sizeOf(stored)];
    for (int index = 0; 2 * index < words.length; index++) {
      long rest = Long.expand(TimeTable.exposureId(stored, index), EXPOSURE_BITS);
      int unusedBits = Long.numberOfLeadingZeros(rest | 1) & -Byte.SIZE;
      long length = (long) Integer.BYTES + Long.BYTES - unusedBits / Byte.SIZE;
      long band = TimeTable.bandCode(stored, index) * 2L;
      words[2 * index] =
          rest
              | (0x0080808080808080L >>> unusedBits)
              | (band << BAND_SHIFT)
              | (length << LENGTH_SHIFT);
      words[2 * index + 1] = Double.doubleToRawLongBits(TimeTable.mjd(stored, index));
    }
  }

  static long exposureOf(long word) {
    return Long.compress(word, EXPOSURE_BITS);
  }

  static byte bandCodeOf(long word) {
    return (byte) ((byte) (word >>> BAND_SHIFT) >> 1);
  }

  public long memoryBytes() {
    return 160 + (long) Long.BYTES * words.length;
  }
}
