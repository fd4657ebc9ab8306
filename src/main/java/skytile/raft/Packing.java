package skytile.raft;

import com.github.luben.zstd.Zstd;
import com.github.luben.zstd.util.Native;
import java.time.Duration;

/**
 * Compresses the entries for one follower, unless it has shown that it takes bulk quickly. They
 * hold columns of 4-byte and 8-byte numbers, so every eighth byte is put together first. Detections
 * then shrink to about three fifths, where Zstandard alone leaves three quarters.
 */
final class Packing {
  private static final int BULK_BYTES = 64 << 10;

  /** Less would pass a narrow link quickly too. */
  private static final int TELLING_BYTES = 512 << 10;

  private static final Duration QUICK = Duration.ofMillis(250);
  private static final int STRIDE = Long.BYTES;

  private boolean isQuick;

  /** The library is unpacked into a file, and later the disk may be full. */
  static void load() {
    Native.load();
  }

  boolean isWorthIt(int bytes) {
    return !isQuick && bytes >= BULK_BYTES;
  }

  /** Notes how long a call of this many bytes on the wire took. */
  void replied(int bytes, long nanos) {
    isQuick = nanos < QUICK.toNanos() && (isQuick || bytes >= TELLING_BYTES);
  }

  static byte[] pack(byte[] bytes) {
    return Zstd.compress(transpose(bytes, bytes.length / STRIDE, STRIDE), 1);
  }

  static byte[] unpack(byte[] packed) {
    byte[] bytes = Zstd.decompress(packed);
    return transpose(bytes, STRIDE, bytes.length / STRIDE);
  }

  /** The few bytes past the last whole row stay where they are. */
  private static byte[] transpose(byte[] bytes, int rows, int columns) {
    byte[] turned = bytes.clone();
    for (int row = 0; row < rows; row++) {
      for (int column = 0; column < columns; column++) {
        turned[column * rows + row] = bytes[row * columns + column];
      }
    }
    return turned;
  }
}
