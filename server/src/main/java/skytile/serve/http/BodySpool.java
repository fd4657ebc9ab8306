package skytile.serve.http;

import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.lang.foreign.Arena;
import java.nio.ByteBuffer;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import org.apache.commons.io.function.Uncheck;
import org.jspecify.annotations.Nullable;
import skytile.limit.SpillFiles;
import skytile.world.Unavailable;

/**
 * Holds one body's tables: on the heap up to an allowance, and the rest in {@link SpillFiles},
 * which are mapped. One thread fills it.
 */
final class BodySpool implements AutoCloseable {
  private static final int PIECE_BYTES = 256 << 10;

  private int allowanceBytes;
  private @Nullable Arena mappings;

  BodySpool(int allowanceBytes) {
    this.allowanceBytes = allowanceBytes;
  }

  /**
   * Reads a stream to its end. The bytes are valid until this is closed.
   *
   * @param length negative if it is not known
   */
  ByteBuffer add(InputStream in, int length) throws IOException {
    if (length > allowanceBytes) {
      return toFile(new byte[0], in);
    }
    byte[] bytes = length < 0 ? in.readNBytes(allowanceBytes + 1) : new byte[length];
    in.readNBytes(bytes, 0, Math.max(0, length));
    if (bytes.length > allowanceBytes) {
      return toFile(bytes, in);
    }
    allowanceBytes -= bytes.length;
    return ByteBuffer.wrap(bytes);
  }

  @SuppressWarnings("MustBeClosedChecker") // The arena is closed with this.
  private ByteBuffer toFile(byte[] start, InputStream rest) throws IOException {
    try (FileChannel file = SpillFiles.open()) {
      OutputStream out = Channels.newOutputStream(file);
      out.write(start);
      byte[] piece = new byte[PIECE_BYTES];
      for (int count; (count = Uncheck.apply(rest::readNBytes, piece, 0, piece.length)) > 0; ) {
        out.write(piece, 0, count);
      }
      mappings = mappings == null ? Arena.ofShared() : mappings;
      return file.map(FileChannel.MapMode.READ_ONLY, 0, file.size(), mappings).asByteBuffer();
    } catch (UncheckedIOException ofBody) {
      throw ofBody.getCause();
    } catch (IOException e) {
      throw new Unavailable("a large body could not be kept in a file: " + e);
    }
  }

  @Override
  public void close() {
    if (mappings != null) {
      mappings.close();
      mappings = null;
    }
  }
}
