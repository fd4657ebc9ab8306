package skytile.wire;

import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;

/** A record that is kept by itself: a CRC-32C of the rest, a format byte, then its wire form. */
public final class Envelope {
  private static final int FORMAT_AT = Integer.BYTES;
  private static final int HEADER_BYTES = FORMAT_AT + 1;

  private Envelope() {}

  public static byte[] encode(Record value) {
    return encode(value, StoredFormat.CURRENT);
  }

  public static byte[] encode(Record value, byte format) {
    byte[] bytes = Wire.encode(new byte[HEADER_BYTES], value.getClass(), value);
    bytes[FORMAT_AT] = format;
    return ByteBuffer.wrap(bytes).putInt(checksum(bytes)).array();
  }

  /**
   * Empty if the bytes are damaged.
   *
   * @param name what they are, for the refusal of a format that this release does not know
   */
  public static <T> Optional<T> decode(Class<T> type, byte[] bytes, String name) {
    if (!isIntact(bytes)) {
      return Optional.empty();
    }
    return Optional.of(StoredFormat.decode(bytes[FORMAT_AT], type, bytes, HEADER_BYTES, name));
  }

  /** Cuts envelopes that lie one after another. Whatever is left over comes as the last. */
  public static List<byte[]> split(byte[] joined) {
    ByteBuffer in = ByteBuffer.wrap(joined).order(ByteOrder.LITTLE_ENDIAN);
    List<byte[]> parts = new ArrayList<>();
    int from = 0;
    do {
      int lengthsAt = from + HEADER_BYTES;
      long end = (long) lengthsAt + Wire.LENGTHS_BYTES;
      if (end <= joined.length) {
        end += Integer.toUnsignedLong(in.getInt(lengthsAt));
        end += Integer.toUnsignedLong(in.getInt(lengthsAt + Integer.BYTES));
      }
      int to = (int) Math.min(end, joined.length);
      parts.add(Arrays.copyOfRange(joined, from, to));
      from = to;
    } while (from < joined.length);
    return parts;
  }

  public static boolean isIntact(byte[] bytes) {
    return bytes.length >= HEADER_BYTES && ByteBuffer.wrap(bytes).getInt() == checksum(bytes);
  }

  public static boolean isInFormat(byte[] bytes, int format) {
    return isIntact(bytes) && bytes[FORMAT_AT] == format;
  }

  /** Of bytes that are intact. */
  public static byte formatOf(byte[] bytes) {
    return bytes[FORMAT_AT];
  }

  private static int checksum(byte[] bytes) {
    return Checksum.of(bytes, FORMAT_AT, bytes.length - FORMAT_AT);
  }
}
