package skytile.save.files;

import java.nio.ByteBuffer;
import java.util.Comparator;
import java.util.HexFormat;
import skytile.exposure.ContentHash;

/**
 * Names an exposure file by its kind, its highest exposure and the first 128 bits of the SHA-256 of
 * its bytes. So equal names mean equal bytes. Names sort by exposure.
 */
public record FileName(Kind kind, long exposureId, long high, long low)
    implements Comparable<FileName> {
  /** What a file holds. */
  public enum Kind {
    /** One exposure's rows. */
    ROWS("rows"),
    /** The rows of several small exposures, one after another. */
    GROUP("rows-of-group"),
    /** The decisions of consecutive exposures, likewise. */
    DECISIONS("decisions");

    final String prefix;

    Kind(String prefix) {
      this.prefix = prefix;
    }
  }

  private static final Comparator<FileName> ORDER =
      Comparator.comparingLong(FileName::exposureId)
          .thenComparing(FileName::kind)
          .thenComparingLong(FileName::high)
          .thenComparingLong(FileName::low);

  public static FileName of(Kind kind, long exposureId, byte[] bytes) {
    ByteBuffer hash = ByteBuffer.wrap(ContentHash.sha256().digest(bytes));
    return new FileName(kind, exposureId, hash.getLong(), hash.getLong());
  }

  /** Sorts after every file of this exposure, and before those of the next. */
  public static FileName past(long exposureId) {
    return new FileName(Kind.DECISIONS, exposureId, Long.MAX_VALUE, Long.MAX_VALUE);
  }

  public boolean matches(byte[] bytes) {
    return equals(of(kind, exposureId, bytes));
  }

  @Override
  public int compareTo(FileName other) {
    return ORDER.compare(this, other);
  }

  @Override
  public String toString() {
    return kind.prefix
        + "-"
        + exposureId
        + "-"
        + HexFormat.of().toHexDigits(high)
        + HexFormat.of().toHexDigits(low);
  }
}
