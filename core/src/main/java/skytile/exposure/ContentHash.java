package skytile.exposure;

import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.BitSet;
import java.util.Optional;

/**
 * Names an exposure's content, with all NaNs alike: the first 128 bits of the SHA-256 of its time,
 * its band and the SHA-256 of each {@link Stripe} of its rows, and then of each further part that
 * it has: its coverage, its missing chips, and its extras, which go by stripes too. The two levels
 * let all cores hash.
 */
public record ContentHash(long high, long low) {
  private static final int ROW_BYTES = 32;
  private static final int ROWS_PER_UPDATE = 256;
  private static final byte COVERAGE = 1;
  private static final byte MISSING_CHIPS = 2;
  private static final byte EXTRAS = 3;

  /** An exposure's rows, hashed once, so that many coverages and missing chips can be tried. */
  public static final class OfRows {
    private final MessageDigest start = sha256();
    private final Optional<byte[]> extras;

    public OfRows(Exposure exposure) {
      start.update(buffer(1).putDouble(exposure.mjd()).putInt(exposure.band().code()).flip());
      Stripe.of(exposure.size()).map(rows -> hash(exposure, rows)).toList().forEach(start::update);
      extras = Optional.of(exposure).filter(it -> !it.extras().isEmpty()).map(OfRows::hashExtras);
    }

    private static byte[] hashExtras(Exposure exposure) {
      MessageDigest all = sha256();
      Stripe.of(exposure.size())
          .map(it -> hash(exposure.extras(), it))
          .toList()
          .forEach(all::update);
      return all.digest();
    }

    public ContentHash with(Coverage coverage, BitSet missingChips) {
      MessageDigest digest = copyOf(start);
      if (!coverage.isEmpty()) {
        addPart(digest, COVERAGE, coverage.bytes());
      }
      if (!missingChips.isEmpty()) {
        addPart(digest, MISSING_CHIPS, missingChips.toByteArray());
      }
      extras.ifPresent(it -> addPart(digest, EXTRAS, it));
      ByteBuffer hash = ByteBuffer.wrap(digest.digest());
      return new ContentHash(hash.getLong(), hash.getLong());
    }

    private static MessageDigest copyOf(MessageDigest digest) {
      try {
        return (MessageDigest) digest.clone();
      } catch (CloneNotSupportedException e) {
        throw new IllegalStateException(e);
      }
    }
  }

  public static ContentHash of(Exposure exposure) {
    return new OfRows(exposure).with(exposure.coverage(), Chips.setOf(exposure.missingChips()));
  }

  /** The mark keeps it from being taken for another part, or for one more stripe. */
  private static void addPart(MessageDigest digest, byte mark, byte[] part) {
    digest.update(sha256().digest(part));
    digest.update(mark);
  }

  private static byte[] hash(Exposure exposure, Stripe stripe) {
    MessageDigest digest = sha256();
    ByteBuffer buffer = buffer(Math.min(ROWS_PER_UPDATE, exposure.size()));
    for (int row = stripe.from(); row < stripe.to(); row++) {
      if (!buffer.hasRemaining()) {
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
    return digest.digest();
  }

  /** Each row's length in 2 bytes, and then all their {@link ExtraCells}. */
  private static byte[] hash(Extras extras, Stripe stripe) {
    ByteBuffer lengths =
        ByteBuffer.allocate(Short.BYTES * (stripe.to() - stripe.from()))
            .order(ByteOrder.LITTLE_ENDIAN);
    for (int row = stripe.from(); row < stripe.to(); row++) {
      lengths.putShort((short) extras.length(row));
    }
    MessageDigest digest = sha256();
    digest.update(lengths.flip());
    int start = extras.start(stripe.from());
    digest.update(extras.bytes(), start, extras.start(stripe.to()) - start);
    return digest.digest();
  }

  private static ByteBuffer buffer(int rows) {
    return ByteBuffer.allocate(rows * ROW_BYTES).order(ByteOrder.LITTLE_ENDIAN);
  }

  public static MessageDigest sha256() {
    try {
      return MessageDigest.getInstance("SHA-256");
    } catch (NoSuchAlgorithmException e) {
      throw new IllegalStateException(e);
    }
  }
}
