package skytile.avro;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.Map;
import org.apache.avro.AvroRuntimeException;
import org.apache.avro.file.DataFileConstants;
import org.apache.avro.io.BinaryDecoder;
import org.apache.avro.io.DecoderFactory;

/**
 * The header and the blocks of an Avro object container. Avro's own reader allocates whatever size
 * a file declares, and takes some cuts for the end. Here memory follows the bytes that arrive, a
 * cut is always an {@link EOFException}, and nothing is read ahead. Immutable.
 */
public final class AvroFraming {
  public static final int MAX_HEADER_BYTES = 1 << 20;

  /** A block as it is stored: still compressed, if the container has a codec. */
  public record Block(long records, byte[] bytes) {}

  /** The size of a block, whose bytes come just before its marker. */
  public record Extent(long records, long bytes) {}

  /** A header that is longer than {@link #MAX_HEADER_BYTES}. */
  public static final class HeaderTooLarge extends IOException {
    HeaderTooLarge() {
      super("the Avro header is longer than the limit of " + MAX_HEADER_BYTES + " bytes");
    }
  }

  private final Map<String, String> metadata;
  private final byte[] sync;

  private AvroFraming(Map<String, String> metadata, byte[] sync) {
    this.metadata = Collections.unmodifiableMap(metadata);
    this.sync = sync;
  }

  /** Reads a container's header, and leaves the stream at its first block. */
  public static AvroFraming readHeader(InputStream in) throws IOException {
    if (!Arrays.equals(read(in, DataFileConstants.MAGIC.length), DataFileConstants.MAGIC)) {
      throw new IOException("this is not an Avro object container, which starts with 'Obj'");
    }
    BinaryDecoder decoder = decoder(in);
    Map<String, String> metadata = new HashMap<>();
    long bytesLeft = MAX_HEADER_BYTES;
    try {
      for (long count = decoder.readMapStart(); count > 0; count = decoder.mapNext()) {
        for (long entry = 0; entry < count; entry++) {
          byte[] key = readText(in, bytesLeft);
          byte[] value = readText(in, bytesLeft - key.length);
          bytesLeft -= key.length + value.length + 2;
          metadata.put(new String(key, UTF_8), new String(value, UTF_8));
        }
      }
    } catch (AvroRuntimeException | UnsupportedOperationException e) {
      throw new IOException(e.getMessage(), e);
    }
    return new AvroFraming(metadata, read(in, DataFileConstants.SYNC_SIZE));
  }

  public Map<String, String> metadata() {
    return metadata;
  }

  /** As JSON; empty if the header has none. */
  public String schema() {
    return metadata.getOrDefault(DataFileConstants.SCHEMA, "");
  }

  public String codec() {
    return metadata.getOrDefault(DataFileConstants.CODEC, DataFileConstants.NULL_CODEC);
  }

  /** Reads the block at which the stream stands. */
  public Block readBlock(InputStream in) throws IOException {
    Block block = new Block(readCount(in), read(in, readCount(in)));
    readMarker(in);
    return block;
  }

  /** Passes over the block at which the stream stands. */
  public Extent skipBlock(InputStream in) throws IOException {
    Extent block = new Extent(readCount(in), readCount(in));
    in.skipNBytes(block.bytes());
    readMarker(in);
    return block;
  }

  private void readMarker(InputStream in) throws IOException {
    if (!Arrays.equals(read(in, sync.length), sync)) {
      throw new IOException("a block does not end with the container's marker");
    }
  }

  private static byte[] readText(InputStream in, long maxBytes) throws IOException {
    long length = readCount(in);
    if (length > maxBytes) {
      throw new HeaderTooLarge();
    }
    return read(in, length);
  }

  private static long readCount(InputStream in) throws IOException {
    long count = decoder(in).readLong();
    if (count < 0) {
      throw new IOException("a size or a count is " + count);
    }
    return count;
  }

  private static byte[] read(InputStream in, long length) throws IOException {
    if (length > Integer.MAX_VALUE) {
      throw new IOException("a block cannot have " + length + " bytes");
    }
    byte[] bytes = in.readNBytes((int) length);
    if (bytes.length < length) {
      throw new EOFException();
    }
    return bytes;
  }

  private static BinaryDecoder decoder(InputStream in) {
    return DecoderFactory.get().directBinaryDecoder(in, null);
  }
}
