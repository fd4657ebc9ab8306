package skytile.world;

import java.io.IOException;
import java.io.InputStream;
import org.apache.commons.compress.compressors.gzip.GzipCompressorInputStream;

/**
 * Reads all of a gzip file, or fails. The JDK's reader takes a damaged later member for the end,
 * and overflows its stack on many empty ones.
 */
public final class Gzip {
  private Gzip() {}

  public static InputStream unpacking(InputStream packed) throws IOException {
    return GzipCompressorInputStream.builder()
        .setInputStream(packed)
        .setDecompressConcatenated(true)
        .get();
  }
}
