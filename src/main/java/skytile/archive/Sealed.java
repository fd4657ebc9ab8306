package skytile.archive;

import java.nio.ByteBuffer;
import skytile.store.CorruptData;
import skytile.wire.Checksum;
import skytile.wire.Wire;
import skytile.world.BadInput;

/** A record outside a node: a CRC-32C of the rest, a format version byte, then its wire form. */
final class Sealed {
  private static final byte FORMAT = 1;
  private static final int VERSION_AT = 4;
  private static final int HEADER_BYTES = 5;

  private Sealed() {}

  static byte[] encode(Record value) {
    byte[] header = new byte[HEADER_BYTES];
    header[VERSION_AT] = FORMAT;
    byte[] bytes = Wire.encode(header, value.getClass(), value);
    return ByteBuffer.wrap(bytes).putInt(checksum(bytes)).array();
  }

  static <T> T decode(Class<T> type, byte[] bytes, String name) {
    if (bytes.length < HEADER_BYTES || ByteBuffer.wrap(bytes).getInt() != checksum(bytes)) {
      throw new CorruptData(name + " fails its checksum");
    }
    if (bytes[VERSION_AT] != FORMAT) {
      throw new BadInput(
          "%s is in format %d, and this release reads format %d"
              .formatted(name, bytes[VERSION_AT], FORMAT));
    }
    return type.cast(Wire.decode(type, bytes, HEADER_BYTES));
  }

  private static int checksum(byte[] bytes) {
    return Checksum.of(bytes, VERSION_AT, bytes.length - VERSION_AT);
  }
}
