package skytile.world;

import java.io.BufferedInputStream;
import java.io.IOException;
import java.io.InputStream;
import org.apache.commons.compress.compressors.gzip.ExtraField;
import org.apache.commons.compress.compressors.gzip.GzipCompressorInputStream;
import org.apache.commons.compress.compressors.gzip.GzipParameters;
import org.apache.commons.io.input.BoundedInputStream;

/**
 * Reads all of a gzip file, or fails. The JDK's reader takes a damaged later member for the end,
 * and overflows its stack on many empty ones.
 */
public final class Gzip {
  /** Tapes, tar and dd pad to a multiple of this. */
  private static final int BLOCK_BYTES = 512;

  private Gzip() {}

  public static InputStream unpacking(InputStream packed) throws IOException {
    BoundedInputStream counted = BoundedInputStream.builder().setInputStream(packed).get();
    InputStream ahead = new BufferedInputStream(counted);
    return GzipCompressorInputStream.builder()
        .setInputStream(ahead)
        .setDecompressConcatenated(true)
        .setOnMemberEnd(gzip -> checkIfLast(gzip.getMetaData(), ahead, counted))
        .get();
  }

  /** Takes away the padding after a member, if it is the last. */
  private static void checkIfLast(
      GzipParameters member, InputStream ahead, BoundedInputStream counted) throws IOException {
    ahead.mark(1);
    int next = ahead.read();
    if (next > 0) {
      ahead.reset();
      return;
    }
    boolean hasZeros = next == 0;
    while (next == 0) {
      next = ahead.read();
    }
    if (hasZeros && (next > 0 || counted.getCount() % BLOCK_BYTES != 0)) {
      throw new IOException(
          "the zeros after a member do not pad the file to whole blocks of 512 bytes, so they may"
              + " stand for a lost member; if nothing is lost, gzip the table again");
    }
    ExtraField extra = member.getExtraField();
    if (extra != null && extra.findFirstSubField("BC") != null && member.getTrailerISize() > 0) {
      throw new IOException("it lacks the empty block with which bgzip ends a file");
    }
  }
}
