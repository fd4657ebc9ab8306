package skytile.raft;

import java.nio.ByteBuffer;
import java.util.Optional;
import java.util.zip.CRC32C;
import skytile.wire.Wire;
import skytile.world.BadInput;

/** A record as it is stored: a CRC-32C of the rest, a version byte, and the record's wire form. */
final class Checked {
  private static final byte VERSION = 1;
  private static final int HEADER_BYTES = Integer.BYTES + 1;

  private Checked() {}

  static byte[] encode(Record value) {
    byte[] bytes = Wire.encode(new byte[HEADER_BYTES], value.getClass(), value);
    bytes[Integer.BYTES] = VERSION;
    ByteBuffer.wrap(bytes).putInt(checksum(bytes));
    return bytes;
  }

  /** Empty if the bytes are damaged. */
  static <T extends Record> Optional<T> decode(Class<T> type, byte[] bytes) {
    if (bytes.length < HEADER_BYTES || ByteBuffer.wrap(bytes).getInt() != checksum(bytes)) {
      return Optional.empty();
    }
    if (bytes[Integer.BYTES] != VERSION) {
      throw new BadInput(
          "the log's folder has format %d, and this release reads format %d"
              .formatted(bytes[Integer.BYTES], VERSION));
    }
    return Optional.of(type.cast(Wire.decode(type, bytes, HEADER_BYTES)));
  }

  private static int checksum(byte[] bytes) {
    CRC32C crc = new CRC32C();
    crc.update(bytes, Integer.BYTES, bytes.length - Integer.BYTES);
    return (int) crc.getValue();
  }
}
