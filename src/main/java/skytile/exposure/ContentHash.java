package skytile.exposure;

import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;

/** The first 128 bits of the SHA-256 of an exposure's time, band and rows, with all NaNs alike. */
public record ContentHash(long high, long low) {
  private static final int ROW_BYTES = 32;

  public static ContentHash of(Exposure exposure) {
    MessageDigest digest;
    try {
      digest = MessageDigest.getInstance("SHA-256");
    } catch (NoSuchAlgorithmException e) {
      throw new IllegalStateException(e);
    }
    ByteBuffer buffer = ByteBuffer.allocate(256 * ROW_BYTES).order(ByteOrder.LITTLE_ENDIAN);
    buffer.putDouble(exposure.mjd()).putInt(exposure.band().code());
    for (int row = 0; row < exposure.size(); row++) {
      if (buffer.remaining() < ROW_BYTES) {
        digest.update(buffer.flip());
        buffer.clear();
      }
      buffer
          .putInt(exposure.keys()[row])
          .putDouble(exposure.ra()[row])
          .putDouble(exposure.dec()[row])
          .putInt(Float.floatToIntBits(exposure.flux()[row]))
          .putInt(Float.floatToIntBits(exposure.fluxErr()[row]))
          .putInt(exposure.flags()[row]);
    }
    digest.update(buffer.flip());
    ByteBuffer hash = ByteBuffer.wrap(digest.digest());
    return new ContentHash(hash.getLong(), hash.getLong());
  }
}
